//! A target in a temporary directory, with blocking helpers and verifiable payloads.

use std::fs;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochstore_protocol::{
    ConfigurationId, ContainerId, CopyId, FragmentId, Generation, GroupId, MapVersion, PoolId, RecoveredReplica,
    ReplicaKey, ReplicaWrite, Result, StripeId, StripeScope,
};
use pollster::block_on;
use rand::rngs::{SmallRng, StdRng};
use rand::{Rng, RngCore, SeedableRng};
use tempfile::TempDir;

use crate::{Priority, Target, TargetOptions, Tuning};

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const MIB: usize = 1 << 20;

/// The directory and options of a target.
pub struct Fixture {
    pub options: TargetOptions,
    pub tuning: Tuning,
    _directory: TempDir,
}

impl Fixture {
    /// Uses the smallest segments and short delays, so that little data reaches every path.
    pub fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let options = TargetOptions {
            directory: directory.path().join("data"),
            pool: PoolId(7),
            server_address: None,
            capacity_bytes: None,
            is_conversion_allowed: true,
        };
        let tuning = Tuning {
            segment_bytes_max: 2 * MIB as u32,
            compaction_delay: Duration::from_millis(5),
            ..Tuning::default()
        };
        Self { options, tuning, _directory: directory }
    }

    pub fn try_open(&self) -> Result<(Target, Vec<RecoveredReplica>)> {
        Target::open_with_tuning(self.options.clone(), self.tuning)
    }

    pub fn open_target(&self) -> (Target, Vec<RecoveredReplica>) {
        self.try_open().unwrap()
    }

    /// Returns the paths of the segment files, in the order of their creation.
    pub fn list_segments(&self) -> Vec<PathBuf> {
        let paths = fs::read_dir(&self.options.directory).unwrap().map(|entry| entry.unwrap().path());
        let mut paths: Vec<_> =
            paths.filter(|path| path.file_name().unwrap().as_encoded_bytes().starts_with(b"segment-")).collect();
        paths.sort();
        paths
    }

    pub fn get_superblock_path(&self) -> PathBuf {
        self.options.directory.join("superblock")
    }

    /// Returns the total length of the segment files.
    pub fn measure_file_bytes(&self) -> u64 {
        self.list_segments().iter().filter_map(|path| path.metadata().ok()).map(|metadata| metadata.len()).sum()
    }
}

pub fn get_scope(number: u32) -> StripeScope {
    StripeScope { container: ContainerId(1 + number % 2), group: GroupId((number % 3) as u16) }
}

pub fn get_copy(number: u32, generation: u32) -> CopyId {
    let stripe = StripeId { generation: Generation(1), client: 9, sequence: number };
    CopyId { fragment: FragmentId { stripe, index: (number % 18) as u8 }, generation: Generation(generation) }
}

pub fn get_replica_key(number: u16) -> ReplicaKey {
    ReplicaKey { group: GroupId(number), configuration: ConfigurationId { map_version: MapVersion(3), attempt: 1 } }
}

pub fn generate_bytes(seed: u64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into()
}

/// Returns 1 to `length_max` random bytes, with a log-uniform length.
pub fn generate_payload(random: &mut StdRng, length_max: usize) -> Bytes {
    generate_bytes(random.random(), (length_max as f64).powf(random.random()) as usize)
}

/// Stages a fragment, and returns the receiver of its outcome.
pub fn start_store(
    target: &Target,
    number: u32,
    generation: u32,
    bytes: &[u8],
    priority: Priority,
) -> mpsc::Receiver<Result<()>> {
    let (sender, receiver) = mpsc::channel();
    let on_durable = move |result| drop(sender.send(result));
    block_on(target.store_fragment(get_scope(number), get_copy(number, generation), bytes, priority, on_durable));
    receiver
}

pub fn read_fragment(target: &Target, number: u32) -> Result<Bytes> {
    block_on(target.read_fragment(get_scope(number), get_copy(number, 0).fragment, &[]))
}

pub fn delete_fragment(target: &Target, number: u32) {
    target.delete_copies(get_scope(number), &[get_copy(number, u32::MAX)]);
}

pub fn store_fragment(target: &Target, number: u32, generation: u32, bytes: &[u8]) -> Result<()> {
    start_store(target, number, generation, bytes, Priority::Client).recv_timeout(TIMEOUT).unwrap()
}

/// Stores `generate_bytes(number, length)` for all `numbers` concurrently.
pub fn store_fragments(target: &Target, numbers: impl Iterator<Item = u32>, length: usize) {
    let start = |number: u32| start_store(target, number, 1, &generate_bytes(number.into(), length), Priority::Client);
    for outcome in numbers.map(start).collect::<Vec<_>>() {
        outcome.recv_timeout(TIMEOUT).unwrap().unwrap();
    }
}

/// Asserts that what [`store_fragments`] stored reads back.
pub fn verify_fragments(target: &Target, numbers: impl Iterator<Item = u32>, length: usize) {
    for number in numbers {
        assert!(read_fragment(target, number).unwrap() == generate_bytes(number.into(), length), "number={number}");
    }
}

pub fn write_replica(target: &Target, number: u16, write: ReplicaWrite) {
    let (sender, receiver) = mpsc::channel();
    target.write_replicas(vec![(get_replica_key(number), write)], move || sender.send(()).unwrap());
    receiver.recv_timeout(TIMEOUT).unwrap();
}

/// Creates a replica, and returns what recovery must find.
pub fn create_replica(target: &Target, number: u16, checkpoint: Bytes) -> RecoveredReplica {
    write_replica(target, number, ReplicaWrite::Checkpoint(checkpoint.clone().into()));
    RecoveredReplica { key: get_replica_key(number), checkpoint, records: Vec::new() }
}

pub fn append_record(target: &Target, replica: &mut RecoveredReplica, record: Bytes) {
    write_replica(target, replica.key.group.0, ReplicaWrite::Append(record.clone()));
    replica.records.push(record);
}

#[track_caller]
pub fn wait_until(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// Returns `default_count` times the environment variable `EPOCHSTORE_SEED_FACTOR`, for longer runs.
pub fn get_seed_count(default_count: u64) -> u64 {
    default_count * std::env::var("EPOCHSTORE_SEED_FACTOR").map_or(1, |factor| factor.parse().unwrap())
}
