//! The handle of a container. Its snapshots, arrays and objects are in modules of their own.

use std::sync::Arc;

use epochstore_placement::{locate_chunk, locate_dkey};
use epochstore_protocol::{
    CatalogVersion, ContainerId, ContainerOptions, ContainerRecord, Epoch, GroupId, Mutation, ObjectId, PoolId,
    Redundancy, Snapshot, StripeScope,
};
use epochstore_session::{HandleValidator, Predecessor, Session, Write, WriteOperation};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::pool::ContainerKey;
use crate::{Error, Pool, Result, WriteLog};

/// An open container: a namespace of arrays and objects with common snapshots.
#[derive(Clone, Debug)]
pub struct Container {
    pool: Pool,
    handle: Arc<ContainerHandle>,
    has_idempotent_writes: bool,
    required_snapshot: Option<Arc<RequiredSnapshot>>,
    write_log: Option<Arc<WriteLog>>,
}

/// See [`Container::with_required_snapshot`].
#[derive(Debug)]
struct RequiredSnapshot {
    epoch: Epoch,
    /// The last one under which the snapshot was found.
    restored_version: Mutex<Option<CatalogVersion>>,
}

/// What another process needs to use a container through [`Pool::attach_container`]. It contains no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContainerHandle {
    pool: PoolId,
    id: ContainerId,
    name: String,
    options: ContainerOptions,
    fence_token: Option<u64>,
}

impl ContainerHandle {
    /// Returns whether this is a handle of `container`.
    pub fn matches_container(&self, container: &Container) -> bool {
        (self.pool, self.id) == (container.get_pool().get_id(), container.get_id())
    }
}

impl Container {
    /// Opens the container that `record` describes, without any request.
    pub fn from_record(pool: &Pool, record: &ContainerRecord) -> Self {
        let ContainerRecord { id, ref name, options, .. } = *record;
        let handle = ContainerHandle { pool: pool.get_id(), id, name: name.clone(), options, fence_token: None };
        Self::new(pool, handle)
    }

    fn new(pool: &Pool, handle: ContainerHandle) -> Self {
        let (has_idempotent_writes, required_snapshot, write_log) = Default::default();
        Self { pool: pool.clone(), handle: Arc::new(handle), has_idempotent_writes, required_snapshot, write_log }
    }

    pub(crate) fn from_handle(pool: &Pool, handle: ContainerHandle) -> Result<Self> {
        if handle.pool != pool.get_id() {
            return Err(Error::InvalidArgument(format!(
                "the handle of container {:?} belongs to pool {}, not to pool {}",
                handle.name,
                handle.pool,
                pool.get_id()
            )));
        }
        Ok(Self::new(pool, handle))
    }

    /// Returns the pool.
    pub fn get_pool(&self) -> &Pool {
        &self.pool
    }

    /// Returns the id, which a later container of the same name does not share.
    pub fn get_id(&self) -> ContainerId {
        self.handle.id
    }

    /// Returns the name.
    pub fn get_name(&self) -> &str {
        &self.handle.name
    }

    /// Returns the settings.
    pub fn get_options(&self) -> ContainerOptions {
        self.handle.options
    }

    /// Like [`Self::get_options`], with the changes since this handle was opened.
    pub async fn fetch_options(&self) -> Result<ContainerOptions> {
        let record = self.get_pool().fetch_container_record(ContainerKey::Id(self.get_id())).await?;
        Ok(Self::from_record(self.get_pool(), &record).get_options())
    }

    /// Returns the token that this handle's writes carry.
    pub fn get_fence_token(&self) -> Option<u64> {
        self.handle.fence_token
    }

    /// Returns a serializable handle, with this handle's fence token.
    pub fn export_handle(&self) -> ContainerHandle {
        ContainerHandle::clone(&self.handle)
    }

    /// Returns a handle whose writes, and those of arrays and objects opened through it, fail with [`Error::Fenced`]
    /// once the container's write fence is above `token`.
    pub fn with_fence_token(&self, token: u64) -> Self {
        let handle = ContainerHandle { fence_token: Some(token), ..self.export_handle() };
        Self { handle: Arc::new(handle), ..self.clone() }
    }

    /// Permits applying each unconditional write twice before it returns. Such a write survives a suspension of any length
    /// after a lost reply, where others fail with [`Error::OutcomeUnknown`]. Exported handles do not have this property.
    pub fn with_idempotent_writes(self) -> Self {
        Self { has_idempotent_writes: true, ..self }
    }

    /// Returns a handle that records its writes in `write_log`. Exported handles do not have this property.
    #[doc(hidden)]
    pub fn with_write_log(self, write_log: Arc<WriteLog>) -> Self {
        Self { write_log: Some(write_log), ..self }
    }

    /// Returns a handle for reading the snapshot at `epoch`, which was found while the pool had `restored_version`. After a
    /// later restore or accepted loss, its reads fail with [`Error::DataUnreadable`] unless that snapshot still exists.
    /// Exported handles do not have this property.
    pub fn with_required_snapshot(&self, epoch: Epoch, restored_version: Option<CatalogVersion>) -> Self {
        let restored_version = Mutex::new(restored_version);
        Self { required_snapshot: Some(Arc::new(RequiredSnapshot { epoch, restored_version })), ..self.clone() }
    }

    /// Call it after the replies of every lookup. One success per restore or accepted loss suffices, because a group
    /// that lacks writes of a snapshot which still exists then refuses its epoch.
    pub(crate) async fn verify_required_snapshot(&self) -> Result<()> {
        let Some(&RequiredSnapshot { epoch, ref restored_version }) = self.required_snapshot.as_deref() else {
            return Ok(());
        };
        let current_version = self.get_session().get_restored_version();
        if current_version <= *restored_version.lock() {
            return Ok(());
        }
        let is_required = |snapshot: &Snapshot| snapshot.epoch == epoch && snapshot.get_kind().has_closed_epoch();
        if Box::pin(self.list_snapshots()).await?.iter().any(is_required) {
            *restored_version.lock() = current_version;
            return Ok(());
        }
        Err(Error::DataUnreadable(format!(
            "container {:?} has no snapshot at epoch {epoch} any more, and a restore or an accepted loss may have \
             discarded its writes",
            self.get_name()
        )))
    }

    /// Raises the write fence to at least `token`. No write with a lower fence token commits after this returns.
    /// Writes without a fence token are not affected.
    pub async fn raise_write_fence(&self, token: u64) -> Result<Epoch> {
        self.commit_operations(self.broadcast_mutation(Mutation::RaiseWriteFence(token)).collect()).await
    }

    /// Commits `operations` atomically. An empty list changes nothing and returns the highest epoch seen so far.
    pub(crate) async fn commit_operations(&self, operations: Vec<WriteOperation>) -> Result<Epoch> {
        self.commit_after(operations, None, None).await
    }

    pub(crate) async fn commit_after(
        &self,
        operations: Vec<WriteOperation>,
        predecessor: Option<Predecessor>,
        validator: Option<HandleValidator>,
    ) -> Result<Epoch> {
        let byte_count = operations.iter().map(WriteOperation::get_data_bytes).sum();
        let write = self.build_write(operations, self.handle.options.choose_redundancy(byte_count));
        self.send_write(write, predecessor, validator).await
    }

    pub(crate) async fn commit_with_redundancy(
        &self,
        operations: Vec<WriteOperation>,
        redundancy: Redundancy,
    ) -> Result<Epoch> {
        self.send_write(self.build_write(operations, redundancy), None, None).await
    }

    async fn send_write(
        &self,
        write: Write,
        predecessor: Option<Predecessor>,
        validator: Option<HandleValidator>,
    ) -> Result<Epoch> {
        // An empty write returns an epoch that no commit needs to have.
        let write_log = self.write_log.as_ref().filter(|_| !write.operations.is_empty());
        let session = self.get_session();
        let initial_branch = write_log.and_then(|_| session.get_cold_start_branch());
        let epoch = session.write_with_validator(write, predecessor, validator).await?;
        write_log.inspect(|write_log| write_log.record_write(session, initial_branch, epoch));
        Ok(epoch)
    }

    fn build_write(&self, operations: Vec<WriteOperation>, redundancy: Redundancy) -> Write {
        let is_condition = |operation: &WriteOperation| {
            matches!(operation, WriteOperation::Metadata { mutation: Mutation::Require { .. }, .. })
        };
        let is_idempotent = self.has_idempotent_writes && !operations.iter().any(is_condition);
        Write { container: self.handle.id, redundancy, fence_token: self.handle.fence_token, is_idempotent, operations }
    }

    /// Returns the operations that apply `mutation` in every group.
    pub(crate) fn broadcast_mutation(&self, mutation: Mutation) -> impl Iterator<Item = WriteOperation> + use<> {
        let groups = self.pool.list_groups().into_iter();
        groups.map(move |group| WriteOperation::Metadata { group, mutation: mutation.clone() })
    }

    pub(crate) fn get_session(&self) -> &Session {
        self.pool.get_session()
    }

    pub(crate) fn get_scope(&self, group: GroupId) -> StripeScope {
        StripeScope { container: self.get_id(), group }
    }

    pub(crate) fn locate_chunk(&self, object: ObjectId, chunk: u64) -> GroupId {
        locate_chunk(self.pool.shared.group_count, self.get_id(), object, chunk)
    }

    pub(crate) fn locate_dkey(&self, object: ObjectId, dkey: &[u8]) -> GroupId {
        locate_dkey(self.pool.shared.group_count, self.get_id(), object, dkey)
    }
}
