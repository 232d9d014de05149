//! Conversions between prost's field types and in-memory types.

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;

use crate::DecodeError;

/// A type as a schema names it.
pub trait Field {
    /// The type that prost encodes.
    type Wire;

    /// False for a `oneof` with a variant that its schema does not list.
    fn is_known(_wire: &Self::Wire) -> bool {
        true
    }
}

/// A [`Field`] that represents the in-memory type `Value`.
pub trait Convert<Value>: Field {
    fn convert_to_wire(value: &Value) -> Self::Wire;
    fn convert_from_wire(wire: Self::Wire) -> Result<Value, DecodeError>;
}

impl<F: Field> Field for Option<F> {
    type Wire = Option<F::Wire>;
}

impl<Value, F: Convert<Value>> Convert<Option<Value>> for Option<F> {
    fn convert_to_wire(value: &Option<Value>) -> Self::Wire {
        value.as_ref().map(F::convert_to_wire)
    }

    fn convert_from_wire(wire: Self::Wire) -> Result<Option<Value>, DecodeError> {
        wire.map(F::convert_from_wire).transpose()
    }
}

/// A field that decodes to the `Default` of its in-memory type when it is absent.
pub struct OrDefault<F>(PhantomData<F>);

impl<F: Field> Field for OrDefault<F> {
    type Wire = Option<F::Wire>;
}

impl<Value: Default, F: Convert<Value>> Convert<Value> for OrDefault<F> {
    fn convert_to_wire(value: &Value) -> Self::Wire {
        Some(F::convert_to_wire(value))
    }

    fn convert_from_wire(wire: Self::Wire) -> Result<Value, DecodeError> {
        wire.map_or_else(|| Ok(Value::default()), F::convert_from_wire)
    }
}

impl<F: Field> Field for Vec<F> {
    type Wire = Vec<F::Wire>;
}

impl<Value, F: Convert<Value>> Convert<Vec<Value>> for Vec<F> {
    fn convert_to_wire(values: &Vec<Value>) -> Self::Wire {
        values.iter().map(F::convert_to_wire).collect()
    }

    fn convert_from_wire(wire: Self::Wire) -> Result<Vec<Value>, DecodeError> {
        // `collect` would keep the excess capacity of `wire` for the life of the value.
        let mut values = Vec::with_capacity(wire.len());
        for element in wire {
            values.push(F::convert_from_wire(element)?);
        }
        Ok(values)
    }
}

impl<Value: Ord, F: Convert<Value>> Convert<BTreeSet<Value>> for Vec<F> {
    fn convert_to_wire(values: &BTreeSet<Value>) -> Self::Wire {
        values.iter().map(F::convert_to_wire).collect()
    }

    fn convert_from_wire(wire: Self::Wire) -> Result<BTreeSet<Value>, DecodeError> {
        wire.into_iter().map(F::convert_from_wire).collect()
    }
}

impl<Key: Clone + Ord, Value: Clone, F: Convert<(Key, Value)>> Convert<BTreeMap<Key, Value>> for Vec<F> {
    fn convert_to_wire(map: &BTreeMap<Key, Value>) -> Self::Wire {
        map.iter().map(|(key, value)| F::convert_to_wire(&(key.clone(), value.clone()))).collect()
    }

    fn convert_from_wire(wire: Self::Wire) -> Result<BTreeMap<Key, Value>, DecodeError> {
        wire.into_iter().map(F::convert_from_wire).collect()
    }
}

/// An in-memory field that a message stores as several fields of its own.
pub trait Flatten {
    /// A tuple, in the order of the schema's `flatten` block.
    type Parts;

    fn split_into_parts(&self) -> Self::Parts;
    fn join_parts(parts: Self::Parts) -> Self;
}
