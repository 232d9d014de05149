//! Files and queues on Linux.

mod directory;
mod file;

pub use directory::RealDirectory;
