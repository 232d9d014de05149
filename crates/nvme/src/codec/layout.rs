//! Fixed-size structures, declared once with their byte ranges for both encoding and decoding.

use uuid::Uuid;

/// A data structure is truncated or holds an invalid value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed or truncated {0}")]
pub struct MalformedData(pub &'static str);

/// A value that occupies a fixed byte range.
pub(crate) trait Field {
    fn read_field(bytes: &[u8]) -> Self;
    fn write_field(&self, bytes: &mut [u8]);
}

macro_rules! implement_integer_fields {
    ($($integer:ty),*) => {$(
        impl Field for $integer {
            #[inline]
            fn read_field(bytes: &[u8]) -> Self {
                Self::from_le_bytes(bytes.try_into().expect("the range has the size of the integer"))
            }

            #[inline]
            fn write_field(&self, bytes: &mut [u8]) {
                bytes.copy_from_slice(&self.to_le_bytes());
            }
        }
    )*};
}

implement_integer_fields!(u8, u16, u32, u64);

impl<const N: usize> Field for [u32; N] {
    #[inline]
    fn read_field(bytes: &[u8]) -> Self {
        std::array::from_fn(|index| u32::read_field(&bytes[index * 4..][..4]))
    }

    #[inline]
    fn write_field(&self, bytes: &mut [u8]) {
        for (value, chunk) in self.iter().zip(bytes.chunks_exact_mut(4)) {
            value.write_field(chunk);
        }
    }
}

impl Field for Uuid {
    fn read_field(bytes: &[u8]) -> Self {
        Uuid::from_slice(bytes).expect("the range has 16 bytes")
    }

    fn write_field(&self, bytes: &mut [u8]) {
        bytes.copy_from_slice(self.as_bytes());
    }
}

impl Field for String {
    fn read_field(bytes: &[u8]) -> Self {
        let text = bytes.split(|byte| *byte == 0).next().unwrap_or_default();
        String::from_utf8_lossy(text).trim_end_matches(' ').to_owned()
    }

    fn write_field(&self, bytes: &mut [u8]) {
        let length = self.len().min(bytes.len());
        bytes[..length].copy_from_slice(&self.as_bytes()[..length]);
    }
}

/// Defines a structure with `SIZE`, `encode` and `decode`. Undeclared bytes are zero.
macro_rules! define_layout {
    (
        $(#[$attribute:meta])*
        pub struct $name:ident[$size:literal] {
            $($(#[$field_attribute:meta])* $field:ident: $type:ty = [$range:expr $(; $padding:literal)?],)*
        }
    ) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, Default, PartialEq, Eq)]
        pub struct $name {
            $($(#[$field_attribute])* pub $field: $type,)*
        }

        impl $name {
            /// The encoded size in bytes.
            pub const SIZE: usize = $size;

            #[inline]
            pub fn encode(&self) -> [u8; $size] {
                let mut bytes = [0; $size];
                $(
                    $(bytes[$range].fill($padding);)?
                    $crate::codec::layout::Field::write_field(&self.$field, &mut bytes[$range]);
                )*
                bytes
            }

            /// Decodes the first `SIZE` bytes.
            #[inline]
            pub fn decode(bytes: &[u8]) -> Result<Self, $crate::codec::MalformedData> {
                let bytes: &[u8; $size] =
                    bytes.first_chunk().ok_or($crate::codec::MalformedData(stringify!($name)))?;
                Ok(Self { $($field: $crate::codec::layout::Field::read_field(&bytes[$range]),)* })
            }
        }
    };
}

pub(crate) use define_layout;
