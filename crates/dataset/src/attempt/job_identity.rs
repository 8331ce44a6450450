//! Which job began a run's last attempt. The epoch of that value is the attempt's serial number.

use epochstore_client::run_settings::{LAST_BEGIN_AKEY, RESERVED_NAMES_FENCE, SETTINGS_DKEY};
use epochstore_client::{Epoch, Error, Object, ReadPosition, Result};
use epochstore_protocol::draw_random_id;

use crate::Run;
use crate::attempt_record::{AttemptStatus, load_attempt_records};
use crate::lifecycle::Lifecycle;
use crate::names::{ATTEMPT_PREFIX, AttemptId, INCREMENTAL_PREFIX, is_run_array};
use crate::record::{list_array_names, open_run_object};
use crate::run::index_checkpoints;

/// Follows the id in the stored identity of an import.
const IMPORT_SUFFIX: &[u8] = b"import";

/// What begins an attempt.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum JobKind {
    Application,
    Import { may_take_over: bool },
}

#[derive(Clone, Copy, PartialEq)]
#[cfg_attr(test, derive(Default))]
pub(crate) struct JobIdentity {
    random_id: [u8; 8],
    /// Whether the job has begun only imports, so that it has no work left once its attempt has ended.
    is_import: bool,
}

impl JobIdentity {
    /// Returns the identity that all parts of the import of an archive share.
    pub(super) fn new_import(archive_id: [u8; 8]) -> Self {
        Self { random_id: archive_id, is_import: true }
    }

    pub(super) fn is_import(self) -> bool {
        self.is_import
    }

    pub(super) fn encode_value(self) -> Vec<u8> {
        [&self.random_id[..], if self.is_import { IMPORT_SUFFIX } else { b"" }].concat()
    }

    fn decode_value(value: &[u8]) -> Self {
        let (&random_id, suffix) = value.split_first_chunk().unwrap_or((&[0; 8], b""));
        Self { random_id, is_import: suffix == IMPORT_SUFFIX }
    }
}

impl Run {
    /// Returns the job's identity and a new serial number, unless another job has drawn one since this job took the run over.
    ///
    /// The fence alone is not enough: between a new job's draw and its raising of the fence, an old job would draw a
    /// higher number, and both would write to the incremental arrays.
    pub(super) async fn draw_serial(&self, kind: JobKind) -> Result<(JobIdentity, u64)> {
        let (object, dkey) = (open_run_object(self.get_container()), SETTINGS_DKEY);
        let last_begin = self.get_lifecycle().read_state(Lifecycle::get_last_begin);
        if last_begin.is_none() {
            Box::pin(verify_no_ordinary_arrays(&object)).await?;
        }
        let mut identity = match last_begin {
            Some((identity, _)) => identity,
            None => JobIdentity { random_id: draw_random_id()?.to_le_bytes(), is_import: true },
        };
        identity.is_import &= kind != JobKind::Application;
        // A condition fails only after another job's draw or a rollback, which the next read sees.
        // The first condition assumes that neither has happened, which saves that read.
        let mut assumed_epoch = last_begin.map(|(_, epoch)| epoch);
        let epoch = loop {
            let (value, fence) = (identity.encode_value(), self.get_lifecycle().read_state(Lifecycle::get_fence));
            let result = match (fence.zip(last_begin), kind) {
                (Some((token, (_, own_epoch))), _) => {
                    let stored_epoch = match assumed_epoch {
                        Some(epoch) => Some(epoch),
                        None => self.verify_no_takeover(token).await?,
                    };
                    if stored_epoch != Some(own_epoch) {
                        // A rollback may have changed the incremental arrays.
                        self.get_lifecycle().update_state(Lifecycle::take_array_contents);
                    }
                    // A rank of the last attempt may have raised some fences to that attempt's serial number.
                    let fenced_object = open_run_object(&self.get_container().with_fence_token(token.max(own_epoch.0)));
                    fenced_object.put_if(dkey, LAST_BEGIN_AKEY, stored_epoch, value).await
                }
                (None, JobKind::Import { may_take_over: false }) => {
                    object.put_if(dkey, LAST_BEGIN_AKEY, verify_no_running_job(&object).await?, value).await
                }
                (None, _) => object.put(dkey, LAST_BEGIN_AKEY, value).await,
            };
            let was_assumed = assumed_epoch.take().is_some();
            match result {
                Err(Error::ConditionFailed(_)) => {}
                Err(Error::Fenced { .. }) if was_assumed => {}
                // A commit or an abort of this job has raised the fence past the token.
                Err(Error::Fenced { .. }) if self.get_lifecycle().read_state(Lifecycle::get_fence) != fence => {}
                result => break result?,
            }
        };
        Ok((identity, epoch.0))
    }

    /// Returns the epoch of the last beginning, or [`Error::Fenced`] for `token` if that was another job's.
    pub(crate) async fn verify_no_takeover(&self, token: u64) -> Result<Option<Epoch>> {
        let own_id = self.get_lifecycle().read_state(Lifecycle::get_last_begin).map(|(identity, _)| identity.random_id);
        match load_last_begin(&open_run_object(self.get_container())).await? {
            Some((identity, epoch)) if Some(identity.random_id) != own_id => {
                Err(Error::Fenced { token, fence: epoch.0 })
            }
            last_begin => Ok(last_begin.map(|(_, epoch)| epoch)),
        }
    }
}

/// Fails if the container has had no beginning, and has an array with a name that a run reserves. Attempts delete such
/// arrays, and backups of a run omit them.
pub(super) async fn verify_no_ordinary_arrays(object: &Object) -> Result<()> {
    if load_last_begin(object).await?.is_some() {
        return Ok(());
    }
    // A refusal before the fence leaves the container's arrays replaceable. After the fence, no such array can be created.
    verify_no_reserved_names(object).await?;
    let mut batch = object.get_container().begin_batch();
    batch.raise_directory_fence(RESERVED_NAMES_FENCE);
    batch.commit().await?;
    verify_no_reserved_names(object).await
}

async fn verify_no_reserved_names(object: &Object) -> Result<()> {
    let container = object.get_container();
    let list_names = |prefix| list_array_names(container, prefix, &ReadPosition::Latest);
    let (incremental_names, attempt_names) =
        tokio::try_join!(list_names(INCREMENTAL_PREFIX), list_names(ATTEMPT_PREFIX))?;
    match incremental_names.iter().chain(&attempt_names).find(|name| is_run_array(name.as_bytes())) {
        // Otherwise a concurrent job has created it.
        Some(name) if load_last_begin(object).await?.is_none() => Err(Error::AlreadyExists(format!(
            "container {:?} has the array {name:?}, whose name a run reserves for its checkpoints; use another container, \
             or move the array to another name",
            container.get_name()
        ))),
        _ => Ok(()),
    }
}

/// Returns the epoch of the last beginning, unless its job may still be running.
pub(super) async fn verify_no_running_job(object: &Object) -> Result<Option<Epoch>> {
    let Some((identity, epoch)) = load_last_begin(object).await? else { return Ok(None) };
    if identity.is_import && !has_unfinished_attempt(object, epoch).await? {
        return Ok(Some(epoch));
    }
    Err(Error::ConditionFailed(format!(
        "run {:?} belongs to {}, which may still be running and would be fenced; import into another container, or \
         give --take-over (take_over=True)",
        object.get_container().get_name(),
        if identity.is_import { "an unfinished import" } else { "another job" }
    )))
}

async fn has_unfinished_attempt(object: &Object, last_begin_epoch: Epoch) -> Result<bool> {
    let mut records = load_attempt_records(object).await?;
    records.retain(|record| matches!(record.status, AttemptStatus::Open | AttemptStatus::OpenOverlapping));
    if records.is_empty() {
        return Ok(false);
    }
    // A rollback to a checkpoint's snapshot restores the open record of its attempt.
    let checkpoints = index_checkpoints(&object.get_container().list_snapshots().await?);
    let is_unfinished =
        |attempt: AttemptId| attempt.serial == last_begin_epoch.0 || !checkpoints.contains_key(&attempt);
    Ok(records.iter().any(|record| is_unfinished(record.attempt)))
}

pub(super) async fn load_last_begin(object: &Object) -> Result<Option<(JobIdentity, Epoch)>> {
    let stored = object.get(SETTINGS_DKEY, LAST_BEGIN_AKEY, &ReadPosition::Latest).await?.value;
    Ok(stored.map(|stored| (JobIdentity::decode_value(&stored.value), stored.epoch)))
}
