//! Measures the index alone, on one core: `cargo run --release --example index_benchmark -- CASE`.
//!
//! Each case runs in its own process, so that resident memory is attributable.

#![allow(clippy::disallowed_types, reason = "a benchmark measures time")]

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/index/fixtures.rs"]
mod fixtures;

use std::hint::black_box;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use epochstore_index::GroupIndex;
use epochstore_protocol::{ChunkRegion, Epoch, Redundancy};
use fixtures::*;
use rand::prelude::*;

type DrawRegion = fn(&mut StdRng) -> ChunkRegion;

fn main() -> ExitCode {
    match std::env::args().nth(1).as_deref() {
        Some("memory") => measure_memory(|chunk, index| make_region(chunk, &[(index * 2 * MIB, 2 * MIB)])),
        Some("memory-3d") => measure_memory(|chunk, index| make_region(chunk, &[(index * 8, 8), (0, 256), (0, KIB)])),
        Some("hidden-same") => measure_hidden_versions(|_| make_region(0, &[(0, 4 * KIB)])),
        Some("hidden-zipf") => measure_hidden_versions(|rng| draw_zipf_range(rng, 4096)),
        Some("hidden-uniform") => {
            measure_hidden_versions(|rng| make_region(0, &[(rng.random_range(0..MIB), rng.random_range(1..16 * KIB))]))
        }
        Some("hidden-3d") => measure_hidden_versions(|rng| draw_box(rng, 32, 4)),
        Some("scattered") => measure_scattered_boxes(),
        Some("zipf-1m") => measure_zipf_writes(10),
        Some("zipf-10m") => measure_zipf_writes(100),
        _ => {
            eprintln!(
                "usage: index_benchmark memory | memory-3d | hidden-{{same,zipf,uniform,3d}} | scattered | zipf-{{1m,10m}}"
            );
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}

fn read_resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("the benchmark needs Linux");
    let kibibytes = status
        .lines()
        .find_map(|line| line.strip_prefix("RssAnon:")?.trim_end_matches("kB").trim().parse::<u64>().ok());
    kibibytes.expect("the status has an RssAnon line") << 10
}

fn measure_duration<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (run(), start.elapsed())
}

/// 64 groups with 16,000 stripes each, as on a server at full scale. Each chunk has 128 pieces, written in any order.
fn measure_memory(make_piece: fn(u64, u32) -> ChunkRegion) {
    const STRIPE_COUNT: u32 = 64 * 16_000;
    let mut order: Vec<u32> = (0..16_000).collect();
    order.shuffle(&mut StdRng::seed_from_u64(1));
    let (mut drivers, initial_bytes) = (vec![Driver::default(); 64], read_resident_bytes());
    let ((), duration) = measure_duration(|| {
        for index in order {
            drivers.iter_mut().for_each(|driver| _ = driver.write(&[make_piece((index / 128).into(), index % 128)]));
        }
    });
    let resident_bytes = (read_resident_bytes() - initial_bytes) / u64::from(STRIPE_COUNT);
    println!("per stripe: {resident_bytes} resident bytes, {:?} to build, validate and apply", duration / STRIPE_COUNT);
    let (checkpoints, encode_duration) =
        measure_duration(|| drivers.iter().map(|driver| driver.index.encode()).collect::<Vec<_>>());
    let (_indexes, decode_duration) = measure_duration(|| {
        checkpoints.iter().map(|image| GroupIndex::decode(image.clone()).unwrap()).collect::<Vec<_>>()
    });
    let encoded_bytes = checkpoints.iter().map(|image| image.get_length()).sum::<usize>() / STRIPE_COUNT as usize;
    println!(
        "{STRIPE_COUNT} stripes: {encoded_bytes} checkpoint bytes each, encode {encode_duration:.0?}, decode {decode_duration:.0?}"
    );
}

/// Alternates between both drivers. Returns the mean latency of each one's fastest round.
fn measure_lookups(drivers: [&Driver; 2], epoch: Epoch, draw_region: DrawRegion) -> [Duration; 2] {
    const LOOKUP_COUNT: u32 = 10_000;
    let mut rng = StdRng::seed_from_u64(2);
    let regions: Vec<_> = (0..LOOKUP_COUNT).map(|_| draw_region(&mut rng)).collect();
    let mut latencies = [Duration::MAX; 2];
    for _ in 0..15 {
        for (driver, latency) in drivers.iter().zip(&mut latencies) {
            let look_up = |region: &ChunkRegion| _ = black_box(driver.find_extents(vec![region.clone()], epoch));
            *latency = (*latency).min(measure_duration(|| regions.iter().for_each(look_up)).1 / LOOKUP_COUNT);
        }
    }
    latencies
}

fn draw_box(rng: &mut StdRng, chunk_length: u32, length_max: u32) -> ChunkRegion {
    make_region(0, &[(); 3].map(|()| (rng.random_range(0..chunk_length), rng.random_range(1..=length_max))))
}

/// Compares lookups under a million versions with the same lookups after retention has dropped the hidden ones.
fn measure_hidden_versions(draw_region: DrawRegion) {
    let (mut driver, mut rng) = (Driver::default(), StdRng::seed_from_u64(1));
    let ((), duration) = measure_duration(|| (0..1_000_000).for_each(|_| _ = driver.write(&[draw_region(&mut rng)])));
    let epochs = [("latest", driver.last_epoch), ("snapshot", make_epoch(500_000))];
    println!("{:?} per write, {} entries", duration / 1_000_000, driver.get_usage().index_entry_count);
    for (label, epoch) in epochs {
        let [hidden, none] = measure_lookups([&driver, &build_without_history(epoch, draw_region)], epoch, draw_region);
        println!("{label}: {hidden:?} hidden, {none:?} none, ratio {:.2}", hidden.as_secs_f64() / none.as_secs_f64());
    }
}

/// Repeats the writes up to `epoch`, and drops every hidden version without rewriting anything.
fn build_without_history(epoch: Epoch, draw_region: DrawRegion) -> Driver {
    let (mut driver, mut rng) = (Driver::default(), StdRng::seed_from_u64(1));
    while driver.last_epoch < epoch {
        (0..1000).for_each(|_| _ = driver.write(&[draw_region(&mut rng)]));
        driver.set_retention(driver.last_epoch, &[]);
        while let Some(step) = driver.index.plan_retention(CONTAINER, &driver.retention, Redundancy::DEFAULT) {
            driver.index.apply_retention(&step);
        }
    }
    driver
}

/// One commit of many small extents over a large one, at two sizes to show the growth of the cost.
fn measure_scattered_boxes() {
    let cases: [(&str, ChunkRegion, DrawRegion); 2] = [
        ("1-D", make_region(0, &[(0, 8 * MIB)]), |rng| make_region(0, &[(rng.random_range(0..MIB) * 8, 8)])),
        ("3-D", make_region(0, &[(0, 200); 3]), |rng| draw_box(rng, 198, 2)),
    ];
    for (name, background, draw_region) in cases {
        for (extent_count, has_background) in [(60_000, false), (15_000, true), (60_000, true)] {
            let (mut driver, mut rng) = (Driver::default(), StdRng::seed_from_u64(1));
            if has_background {
                driver.write(std::slice::from_ref(&background));
            }
            let regions: Vec<_> = (0..extent_count).map(|_| draw_region(&mut rng)).collect();
            let update = make_update(make_write(u32::MAX / 2, OBJECT, &regions));
            let (epoch, apply) = measure_duration(|| driver.commit(&update));
            let (_, lookup) = measure_duration(|| {
                regions.chunks(10_000).for_each(|part| _ = driver.find_extents(part.to_vec(), epoch).unwrap())
            });
            let (_, aggregate) = measure_duration(|| driver.aggregate(&[]));
            println!(
                "{name}, {extent_count} extents, has_background={has_background}: apply {apply:.1?}, look up {lookup:.1?}, aggregate {aggregate:.1?}"
            );
        }
    }
}

/// Rounds of 100,000 writes over 256 MiB. The horizon trails by one round, and snapshots are deleted out of order.
fn measure_zipf_writes(round_count: u32) {
    let (mut driver, mut rng, mut pins) = (Driver::default(), StdRng::seed_from_u64(1), Vec::new());
    let (mut totals, mut written_bytes) = (AggregationTotals::default(), 0);
    let (mut write_duration, mut step_durations) = (Duration::ZERO, Vec::new());
    for round in 1..=round_count {
        let horizon = driver.last_epoch;
        let regions: Vec<_> = (0..100_000).map(|_| draw_zipf_range(&mut rng, 1 << 16)).collect();
        written_bytes += regions.iter().map(|region| region.bounds.get_byte_count()).sum::<u64>();
        write_duration += measure_duration(|| regions.chunks(1).for_each(|region| _ = driver.write(region))).1;
        if round % 5 == 0 {
            pins.push(driver.last_epoch);
        }
        if pins.len() > 3 {
            pins.remove(rng.random_range(0..3));
        }
        driver.set_retention(horizon, &pins);
        while let (true, duration) = measure_duration(|| driver.run_aggregation_step(&mut totals)) {
            step_durations.push(duration);
        }
        if round % 20 == 0 {
            let (entry_count, resident_mib) = (driver.get_usage().index_entry_count, read_resident_bytes() >> 20);
            println!("{} million writes: {entry_count} entries, {resident_mib} MiB resident", round / 10);
        }
    }
    step_durations.sort();
    let [median, p99, max] =
        [50, 99, 100].map(|percentile| step_durations[(step_durations.len() - 1) * percentile / 100]);
    println!("writes {write_duration:.1?}, aggregation {:.1?}, {totals:?}", step_durations.iter().sum::<Duration>());
    println!("step: median {median:.1?}, p99 {p99:.1?}, max {max:.1?}");
    println!("copied per written byte: {:.2}", totals.copied_bytes as f64 / written_bytes as f64);
    for (label, pin) in [("an older snapshot", pins[0]), ("a snapshot of the latest state", driver.last_epoch)] {
        driver.aggregate(&[pin]);
        let usage = driver.get_usage();
        let needed_count: usize = std::collections::BTreeSet::from([pin, driver.last_epoch])
            .into_iter()
            .map(|epoch| count_runs(&driver, epoch))
            .sum();
        let ratio = usage.stored_bytes as f64 / usage.live_bytes as f64;
        println!(
            "with {label}: {} entries for {needed_count} contiguous runs, stored/live {ratio:.3}",
            usage.index_entry_count
        );
    }
}

/// Returns the count of maximal written ranges at `epoch`, which no index can store in fewer entries.
fn count_runs(driver: &Driver, epoch: Epoch) -> usize {
    let look_up = |index| driver.find_extents(vec![make_region(0, &[(index * MIB, MIB)])], epoch).unwrap();
    let spans: Vec<_> = (0..257).flat_map(look_up).map(|part| part.visible.0[0]).collect();
    spans.chunk_by(|left, right| left.get_end() == right.start).count()
}
