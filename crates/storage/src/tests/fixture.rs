//! A target in a temporary directory, with blocking helpers and verifiable payloads.

use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{
    ConfigurationId, ContainerId, CopyId, FragmentId, Generation, GroupId, MapVersion, PoolId, RecoveredReplica,
    ReplicaKey, Result, StripeId, StripeScope,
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
            target_index: 0,
            target_count: 1,
            capacity_bytes: None,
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
