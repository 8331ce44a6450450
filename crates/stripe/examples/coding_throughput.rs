//! Measures encoding, verification and decoding on one core: `cargo run --release --example coding_throughput [15+3]`.

#![allow(clippy::disallowed_types, reason = "a benchmark measures time")]

use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use epochstore_protocol::{FragmentId, Generation, Redundancy, StripeId, compute_crc32c};
use epochstore_stripe::{choose_shape, decode_payload, encode_stripe, verify_fragment};
use rand::{RngCore, SeedableRng};

/// Larger than the processor's caches.
const INPUT_BYTES: usize = 512 << 20;
/// Encoded stripes are dropped in batches of this many payload bytes, as a client's are when replies arrive.
const BATCH_BYTES: usize = 128 << 20;
const ID: StripeId = StripeId { generation: Generation(1), client: 2, sequence: 3 };

/// Returns the payload GiB/s of calling `process` with consecutive offsets, after one untimed pass.
fn measure_rate(payload_bytes: usize, mut process: impl FnMut(usize)) -> f64 {
    let mut run_pass = || (0..=INPUT_BYTES - payload_bytes).step_by(payload_bytes).for_each(&mut process);
    run_pass();
    let start = Instant::now();
    run_pass();
    INPUT_BYTES as f64 / f64::from(1 << 30) / start.elapsed().as_secs_f64()
}

fn main() {
    let redundancy: Redundancy =
        std::env::args().nth(1).map_or(Redundancy::DEFAULT, |text| text.parse().expect("a redundancy"));
    let mut input = vec![0; INPUT_BYTES];
    rand::rngs::SmallRng::seed_from_u64(1).fill_bytes(&mut input);
    let input = Bytes::from(input);
    let read_rate = measure_rate(1 << 20, |offset| _ = black_box(compute_crc32c(&input[offset..][..1 << 20])));
    println!("one sequential checksum pass, the upper bound of encoding: {read_rate:.1} GiB/s");
    println!("payload_bytes part_bytes  encode_GiB/s  verify_cached_GiB/s  decode_max_cached_GiB/s");
    for (payload_bytes, part_bytes) in
        [(65_536, 65_536), (70_001, 70_001), (1_000_003, 1_000_003), (4 << 20, 4 << 20), (1 << 20, 4096), (1 << 20, 64)]
    {
        let shape = choose_shape(payload_bytes as u32, redundancy, 4096);
        let encode = |offset: usize| {
            let parts: Vec<_> =
                input[offset..][..payload_bytes].chunks(part_bytes).map(|part| input.slice_ref(part)).collect();
            encode_stripe(ID, shape, &parts)
        };
        let mut batch = Vec::new();
        let encode_rate = measure_rate(payload_bytes, |offset| {
            if batch.len() * payload_bytes >= BATCH_BYTES {
                batch.clear();
            }
            batch.push(encode(offset));
        });
        let stored: Vec<(u8, Bytes)> =
            (0..).zip(encode(0).iter().map(|fragment| fragment.parts.concat().into())).collect();
        let verify_rate = measure_rate(payload_bytes, |_| {
            for (index, bytes) in &stored {
                black_box(verify_fragment(FragmentId { stripe: ID, index: *index }, bytes)).expect("intact");
            }
        });
        let decode_rate = measure_rate(payload_bytes, |_| {
            drop(black_box(decode_payload(ID, shape, &stored[shape.parity_count.into()..]).expect("the losses decode")))
        });
        println!("{payload_bytes:13} {part_bytes:10} {encode_rate:13.1} {verify_rate:20.1} {decode_rate:24.1}");
    }
}
