//! Hash functions with a fixed definition. Library hashers may change their output between releases; these cannot.

use epochstore_protocol::mix_bits;

/// Hashes `words` by chaining the SplitMix64 finalizer.
pub(crate) fn hash_words(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(0, |state: u64, word| mix_bits((state ^ word).wrapping_add(0x9e37_79b9_7f4a_7c15)))
}

/// Hashes `seed`, the length of `bytes`, and `bytes` as zero-padded little-endian words.
pub(crate) fn hash_bytes(seed: u64, bytes: &[u8]) -> u64 {
    let words = bytes.chunks(8).map(|chunk| chunk.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)));
    hash_words([seed, bytes.len() as u64].into_iter().chain(words))
}

/// Returns a pseudo-random index below `count`, by multiplication instead of division.
pub(crate) fn choose_index<const N: usize>(words: [u64; N], count: usize) -> usize {
    ((u128::from(hash_words(words)) * count as u128) >> 64) as usize
}
