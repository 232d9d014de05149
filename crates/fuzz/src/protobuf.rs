//! Mutates one field of a Protocol Buffers message, at any depth, and keeps the enclosing lengths valid.

use prost::encoding::{WireType, decode_key, decode_varint, encode_key, encode_varint};
use rand::Rng;
use rand::rngs::StdRng;

use crate::mutate_bytes;

/// No schema has a higher tag, except for envelopes.
const MAX_TAG: u32 = 64;

#[derive(Clone)]
enum Value {
    Number(u64),
    Bytes(WireType, Vec<u8>),
}

fn decode_fields(mut input: &[u8]) -> Option<Vec<(u32, Value)>> {
    let mut fields = Vec::new();
    while !input.is_empty() {
        let (tag, wire_type) = decode_key(&mut input).ok()?;
        let number = match wire_type {
            WireType::Varint | WireType::LengthDelimited => decode_varint(&mut input).ok()?,
            WireType::SixtyFourBit => 8,
            WireType::ThirtyTwoBit => 4,
            WireType::StartGroup | WireType::EndGroup => return None,
        };
        let value = match wire_type {
            WireType::Varint => Value::Number(number),
            _ => Value::Bytes(wire_type, input.split_off(..number as usize)?.to_vec()),
        };
        fields.push((tag, value));
    }
    Some(fields)
}

fn encode_field((tag, value): &(u32, Value), output: &mut Vec<u8>) {
    match value {
        Value::Number(number) => prost::encoding::uint64::encode(*tag, number, output),
        Value::Bytes(wire_type, bytes) => {
            encode_key(*tag, *wire_type, output);
            if *wire_type == WireType::LengthDelimited {
                encode_varint(bytes.len() as u64, output);
            }
            output.extend(bytes);
        }
    }
}

fn generate_number(random: &mut StdRng) -> u64 {
    match random.random_range(0..4) {
        0 => (u64::MAX >> (8 * random.random_range(0..8))).wrapping_add(random.random_range(0..2)),
        1 => random.random::<u64>() >> random.random_range(0..64),
        _ => random.random_range(0..8),
    }
}

pub fn mutate_message(input: &mut Vec<u8>, random: &mut StdRng) {
    let Some(mut fields) = decode_fields(input).filter(|_| random.random_ratio(15, 16)) else {
        return mutate_bytes(input, random);
    };
    let index = random.random_range(0..=fields.len());
    match (random.random_range(0..10), fields.get_mut(index)) {
        (0, Some(_)) => drop(fields.remove(index)),
        (1, Some(_)) => fields.push(fields[index].clone()),
        (4.., Some((_, Value::Number(number)))) => *number = generate_number(random),
        (4.., Some((_, Value::Bytes(_, bytes)))) => mutate_message(bytes, random),
        _ => {
            let max_tag = MAX_TAG >> random.random_range(0..4);
            let value = match random.random_range(0..5) {
                0 | 1 => Value::Number(generate_number(random)),
                2 => Value::Bytes(WireType::LengthDelimited, vec![b'a'; 16]),
                _ => Value::Bytes(WireType::LengthDelimited, Vec::new()),
            };
            fields.push((random.random_range(1..=max_tag), value));
        }
    }
    input.clear();
    fields.iter().for_each(|field| encode_field(field, input));
}
