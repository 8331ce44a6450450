//! Seeded generators of damaged and arbitrary input, for the tests of decoders.
//!
//! A checksum stops nearly all random damage before a parser sees it. These tests therefore apply the damage behind the
//! checksum, and keep it small, so that much of it still decodes and reaches the code that uses the result.

use rand::Rng;
use rand::seq::IndexedRandom;
use serde::de::DeserializeOwned;

/// The length of the random input from which a value is decoded.
const VALUE_BYTES_MAX: usize = 256;
/// The varint encodings of `u16::MAX`, `u32::MAX` and `u64::MAX`.
const EXTREME_INTEGERS: [&[u8]; 3] =
    [b"\xff\xff\x03", b"\xff\xff\xff\xff\x0f", b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"];

/// Returns the iteration count of a fuzz test: `default_count` times `EPOCHSTORE_FUZZ_FACTOR`, if that is set.
pub fn get_iteration_count(default_count: usize) -> usize {
    let parse = |factor: String| factor.parse().expect("EPOCHSTORE_FUZZ_FACTOR is a positive integer");
    default_count * std::env::var("EPOCHSTORE_FUZZ_FACTOR").map_or(1, parse)
}

/// Truncates the non-empty `bytes`, removes or changes one of them, or replaces one by the highest value of an integer.
pub fn damage_bytes(mut bytes: Vec<u8>, rng: &mut impl Rng) -> Vec<u8> {
    let index = rng.random_range(0..bytes.len());
    match rng.random_range(0..9) {
        0 => bytes.truncate(index),
        1 => drop(bytes.remove(index)),
        2 => bytes[index] = rng.random(),
        3..6 => bytes[index] = bytes[index].wrapping_add_signed(if rng.random() { 1 } else { -1 }),
        6 => drop(bytes.splice(index..=index, choose_extreme_integer(rng).iter().copied())),
        _ => bytes[index] ^= 1 << rng.random_range(0..8),
    }
    bytes
}

/// Returns an arbitrary value that a peer could send. Its integers and lengths are mostly small, and sometimes extreme.
pub fn generate_value<T: DeserializeOwned>(rng: &mut impl Rng) -> T {
    loop {
        let mut bytes = vec![rng.random_range(0..32)];
        while bytes.len() < VALUE_BYTES_MAX {
            match rng.random_range(0..32) {
                0 | 1 => bytes.extend(choose_extreme_integer(rng)),
                2 => bytes.push(rng.random()),
                3..8 => bytes.push(rng.random_range(0..16)),
                _ => bytes.push(rng.random_range(0..3)),
            }
        }
        if let Ok((value, _)) = postcard::take_from_bytes(&bytes[rng.random_range(0..2)..]) {
            return value;
        }
    }
}

fn choose_extreme_integer(rng: &mut impl Rng) -> &'static [u8] {
    EXTREME_INTEGERS.choose(rng).expect("the list is not empty")
}
