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
pub(super) fn try_encode_row(data: &[&[u8]], p: &mut [u8], q: &mut [u8]) -> Option<[u32; MEMBER_COUNT_MAX]> {
    let is_supported = is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("vpclmulqdq");
    if !is_supported || p.is_empty() || !p.len().is_multiple_of(VECTOR_BYTES) {
        return None;
    }
    // SAFETY: the processor has the function's features.
    Some(unsafe { encode_row(data, p, q) })
}

/// Returns `x^exponent` modulo the polynomial of CRC-32C, with reflected bits.
const fn compute_power(mut exponent: usize) -> i64 {
    let mut power = 1u32 << 31;
    while exponent > 0 {
        (power, exponent) = ((power >> 1) ^ if power & 1 == 1 { 0x82f6_3b78 } else { 0 }, exponent - 1);
    }
    power as i64
}

#[target_feature(enable = "avx512f,avx512bw,vpclmulqdq")]
fn encode_row(data: &[&[u8]], p: &mut [u8], q: &mut [u8]) -> [u32; MEMBER_COUNT_MAX] {
    let length = p.len();
    assert!(
        data.len() <= DATA_FRAGMENT_COUNT_MAX && data.iter().all(|block| block.len() == length) && q.len() == length
    );
    // Multiplying the halves of each 16 bytes by these moves them 64 bytes back.
    let fold_factors =
        _mm512_broadcast_i32x4(_mm_set_epi64x(const { compute_power(512 - 33) }, const { compute_power(512 + 31) }));
    let (zero, polynomial) = (_mm512_setzero_si512(), _mm512_set1_epi8(0x1d));
    let add_to_state = |state: &mut __m512i, vector: __m512i| {
        let (low, high) = (
            _mm512_clmulepi64_epi128(*state, fold_factors, 0x00),
            _mm512_clmulepi64_epi128(*state, fold_factors, 0x11),
        );
        *state = _mm512_ternarylogic_epi64(low, high, vector, 0x96);
    };
    let (mut data_states, mut parity_states) = ([zero; DATA_FRAGMENT_COUNT_MAX], [zero; 2]);
    let outputs = p.as_chunks_mut::<VECTOR_BYTES>().0.iter_mut().zip(q.as_chunks_mut::<VECTOR_BYTES>().0);
    for (offset, (p_bytes, q_bytes)) in (0..length).step_by(VECTOR_BYTES).zip(outputs) {
        let (mut p_vector, mut q_vector) = (zero, zero);
        for (block, state) in data.iter().zip(&mut data_states).rev() {
            _mm_prefetch::<_MM_HINT_T0>(block.as_ptr().wrapping_add(offset + PREFETCH_BYTES).cast());
            // SAFETY: `block` has the length of `p`, which has 64 bytes at `offset`.
            let vector = unsafe { _mm512_loadu_si512(block.as_ptr().add(offset).cast()) };
            add_to_state(state, vector);
            p_vector = _mm512_xor_si512(p_vector, vector);
            let reduction = _mm512_maskz_mov_epi8(_mm512_movepi8_mask(q_vector), polynomial);
            q_vector = _mm512_ternarylogic_epi64(_mm512_add_epi8(q_vector, q_vector), reduction, vector, 0x96);
        }
        for ((bytes, vector), state) in [(p_bytes, p_vector), (q_bytes, q_vector)].into_iter().zip(&mut parity_states) {
            add_to_state(state, vector);
            // SAFETY: `bytes` has 64 bytes.
            unsafe { _mm512_storeu_si512(bytes.as_mut_ptr().cast(), vector) };
        }
        if offset == 0 {
            // The CRC's initial value inverts the first four bytes.
            for state in data_states.iter_mut().chain(&mut parity_states) {
                *state = _mm512_xor_si512(*state, _mm512_zextsi128_si512(_mm_cvtsi32_si128(-1)));
            }
        }
    }
    let mut crcs = [0; MEMBER_COUNT_MAX];
    for (crc, &state) in crcs.iter_mut().zip(data_states[..data.len()].iter().chain(&parity_states)) {
        // SAFETY: both types have 64 bytes, and every bit pattern is valid.
        let words = unsafe { std::mem::transmute::<__m512i, [u64; 8]>(state) };
        *crc = !words.into_iter().fold(0, |remainder, word| _mm_crc32_u64(remainder, word)) as u32;
    }
    crcs
}
