//! The CRC-32C of a concatenation, from the CRCs of its parts.
//!
//! `crc(a + b) = crc(a) * x^(8 * b.len()) + crc(b)` modulo the CRC's polynomial. `crc_fast::checksum_combine` derives the
//! factor anew in each call, which costs more than reading a block again. Polynomials have x^0 in their highest bit.

use crate::format::BLOCK_BYTES;

const POLYNOMIAL: u32 = 0x82f6_3b78;

/// Entry `[i][j][k]` is the product of `k << 4 * j` and the factor for a length of `2^i` bytes.
static PRODUCTS: [[[u32; 16]; 8]; BLOCK_BYTES.ilog2() as usize + 1] = {
    let (mut products, mut factor) = ([[[0; 16]; 8]; _], 1 << (31 - 8));
    let mut exponent = 0;
    while exponent < products.len() {
        let mut index = 0;
        while index < 8 * 16 {
            let (position, nibble) = (index / 16, index % 16);
            products[exponent][position][nibble] = multiply_polynomials(factor, (nibble as u32) << (4 * position));
            index += 1;
        }
        (exponent, factor) = (exponent + 1, multiply_polynomials(factor, factor));
    }
    products
};

const fn multiply_polynomials(mut left: u32, mut right: u32) -> u32 {
    let mut product = 0;
    while left != 0 {
        product ^= right * (left >> 31);
        (left, right) = (left << 1, (right >> 1) ^ (POLYNOMIAL * (right & 1)));
    }
    product
}

/// Returns the CRC of the bytes with `first_crc`, followed by `second_bytes` bytes with `second_crc`, which are at most
/// one block.
pub(crate) fn concatenate_crcs(first_crc: u32, second_crc: u32, mut second_bytes: usize) -> u32 {
    let mut crc = first_crc;
    while second_bytes != 0 {
        let products = &PRODUCTS[second_bytes.trailing_zeros() as usize];
        crc = (0..8).fold(0, |sum, position| sum ^ products[position][(crc >> (4 * position)) as usize % 16]);
        second_bytes &= second_bytes - 1;
    }
    crc ^ second_crc
}

#[cfg(test)]
mod tests {
    use epochstore_protocol::{FragmentId, Generation, StripeId, StripeShape, compute_crc32c};

    use crate::{compute_verified_crc, encode_stripe};

    #[test]
    fn the_derived_crc_of_a_fragment_equals_that_of_its_bytes() {
        let stripe = StripeId { generation: Generation(1), client: 2, sequence: 3 };
        for (payload_bytes, data_count) in [(1, 1), (16_384, 1), (100_001, 3), (4 << 20, 16), (512 << 10, 1)] {
            let payload =
                (0..payload_bytes).map(|offset: u32| (offset.wrapping_mul(0x9e37_79b9) >> 24) as u8).collect();
            for (index, fragment) in
                (0..).zip(encode_stripe(stripe, StripeShape { payload_bytes, data_count, parity_count: 2 }, &[payload]))
            {
                let stored = fragment.parts.concat();
                assert_eq!(compute_verified_crc(FragmentId { stripe, index }, &stored), Ok(compute_crc32c(&stored)));
            }
        }
    }
}
