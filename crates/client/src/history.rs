//! Rollback and diff. Both work on metadata alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{Change, Epoch, GroupId, Mutation, ObjectId, Query, QueryResult, ValueKey, decode, encode};
use epochstore_session::WriteOperation;

use crate::delta::RESTORE_OBJECT;
use crate::directory::{ArrayRecord, DIRECTORY_OBJECT, list_arrays};
use crate::object::RESERVED_OBJECT_MIN;
use crate::run_settings::{
    ATTEMPTS_DKEY, IMPORTS_DKEY, KEEP_COUNT_AKEY, LAST_BEGIN_AKEY, LAST_RECORD_AKEY, RUN_OBJECT, SETTINGS_DKEY,
    unlist_record,
};
use crate::support::{reject_reply, run_requests, validate_name};
use crate::values::build_put_operation;
use crate::view::{View, retry_read};
use crate::{Array, Container, Error, KeyRange, Object, ReadPosition, Result, Selection, Versioned};

/// Has the servers' wall time at the last rollback of a file tree, and the lock lease. Part of the stored format.
pub(crate) const ROLLBACK_OBJECT: ObjectId = ObjectId(RESERVED_OBJECT_MIN.0 + 2);
const ROLLBACK_DKEY: &[u8] = b"rollback";
const ROLLBACK_AKEY: &[u8] = b"time";

/// A difference between two states of a container. Data that was written again with equal bytes may be reported too.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Difference {
    /// The array exists only in the older state. A name that was deleted and created again is reported as both.
    ArrayDeleted(String),
    /// The array exists only in the newer state.
    ArrayCreated(String),
    /// A box of an array was written or punched. Boxes can overlap where tens of thousands of them cross.
    Region {
        /// The array's name.
        array: String,
        /// The box.
        selection: Selection,
    },
    /// A single value was put or punched.
    Value(ValueKey),
}

impl Container {
    /// Makes a snapshot's state the latest state again, in one atomic write. All snapshots stay as they are. Writes
    /// through the handles of arrays that the snapshot lacks then fail with [`Error::NotFound`]. A run's
    /// [settings](crate::run_settings) keep their values, and its open attempts can no longer commit. Nor can
    /// unfinished replacements.
    pub async fn roll_back(&self, snapshot: &str) -> Result<Epoch> {
        let epoch = self.get_snapshot(snapshot).await?.epoch;
        let mut timer = self.get_pool().start_retry_timer();
        let first_key = KeyRange { limit: 1, ..KeyRange::default() };
        let mut is_dated =
            !self.open_file_tree_object().list_dkeys(&first_key, &ReadPosition::Epoch(epoch)).await?.keys.is_empty();
        loop {
            match self.try_roll_back(epoch, is_dated).await {
                // The rollback may be what frees the space. Its files then have the times of their last puts.
                Err(Error::NoSpace(_)) if std::mem::take(&mut is_dated) => {}
                Err(Error::ConditionFailed(_)) if timer.wait_for_retry().await => {}
                result => return result,
            }
        }
    }

    /// Returns the servers' wall time, since 1970, and the epoch of the last rollback that has restored files.
    pub async fn find_rollback_time(&self, position: &ReadPosition) -> Result<Option<Versioned<Duration>>> {
        let stored = self.open_rollback_object().get(ROLLBACK_DKEY, ROLLBACK_AKEY, position).await?.value;
        stored.map(|Versioned { epoch, value }| Ok(Versioned { epoch, value: decode(&value)? })).transpose()
    }

    fn open_rollback_object(&self) -> Object {
        Object { container: self.clone(), id: ROLLBACK_OBJECT }
    }

    /// Restores `epoch` and writes the current settings on top of it, unless they change meanwhile. If `is_dated`, it
    /// also stores the time for [`Self::find_rollback_time`].
    async fn try_roll_back(&self, epoch: Epoch, is_dated: bool) -> Result<Epoch> {
        let (object, group) = (self.open_object(RUN_OBJECT)?, self.locate_dkey(RUN_OBJECT, SETTINGS_DKEY));
        let build_operation = |mutation| WriteOperation::Metadata { group, mutation };
        let keys = [KEEP_COUNT_AKEY, LAST_BEGIN_AKEY, LAST_RECORD_AKEY].map(|akey| (SETTINGS_DKEY, akey));
        let settings = object.get_many(&keys, &ReadPosition::Latest).await?.value;
        let (mut operations, mut updates) = (Vec::new(), Vec::new());
        for ((dkey, akey), stored) in keys.into_iter().zip(settings) {
            let (key, expected_epoch) = (object.build_key(dkey, akey)?, stored.as_ref().map(|stored| stored.epoch));
            operations.push(build_operation(Mutation::Require { key: key.clone(), expected_epoch }));
            updates.push(match stored {
                Some(stored) => build_put_operation(key, stored.value),
                None => build_operation(Mutation::PunchValue(key)),
            });
        }
        // An attempt that begins after the settings were read fails their condition, so none is missed.
        updates.extend(build_record_puts(&object, epoch).await?);
        updates.extend(build_import_puts(&object, epoch).await?);
        updates.extend(self.build_staging_deletions(epoch).await?);
        let (lease_condition, lease_put) = self.build_lock_lease_operations(epoch).await?;
        operations.extend(lease_condition);
        updates.extend(lease_put);
        let key = self.open_rollback_object().build_key(ROLLBACK_DKEY, ROLLBACK_AKEY)?;
        updates.push(if is_dated {
            let session = self.get_pool().get_session();
            session.refresh_stale_clock().await?;
            build_put_operation(key, encode(&session.get_wall_time()).into())
        } else {
            // A restored time would seem to be that of this rollback.
            let group = self.locate_dkey(ROLLBACK_OBJECT, ROLLBACK_DKEY);
            WriteOperation::Metadata { group, mutation: Mutation::PunchValue(key) }
        });
        operations.extend(self.broadcast_mutation(Mutation::Rollback { object: None, epoch }).chain(updates));
        self.commit_operations(operations).await
    }

    /// Restores the named arrays as a snapshot has them, in one atomic write. An array that has since been deleted or
    /// replaced gets its name back. Fails with [`Error::NotFound`] if the snapshot lacks one of them, and with
    /// [`Error::InvalidArgument`] if one belongs to the checkpoints of a run.
    pub async fn roll_back_arrays(&self, snapshot: &str, names: &[impl AsRef<str>]) -> Result<Epoch> {
        let names = Vec::from_iter(names.iter().map(AsRef::as_ref).collect::<BTreeSet<_>>());
        names.iter().try_for_each(|name| validate_name("array", name))?;
        for name in &names {
            self.verify_not_run_array(name).await?;
        }
        let epoch = self.get_snapshot(snapshot).await?.epoch;
        let old_entries = self.find_entries(&names, &ReadPosition::Epoch(epoch)).await?.value;
        let old_records = names.iter().zip(old_entries).map(|(name, entry)| {
            entry.map(|entry| entry.value).ok_or_else(|| self.report_missing_array(name, Some(epoch)))
        });
        let old_records = old_records.collect::<Result<Vec<_>>>()?;
        let mut timer = self.get_pool().start_retry_timer();
        loop {
            match self.try_roll_back_arrays(epoch, &names, &old_records).await {
                Err(Error::ConditionFailed(_)) if timer.wait_for_retry().await => {}
                result => return result,
            }
        }
    }

    /// Gives `names` to `old_records` and destroys the arrays that have them now, unless a name changes meanwhile.
    async fn try_roll_back_arrays(
        &self,
        epoch: Epoch,
        names: &[&str],
        old_records: &[Arc<ArrayRecord>],
    ) -> Result<Epoch> {
        let current_entries = self.find_entries(names, &ReadPosition::Latest).await?.value;
        let mut operations = Vec::new();
        for ((name, old), current) in names.iter().zip(old_records).zip(current_entries) {
            operations.push(self.build_name_condition(name, current.as_ref().map(|entry| entry.epoch)));
            // The condition suffices for an unchanged name. A put would count as new data against the limits.
            if current.as_ref().is_none_or(|entry| entry.value != *old) {
                operations.push(old.build_put_operation(name));
            }
            operations.extend(self.build_array_mutations(old, &Mutation::Rollback { object: Some(old.object), epoch }));
            if let Some(replacement) = current.map(|entry| entry.value).filter(|record| record.object != old.object) {
                operations.extend(self.build_destruction(&replacement));
            }
        }
        self.commit_names(names, operations).await
    }

    /// Lists, in ascending order, what differs between the state at the epoch `base` and the later one at `target`.
    pub async fn diff(&self, base: Epoch, target: &ReadPosition) -> Result<Versioned<Vec<Difference>>> {
        let base_arrays = self.list_arrays("", &ReadPosition::Epoch(base)).await?.value;
        let mut view = View::open(self, target, base).await?;
        retry_read!(view, compute_differences(&mut view, base, &base_arrays).await)
    }
}

/// Returns the puts that keep the records of the attempts that the state at `epoch` lacks.
async fn build_record_puts(object: &Object, epoch: Epoch) -> Result<Vec<WriteOperation>> {
    let (dkey, range) = (ATTEMPTS_DKEY.as_bytes(), KeyRange { limit: usize::MAX, ..KeyRange::default() });
    let restored = object.list_akeys(dkey, &range, &ReadPosition::Epoch(epoch)).await?.keys;
    let latest = object.list_akeys(dkey, &range, &ReadPosition::Latest).await?.keys;
    let keys: Vec<_> = latest.iter().filter(|akey| !restored.contains(akey)).map(|akey| (dkey, akey)).collect();
    let mut puts = Vec::new();
    for ((dkey, akey), stored) in keys.iter().zip(object.get_many(&keys, &ReadPosition::Latest).await?.value) {
        if let Some(record) = stored.and_then(|stored| unlist_record(&stored.value)) {
            puts.push(build_put_operation(object.build_key(dkey, akey)?, record.into()));
        }
    }
    Ok(puts)
}

/// Returns the puts that keep the records of the imports that have changed since `epoch`.
async fn build_import_puts(object: &Object, epoch: Epoch) -> Result<Vec<WriteOperation>> {
    let range = KeyRange { limit: usize::MAX, ..KeyRange::default() };
    let akeys = object.list_akeys(IMPORTS_DKEY, &range, &ReadPosition::Latest).await?.keys;
    let (keys, mut puts) = (Vec::from_iter(akeys.iter().map(|akey| (IMPORTS_DKEY, akey))), Vec::new());
    for ((dkey, akey), stored) in keys.iter().zip(object.get_many(&keys, &ReadPosition::Latest).await?.value) {
        if let Some(stored) = stored.filter(|stored| stored.epoch > epoch) {
            puts.push(build_put_operation(object.build_key(dkey, akey)?, stored.value));
        }
    }
    Ok(puts)
}

async fn compute_differences(view: &mut View<'_>, base: Epoch, base_arrays: &[Array]) -> Result<Vec<Difference>> {
    view.fix_epoch(view.container.get_pool().list_groups(), None).await?;
    if base > view.get_epoch() {
        let target = view.get_epoch();
        return Err(Error::InvalidArgument(format!("diff needs base={base} at or below target={target}; swap them")));
    }
    let target_arrays = list_arrays(view, "").await?;
    let (old_arrays, new_arrays) = (index_by_object(base_arrays), index_by_object(&target_arrays));

    let deleted = old_arrays.iter().filter(|(object, _)| !new_arrays.contains_key(object));
    let created = new_arrays.iter().filter(|(object, _)| !old_arrays.contains_key(object));
    let mut differences: Vec<_> = (deleted.map(|(_, array)| Difference::ArrayDeleted(array.get_name().into())))
        .chain(created.map(|(_, array)| Difference::ArrayCreated(array.get_name().into())))
        .collect();
    // A replacement's writes up to `base` changed its name's contents only at the commit.
    let mut staged_objects = BTreeSet::new();
    for staging in view.container.list_staging_arrays(&ReadPosition::Epoch(base)).await? {
        let object = staging.get_object();
        let Some(array) = new_arrays.get(&object).filter(|_| !old_arrays.contains_key(&object)) else { continue };
        staged_objects.insert(object);
        let selections = array.look_up_all_written(view).await?.into_iter();
        differences
            .extend(selections.map(|selection| Difference::Region { array: array.get_name().into(), selection }));
    }
    for change in list_changes(view, base).await? {
        match change {
            Change::Value(key) if [DIRECTORY_OBJECT, ROLLBACK_OBJECT, RESTORE_OBJECT].contains(&key.object) => {}
            Change::Value(key) => differences.push(Difference::Value(key)),
            Change::Region(object, _) | Change::HiddenRegion(object, _) if staged_objects.contains(&object) => {}
            Change::Region(object, region) | Change::HiddenRegion(object, region) => {
                let Some(array) = new_arrays.get(&object) else { continue };
                let selection = array.get_definition().convert_to_selection(region.chunk, &region.bounds)?;
                differences.extend(
                    selection.map(|selection| Difference::Region { array: array.get_name().into(), selection }),
                );
            }
        }
    }
    differences.sort_unstable();
    differences.dedup();
    Ok(differences)
}

fn index_by_object(arrays: &[Array]) -> BTreeMap<ObjectId, &Array> {
    arrays.iter().map(|array| (array.get_object(), array)).collect()
}

async fn list_changes(view: &View<'_>, base: Epoch) -> Result<Vec<Change>> {
    let list_group = |group| async move {
        let mut view = view.clone();
        let (mut changes, mut cursor) = list_change_page(&mut view, group, base, None).await?;
        while cursor.is_some() {
            let page;
            (page, cursor) = list_change_page(&mut view, group, base, cursor).await?;
            changes.extend(page);
        }
        Ok(changes)
    };
    let listings = view.container.get_pool().list_groups().into_iter().map(list_group).collect();
    Ok(run_requests(listings).await?.into_iter().flatten().collect())
}

/// Returns one page of a group's changes since `base`, and the cursor of the next one.
pub(crate) async fn list_change_page(
    view: &mut View<'_>,
    group: GroupId,
    base: Epoch,
    cursor: Option<Bytes>,
) -> Result<(Vec<Change>, Option<Bytes>)> {
    match view.run_queries(vec![(group, Query::Changes { base, cursor })]).await?.pop() {
        Some(QueryResult::Changes { changes, cursor }) => Ok((changes, cursor)),
        other => Err(reject_reply(other)),
    }
}
