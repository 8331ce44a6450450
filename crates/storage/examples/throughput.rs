//! Measures many target processes on one disk: writes to a new pool, writes to reused segments, and restart reads.
//!
//! `cargo run --release -p epochstore-storage --example throughput -- DIRECTORY --processes 36`
//!
//! Each process gets one server's share of a checkpoint. A simulated rank stores a few fragments, waits for them, and
//! then writes one replica record, in the ratio of a 16+2 stripe to its four index replicas. Every byte read is verified.

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use epochstore_protocol::{
    ConfigurationId, ContainerId, CopyId, FragmentId, Generation, GroupId, PoolId, ReplicaKey, ReplicaWrite, StripeId,
    StripeScope,
};
use epochstore_storage::{Priority, Target, TargetOptions, Tuning};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, RngCore, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

const FRAGMENTS_PER_RECORD: usize = 4;
const RECORD_BYTES: usize = 200;
const PAYLOAD_OFFSET_COUNT: usize = 4096;
const SCOPE: StripeScope = StripeScope { container: ContainerId(1), group: GroupId(0) };
const GIB: f64 = (1 << 30) as f64;

#[derive(Parser)]
struct Arguments {
    /// A directory on the disk to measure. The benchmark removes what it creates there.
    directory: PathBuf,
    #[arg(long, default_value_t = 36)]
    processes: usize,
    #[arg(long, value_delimiter = ',', default_value = "write_new,write_reused,read", value_parser = ["write_new", "write_reused", "read"])]
    phases: Vec<String>,
    /// MiB per phase, over all processes.
    #[arg(long, default_value_t = 8192)]
    total_mib: usize,
    /// Fragments in flight, over all processes.
    #[arg(long, default_value_t = 144_000)]
    concurrency: usize,
    /// Fragment lengths are log-uniform between the two bounds.
    #[arg(long, default_value_t = 4100)]
    fragment_bytes_min: usize,
    #[arg(long, default_value_t = 262_400)]
    fragment_bytes_max: usize,
    #[arg(long, default_value_t = Tuning::default().segment_bytes_min >> 20)]
    segment_mib_min: u32,
    #[arg(long, default_value_t = Tuning::default().segment_bytes_max >> 20)]
    segment_mib_max: u32,
    #[arg(long, default_value_t = Tuning::default().batch_bytes_max >> 20)]
    batch_mib_max: u32,
    /// Gives replica records their own log, thread and fdatasync, so that they do not wait for fragments. It is off
    /// because it costs more device operations; see journal/storage-replica-log.md. Try it on a disk that is not shared.
    #[arg(long)]
    separate_replica_log: bool,
    /// Reads as if the kernel denied io_uring.
    #[arg(long)]
    no_io_uring: bool,
    /// Runs as the child process for this directory.
    #[arg(long, hide = true)]
    child_directory: Option<PathBuf>,
}

/// One process's result for one phase.
#[derive(Default, Serialize, Deserialize)]
struct Report {
    payload_bytes: u64,
    device_bytes: u64,
    sync_count: u64,
    cpu_seconds: f64,
    record_latencies: Vec<Duration>,
}

struct Child {
    /// The fragments' target, then the replica records' if that is another.
    targets: Vec<Target>,
    /// Each fragment is a slice of this.
    payload: Vec<u8>,
    lengths: Vec<usize>,
    concurrency: usize,
}

impl Child {
    fn get_fragment(&self, number: usize) -> (CopyId, &[u8]) {
        let stripe = StripeId { generation: Generation(1), client: 1, sequence: number as u32 };
        let copy = CopyId { fragment: FragmentId { stripe, index: 0 }, generation: Generation(1) };
        (copy, &self.payload[number % PAYLOAD_OFFSET_COUNT..][..self.lengths[number]])
    }

    async fn write_replica(&self, write: ReplicaWrite) -> Result<Duration> {
        let key = ReplicaKey { group: SCOPE.group, configuration: ConfigurationId::default() };
        let (sender, receiver) = oneshot::channel();
        let started_at = Instant::now();
        self.targets[self.targets.len() - 1].write_replicas(vec![(key, write)], move || {
            let _ = sender.send(started_at.elapsed());
        });
        Ok(receiver.await?)
    }

    async fn write_piece(&self, numbers: &[usize]) -> Result<Duration> {
        let mut receipts = Vec::new();
        for &number in numbers {
            let (copy, bytes) = self.get_fragment(number);
            let (sender, receiver) = oneshot::channel();
            self.targets[0]
                .store_fragment(SCOPE, copy, bytes, Priority::Client, |result| drop(sender.send(result)))
                .await;
            receipts.push(receiver);
        }
        for receipt in receipts {
            receipt.await??;
        }
        self.write_replica(ReplicaWrite::Append(Bytes::from_static(&[1; RECORD_BYTES]))).await
    }

    async fn verify_fragment(&self, number: usize) -> Result<()> {
        let (copy, expected) = self.get_fragment(number);
        ensure!(
            self.targets[0].read_fragment(SCOPE, copy.fragment, &[]).await? == expected,
            "fragment {number} differs"
        );
        Ok(())
    }

    fn measure_totals(&self) -> Report {
        let statuses = || self.targets.iter().map(Target::get_status);
        let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
        Report {
            device_bytes: statuses().map(|status| status.device_write_bytes + status.device_read_bytes).sum(),
            sync_count: statuses().map(|status| status.sync_count).sum(),
            cpu_seconds: cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9,
            ..Report::default()
        }
    }

    async fn run_phase(&self, phase: &str) -> Result<Report> {
        let before = self.measure_totals();
        let mut numbers: Vec<usize> = (0..self.lengths.len()).collect();
        let mut record_latencies = Vec::new();
        if phase == "read" {
            numbers.shuffle(&mut SmallRng::seed_from_u64(1));
            let reads = stream::iter(numbers).map(|number| self.verify_fragment(number));
            reads.buffer_unordered(self.concurrency).try_collect::<()>().await?;
        } else {
            self.targets[0].delete_container(SCOPE.container);
            self.write_replica(ReplicaWrite::Checkpoint(Bytes::new().into())).await?;
            let pieces = stream::iter(numbers.chunks(FRAGMENTS_PER_RECORD)).map(|numbers| self.write_piece(numbers));
            record_latencies =
                pieces.buffer_unordered(self.concurrency.div_ceil(FRAGMENTS_PER_RECORD)).try_collect().await?;
        }
        let after = self.measure_totals();
        Ok(Report {
            payload_bytes: self.lengths.iter().sum::<usize>() as u64,
            device_bytes: after.device_bytes - before.device_bytes,
            sync_count: after.sync_count - before.sync_count,
            cpu_seconds: after.cpu_seconds - before.cpu_seconds,
            record_latencies,
        })
    }
}

/// Prints an empty line when it is ready, and then a report for each phase name on stdin.
fn run_child(arguments: &Arguments, directory: PathBuf) -> Result<()> {
    let tuning = Tuning {
        segment_bytes_min: arguments.segment_mib_min << 20,
        segment_bytes_max: arguments.segment_mib_max << 20,
        batch_bytes_max: arguments.batch_mib_max << 20,
        is_io_uring_enabled: !arguments.no_io_uring,
        ..Tuning::default()
    };
    let target_count = 1 + u16::from(arguments.separate_replica_log);
    let mut targets = Vec::new();
    for target_index in 0..target_count {
        let directory = directory.join(target_index.to_string());
        let options = TargetOptions {
            directory,
            pool: PoolId(1),
            server_address: None,
            capacity_bytes: None,
            is_conversion_allowed: true,
        };
        targets.push(Target::open_with_tuning(options, tuning)?.0);
    }

    let mut random = SmallRng::seed_from_u64(std::process::id().into());
    let mut payload = vec![0; arguments.fragment_bytes_max + PAYLOAD_OFFSET_COUNT];
    random.fill_bytes(&mut payload);
    let ratio = arguments.fragment_bytes_max as f64 / arguments.fragment_bytes_min as f64;
    let mut lengths = Vec::new();
    let mut remaining_bytes = (arguments.total_mib << 20) / arguments.processes;
    while remaining_bytes > 0 {
        let length = (arguments.fragment_bytes_min as f64 * ratio.powf(random.random())) as usize;
        lengths.push(length);
        remaining_bytes = remaining_bytes.saturating_sub(length);
    }
    let child = Child { targets, payload, lengths, concurrency: arguments.concurrency.div_ceil(arguments.processes) };

    println!();
    for phase in std::io::stdin().lines() {
        println!("{}", serde_json::to_string(&pollster::block_on(child.run_phase(&phase?))?)?);
    }
    drop(child);
    Ok(std::fs::remove_dir_all(directory)?)
}

fn print_summary(phase: &str, duration: Duration, reports: &[Report]) {
    let sum = |get_value: fn(&Report) -> f64| reports.iter().map(get_value).sum::<f64>();
    let gib = sum(|report| report.payload_bytes as f64) / GIB;
    print!(
        "{phase:12} {:.2} GiB/s, {:.3} device bytes per byte, {:.2} CPU s/GiB, {} syncs",
        gib / duration.as_secs_f64(),
        sum(|report| report.device_bytes as f64) / GIB / gib,
        sum(|report| report.cpu_seconds) / gib,
        sum(|report| report.sync_count as f64),
    );
    let mut latencies: Vec<_> = reports.iter().flat_map(|report| &report.record_latencies).collect();
    latencies.sort();
    if !latencies.is_empty() {
        print!(", record p50 {:.2?} p99 {:.2?}", latencies[latencies.len() / 2], latencies[latencies.len() * 99 / 100]);
    }
    println!();
}

fn run_parent(arguments: &Arguments) -> Result<()> {
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let mut children = Vec::new();
    for index in 0..arguments.processes {
        let mut process = Command::new(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .arg("--child-directory")
            .arg(directory.path().join(index.to_string()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let lines = BufReader::new(process.stdout.take().context("stdout is not piped")?).lines();
        children.push((process, lines));
    }
    for (_, lines) in &mut children {
        lines.next().context("a child process failed to start")??;
    }
    for phase in &arguments.phases {
        let started_at = Instant::now();
        for (process, _) in &mut children {
            writeln!(process.stdin.as_mut().context("stdin is not piped")?, "{phase}")?;
        }
        let mut reports = Vec::new();
        for (_, lines) in &mut children {
            reports.push(serde_json::from_str(&lines.next().context("a child process failed")??)?);
        }
        print_summary(phase, started_at.elapsed(), &reports);
    }
    children.iter_mut().for_each(|(process, _)| drop(process.stdin.take()));
    for (mut process, _) in children {
        process.wait()?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    match arguments.child_directory.clone() {
        Some(directory) => run_child(&arguments, directory),
        None => run_parent(&arguments),
    }
}
