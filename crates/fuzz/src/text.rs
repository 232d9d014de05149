//! Mutates the lines and values of a configuration file or a manifest.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::mutate_bytes;

const VALUES: &str = "|0|1|-1|65536|4294967296|9223372036854775807|18446744073709551615|1e400|nan|0s|0B|16EiB|\
                      18446744073709551615s|500000000000years|true|null|[]|{}|\"\"|[::1]|é|*a|&a|\n";

pub fn mutate_text(input: &mut Vec<u8>, random: &mut StdRng) {
    let is_line = match random.random_range(0..8) {
        0 => return mutate_bytes(input, random),
        choice => choice < 3,
    };
    let is_same_part = |first: &u8, second: &u8| match is_line {
        true => *first != b'\n',
        false => first.is_ascii_alphanumeric() && second.is_ascii_alphanumeric(),
    };
    let mut parts = Vec::from_iter(input.chunk_by(is_same_part).chain([&b""[..]]));
    let values = Vec::from_iter(VALUES.split('|').map(str::as_bytes));
    let index = random.random_range(0..parts.len());
    parts[index] = match (is_line, random.random_ratio(1, 4)) {
        (_, true) => parts.choose(random).expect("there is a part"),
        (true, false) => b"",
        (false, false) => values.choose(random).expect("there is a value"),
    };
    *input = parts.concat();
}
