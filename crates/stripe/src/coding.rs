//! RAID-6 arithmetic, with vector instructions chosen at run time.
//!
//! P is the XOR of the data blocks, and Q the sum of `2^i * D_i` in GF(256) with the polynomial 0x11d.

use std::sync::OnceLock;

use epochstore_protocol::{DATA_FRAGMENT_COUNT_MAX, PARITY_FRAGMENT_COUNT};
use rusty_erasure::{Coder, DecodePlan, Matrix};

/// Overwrites `p` and `q` with the parities of two or more blocks of their length.
pub(crate) fn compute_parity(data: &[&[u8]], p: &mut [u8], q: &mut [u8]) {
    rusty_erasure::raid::pq_gen(data, p, q).expect("the blocks of one row have equal lengths");
}

/// Decodes blocks for one loss pattern.
pub(crate) struct Decoder {
    coder: &'static Coder,
    plan: DecodePlan,
}

impl Decoder {
    /// Prepares to decode the fragments `targets`. Exactly `data_count` entries of `row` are present.
    pub(crate) fn new(row: &[Option<&[u8]>], targets: &[usize]) -> Self {
        static CODERS: [OnceLock<Coder>; DATA_FRAGMENT_COUNT_MAX] = [const { OnceLock::new() }; _];
        let data_count = row.len() - PARITY_FRAGMENT_COUNT;
        let coder = CODERS[data_count - 1].get_or_init(|| {
            Matrix::reed_solomon(data_count, PARITY_FRAGMENT_COUNT)
                .and_then(rusty_erasure::coder)
                .expect("P+Q exists for every valid data_count")
        });
        let present: Vec<_> = row.iter().map(Option::is_some).collect();
        Self { coder, plan: coder.decode_plan(&present, targets).expect("any data_count fragments decode") }
    }

    /// Overwrites `outputs` with the target blocks of a `row` that has this decoder's loss pattern.
    pub(crate) fn decode_row(&self, row: &[Option<&[u8]>], outputs: &mut [&mut [u8]]) {
        self.coder.recover_with(&self.plan, row, outputs).expect("the blocks of one row have equal lengths");
    }
}
