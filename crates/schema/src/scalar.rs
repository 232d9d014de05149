//! In-memory types that are one Protocol Buffers scalar.

use std::time::Duration;

use bytes::Bytes;
use uuid::Uuid;

use crate::{Convert, DecodeError, Field};

/// Implement it for a newtype to use that type with the field type `Wire`.
pub trait Scalar: Sized {
    /// `u32`, `u64`, `bool`, `String` or `Bytes`.
    type Wire;

    fn to_scalar(&self) -> Self::Wire;
    fn from_scalar(wire: Self::Wire) -> Result<Self, DecodeError>;
}

macro_rules! implement_wire_scalars {
    ($($wire:ty),*) => {$(
        impl Field for $wire {
            type Wire = Self;
        }

        impl<Value: Scalar<Wire = $wire>> Convert<Value> for $wire {
            fn convert_to_wire(value: &Value) -> Self {
                value.to_scalar()
            }

            fn convert_from_wire(wire: Self) -> Result<Value, DecodeError> {
                Value::from_scalar(wire)
            }
        }

        impl Scalar for $wire {
            type Wire = Self;

            fn to_scalar(&self) -> Self {
                self.clone()
            }

            fn from_scalar(wire: Self) -> Result<Self, DecodeError> {
                Ok(wire)
            }
        }
    )*};
}

implement_wire_scalars!(u32, u64, bool, String, Bytes);

macro_rules! implement_narrow_integers {
    ($($integer:ty),*) => {$(
        impl Scalar for $integer {
            type Wire = u32;

            fn to_scalar(&self) -> u32 {
                u32::from(*self)
            }

            fn from_scalar(wire: u32) -> Result<Self, DecodeError> {
                wire.try_into().map_err(|_| DecodeError::InvalidValue(wire.to_string()))
            }
        }
    )*};
}

implement_narrow_integers!(u8, u16);

impl Scalar for std::num::NonZeroU64 {
    type Wire = u64;

    fn to_scalar(&self) -> u64 {
        self.get()
    }

    fn from_scalar(wire: u64) -> Result<Self, DecodeError> {
        Self::new(wire)
            .ok_or_else(|| DecodeError::InvalidValue("0 in a field that must be positive".to_owned()))
    }
}

/// In nanoseconds. It saturates at 584 years.
impl Scalar for Duration {
    type Wire = u64;

    fn to_scalar(&self) -> u64 {
        self.as_nanos().try_into().unwrap_or(u64::MAX)
    }

    fn from_scalar(wire: u64) -> Result<Self, DecodeError> {
        Ok(Self::from_nanos(wire))
    }
}

impl Scalar for Uuid {
    type Wire = Bytes;

    fn to_scalar(&self) -> Bytes {
        Bytes::copy_from_slice(self.as_bytes())
    }

    fn from_scalar(wire: Bytes) -> Result<Self, DecodeError> {
        if wire.is_empty() {
            return Ok(Self::nil());
        }
        Self::from_slice(&wire).map_err(|_| DecodeError::InvalidValue(format!("{wire:?}")))
    }
}
