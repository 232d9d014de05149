//! Seeded mutation of inputs, for the tests of parsers.
//!
//! `VOLDRAIN_FUZZ_FACTOR` multiplies each test's number of cases, and `VOLDRAIN_FUZZ_SEED` selects other cases.

mod protobuf;
mod text;

use std::fmt::Debug;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

pub use crate::protobuf::mutate_message;
pub use crate::text::mutate_text;

const MAX_CORPUS_COUNT: usize = 512;
const MAX_CORPUS_INPUT_BYTES: usize = 4096;

pub type Mutation = fn(&mut Vec<u8>, &mut StdRng);

/// Flips, replaces, repeats or removes some bytes.
pub fn mutate_bytes(input: &mut Vec<u8>, random: &mut StdRng) {
    let start = random.random_range(0..=input.len());
    let end = input.len().min(start + random.random_range(0..=8));
    match random.random_range(0..6) {
        0 => input.truncate(start),
        1 => input[start..end].fill(if random.random() { 0 } else { 0xff }),
        2 => drop(input.drain(start..end)),
        3 => drop(input.splice(start..start, input[start..end].to_vec())),
        4 if start < input.len() => input[start] ^= 1 << random.random_range(0..8),
        _ => input.insert(start, random.random()),
    }
}

fn get_setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("the setting is a number"))
}

/// Passes `case_count` mutations of `samples` to `parse`, which must not panic, and must accept some and reject some.
///
/// `parse` returns the canonical form of an input that it accepts. Later cases mutate those too, so they reach the
/// fields that no sample has.
pub fn fuzz_parser(
    case_count: u64,
    samples: Vec<Vec<u8>>,
    mutate: Mutation,
    mut parse: impl FnMut(&[u8]) -> Option<Vec<u8>>,
) {
    let case_count = case_count * get_setting("VOLDRAIN_FUZZ_FACTOR", 1);
    let mut random = StdRng::seed_from_u64(get_setting("VOLDRAIN_FUZZ_SEED", 0));
    let (sample_count, mut corpus, mut accepted_count) = (samples.len(), samples, 0);
    for index in 0..case_count {
        let candidates = if random.random_ratio(1, 4) { &corpus[..sample_count] } else { &corpus };
        let mut input = candidates.choose(&mut random).expect("there is a sample").clone();
        (0..random.random_range(1..=3)).for_each(|_| mutate(&mut input, &mut random));
        let result = catch_unwind(AssertUnwindSafe(|| parse(&input)));
        let result = result.unwrap_or_else(|_| panic!("case {index} failed: b\"{}\"", input.escape_ascii()));
        let Some(canonical) = result else { continue };
        accepted_count += 1;
        if canonical.len() <= MAX_CORPUS_INPUT_BYTES && !corpus.contains(&canonical) {
            if corpus.len() >= sample_count + MAX_CORPUS_COUNT {
                corpus.swap_remove(random.random_range(sample_count..corpus.len()));
            }
            corpus.push(canonical);
        }
    }
    println!("accepted {accepted_count} of {case_count} cases");
    assert!(
        (1..case_count).contains(&accepted_count),
        "accepted_count {accepted_count} covers one outcome only"
    );
}

/// Fuzzes a Protocol Buffers format, and requires each accepted value to be the same after another encoding.
pub fn fuzz_round_trip<T: Debug + PartialEq>(
    case_count: u64,
    samples: &[T],
    encode: impl Fn(&T) -> Vec<u8>,
    decode: impl Fn(&[u8]) -> Option<T>,
) {
    let samples = samples.iter().map(&encode).chain([Vec::new()]).collect();
    fuzz_parser(case_count, samples, mutate_message, |input| {
        let value = decode(input)?;
        let canonical = encode(&value);
        assert_eq!(decode(&canonical), Some(value));
        Some(canonical)
    });
}

/// Fuzzes a parser of UTF-8 text. `parse` returns the canonical form of a text that it accepts.
pub fn fuzz_text(samples: &[&str], parse: impl Fn(&str) -> Option<String>) {
    let samples = samples.iter().map(|sample| sample.as_bytes().to_vec()).collect();
    fuzz_parser(5000, samples, mutate_text, |input| {
        parse(&String::from_utf8_lossy(input)).map(String::into_bytes)
    });
}

/// Fuzzes a TOML file, with and without each setting that `sample` has commented out.
pub fn fuzz_config_file(sample: &str, is_accepted: impl Fn(&std::path::Path) -> bool) {
    let settings = String::from_iter(sample.split_inclusive('\n').filter(|line| !line.starts_with("# ")));
    let variants =
        settings.match_indices('#').map(|(index, _)| [&settings[..index], &settings[index + 1..]].concat());
    let samples = variants.chain([settings.clone()]).map(String::into_bytes).collect();
    fuzz_parser(2000, samples, mutate_text, |input| {
        let mut file = tempfile::NamedTempFile::new().expect("the temporary directory is writable");
        std::io::Write::write_all(&mut file, input).expect("the temporary file is writable");
        is_accepted(file.path()).then(|| input.to_vec())
    });
}
