//! Computes a row's parities and all its CRCs in one pass, with AVX-512. `journal/fused-encoding.md` has the measurements.
//!
//! Each block has a 64-byte state that is congruent to its bytes so far, modulo the CRC's polynomial. The state's CRC is
//! therefore the block's.

use std::arch::is_x86_feature_detected;
use std::arch::x86_64::*;

use epochstore_protocol::{DATA_FRAGMENT_COUNT_MAX, MEMBER_COUNT_MAX};

const VECTOR_BYTES: usize = 64;
/// The processor's own prefetcher does not follow 16 streams across pages.
const PREFETCH_BYTES: usize = 256;

/// Like [`super::encode_row`], but returns `None`, and writes nothing, unless the processor and the row suit the kernel.
pub(super) fn try_encode_row(data: &[&[u8]], parities: &mut [&mut [u8]]) -> Option<[u32; MEMBER_COUNT_MAX]> {
    let is_supported = is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("vpclmulqdq")
        && is_x86_feature_detected!("gfni");
    if !is_supported || parities[0].len() < VECTOR_BYTES {
        return None;
    }
    match parities {
        // SAFETY: the processor has the function's features.
        [p, q] => Some(unsafe { encode_row(data, [p, q]) }),
        // SAFETY: the same.
        [p, q, r] => Some(unsafe { encode_row(data, [p, q, r]) }),
        _ => None,
    }
}

/// Returns the bit matrix with which `gf2p8affine` multiplies a byte by `2^exponent`. Its byte `7 - i` yields bit `i`.
const fn compute_product_matrix(exponent: usize) -> i64 {
    let (mut matrix, mut column, mut product) = (0, 0, 1u8 << exponent);
    while column < 8 {
        let mut row = 0;
        while row < 8 {
            (matrix, row) = (matrix | ((product >> row & 1) as i64) << (8 * (7 - row) + column), row + 1);
        }
        (product, column) = ((product << 1) ^ if product >= 0x80 { 0x1d } else { 0 }, column + 1);
    }
    matrix
}

/// Returns `x^exponent` modulo the polynomial of CRC-32C, with reflected bits.
const fn compute_power(mut exponent: usize) -> i64 {
    let mut power = 1u32 << 31;
    while exponent > 0 {
        (power, exponent) = ((power >> 1) ^ if power & 1 == 1 { 0x82f6_3b78 } else { 0 }, exponent - 1);
    }
    power as i64
}

#[target_feature(enable = "avx512f,avx512bw,vpclmulqdq,gfni")]
fn encode_row<const PARITY_COUNT: usize>(
    data: &[&[u8]],
    mut parities: [&mut [u8]; PARITY_COUNT],
) -> [u32; MEMBER_COUNT_MAX] {
    let length = parities[0].len();
    assert!(data.len() + PARITY_COUNT <= MEMBER_COUNT_MAX && length >= VECTOR_BYTES);
    assert!(data.iter().all(|block| block.len() == length) && parities.iter().all(|block| block.len() == length));
    // Multiplying the halves of each 16 bytes by these moves them 64 bytes back.
    let fold_factors =
        _mm512_broadcast_i32x4(_mm_set_epi64x(const { compute_power(512 - 33) }, const { compute_power(512 + 31) }));
    let zero = _mm512_setzero_si512();
    let matrices = [const { compute_product_matrix(1) }, const { compute_product_matrix(2) }]
        .map(|matrix| _mm512_set1_epi64(matrix));
    let add_to_state = |state: &mut __m512i, vector: __m512i| {
        let (low, high) = (
            _mm512_clmulepi64_epi128(*state, fold_factors, 0x00),
            _mm512_clmulepi64_epi128(*state, fold_factors, 0x11),
        );
        *state = _mm512_ternarylogic_epi64(low, high, vector, 0x96);
    };
    let (mut data_states, mut parity_states) = ([zero; DATA_FRAGMENT_COUNT_MAX], [zero; PARITY_COUNT]);
    let add_to_sums = |sums: &mut [__m512i; PARITY_COUNT], vector: __m512i| {
        sums[0] = _mm512_xor_si512(sums[0], vector);
        for (sum, matrix) in sums[1..].iter_mut().zip(matrices) {
            *sum = _mm512_xor_si512(_mm512_gf2p8affine_epi64_epi8(*sum, matrix, 0), vector);
        }
    };
    let tail_offset = length - length % VECTOR_BYTES;
    for offset in (0..tail_offset).step_by(VECTOR_BYTES) {
        let mut sums = [zero; PARITY_COUNT];
        for (block, state) in data.iter().zip(&mut data_states).rev() {
            _mm_prefetch::<_MM_HINT_T0>(block.as_ptr().wrapping_add(offset + PREFETCH_BYTES).cast());
            // SAFETY: `block` has `length` bytes, and so 64 at `offset`.
            let vector = unsafe { _mm512_loadu_si512(block.as_ptr().add(offset).cast()) };
            add_to_state(state, vector);
            add_to_sums(&mut sums, vector);
        }
        for ((block, sum), state) in parities.iter_mut().zip(sums).zip(&mut parity_states) {
            add_to_state(state, sum);
            // SAFETY: `block` has `length` bytes, and so 64 at `offset`.
            unsafe { _mm512_storeu_si512(block.as_mut_ptr().add(offset).cast(), sum) };
        }
        if offset == 0 {
            // The CRC's initial value inverts the first four bytes.
            for state in data_states.iter_mut().chain(&mut parity_states) {
                *state = _mm512_xor_si512(*state, _mm512_zextsi128_si512(_mm_cvtsi32_si128(-1)));
            }
        }
    }
    if tail_offset < length {
        let (mask, mut sums) = ((1 << (length - tail_offset)) - 1, [zero; PARITY_COUNT]);
        for block in data.iter().rev() {
            // SAFETY: `mask` selects the bytes of `block` from `tail_offset` on, and no other is accessed.
            add_to_sums(&mut sums, unsafe { _mm512_maskz_loadu_epi8(mask, block.as_ptr().add(tail_offset).cast()) });
        }
        for (block, sum) in parities.iter_mut().zip(sums) {
            // SAFETY: the same.
            unsafe { _mm512_mask_storeu_epi8(block.as_mut_ptr().add(tail_offset).cast(), mask, sum) };
        }
    }
    let mut crcs = [0; MEMBER_COUNT_MAX];
    let blocks =
        data.iter().copied().zip(&data_states).chain(parities.iter().map(|block| &**block).zip(&parity_states));
    for (crc, (block, &state)) in crcs.iter_mut().zip(blocks) {
        // SAFETY: both types have 64 bytes, and every bit pattern is valid.
        let words = unsafe { std::mem::transmute::<__m512i, [u64; 8]>(state) };
        let (tail_words, tail_bytes) = block[tail_offset..].as_chunks();
        let words = words.into_iter().chain(tail_words.iter().copied().map(u64::from_le_bytes));
        let remainder = words.fold(0, |remainder, word| _mm_crc32_u64(remainder, word)) as u32;
        *crc = !tail_bytes.iter().fold(remainder, |remainder, &byte| _mm_crc32_u8(remainder, byte));
    }
    crcs
}
