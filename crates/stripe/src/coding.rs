//! Reed-Solomon arithmetic, with vector instructions chosen at run time.
//!
//! P is the XOR of the data blocks, Q the sum of `2^i * D_i`, and R that of `4^i * D_i`, in GF(256) with the polynomial
//! 0x11d. P and Q are those of RAID-6.

#[cfg(target_arch = "x86_64")]
mod fused;

use std::sync::OnceLock;

use epochstore_protocol::{
    DATA_FRAGMENT_COUNT_MAX, MEMBER_COUNT_MAX, PARITY_COUNT_MAX, PARITY_COUNT_MIN, StripeId, StripeShape,
    compute_crc32c,
};
use rusty_erasure::{Coder, DecodePlan, Matrix};

/// Overwrites two or three `parities` with those of two or more blocks of their length. Returns the CRCs of `data` and
/// `parities`, in that order, followed by zeros.
pub(crate) fn encode_row(data: &[&[u8]], parities: &mut [&mut [u8]]) -> [u32; MEMBER_COUNT_MAX] {
    #[cfg(target_arch = "x86_64")]
    if let Some(crcs) = fused::try_encode_row(data, parities) {
        return crcs;
    }
    encode_row_in_passes(data, parities)
}

/// Like [`encode_row`], on any processor.
fn encode_row_in_passes(data: &[&[u8]], parities: &mut [&mut [u8]]) -> [u32; MEMBER_COUNT_MAX] {
    // The checksum pass reads the row from memory, and the parity pass reads it again from the L2 cache.
    let mut crcs = [0; MEMBER_COUNT_MAX];
    crcs.iter_mut().zip(data).for_each(|(crc, block)| *crc = compute_crc32c(block));
    let result = match parities {
        [p, q] => rusty_erasure::raid::pq_gen(data, p, q),
        _ => get_coder(data.len(), parities.len()).encode(data, parities),
    };
    result.expect("the blocks of one row have equal lengths");
    crcs[data.len()..].iter_mut().zip(parities).for_each(|(crc, block)| *crc = compute_crc32c(block));
    crcs
}

fn get_coder(data_count: usize, parity_count: usize) -> &'static Coder {
    static CODERS: [[OnceLock<Coder>; DATA_FRAGMENT_COUNT_MAX]; PARITY_COUNT_MAX - PARITY_COUNT_MIN + 1] =
        [const { [const { OnceLock::new() }; _] }; _];
    CODERS[parity_count - PARITY_COUNT_MIN][data_count - 1].get_or_init(|| {
        Matrix::reed_solomon(data_count, parity_count)
            .and_then(rusty_erasure::coder)
            .expect("the code exists for every valid shape")
    })
}

/// Overwrites `output` with the product of `factor` and `block`, which has the same length.
pub(crate) fn multiply_block(block: &[u8], factor: u8, output: &mut [u8]) {
    static CODERS: [OnceLock<Coder>; 256] = [const { OnceLock::new() }; _];
    if factor == 1 {
        return output.copy_from_slice(block);
    }
    let coder = CODERS[usize::from(factor)].get_or_init(|| {
        Matrix::from_bytes(2, 1, vec![1, factor]).and_then(rusty_erasure::coder).expect("a 1+1 code has any factor")
    });
    coder.encode(&[block], &mut [output]).expect("the blocks have equal lengths");
}

/// Returns the indexes of the parities, from the last to the first that decoding uses. The order varies between stripes,
/// which spreads the load, but not between the readers of a stripe, who so share one device read.
pub(crate) fn iter_spare_parities(stripe: StripeId, shape: StripeShape) -> impl Iterator<Item = usize> + Clone {
    let (data_count, parity_count) = (usize::from(shape.data_count), usize::from(shape.parity_count));
    let rotation = (stripe.client ^ u64::from(stripe.sequence)).count_ones() as usize;
    (0..parity_count).map(move |ordinal| data_count + (rotation + ordinal) % parity_count)
}

/// Returns `data_count` fragment indexes with factors, whose products add up to the fragment `target`. `avoided_indexes`
/// has the bit of `target`, and at most `parity_count` bits in all.
pub(crate) fn compute_decoding_factors(shape: StripeShape, avoided_indexes: u32, target: usize) -> Vec<(u8, u8)> {
    let (data_count, width) = (usize::from(shape.data_count), shape.get_width());
    let sources = (0..width as u8).filter(|index| avoided_indexes & 1 << index == 0).take(data_count);
    // Decoding is linear, so decoding the rows of the identity matrix gives its factors.
    let (mut unit_vectors, mut row) = (vec![0; 2 * data_count], vec![None; width]);
    unit_vectors[data_count] = 1;
    for (ordinal, index) in sources.clone().enumerate() {
        row[usize::from(index)] = Some(&unit_vectors[data_count - ordinal..][..data_count]);
    }
    let mut factors = vec![0; data_count];
    Decoder::new(data_count, &row, &[target]).decode_row(&row, &mut [&mut factors]);
    sources.zip(factors).collect()
}

/// Decodes blocks for one loss pattern.
pub(crate) struct Decoder {
    coder: &'static Coder,
    plan: DecodePlan,
}

impl Decoder {
    /// Prepares to decode the fragments `targets`. Exactly `data_count` entries of `row` are present.
    pub(crate) fn new(data_count: usize, row: &[Option<&[u8]>], targets: &[usize]) -> Self {
        let coder = get_coder(data_count, row.len() - data_count);
        let present: Vec<_> = row.iter().map(Option::is_some).collect();
        Self { coder, plan: coder.decode_plan(&present, targets).expect("any data_count fragments decode") }
    }

    /// Overwrites `outputs` with the target blocks of a `row` that has this decoder's loss pattern.
    pub(crate) fn decode_row(&self, row: &[Option<&[u8]>], outputs: &mut [&mut [u8]]) {
        self.coder.recover_with(&self.plan, row, outputs).expect("the blocks of one row have equal lengths");
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngCore, SeedableRng};

    use super::*;

    /// The other tests reach the portable encoder only with rows under 64 bytes, if the processor has the fused kernel.
    #[test]
    fn portable_encoder_matches_the_selected_one() {
        let mut rng = SmallRng::seed_from_u64(1);
        for parity_count in PARITY_COUNT_MIN..=PARITY_COUNT_MAX {
            for data_count in 2..=MEMBER_COUNT_MAX - parity_count {
                for length in (1..=193).chain([4095, 4096, 17_477]) {
                    let mut payload = vec![0u8; data_count * length];
                    rng.fill_bytes(&mut payload);
                    let data = Vec::from_iter(payload.chunks(length));
                    let [selected, portable] = [encode_row, encode_row_in_passes].map(|encode| {
                        let mut parities = vec![0xa5; parity_count * length];
                        (encode(&data, &mut Vec::from_iter(parities.chunks_mut(length))), parities)
                    });
                    assert!(selected == portable, "{data_count}+{parity_count} differs at length={length}");
                }
            }
        }
    }
}
