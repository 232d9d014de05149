//! The schema of an inclusive range, whose bounds the standard library keeps private.

use std::ops::RangeInclusive;

use crate::{Convert, DecodeError, Field, Scalar};

#[derive(prost::Message)]
pub struct InclusiveRange {
    #[prost(uint64, tag = 1)]
    first: u64,
    #[prost(uint64, tag = 2)]
    last: u64,
}

impl Field for InclusiveRange {
    type Wire = Self;
}

impl<Bound: Scalar<Wire = u64>> Convert<RangeInclusive<Bound>> for InclusiveRange {
    fn convert_to_wire(range: &RangeInclusive<Bound>) -> Self {
        Self { first: range.start().to_scalar(), last: range.end().to_scalar() }
    }

    fn convert_from_wire(wire: Self) -> Result<RangeInclusive<Bound>, DecodeError> {
        Ok(Bound::from_scalar(wire.first)?..=Bound::from_scalar(wire.last)?)
    }
}
