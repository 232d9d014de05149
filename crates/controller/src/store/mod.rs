//! The control store and the leader election, on either backend.
//!
//! Invariants:
//! - Every transaction is conditional on the leader's term and on the head that its predecessor
//!   wrote. It therefore fails if any record changed since the leader read it.
//! - A takeover is conditional on the head of the standby's mirror, so a new leader starts from
//!   exactly the committed records.
//! - Clocks decide only when a takeover is attempted, and how long a leader answers reads.

mod backend;
mod embedded;
mod etcd;
mod layout;
mod leadership;
mod standby;

pub use backend::{Backend, Condition, MAX_OPERATION_COUNT, StoreError, Write};
pub use embedded::EmbeddedBackend;
pub use etcd::{EtcdBackend, EtcdConfig};
pub use leadership::{Leadership, MAX_WRITE_COUNT};
pub use standby::{Election, Records, Standby};
