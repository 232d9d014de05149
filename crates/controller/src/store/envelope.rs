//! Wraps the records that belong to the daemon and not to the reconciler.
//!
//! An envelope reads as a reconciler's record of an unknown kind, which every release leaves in the store unchanged.
//! A standby of release 0.2.0 can therefore still take over.

use bytes::Bytes;
use voldrain_schema::{DecodeError, Schema, define_schema};

/// The format version of the reconciler's records in release 0.2.0.
const FORMAT_VERSION: u8 = 2;

struct Contents {
    payload: Bytes,
}

define_schema! {
    message Envelope for Contents {
        500 => payload: Bytes,
    }
}

pub fn wrap_payload(payload: Bytes) -> Bytes {
    [&[FORMAT_VERSION], &Envelope::encode_value(&Contents { payload })[..]].concat().into()
}

pub fn unwrap_payload(value: &Bytes) -> Result<Bytes, DecodeError> {
    if value.first() != Some(&FORMAT_VERSION) {
        return Err(DecodeError::InvalidValue(format!("the format version is not {FORMAT_VERSION}")));
    }
    Envelope::decode_value(value.slice(1..)).map(|contents: Contents| contents.payload)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reconciler_skips_an_envelope() {
        let value = wrap_payload(Bytes::from_static(b"payload"));
        assert_eq!(voldrain_reconciler::Record::decode_known(&value).unwrap(), None);
        assert_eq!(unwrap_payload(&value).unwrap(), &b"payload"[..]);
    }
}
