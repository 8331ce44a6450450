//! Atomic replacement of a byte array's contents by more data than one write can hold.
//!
//! The data goes to a staging array under a reserved name, and one commit then gives it the target's name. The writer
//! keeps renewing the staging array's directory entry, so others can tell when it has died and delete the array. Every
//! step is conditional on that entry: a wrong guess fails the replacement, and never publishes a part of it. No entry
//! survives a rollback of the container. See `journal/array-replacement.md`.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use epochstore_protocol::{Epoch, ObjectId, Query, draw_random_id, is_system_simulated};
use epochstore_session::WriteOperation;
use futures::future::try_join_all;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::directory::{ArrayRecord, DIRECTORY_OBJECT, DirectoryEntry, STAGING_DKEY, STAGING_PREFIX};
use crate::support::{report_unknown_outcome, validate_name};
use crate::{Array, ArrayDefinition, Container, Error, ReadPosition, Result, Versioned};

const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// A watched staging array is abandoned after this many intervals without a renewal.
const MISSED_RENEWAL_COUNT_MAX: usize = 10;
/// A replacement has these bits of its object id in common with the array that it replaces.
const LINEAGE_MASK: u128 = u128::MAX << 64;

/// The future contents of a byte array. Nothing is visible before [`Self::commit`].
///
/// If it is dropped or its process dies, the servers or the next replacement of the array reclaim its data.
pub struct ArrayReplacement {
    staging: Array,
    renewal: JoinHandle<()>,
    /// Whether a commit was sent and has no verdict.
    may_be_committed: AtomicBool,
    /// See [`build_liveness_address`].
    _liveness_socket: Option<UnixDatagram>,
}

/// A replacement that has neither committed nor aborted, as another process sees it.
pub struct UnfinishedReplacement {
    staging: Array,
}

impl UnfinishedReplacement {
    /// Returns the query with which a group's index lists a key for each unfinished replacement.
    pub fn build_index_query() -> Query {
        Query::ListKeys { object: DIRECTORY_OBJECT, dkey_prefix: vec![STAGING_DKEY].into(), after: None }
    }

    /// Returns the name of the array that it would replace.
    pub fn get_name(&self) -> &str {
        get_target_name(self.staging.get_name())
    }

    /// Returns the epoch of the last renewal before the listing. A running writer renews twice per second.
    pub fn get_renewal_epoch(&self) -> Epoch {
        self.staging.get_creation_epoch()
    }

    /// Reclaims the data and fails the replacement, unless its writer has renewed it since the listing.
    pub async fn delete_unless_renewed(&self) -> Result<()> {
        delete_if_unchanged(&self.staging, self.get_renewal_epoch()).await
    }

    async fn delete_if_abandoned(&self) -> Result<()> {
        if build_liveness_address(&self.staging)
            .and_then(|address| UnixDatagram::unbound()?.connect_addr(&address))
            .is_ok()
        {
            return Ok(());
        }
        for _ in 0..MISSED_RENEWAL_COUNT_MAX {
            sleep(RENEWAL_INTERVAL).await;
            if find_own_entry(&self.staging).await?.is_none_or(|entry| entry.epoch != self.get_renewal_epoch()) {
                return Ok(());
            }
        }
        self.delete_unless_renewed().await
    }
}

impl Container {
    /// Begins to replace the byte array `name`, or to create it, after [`Self::delete_abandoned_replacements`].
    /// This call and the commit fail with [`Error::AlreadyExists`] if the name has another definition.
    pub async fn begin_replacement(&self, name: &str) -> Result<ArrayReplacement> {
        validate_name("array", name)?;
        self.verify_not_run_array(name).await?;
        self.delete_abandoned_replacements(name).await?;
        let (definition, mut object) = (ArrayDefinition::new_byte_array(), self.draw_array_object()?);
        if let Some(current) = self.find_entry(name, &ReadPosition::Latest).await?.value {
            self.check_definition(name, &current.value.definition, &definition)?;
            object = ObjectId(current.value.object.0 & LINEAGE_MASK | object.0 & !LINEAGE_MASK);
        }
        let staging_name = format!("{STAGING_PREFIX}{:016x}/{name}", draw_random_id()?);
        let record = Arc::new(ArrayRecord { object, definition });
        let epoch = self.commit_operations(vec![record.build_put_operation(&staging_name)]).await?;
        let staging = Array::new(self, &staging_name, Versioned { epoch, value: record }, epoch);
        // Without the socket, only the renewals show that this process is alive.
        let _liveness_socket =
            build_liveness_address(&staging).and_then(|address| UnixDatagram::bind_addr(&address)).ok();
        let renewed = staging.clone();
        let renewal = self.get_session().get_runtime().spawn(async move {
            loop {
                sleep(RENEWAL_INTERVAL).await;
                // The next write or the commit reports a lasting failure.
                let _ = renew_entry(&renewed).await;
            }
        });
        Ok(ArrayReplacement { staging, renewal, may_be_committed: AtomicBool::new(false), _liveness_socket })
    }

    /// Returns the operations that follow a rollback to `epoch`, and delete the staging arrays that it restores. They
    /// lack the writes since that epoch, so they must never be committed.
    pub(crate) async fn build_staging_deletions(&self, epoch: Epoch) -> Result<Vec<WriteOperation>> {
        let (position, mut operations) = (ReadPosition::Epoch(epoch), Vec::new());
        for staging in self.list_staging_arrays(&position).await? {
            operations.extend(build_deletion(&staging, &position).await?);
        }
        Ok(operations)
    }

    /// Lists the replacements that are in progress, or whose writers have died.
    pub async fn list_unfinished_replacements(&self) -> Result<Vec<UnfinishedReplacement>> {
        Ok(self
            .list_staging_arrays(&ReadPosition::Latest)
            .await?
            .into_iter()
            .map(|staging| UnfinishedReplacement { staging })
            .collect())
    }

    /// Reclaims the replacements of the array `name` whose writers have died. If there are any, it takes 5 s to confirm
    /// that.
    pub async fn delete_abandoned_replacements(&self, name: &str) -> Result<()> {
        let mut replacements = self.list_unfinished_replacements().await?;
        replacements.retain(|replacement| replacement.get_name() == name);
        try_join_all(replacements.iter().map(UnfinishedReplacement::delete_if_abandoned)).await.map(drop)
    }
}

impl ArrayReplacement {
    /// Returns the array to write the new contents to.
    pub fn get_array(&self) -> &Array {
        &self.staging
    }

    /// Replaces the contents in one atomic write. Snapshots keep the old ones. Reads through earlier handles see the new
    /// contents, and writes through them fail with [`Error::NotFound`]. After [`Error::OutcomeUnknown`] it can be repeated.
    pub async fn commit(&self) -> Result<Epoch> {
        self.renewal.abort();
        let mut timer = self.staging.get_container().get_pool().start_retry_timer();
        loop {
            match self.try_commit().await {
                Err(Error::ConditionFailed(_)) if timer.wait_for_retry().await => {}
                Err(error) if self.may_be_committed.load(Ordering::SeqCst) => {
                    return Err(report_unknown_outcome(error));
                }
                result => return result,
            }
        }
    }

    /// Reclaims the new contents, unless they were committed.
    pub async fn abort(&self) -> Result<()> {
        self.renewal.abort();
        while let Some(entry) = find_own_entry(&self.staging).await? {
            delete_if_unchanged(&self.staging, entry.epoch).await?;
        }
        Ok(())
    }

    async fn try_commit(&self) -> Result<Epoch> {
        let (container, name) = (self.staging.get_container(), get_target_name(self.staging.get_name()));
        let mut entries = container.find_entries(&[self.staging.get_name(), name], &ReadPosition::Latest).await?.value;
        let (current, entry) = (entries.pop().flatten(), entries.pop().flatten());
        if let Some(current) = &current {
            if current.value.object == self.staging.get_object() {
                return Ok(current.epoch);
            }
            container.check_definition(name, &current.value.definition, self.staging.get_definition())?;
        }
        let entry = entry.ok_or_else(|| {
            Error::NotFound(format!(
                "the replacement of {} was reclaimed or rolled back",
                container.describe_array(name)
            ))
        })?;
        let mut operations = vec![
            container.build_name_condition(name, current.as_ref().map(|entry| entry.epoch)),
            container.build_name_condition(self.staging.get_name(), Some(entry.epoch)),
            container.build_name_punch(self.staging.get_name()),
            entry.value.build_put_operation(name),
        ];
        if let Some(current) = current {
            operations.extend(container.build_destruction(&current.value));
        }
        let was_ambiguous = self.may_be_committed.swap(true, Ordering::SeqCst);
        let result = container.commit_names(&[name], operations).await;
        if !matches!(result, Ok(_) | Err(Error::OutcomeUnknown(_))) {
            self.may_be_committed.store(was_ambiguous, Ordering::SeqCst);
        }
        result
    }
}

impl Drop for ArrayReplacement {
    fn drop(&mut self) {
        self.renewal.abort();
    }
}

impl Array {
    /// Returns the array on which to repeat a read at `position`, if a replacement lies between this handle and that
    /// position. `outcome` is the read's error, or its epoch and whether it found data.
    pub(crate) async fn resolve_replacement(
        &self,
        position: &ReadPosition,
        outcome: Result<(Epoch, bool), &Error>,
    ) -> Result<Option<Self>> {
        let (position, has_data) = match outcome {
            Ok((epoch, has_data)) if epoch < self.get_creation_epoch() => (&ReadPosition::Epoch(epoch), has_data),
            Err(Error::NotFound(_)) => (position, false),
            _ => return Ok(None),
        };
        let has_public_name = !self.has_owner() && !self.get_name().starts_with(STAGING_PREFIX);
        let is_replaceable = *self.get_definition() == ArrayDefinition::new_byte_array();
        if !has_public_name || !is_replaceable && (has_data || outcome.is_err()) {
            return Ok(None);
        }
        let report_missing =
            || self.get_container().report_missing_array(self.get_name(), outcome.ok().map(|(epoch, _)| epoch));
        match self.get_container().open_array(self.get_name(), position).await {
            // After an error, a rollback has given this array its name back, and the read is repeated.
            Ok(other) if other.get_object() == self.get_object() && outcome.is_ok() => Ok(None),
            Ok(other) if is_replaceable && self.has_same_lineage(&other) => Ok(Some(other)),
            // The fill pattern would pass for the contents of the array that had the name at that epoch.
            Ok(_) if outcome.is_ok() => Err(report_missing()),
            // The data was still being staged at that epoch.
            Err(Error::NotFound(_)) if has_data => Err(report_missing()),
            Ok(_) | Err(Error::NotFound(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn has_same_lineage(&self, other: &Self) -> bool {
        (self.get_object().0 ^ other.get_object().0) & LINEAGE_MASK == 0
            && self.get_definition() == other.get_definition()
    }
}

/// Returns the name that a staging array replaces. Any other name is returned unchanged.
pub(crate) fn get_target_name(name: &str) -> &str {
    name.strip_prefix(STAGING_PREFIX).and_then(|suffix| suffix.split_once('/')).map_or(name, |(_, target)| target)
}

/// Returns the abstract socket address that the writer of `staging` binds. The kernel releases it when the writer dies, so
/// processes in the same network namespace can tell a suspended writer from a dead one. Nothing is sent to it.
fn build_liveness_address(staging: &Array) -> io::Result<SocketAddr> {
    if is_system_simulated() {
        return Err(io::ErrorKind::Unsupported.into());
    }
    SocketAddr::from_abstract_name(format!("epochstore-replacement-{:032x}", staging.get_object().0))
}

async fn find_own_entry(staging: &Array) -> Result<Option<DirectoryEntry>> {
    Ok(staging.get_container().find_entry(staging.get_name(), &ReadPosition::Latest).await?.value)
}

async fn renew_entry(staging: &Array) -> Result<()> {
    let Some(entry) = find_own_entry(staging).await? else { return Ok(()) };
    let (container, name) = (staging.get_container(), staging.get_name());
    let operations =
        vec![container.build_name_condition(name, Some(entry.epoch)), entry.value.build_put_operation(name)];
    container.commit_operations(operations).await.map(drop)
}

/// Returns the operations that delete a staging array from the state at `position`.
async fn build_deletion(staging: &Array, position: &ReadPosition) -> Result<Vec<WriteOperation>> {
    let (container, name) = (staging.get_container(), staging.get_name());
    let mut operations = vec![container.build_name_punch(name)];
    // Rollbacks of earlier releases could restore both the staging entry and the committed one.
    let target = container.find_entry(get_target_name(name), position).await?.value;
    if target.is_none_or(|entry| entry.value.object != staging.get_object()) {
        operations.extend(container.build_destruction(staging.get_record()));
    }
    Ok(operations)
}

async fn delete_if_unchanged(staging: &Array, renewal_epoch: Epoch) -> Result<()> {
    let container = staging.get_container();
    let mut operations = vec![container.build_name_condition(staging.get_name(), Some(renewal_epoch))];
    operations.extend(build_deletion(staging, &ReadPosition::Latest).await?);
    match container.commit_operations(operations).await {
        Ok(_) | Err(Error::ConditionFailed(_)) => Ok(()),
        Err(error) => Err(error),
    }
}
