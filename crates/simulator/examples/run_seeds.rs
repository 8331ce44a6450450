//! Runs a range of simulator seeds in parallel, and prints every violation and the total of each counter.
//!
//! `cargo run --profile simulation -p epochstore-simulator --example run_seeds -- --first-seed 0 --seed-count 10000`

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::Mutex;
use std::thread;
use std::time::Instant;

use clap::Parser;
use epochstore_simulator::{Counters, DeliberateBugs, run_scenario};

/// Runs simulator seeds.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Count of consecutive seeds.
    #[arg(long, default_value_t = 1000)]
    seed_count: u64,
    /// Count of threads [default: one per core].
    #[arg(long)]
    thread_count: Option<NonZeroUsize>,
}

fn main() -> ExitCode {
    let Arguments { first_seed, seed_count, thread_count } = Arguments::parse();
    if !cfg!(debug_assertions) {
        eprintln!("tiny thresholds need debug assertions; build with --profile simulation instead of --release");
        return ExitCode::FAILURE;
    }
    let thread_count = thread_count.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let seeds = Mutex::new(first_seed..first_seed.saturating_add(seed_count));
    let take_seed = || seeds.lock().expect("no thread panics with the lock").next();
    let run_seeds = || {
        let results = std::iter::from_fn(take_seed).map(|seed| run_scenario(seed, &DeliberateBugs::default()));
        results.map(|result| result.inspect_err(|violation| println!("{violation}")).ok()).collect::<Vec<_>>()
    };
    let start_time = Instant::now();
    let reports: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_seeds)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a scenario catches its panics")).collect()
    });
    let mut totals = Counters::new();
    for (name, count) in reports.iter().flatten().flat_map(|report| &report.counters) {
        *totals.entry(name).or_default() += count;
    }
    totals.iter().for_each(|(name, count)| println!("{count:>12} {name}"));
    let violation_count = reports.iter().filter(|report| report.is_none()).count();
    println!("{} seeds, {violation_count} violations, {:.0?}", reports.len(), start_time.elapsed());
    if violation_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
