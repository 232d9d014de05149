//! Declares Protocol Buffers schemas together with their conversions to in-memory types.
//!
//! Each format (store records, control messages, replication messages) has its own schema types, which
//! prost derives. A schema names every field of its in-memory type, so a field without a tag is a compile
//! error, and reordering or renaming a field changes no byte.
//!
//! ```
//! # pub struct Disk { name: String, size_bytes: Option<u64>, kind: Kind, state: State }
//! # pub enum Kind { Rotating, SolidState }
//! # pub enum State { Online, Failed { reason: String } }
//! mod schema {
//!     voldrain_schema::define_schema! {
//!         message Disk for super::Disk {
//!             1 => name: String,
//!             2 => size_bytes: Option<u64>,
//!             3 => kind: enum Kind,
//!             4 => state: State,
//!         }
//!         enum Kind for super::Kind { 1 => Rotating, 2 => SolidState, }
//!         oneof State for super::State {
//!             1 => Online,
//!             2 => Failed { 1 => reason: String, },
//!         }
//!     }
//! }
//! # fn main() {}
//! ```
//!
//! | Field type in a schema | In-memory type | Value if the writer lacks the field |
//! |---|---|---|
//! | `u32`, `u64`, `bool`, `String`, `Bytes` | a [`Scalar`]: also `u8`, `u16`, identifiers, `Duration`, `Uuid` | zero, empty or nil |
//! | `Name` of a `message` or `entry` | its struct or pair, also in a `Box` or `Arc` | each field has its own default |
//! | `enum Name` | an enum without data | the variant numbered 0, or an error |
//! | `Name` of a `oneof` | an enum with data | an error |
//! | `Option<T>` | `Option` | `None` |
//! | `OrDefault<T>` | a type with `Default` | `Default::default()` |
//! | `Vec<T>` | `Vec`, `BTreeSet`, or `BTreeMap` for an `entry` | empty |
//!
//! A message may end with `flatten field { ... }`, which stores a [`Flatten`] field as the fields in the braces.
//!
//! A reader skips unknown fields. An unknown variant is an error, unless the schema names a substitute
//! with `=> Variant` after its closing brace. CONTRIBUTING.md has the rules for changing a released schema.

mod convert;
mod macros;
mod range;
mod scalar;

pub use convert::{Convert, Field, Flatten, OrDefault};
use prost::Message;
pub use range::InclusiveRange;
pub use scalar::Scalar;

#[doc(hidden)]
pub mod reexports {
    pub use bytes::Bytes;

    pub type Plain<T> = T;
}

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("{0}")]
    Malformed(#[from] prost::DecodeError),
    #[error("invalid value: {0}")]
    InvalidValue(String),
    #[error("{name} has the unknown value {value}: a newer release may have written it")]
    UnknownValue { name: &'static str, value: i32 },
    #[error("{0} has an unknown variant: a newer release may have written it")]
    UnknownVariant(&'static str),
}

/// Encodes and decodes `Value` as a whole message. Every `message` and `oneof` implements it.
pub trait Schema<Value>: Convert<Value, Wire: Message + Default> {
    fn encode_value(value: &Value) -> Vec<u8> {
        Self::convert_to_wire(value).encode_to_vec()
    }

    fn get_encoded_size(value: &Value) -> usize {
        Self::convert_to_wire(value).encoded_len()
    }

    /// With `Bytes` as `input`, the `Bytes` fields share its allocation.
    fn decode_value(input: impl bytes::Buf) -> Result<Value, DecodeError> {
        Self::convert_from_wire(Self::Wire::decode(input)?)
    }

    /// Returns `None` if this schema is a `oneof` and `input` has a variant that it does not list.
    fn decode_known_value(input: impl bytes::Buf) -> Result<Option<Value>, DecodeError> {
        let wire = Self::Wire::decode(input)?;
        Self::is_known(&wire).then(|| Self::convert_from_wire(wire)).transpose()
    }
}

impl<Value, S: Convert<Value, Wire: Message + Default>> Schema<Value> for S {}

/// A message of a stream whose peers may run different releases.
pub trait StreamMessage: Sized {
    fn encode(&self) -> Vec<u8>;

    /// Returns `None` for a kind of message that this release does not know, which the stream skips.
    fn decode(bytes: &[u8]) -> Result<Option<Self>, DecodeError>;

    /// Returns the oldest protocol version with which a peer handles this message correctly. A stream
    /// with an older negotiated version refuses to send it.
    fn get_min_version(&self) -> u16 {
        0
    }
}
