//! Seeded generators of damaged and arbitrary input, for the tests of decoders.
//!
//! A checksum stops nearly all random damage before a parser sees it. These tests therefore apply the damage behind the
//! checksum, and keep it small, so that much of it still decodes and reaches the code that uses the result.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The length of the random input from which a value is decoded.
const VALUE_BYTES_MAX: usize = 256;
/// The count of values in a digest.
const DIGEST_VALUE_COUNT: usize = 5000;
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

/// Returns an FNV-1a digest of the encodings of a fixed sequence of generated values. It changes when `T` accepts other
/// bytes, unless the difference is deeply nested. It does not change when two fields of one type are exchanged.
pub fn compute_encoding_digest<T: Serialize + DeserializeOwned>() -> u32 {
    let rng = &mut StdRng::seed_from_u64(0);
    let encode = |value: T| postcard::to_extend(&value, Vec::new()).expect("serialization into a Vec cannot fail");
    let bytes = (0..DIGEST_VALUE_COUNT).flat_map(|_| encode(generate_value(rng)));
    bytes.fold(0x811c_9dc5, |digest, byte| (digest ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

/// The message of a failed comparison of digests.
pub const CHANGED_ENCODING_MESSAGE: &str = "the encoding of a message has changed: raise WIRE_FORMAT_VERSION unless it \
    is unreleased, and record the new digests; a new version of `rand` changes only the digests";

fn choose_extreme_integer(rng: &mut impl Rng) -> &'static [u8] {
    EXTREME_INTEGERS.choose(rng).expect("the list is not empty")
}
