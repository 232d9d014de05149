//! The NVMe/TCP wire format, for hosts and for targets.
//!
//! [`Decoder`] turns received bytes into [`Pdu`]s and [`TransmitQueue`] turns them back. Neither
//! copies a large payload. Integers on the wire are little-endian.

mod command;
mod completion;
mod decoder;
mod identify;
pub(crate) mod layout;
mod log_page;
mod pdu;
mod transmit_queue;

pub use command::*;
pub use completion::*;
pub use decoder::*;
pub use identify::*;
pub use layout::MalformedData;
pub use log_page::*;
pub use pdu::*;
pub use transmit_queue::*;
