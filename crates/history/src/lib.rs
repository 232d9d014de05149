//! Verifies what a host reads from a volume against what it wrote.
//!
//! Every written block names its volume, index and write ([`fill_blocks`]), so a read reduces to one
//! [`Observation`] a block ([`observe_blocks`]). The [`Checker`] takes [`Event`]s in real-time order
//! and requires each block to be a linearizable register that starts as zeros. The same events can be
//! stored with [`HistoryWriter`] and checked later with [`HistoryReader`].
//!
//! ```
//! use voldrain_history::*;
//!
//! let (volume, first_block, block_count) = (7, 3, 2);
//! let mut checker = Checker::default();
//! let mut data = vec![0; 8192];
//!
//! checker.begin_request(Request { volume, id: 1, operation: Operation::Write, first_block, block_count });
//! fill_blocks(&mut data, 4096, volume, first_block, 1);
//! checker.complete_write(volume, 1, WriteOutcome::Acknowledged);
//!
//! checker.begin_request(Request { volume, id: 2, operation: Operation::Read, first_block, block_count });
//! checker.complete_read(volume, 2, &observe_blocks(&data, 4096, volume, first_block));
//! assert_eq!(checker.get_summary().violation_count, 0);
//! ```

mod block;
mod checker;
mod event;
mod file;
mod register;

pub use block::{fill_blocks, observe_blocks};
pub use checker::{Checker, Summary, Violation};
pub use event::*;
pub use file::{HistoryError, HistoryReader, HistoryWriter};
pub use register::ViolationKind;
