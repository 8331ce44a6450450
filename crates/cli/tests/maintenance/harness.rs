//! A local cluster with one byte array, a model of its contents, and an audit of its fragments.

use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use epochstore_checker::audit_container;
use epochstore_client::{
    Array, ArrayDefinition, ContainerOptions, Pool, PoolFile, PoolStatus, ReadPosition, Selection, SessionOptions,
};
use epochstore_local_cluster::{ClusterOptions, StartOptions, TemporaryCluster};
use epochstore_placement::locate_chunk;
use epochstore_protocol::{
    ChunkBox, ChunkRegion, Epoch, FragmentId, FragmentRequest, GroupReply, GroupRequest, Query, QueryResult, ReadEpoch,
    Redundancy, Result, StripeLocation, StripeScope,
};
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::common::{poll_status, start_cluster};

pub const CHUNK_BYTES: usize = 512 << 10;
pub const ARRAY_BYTES: usize = 24 * CHUNK_BYTES;
pub const TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Bounds the clusters that run at once, whatever the count of test threads.
static CLUSTER_SLOTS: Semaphore = Semaphore::const_new(4);

pub struct TestPool {
    pub cluster: TemporaryCluster,
    pub pool: Pool,
    pub array: Array,
    expected: Vec<u8>,
    rng: SmallRng,
    _slot: SemaphorePermit<'static>,
}

impl TestPool {
    /// Starts `server_count` servers and fills the array.
    pub async fn start_filled(server_count: usize) -> Self {
        let mut test_pool = Self::start(ClusterOptions { server_count, ..ClusterOptions::default() }).await;
        test_pool.overwrite_array().await;
        test_pool
    }

    pub async fn start(options: ClusterOptions) -> Self {
        Self::start_with_redundancy(options, Redundancy::DEFAULT).await
    }

    pub async fn start_with_redundancy(options: ClusterOptions, redundancy: Redundancy) -> Self {
        let slot = CLUSTER_SLOTS.acquire().await.unwrap();
        let options = ClusterOptions { group_count: Some(options.server_count as u16), ..options };
        let cluster = start_cluster(&options);
        let pool = Pool::connect(cluster.get_pool_path()).await.unwrap();
        let options =
            ContainerOptions { redundancy, history_window: Duration::from_secs(1), ..ContainerOptions::default() };
        let container = pool.create_container("storm", options).await.unwrap();
        let definition = ArrayDefinition::new_byte_array().with_chunk_bytes(CHUNK_BYTES as u64).unwrap();
        let array = container.create_array("field", definition).await.unwrap();
        Self { cluster, pool, array, expected: vec![0; ARRAY_BYTES], rng: SmallRng::seed_from_u64(1), _slot: slot }
    }

    pub fn create_payload(&mut self, length: usize) -> Bytes {
        let mut payload = vec![0; length];
        self.rng.fill_bytes(&mut payload);
        payload.into()
    }

    /// Concurrently writes disjoint ranges, given as offset and length.
    pub async fn write_ranges(&mut self, ranges: impl IntoIterator<Item = (usize, usize)>) {
        let pieces: Vec<_> = ranges.into_iter().map(|(offset, length)| (offset, self.create_payload(length))).collect();
        for (offset, payload) in &pieces {
            self.expected[*offset..][..payload.len()].copy_from_slice(payload);
        }
        let writes = pieces.into_iter().map(|(offset, payload)| self.array.write_bytes(offset as u64, payload));
        try_join_all(writes).await.unwrap();
    }

    /// Writes the whole array in unaligned pieces, some of which span two groups.
    pub async fn overwrite_array(&mut self) {
        let (mut ranges, mut offset) = (Vec::new(), 0);
        while offset < ARRAY_BYTES {
            let length = self.rng.random_range(1..300_000).min(ARRAY_BYTES - offset);
            ranges.push((offset, length));
            offset += length;
        }
        self.write_ranges(ranges).await;
    }

    pub async fn verify_contents(&self) {
        let actual = read_array(&self.array).await.unwrap();
        assert!(actual == self.expected, "the array differs from the acknowledged writes");
    }

    /// Reads the array through a new session that gives up after `timeout`.
    pub async fn read_with_timeout(&self, timeout: Duration) -> Result<Vec<u8>> {
        let options = SessionOptions { timeout, ..SessionOptions::default() };
        let pool = Pool::connect_with(PoolFile::load(&self.cluster.get_pool_path())?, options).await?;
        let container = pool.attach_container(self.array.get_container().export_handle())?;
        read_array(&container.attach_array(self.array.export_handle())?).await
    }

    /// Starts every server that is not running.
    pub fn start_servers(&self) {
        self.cluster.start(&StartOptions::default()).unwrap();
    }

    pub async fn wait_for_status(&self, is_expected: impl Fn(&PoolStatus) -> bool) -> PoolStatus {
        self.wait_for_status_within(TIMEOUT, is_expected).await
    }

    pub async fn wait_for_status_within(
        &self,
        timeout: Duration,
        is_expected: impl Fn(&PoolStatus) -> bool,
    ) -> PoolStatus {
        poll_status(&self.pool, POLL_INTERVAL, timeout, is_expected).await
    }

    /// Waits as `epochstore wait` does. Then checks that every fragment is intact on a distinct computed member, and
    /// that the array has the expected contents.
    pub async fn settle_and_audit(&self) -> PoolStatus {
        let status = self.pool.wait_until_settled(TIMEOUT, |_, _| {}).await.unwrap();
        audit_container(self.array.get_container(), &[]).await.unwrap();
        self.verify_contents().await;
        status
    }

    pub fn locate_chunk_scope(&self, chunk: u64) -> StripeScope {
        let group_count = self.pool.get_session().get_placement().get_map().parameters.group_count;
        let container = self.array.get_container().get_id();
        StripeScope { container, group: locate_chunk(group_count, container, self.array.get_object(), chunk) }
    }

    /// Returns the stripes with visible bytes of the array.
    pub async fn list_stripes(&self) -> Vec<(StripeScope, StripeLocation)> {
        let mut locations = Vec::new();
        for chunk in 0..(ARRAY_BYTES / CHUNK_BYTES) as u64 {
            let scope = self.locate_chunk_scope(chunk);
            let regions = vec![ChunkRegion { chunk, bounds: ChunkBox::from_byte_range(0, CHUNK_BYTES as u32) }];
            let query = Query::Extents { object: self.array.get_object(), regions };
            let epoch = ReadEpoch::Latest { minimum: Epoch::ZERO };
            let request = GroupRequest::Read { container: scope.container, epoch, query };
            match self.pool.get_session().call_group(scope.group, request).await.unwrap() {
                GroupReply::Read { result: QueryResult::Extents { stripes, .. }, .. } => {
                    locations.extend(stripes.into_iter().map(|stripe| (scope, stripe)));
                }
                reply => panic!("expected extents, got {reply:?}"),
            }
        }
        locations
    }

    pub async fn fetch_fragment(&self, scope: StripeScope, stripe: &StripeLocation, index: u8) -> Result<Bytes> {
        let request =
            FragmentRequest::Fetch { fragment: FragmentId { stripe: stripe.id, index }, ranges: Default::default() };
        let holder = stripe.holders[usize::from(index)];
        Ok(self.pool.get_session().call_holder(holder, scope, request, Default::default()).await?.payload)
    }
}

async fn read_array(array: &Array) -> Result<Vec<u8>> {
    Ok(array.read(Selection::new(&[0], &[ARRAY_BYTES as u64]), &ReadPosition::Latest).await?.value)
}

/// Returns the files under `directory`, at any depth.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}
