//! An open, complete checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochstore_client::{Array, Container, ContainerHandle, Epoch, Error, Pool, ReadPosition, Result, Snapshot};
use epochstore_protocol::{CatalogVersion, LeaseKey};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use crate::attributes::{load_attributes, load_fill_attributes};
use crate::format::{MANIFEST_AKEY, Manifest, ManifestHead, open_attempt_object};
use crate::geometry::DecompositionCache;
use crate::lease::Lease;
use crate::names::{AttemptId, INCREMENTAL_PREFIX};
use crate::read::{CheckpointIndex, GetQueue, StreamedCheckpoint};
use crate::record::{decode_record, encode_record, open_run_object};
use crate::variable_reader::Storage;
use crate::{Attribute, CheckpointSelector, Run, VariableDefinition, VariableReader};

/// How often an open chooses again when retention removes its choice in between.
const OPEN_RETRY_COUNT_MAX: u32 = 8;

/// A complete checkpoint. Retention keeps it until the reader that opened it, its clones and its variables are dropped.
#[derive(Clone)]
pub struct CheckpointReader {
    pub(crate) container: Container,
    pub(crate) attempt: AttemptId,
    snapshot: Arc<Snapshot>,
    /// That of the pool when the checkpoint was opened.
    restored_version: Option<CatalogVersion>,
    lease: Option<Arc<Lease>>,
    pub(crate) shared: Arc<SharedReader>,
}

/// What a reader loads on first use.
#[derive(Default)]
pub(crate) struct SharedReader {
    /// `None` if each variable is stored as an array.
    head: OnceCell<Option<ManifestHead>>,
    streamed: OnceCell<Arc<StreamedCheckpoint>>,
    pub(crate) decompositions: DecompositionCache,
    pub(crate) gets: Arc<GetQueue>,
}

/// What another process needs to read the same checkpoint. It contains no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderHandle {
    container: ContainerHandle,
    attempt: AttemptId,
    snapshot: Snapshot,
    /// Spares every rank a request to the same group.
    head: Option<Option<ManifestHead>>,
    restored_version: Option<CatalogVersion>,
}

impl ReaderHandle {
    /// Returns the bytes to send to other ranks.
    pub fn encode(&self) -> Vec<u8> {
        encode_record(self)
    }

    /// Reverses [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        decode_record(bytes)
    }
}

impl Run {
    /// Opens a complete checkpoint. Fails with [`Error::NotFound`] if there is none that `selector` chooses.
    ///
    /// It also succeeds if the pool service has no room for its lease; see [`CheckpointReader::get_lease_warning`].
    pub async fn open_checkpoint(&self, selector: CheckpointSelector) -> Result<CheckpointReader> {
        self.check_background_commits()?;
        let mut retry_count = 0;
        loop {
            let (attempt, snapshot) = self.find_checkpoint(selector).await?;
            let reader = CheckpointReader::new(self.get_container(), attempt, snapshot);
            let lease = Lease::acquire_for_open(self.get_container(), attempt.into(), reader.get_epoch());
            // A cancelled request would leave its lease to expire.
            let (lease, head) = tokio::join!(lease, reader.load_head());
            match lease.and_then(|lease| head.and(Ok(reader.clone().with_lease(lease)))) {
                Err(Error::EpochReclaimed { .. } | Error::NotFound(_)) if retry_count < OPEN_RETRY_COUNT_MAX => {
                    retry_count += 1
                }
                result => {
                    return result.inspect(|_| self.get_lifecycle().update_state(|state| state.record_open(attempt)));
                }
            }
        }
    }

    /// Like [`CheckpointReader::attach`]. A checkpoint of this run becomes the job's position, as after an open.
    pub fn attach_reader(&self, handle: ReaderHandle) -> Result<CheckpointReader> {
        let is_own_container = handle.container.matches_container(self.get_container());
        let reader = CheckpointReader::attach(self.get_container().get_pool(), handle)?;
        if is_own_container {
            self.get_lifecycle().update_state(|state| state.record_open(reader.attempt));
        }
        Ok(reader)
    }

    /// Takes the checkpoints that this process has attached without a run, each with whether the process has committed to
    /// its run since. If the job has no position yet, those of this run count as opened; the latter ones only if there are no
    /// others. Returns the indexes of those of this run.
    #[doc(hidden)]
    pub fn record_attached_readers(&self, handles: &[(ReaderHandle, bool)]) -> Vec<usize> {
        let is_own = |&index: &usize| handles[index].0.container.matches_container(self.get_container());
        let indexes = Vec::from_iter((0..handles.len()).filter(is_own));
        let own_handles = indexes.iter().map(|&index| &handles[index]);
        let are_all_continued = own_handles.clone().all(|(_, is_continued)| *is_continued);
        let opened = own_handles.filter(|(_, is_continued)| *is_continued == are_all_continued);
        self.get_lifecycle().update_state(|state| state.record_initial_opens(opened.map(|(handle, _)| handle.attempt)));
        indexes
    }
}

impl CheckpointReader {
    /// Joins a checkpoint that another process opened, without any request. It is safe from retention while that
    /// process keeps it open, or after [`Self::protect`]. It moves no job's position, so restart with [`Run::attach_reader`].
    pub fn attach(pool: &Pool, handle: ReaderHandle) -> Result<Self> {
        let ReaderHandle { container, attempt, snapshot, head, restored_version } = handle;
        let shared = Arc::new(SharedReader { head: OnceCell::new_with(head), ..SharedReader::default() });
        let container = pool.attach_container(container)?.with_required_snapshot(snapshot.epoch, restored_version);
        Ok(Self { container, attempt, snapshot: snapshot.into(), restored_version, lease: None, shared })
    }

    pub(crate) fn new(container: &Container, attempt: AttemptId, snapshot: Snapshot) -> Self {
        let restored_version = container.get_pool().get_session().get_restored_version();
        let container = container.with_required_snapshot(snapshot.epoch, restored_version);
        Self { container, attempt, snapshot: snapshot.into(), restored_version, lease: None, shared: Arc::default() }
    }

    /// Returns this reader with the manifest that its commit has just stored.
    pub(crate) fn with_manifest(self, head: ManifestHead, manifest: Arc<Manifest>) -> Result<Self> {
        let index =
            CheckpointIndex::new(open_attempt_object(&self.container, self.attempt), self.get_position(), manifest)?;
        let streamed = Arc::new(StreamedCheckpoint::new(index)).into();
        Ok(Self {
            shared: Arc::new(SharedReader { head: Some(head).into(), streamed, ..SharedReader::default() }),
            ..self
        })
    }

    /// Returns a reader that keeps the checkpoint from retention by itself. Fails with [`Error::NoSpace`] if the pool
    /// service has no room for its lease.
    pub async fn protect(self) -> Result<Self> {
        let lease = Lease::acquire(&self.container, vec![(LeaseKey::draw_key()?, self.get_epoch())]).await?;
        Ok(self.with_lease(lease))
    }

    /// Like [`Self::protect`], but two leases protect all checkpoints from the one at `first_epoch` up to this one.
    pub async fn protect_range(self, first_epoch: Epoch) -> Result<Self> {
        let snapshots = LeaseKey::draw_range_keys()?.into_iter().zip([first_epoch, self.get_epoch()]);
        let lease = Lease::acquire(&self.container, snapshots.collect()).await?;
        Ok(self.with_lease(lease))
    }

    /// Returns the message for the user if the open has got no lease. The reader then asks again every minute.
    pub fn get_lease_warning(&self) -> Option<String> {
        let (refusal, step, run) = (self.lease.as_ref()?.refusal.as_ref()?, self.get_step(), self.container.get_name());
        Some(format!("step {step} of run {run:?} is open without a lease, so retention can delete it: {refusal}"))
    }

    fn with_lease(self, lease: Lease) -> Self {
        Self { lease: Some(Arc::new(lease)), ..self }
    }

    /// Waits until the earlier non-blocking gets of this reader and its clones have released their buffers, and returns
    /// the first failure. That failure is permanent for non-blocking gets, and does not affect blocking ones.
    pub async fn wait_for_gets(&self) -> Result<()> {
        self.shared.gets.wait_for_gets().await
    }

    /// Waits for the non-blocking gets, whose result [`Self::wait_for_gets`] still returns, and ends the protection from
    /// retention for all clones. Dropping them does the same in the background.
    pub async fn close(&self) {
        let _ = self.wait_for_gets().await;
        if let Some(lease) = &self.lease {
            lease.release().await;
        }
    }

    /// Returns the handle for [`Self::attach`].
    pub fn export_handle(&self) -> ReaderHandle {
        ReaderHandle {
            container: self.container.export_handle(),
            attempt: self.attempt,
            snapshot: Snapshot::clone(&self.snapshot),
            head: self.shared.head.get().copied(),
            restored_version: self.restored_version,
        }
    }

    /// Returns the step.
    pub fn get_step(&self) -> i64 {
        self.attempt.step
    }

    /// Returns the id, as in [`CheckpointInfo`](crate::CheckpointInfo).
    pub fn get_id(&self) -> u64 {
        self.attempt.serial
    }

    /// Returns the epoch at which everything is read.
    pub fn get_epoch(&self) -> Epoch {
        self.snapshot.epoch
    }

    /// Opens every variable, in the order of their definition.
    pub async fn list_variables(&self) -> Result<Vec<VariableReader>> {
        if let Some(streamed) = self.load_manifest().await? {
            let mut variables = Vec::new();
            for variable in 0..streamed.index.manifest.variables.len() as u32 {
                variables.push(self.open_listed_variable(streamed, variable).await?);
            }
            return Ok(variables);
        }
        let mut arrays =
            self.container.list_arrays(&self.attempt.format_array_prefix(), &self.get_position()).await?.value;
        arrays.sort_by_key(Array::get_creation_epoch);
        self.build_variables(arrays).await
    }

    /// Opens a variable. Fails with [`Error::NotFound`] if the checkpoint has none of that name.
    pub async fn open_variable(&self, name: &str) -> Result<VariableReader> {
        let variable = match self.load_manifest().await? {
            Some(streamed) => match streamed.index.find_variable(name) {
                Some(variable) => Some(self.open_listed_variable(streamed, variable).await?),
                None => None,
            },
            None => Box::pin(self.find_array_variable(name)).await?,
        };
        variable.ok_or_else(|| {
            let (step, run) = (self.get_step(), self.container.get_name());
            Error::NotFound(format!("variable {name:?} in the checkpoint at step {step} of run {run:?}"))
        })
    }

    /// Returns the attributes of the checkpoint and all its variables, in the order in which they were set.
    pub async fn list_attributes(&self) -> Result<Vec<Attribute>> {
        match self.load_manifest().await? {
            Some(streamed) => streamed.index.load_attributes().await,
            None => load_attributes(&open_run_object(&self.container), self.attempt, &self.get_position()).await,
        }
    }

    pub(crate) fn get_position(&self) -> ReadPosition {
        ReadPosition::Epoch(self.snapshot.epoch)
    }

    /// Returns the name and definition of every variable, without opening any.
    pub(crate) async fn list_definitions(&self) -> Result<Vec<(Arc<str>, Arc<VariableDefinition>)>> {
        let Some(streamed) = self.load_manifest().await? else {
            return Ok(self
                .list_variables()
                .await?
                .into_iter()
                .map(|variable| (variable.name, variable.definition))
                .collect());
        };
        Ok(streamed
            .index
            .manifest
            .variables
            .iter()
            .map(|listed| (listed.name.clone(), listed.definition.clone()))
            .collect())
    }

    /// Returns the bytes that the ranks have stored of each variable, after compression and before parity. It reads the
    /// end of every stream. Incremental variables are absent, and so are all of a checkpoint of release 0.5.0 or earlier.
    pub async fn load_stored_sizes(&self) -> Result<BTreeMap<String, u64>> {
        let has_sizes = self.load_head().await?.is_some_and(|head| head.stored_bytes.is_some());
        let Some(streamed) = self.load_manifest().await?.filter(|_| has_sizes) else { return Ok(BTreeMap::new()) };
        let sizes = streamed.index.manifest.variables.iter().zip(streamed.index.load_stored_sizes().await?);
        let sizes = sizes.filter(|(variable, _)| !variable.definition.is_incremental);
        Ok(sizes.map(|(variable, byte_count)| (variable.name.to_string(), byte_count)).collect())
    }

    /// Returns the size and the stored size of [`CheckpointInfo`](crate::CheckpointInfo).
    pub(crate) async fn load_sizes(&self) -> Result<(u64, Option<u64>)> {
        if let Some(head) = self.load_head().await? {
            return Ok((head.size_bytes, head.stored_bytes));
        }
        let variables = self.list_variables().await?;
        Ok((
            variables.iter().map(|variable| variable.definition.compute_size_bytes()).fold(0, u64::saturating_add),
            None,
        ))
    }

    pub(crate) async fn load_head(&self) -> Result<Option<ManifestHead>> {
        let load = async {
            let (object, dkey) = (open_run_object(&self.container), self.attempt.format_values_dkey());
            let stored = object.get(dkey.as_bytes(), MANIFEST_AKEY, &self.get_position()).await?.value;
            stored.map(|stored| ManifestHead::decode(&stored.value)).transpose()
        };
        self.shared.head.get_or_try_init(|| load).await.copied()
    }

    /// Returns `None` if the checkpoint stores each variable as an array.
    pub(crate) async fn load_manifest(&self) -> Result<Option<&Arc<StreamedCheckpoint>>> {
        if let Some(streamed) = self.shared.streamed.get() {
            return Ok(Some(streamed));
        }
        let Some(head) = Box::pin(self.load_head()).await? else { return Ok(None) };
        let load = Box::pin(async {
            let object = open_attempt_object(&self.container, self.attempt);
            Ok(Arc::new(StreamedCheckpoint::new(CheckpointIndex::load(object, self.get_position(), head).await?)))
        });
        self.shared.streamed.get_or_try_init(|| load).await.map(Some)
    }

    async fn open_listed_variable(&self, streamed: &Arc<StreamedCheckpoint>, variable: u32) -> Result<VariableReader> {
        let listed = streamed.index.get_variable(variable);
        self.build_variable(
            listed.name.clone(),
            listed.definition.clone(),
            Storage::Streams(streamed.clone(), variable),
        )
        .await
    }

    async fn build_variable(
        &self,
        name: Arc<str>,
        definition: Arc<VariableDefinition>,
        mut storage: Storage,
    ) -> Result<VariableReader> {
        if definition.is_incremental {
            let (array_name, position) = (format!("{INCREMENTAL_PREFIX}{name}"), self.get_position());
            storage = Storage::Array(Box::pin(self.container.open_array(&array_name, &position)).await?);
        }
        let chunk_shape = match &storage {
            Storage::Array(array) => array.get_definition().get_chunk_shape().into(),
            Storage::Streams(streamed, _) => {
                definition.build_array_definition(&name, streamed.index.manifest.server_count)?.get_chunk_shape().into()
            }
        };
        Ok(VariableReader { checkpoint: self.clone(), name, definition, chunk_shape, storage })
    }

    async fn find_array_variable(&self, name: &str) -> Result<Option<VariableReader>> {
        match self.container.open_array(&(self.attempt.format_array_prefix() + name), &self.get_position()).await {
            Ok(array) => Ok(self.build_variables(vec![array]).await?.pop()),
            Err(Error::NotFound(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn build_variables(&self, arrays: Vec<Array>) -> Result<Vec<VariableReader>> {
        let (prefix_length, position) = (self.attempt.format_array_prefix().len(), self.get_position());
        let names: Vec<Arc<str>> = arrays.iter().map(|array| array.get_name()[prefix_length..].into()).collect();
        let fill_attributes =
            load_fill_attributes(&open_run_object(&self.container), self.attempt, &names, &position).await?;
        let mut variables = Vec::new();
        for ((array, name), fill_attribute) in arrays.into_iter().zip(names).zip(fill_attributes) {
            let mut definition = VariableDefinition::from_array_definition(&name, array.get_definition())?;
            definition.fill_value = definition.resolve_fill_value(fill_attribute.as_ref());
            variables.push(self.build_variable(name, Arc::new(definition), Storage::Array(array)).await?);
        }
        Ok(variables)
    }
}
