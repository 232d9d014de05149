//! NVMe/TCP without sockets or clocks: the wire format, DH-HMAC-CHAP and the target's state machine.

pub mod auth;
pub mod buffer;
pub mod codec;
pub mod server;
