//! A job that exhausts one resource from a container of its own, and checks what `docs/operations/limits.md` promises then.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use epochstore_client::{Container, ContainerOptions, Error, Object, ObjectId, Pool, ReadPosition, ServerSummary};
use epochstore_local_cluster::ServerLimits;
use epochstore_protocol::NAME_BYTES_MAX;
use futures::future::try_join_all;

/// What a victim may store beyond its usage. It includes the reserve, and the growth of the clients' data.
const CAPACITY_HEADROOM_BYTES: u64 = 48 << 20;
const INDEX_MEMORY_HEADROOM_BYTES: u64 = 8 << 20;
/// A resource that this many updates do not exhaust has no effective bound.
const UPDATE_COUNT_MAX: u32 = 1 << 14;
/// A client retries `NoSpace` for 5 s, and an attempt can wait for compaction. The session's timeout is 30 s.
const REFUSAL_DURATION_MAX: Duration = Duration::from_secs(25);
/// The count of refused updates that must succeed after the deletion.
const REPEATED_UPDATE_COUNT: usize = 8;
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Resource {
    FragmentSpace,
    LogSpace,
    IndexMemory,
    Catalog,
}

impl Resource {
    /// Returns the limits under which a [`Consumer`] soon exhausts the resource on `server`.
    pub(super) fn compute_limits(self, server: &ServerSummary) -> Result<ServerLimits> {
        let (storage, memory_bytes) = (server.storage.as_ref().zip(server.index_memory_bytes))
            .with_context(|| format!("server {} reports no usage", server.id))?;
        let is_disk_space = matches!(self, Self::FragmentSpace | Self::LogSpace);
        Ok(ServerLimits {
            capacity_bytes: is_disk_space.then_some(storage.used_bytes + CAPACITY_HEADROOM_BYTES),
            index_memory_bytes: (self == Self::IndexMemory).then_some(2 * memory_bytes + INDEX_MEMORY_HEADROOM_BYTES),
        })
    }

    /// Returns the words with which an error message names the resource.
    fn get_name(self) -> &'static str {
        match self {
            Self::FragmentSpace => "disk space",
            Self::LogSpace => "log space",
            Self::IndexMemory => "index memory",
            Self::Catalog => "catalog",
        }
    }

    /// Concurrent snapshots share a catalog version, each of which sends all of them to every server.
    fn get_task_count(self) -> u32 {
        if self == Self::Catalog { 128 } else { 8 }
    }

    /// Returns the count and the size of the values of one update.
    fn get_value_shape(self) -> (u8, usize) {
        match self {
            Self::FragmentSpace => (1, 1 << 20),
            Self::LogSpace => (100, 2000),
            Self::IndexMemory | Self::Catalog => (100, 8),
        }
    }
}

/// Consumes a resource with numbered updates: snapshots for the catalog, and otherwise the values of one dkey.
pub(super) struct Consumer {
    resource: Resource,
    container: Container,
    object: Object,
}

impl Consumer {
    pub(super) async fn create(pool: &Pool, resource: Resource) -> Result<Self> {
        let name = format!("consumer-{:016x}", rand::random::<u64>());
        let container = pool.create_container(&name, ContainerOptions::default()).await?;
        Ok(Self { resource, object: container.open_object(ObjectId(1))?, container })
    }

    /// Applies updates until each task gets a refusal. Returns the numbers of the refused updates.
    pub(super) async fn exhaust_resource(&self) -> Result<Vec<u32>> {
        let task_count = self.resource.get_task_count();
        let tasks = (0..task_count).map(async |first_number| {
            for number in (first_number..UPDATE_COUNT_MAX).step_by(task_count as usize) {
                let start_time = Instant::now();
                let Err(error) = self.apply_update(number).await else { continue };
                let (name, duration) = (self.resource.get_name(), start_time.elapsed());
                // Fragments and the log share the capacity, so either can be the first to be refused.
                let is_named = |message: &str| {
                    message.contains(name)
                        || self.resource == Resource::FragmentSpace && message.contains(Resource::LogSpace.get_name())
                };
                ensure!(
                    matches!(&error, Error::NoSpace(message) if is_named(message)),
                    "expected a NoSpace error that names the {name}, got: {error}"
                );
                ensure!(duration <= REFUSAL_DURATION_MAX, "a refusal took {duration:?}: {error}");
                return Ok(number);
            }
            bail!("{UPDATE_COUNT_MAX} updates did not exhaust the {}", self.resource.get_name())
        });
        try_join_all(tasks).await
    }

    /// Checks that no refused update is visible, and that the preceding update of each task is.
    pub(super) async fn verify_refusals(&self, refused_numbers: &[u32]) -> Result<()> {
        for &number in refused_numbers {
            ensure!(!self.is_update_visible(number).await?, "update {number} was refused, but is visible");
            if let Some(number) = number.checked_sub(self.resource.get_task_count()) {
                ensure!(self.is_update_visible(number).await?, "update {number} was acknowledged, but is not visible");
            }
        }
        Ok(())
    }

    /// Deletes what the updates stored, and waits until refused updates succeed.
    pub(super) async fn free_resource(&self, refused_numbers: &[u32], timeout: Duration) -> Result<()> {
        let refused_numbers = &refused_numbers[..REPEATED_UPDATE_COUNT];
        for snapshot in self.container.list_snapshots().await?.iter().take(REPEATED_UPDATE_COUNT) {
            self.container.delete_snapshot(&snapshot.name).await.context("cannot delete a snapshot")?;
        }
        self.object.punch_all().await.context("cannot delete the values")?;
        let deadline = Instant::now() + timeout;
        for &number in refused_numbers {
            while let Err(error) = self.apply_update(number).await {
                let is_retried = matches!(error, Error::NoSpace(_)) && Instant::now() < deadline;
                ensure!(is_retried, "an update did not succeed within timeout={timeout:?} after the deletion: {error}");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        Ok(self.container.get_pool().delete_container(self.container.get_name()).await?)
    }

    async fn apply_update(&self, number: u32) -> Result<(), Error> {
        if self.resource == Resource::Catalog {
            return self.container.create_snapshot(&build_snapshot_name(number)).await.map(drop);
        }
        let ((value_count, value_bytes), mut batch) = (self.resource.get_value_shape(), self.container.begin_batch());
        for akey in 0..value_count {
            batch.put_value(&self.object, &number.to_be_bytes(), &[akey], vec![number as u8; value_bytes])?;
        }
        batch.commit().await.map(drop)
    }

    async fn is_update_visible(&self, number: u32) -> Result<bool> {
        if self.resource == Resource::Catalog {
            return match self.container.get_snapshot(&build_snapshot_name(number)).await {
                Err(Error::NotFound(_)) => Ok(false),
                result => Ok(result.map(|_| true)?),
            };
        }
        let (value_count, value_bytes) = self.resource.get_value_shape();
        let keys: Vec<_> = (0..value_count).map(|akey| (number.to_be_bytes(), [akey])).collect();
        let values = self.object.get_many(&keys, &ReadPosition::Latest).await?.value;
        let expected = vec![number as u8; value_bytes];
        let is_visible = values.iter().all(|value| value.as_ref().is_some_and(|value| value.value == expected));
        ensure!(
            is_visible || values.iter().all(Option::is_none),
            "update {number} is partly visible or has wrong bytes"
        );
        Ok(is_visible)
    }
}

fn build_snapshot_name(number: u32) -> String {
    format!("{number:0NAME_BYTES_MAX$}")
}
