//! Measures one large target: the time of a restart, and the resident memory per fragment afterwards.
//!
//! `cargo run --release -p epochstore-storage --example restart -- DIRECTORY`

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use epochstore_protocol::{
    ConfigurationId, ContainerId, CopyId, FragmentId, Generation, GroupId, PoolId, ReplicaKey, ReplicaWrite, StripeId,
    StripeScope,
};
use epochstore_storage::{Priority, Target, TargetOptions};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const GROUP_COUNT: u16 = 288;
const REPLICA_COUNT: u16 = 64;
const FRAGMENTS_PER_RECORD: u32 = 4;
/// Longer than unused buffers stay mapped.
const IDLE_DURATION: Duration = Duration::from_secs(7);

#[derive(Parser)]
struct Arguments {
    /// A directory on the disk to measure. The benchmark removes what it creates there.
    directory: PathBuf,
    #[arg(long, default_value_t = 1_000_000)]
    fragment_count: u32,
    #[arg(long, default_value_t = 4200)]
    fragment_bytes: usize,
    /// Also writes a replica record for every four fragments, with no checkpoint to replace them.
    #[arg(long)]
    with_records: bool,
    /// Runs as the child process that restarts this target.
    #[arg(long, hide = true)]
    child_directory: Option<PathBuf>,
}

fn get_options(directory: &Path) -> TargetOptions {
    TargetOptions {
        directory: directory.into(),
        pool: PoolId(1),
        server_address: None,
        capacity_bytes: None,
        is_conversion_allowed: true,
    }
}

fn measure_resident_bytes() -> Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).context("RssAnon is missing")?;
    Ok(line.trim().trim_end_matches(" kB").parse::<u64>()? << 10)
}

fn print_memory(label: &str, target: &Target, initial_bytes: u64) -> Result<()> {
    std::thread::sleep(IDLE_DURATION);
    let bytes = measure_resident_bytes()? - initial_bytes;
    println!("{label}: {:.1} resident bytes per fragment", bytes as f64 / target.get_status().fragment_count as f64);
    Ok(())
}

fn fill_target(arguments: &Arguments, directory: &Path) -> Result<()> {
    let initial_bytes = measure_resident_bytes()?;
    let (target, _) = Target::open(get_options(directory))?;
    let mut random = SmallRng::seed_from_u64(1);
    let payload = vec![1; arguments.fragment_bytes];
    let get_key =
        |group| ReplicaKey { group: GroupId(group % REPLICA_COUNT), configuration: ConfigurationId::default() };
    target.write_replicas(
        (0..REPLICA_COUNT).map(|group| (get_key(group), ReplicaWrite::Checkpoint(Bytes::new().into()))).collect(),
        || (),
    );
    for sequence in 0..arguments.fragment_count {
        let scope = StripeScope { container: ContainerId(1), group: GroupId(random.random_range(0..GROUP_COUNT)) };
        let stripe = StripeId { generation: Generation(sequence / 100_000), client: random.random(), sequence };
        let copy = CopyId { fragment: FragmentId { stripe, index: 0 }, generation: stripe.generation };
        pollster::block_on(target.store_fragment(scope, copy, &payload, Priority::Client, Result::unwrap));
        if arguments.with_records && sequence % FRAGMENTS_PER_RECORD == 0 {
            target.write_replicas(
                vec![(get_key(scope.group.0), ReplicaWrite::Append(Bytes::from_static(&[1; 200])))],
                || (),
            );
        }
    }
    print_memory("after writing", &target, initial_bytes)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if let Some(directory) = &arguments.child_directory {
        let (initial_bytes, started_at) = (measure_resident_bytes()?, Instant::now());
        let (target, _) = Target::open(get_options(directory))?;
        let (duration, status) = (started_at.elapsed(), target.get_status());
        ensure!(status.fragment_count == u64::from(arguments.fragment_count), "fragments were lost: {status:?}");
        println!("restart: {duration:.2?}, {} MiB read", status.device_read_bytes >> 20);
        return print_memory("after the restart", &target, initial_bytes);
    }
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    fill_target(&arguments, directory.path())?;
    let mut child = Command::new(std::env::current_exe()?);
    child.args(std::env::args_os().skip(1)).arg("--child-directory").arg(directory.path());
    ensure!(child.status()?.success(), "the restart failed");
    Ok(())
}
