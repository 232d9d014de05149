//! NVMe/TCP without sockets or clocks: the wire format and DH-HMAC-CHAP.

pub mod auth;
pub mod codec;
