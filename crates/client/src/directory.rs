//! The names of a container's arrays.
//!
//! A name is an akey of a reserved object, and its value is the array's definition and object id. The id is random, so
//! an array that is created again under an old name is empty. Names are hashed to a few dkeys: enough to spread a job's
//! opens over several leaders, and few enough that a listing or a batched deletion needs few requests.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_placement::{get_array_spread, make_array_object};
use epochstore_protocol::{
    ContainerId, Epoch, GroupId, Mutation, ObjectId, ValueKey, compute_crc32c, decode, draw_random_bytes, encode_into,
};
use epochstore_session::WriteOperation;
use serde::{Deserialize, Serialize};

use crate::coalescer::Coalescer;
use crate::object::RESERVED_OBJECT_MIN;
use crate::replacement::get_target_name;
use crate::support::{reject_reply, report_unknown_outcome, run_requests, validate_name};
use crate::values::{build_put_operation, list_akeys, read_values, validate_key};
use crate::view::{View, retry_read};
use crate::{Array, ArrayDefinition, Container, Error, Object, ReadPosition, Result, Versioned};

pub(crate) const DIRECTORY_OBJECT: ObjectId = RESERVED_OBJECT_MIN;
/// Part of the stored format.
pub(crate) const DIRECTORY_DKEY_COUNT: u8 = 16;
/// Starts the names of the arrays in which replacements are staged. Part of the stored format.
pub(crate) const STAGING_PREFIX: &str = "\0staging-";
/// Holds those names, so that listings skip them.
pub(crate) const STAGING_DKEY: u8 = DIRECTORY_DKEY_COUNT;
/// The first byte of a stored [`ArrayRecord`].
const RECORD_FORMAT_VERSION: u8 = 1;
/// Upper bound of the arrays that one commit deletes.
const DELETION_BATCH_COUNT_MAX: usize = 128;
/// Upper bound of the (array, group) tombstones in one commit, which keeps it within a leader's size limit.
const TOMBSTONE_COUNT_MAX: usize = 1 << 17;

/// The value of a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ArrayRecord {
    pub(crate) object: ObjectId,
    pub(crate) definition: ArrayDefinition,
}

/// A record with the epoch at which it was put.
pub(crate) type DirectoryEntry = Versioned<Arc<ArrayRecord>>;

/// A value that is put in the commit that creates an array. Its akey is the array's object id.
#[derive(Clone, PartialEq, Eq, Hash)]
struct CreationRecord {
    object: ObjectId,
    dkey: Bytes,
    value: Bytes,
}

/// It includes the fence token, which decides whether the creation may commit.
type CreationKey = (ContainerId, Option<u64>, String, ArrayDefinition, Option<CreationRecord>);

/// The lookups and creations that the ranks of a process share.
#[derive(Default)]
pub(crate) struct DirectoryLookups {
    opens: Coalescer<(ContainerId, String, Option<Epoch>), Versioned<Option<DirectoryEntry>>>,
    creations: Coalescer<CreationKey, Versioned<DirectoryEntry>>,
}

impl Object {
    /// Like [`Container::open_or_create_array`]. The commit that creates the array also puts `value` under `dkey` of this
    /// object. Its akey is the array's object id in big-endian order.
    pub async fn open_or_create_recorded_array(
        &self,
        name: &str,
        definition: ArrayDefinition,
        dkey: &[u8],
        value: Bytes,
    ) -> Result<Array> {
        validate_key(dkey)?;
        let creation_record = CreationRecord { object: self.get_id(), dkey: Bytes::copy_from_slice(dkey), value };
        self.get_container().open_or_insert_array(name, definition, Some(creation_record)).await
    }
}

impl ArrayRecord {
    pub(crate) fn build_put_operation(&self, name: &str) -> WriteOperation {
        build_put_operation(build_name_key(name), encode_into(self, vec![RECORD_FORMAT_VERSION]).into())
    }

    pub(crate) fn decode(name: &str, bytes: &[u8]) -> Result<Self> {
        match bytes {
            [RECORD_FORMAT_VERSION, body @ ..] => Ok(decode(body)?),
            _ => Err(Error::Malformed(format!(
                "array {name:?} has format version {:?}; this client reads version {RECORD_FORMAT_VERSION}",
                bytes.first()
            ))),
        }
    }
}

impl Container {
    /// Creates an array. Any number of ranks may repeat an identical definition, and all get the same array. Fails with
    /// [`Error::AlreadyExists`] if the name has another definition.
    pub async fn create_array(&self, name: &str, definition: ArrayDefinition) -> Result<Array> {
        let array = self.open_or_create_array(name, definition.clone()).await?;
        self.check_definition(name, array.get_definition(), &definition)?;
        Ok(array)
    }

    pub(crate) fn check_definition(
        &self,
        name: &str,
        actual: &ArrayDefinition,
        requested: &ArrayDefinition,
    ) -> Result<()> {
        if actual == requested {
            return Ok(());
        }
        let array = self.describe_array(name);
        Err(Error::AlreadyExists(format!(
            "{array} is defined with {actual}, which differs from the requested {requested}"
        )))
    }

    /// Opens an array, whatever its definition, after creating it with `definition` if it does not exist.
    pub async fn open_or_create_array(&self, name: &str, definition: ArrayDefinition) -> Result<Array> {
        self.open_or_insert_array(name, definition, None).await
    }

    async fn open_or_insert_array(
        &self,
        name: &str,
        definition: ArrayDefinition,
        creation_record: Option<CreationRecord>,
    ) -> Result<Array> {
        validate_name("array", name)?;
        let key = (self.get_id(), self.get_fence_token(), name.to_owned(), definition.clone(), creation_record.clone());
        let arguments = Arc::new((self.clone(), name.to_owned(), definition, creation_record));
        let create = move || {
            let arguments = Arc::clone(&arguments);
            async move { arguments.0.insert_entry_if_absent(&arguments.1, &arguments.2, &arguments.3).await }
        };
        let found = self
            .get_pool()
            .shared
            .directory_lookups
            .creations
            .run_lookup(self.get_session().get_runtime(), key, create)
            .await?;
        Ok(Array::new(self, name, found.value, found.epoch))
    }

    /// Opens an array, after creating it as an unbounded byte array if it does not exist.
    pub async fn open_or_create_byte_array(&self, name: &str) -> Result<Array> {
        self.open_or_create_array(name, ArrayDefinition::new_byte_array()).await
    }

    /// Opens the array that has this name at `position`. Fails with [`Error::NotFound`] if there is none.
    pub async fn open_array(&self, name: &str, position: &ReadPosition) -> Result<Array> {
        validate_name("array", name)?;
        let epoch = match position {
            ReadPosition::Latest => None,
            ReadPosition::Epoch(epoch) => Some(*epoch),
            ReadPosition::Snapshot(snapshot) => Some(self.get_snapshot(snapshot).await?.epoch),
        };
        let found = self.find_shared_entry(name, epoch).await?;
        match found.value {
            Some(entry) => Ok(Array::new(self, name, entry, found.epoch)),
            None => Err(self.report_missing_array(name, epoch)),
        }
    }

    /// Opens the arrays whose names start with `prefix`, in ascending name order.
    pub async fn list_arrays(&self, prefix: &str, position: &ReadPosition) -> Result<Versioned<Vec<Array>>> {
        validate_key(prefix.as_bytes())?;
        let mut view = View::open(self, position, Epoch::ZERO).await?;
        retry_read!(view, list_arrays(&mut view, prefix).await)
    }

    /// Returns the array names that start with `prefix`, in one round trip. Unlike [`Self::list_arrays`] it chooses no common
    /// epoch for the latest state, so it may show a part of a concurrent rollback.
    #[doc(hidden)]
    pub async fn list_array_names(&self, prefix: &str, position: &ReadPosition) -> Result<BTreeSet<String>> {
        validate_key(prefix.as_bytes())?;
        let view = View::open(self, position, Epoch::ZERO).await?;
        let listings = Vec::from_iter((0..DIRECTORY_DKEY_COUNT).map(|dkey| {
            let (mut view, dkey) = (view.clone(), Bytes::from(vec![dkey]));
            async move {
                let key = (DIRECTORY_OBJECT, &dkey);
                Ok(retry_read!(view, list_akeys(&mut view, key, prefix.as_bytes(), None, usize::MAX).await)?.value)
            }
        }));
        let akeys = run_requests(listings).await?.concat();
        akeys.iter().map(|akey| str::from_utf8(akey).map(String::from).map_err(reject_reply)).collect()
    }

    /// Deletes an array. Snapshots keep their versions of it. Fails with [`Error::NotFound`] if there is none.
    pub async fn delete_array(&self, name: &str) -> Result<Epoch> {
        self.delete_arrays(&[name]).await?.pop().flatten().ok_or_else(|| self.report_missing_array(name, None))
    }

    /// Deletes arrays with few commits. Each deletion is atomic, but the whole call is not. Returns the epoch of each
    /// name's deletion, or `None` if there was no such array.
    pub async fn delete_arrays(&self, names: &[impl AsRef<str>]) -> Result<Vec<Option<Epoch>>> {
        let mut names_by_dkey = BTreeMap::<u8, BTreeSet<&str>>::new();
        for name in names.iter().map(AsRef::as_ref) {
            validate_name("array", name)?;
            names_by_dkey.entry(compute_dkey(name)).or_default().insert(name);
        }
        let deletions = names_by_dkey.into_values().map(|names| self.delete_names_of_dkey(names)).collect();
        let epochs: BTreeMap<_, _> = run_requests(deletions).await?.into_iter().flatten().collect();
        Ok(names.iter().map(|name| epochs.get(name.as_ref()).copied()).collect())
    }

    /// Deletes `array`, unless its name no longer exists or belongs to another array.
    #[doc(hidden)]
    pub async fn delete_same_array(&self, array: &Array) -> Result<()> {
        let (name, mut timer) = (array.get_name(), self.get_pool().start_retry_timer());
        while let Some(entry) = self.find_entry(name, &ReadPosition::Latest).await?.value
            && entry.value.object == array.get_object()
        {
            let mut operations = vec![self.build_name_condition(name, Some(entry.epoch)), self.build_name_punch(name)];
            operations.extend(self.build_destruction(&entry.value));
            match self.commit_operations(operations).await {
                Err(Error::ConditionFailed(_)) if timer.wait_for_retry().await => {}
                result => return result.map(drop),
            }
        }
        Ok(())
    }

    /// Looks up a name at `epoch`, or in the latest state, in a request shared with concurrent callers.
    pub(crate) async fn find_shared_entry(
        &self,
        name: &str,
        epoch: Option<Epoch>,
    ) -> Result<Versioned<Option<DirectoryEntry>>> {
        let arguments =
            Arc::new((self.clone(), name.to_owned(), epoch.map_or(ReadPosition::Latest, ReadPosition::Epoch)));
        let look_up = move || {
            let arguments = Arc::clone(&arguments);
            async move { arguments.0.find_entry(&arguments.1, &arguments.2).await }
        };
        self.get_pool()
            .shared
            .directory_lookups
            .opens
            .run_lookup(self.get_session().get_runtime(), (self.get_id(), name.into(), epoch), look_up)
            .await
    }

    pub(crate) async fn find_entries(
        &self,
        names: &[&str],
        position: &ReadPosition,
    ) -> Result<Versioned<Vec<Option<DirectoryEntry>>>> {
        let mut view = View::open(self, position, Epoch::ZERO).await?;
        retry_read!(view, read_entries(&mut view, names).await)
    }

    pub(crate) async fn list_staging_arrays(&self, position: &ReadPosition) -> Result<Vec<Array>> {
        let mut view = View::open(self, position, Epoch::ZERO).await?;
        Ok(retry_read!(view, list_arrays_of_dkeys(&mut view, STAGING_DKEY..STAGING_DKEY + 1, "").await)?.value)
    }

    pub(crate) fn describe_array(&self, name: &str) -> String {
        format!("array {:?} in container {:?}", get_target_name(name), self.get_name())
    }

    pub(crate) fn report_missing_array(&self, name: &str, epoch: Option<Epoch>) -> Error {
        let suffix = epoch.map(|epoch| format!(" at epoch {epoch}")).unwrap_or_default();
        Error::NotFound(self.describe_array(name) + &suffix)
    }

    /// Returns the operations that apply `mutation` in every group that can hold a chunk of the array.
    pub(crate) fn build_array_mutations(&self, record: &ArrayRecord, mutation: &Mutation) -> Vec<WriteOperation> {
        let groups = self.list_array_groups(record).into_iter();
        groups.map(|group| WriteOperation::Metadata { group, mutation: mutation.clone() }).collect()
    }

    pub(crate) fn build_destruction(&self, record: &ArrayRecord) -> Vec<WriteOperation> {
        self.build_array_mutations(record, &Mutation::DestroyObject(record.object))
    }

    pub(crate) fn draw_array_object(&self) -> Result<ObjectId> {
        Ok(make_array_object(self.get_session().get_placement().get_map(), u128::from_le_bytes(draw_random_bytes()?)))
    }

    pub(crate) fn list_array_groups(&self, record: &ArrayRecord) -> Vec<GroupId> {
        let (pool, chunk_count) = (self.get_pool(), record.definition.get_chunk_count());
        let chunk_count = chunk_count.min(get_array_spread(pool.shared.group_count, record.object).into());
        let groups: BTreeSet<_> = (0..chunk_count).map(|chunk| self.locate_chunk(record.object, chunk)).collect();
        groups.into_iter().collect()
    }

    pub(crate) async fn find_entry(
        &self,
        name: &str,
        position: &ReadPosition,
    ) -> Result<Versioned<Option<DirectoryEntry>>> {
        let Versioned { epoch, mut value } = self.find_entries(&[name], position).await?;
        Ok(Versioned { epoch, value: value.pop().flatten() })
    }

    async fn insert_entry_if_absent(
        &self,
        name: &str,
        definition: &ArrayDefinition,
        creation_record: &Option<CreationRecord>,
    ) -> Result<Versioned<DirectoryEntry>> {
        let (mut timer, mut may_be_created) = (self.get_pool().start_retry_timer(), false);
        let mut last_error = None;
        let error = loop {
            match self.find_entry(name, &ReadPosition::Latest).await {
                Ok(Versioned { epoch, value: Some(entry) }) => return Ok(Versioned { epoch, value: entry }),
                Ok(_) => {}
                Err(error) => break error,
            }
            if let Some(error) = last_error.take()
                && !timer.wait_for_retry().await
            {
                break Error::Unavailable(format!("cannot create {}: {error}", self.describe_array(name)));
            }
            let record = Arc::new(ArrayRecord { object: self.draw_array_object()?, definition: definition.clone() });
            let mut operations = vec![self.build_name_condition(name, None), record.build_put_operation(name)];
            if let Some(CreationRecord { object, dkey, value }) = creation_record.clone() {
                let akey = Bytes::copy_from_slice(&record.object.0.to_be_bytes());
                operations.push(build_put_operation(ValueKey { object, dkey, akey }, value));
            }
            match self.commit_creation(name, operations).await {
                Ok(epoch) => return Ok(Versioned { epoch, value: Versioned { epoch, value: record } }),
                Err(error @ Error::ConditionFailed(_)) => last_error = Some(error),
                Err(error @ Error::OutcomeUnknown(_)) => (last_error, may_be_created) = (Some(error), true),
                Err(error) => break error,
            }
        };
        Err(if may_be_created { report_unknown_outcome(error) } else { error })
    }

    async fn delete_names_of_dkey<'a>(&self, names: BTreeSet<&'a str>) -> Result<Vec<(&'a str, Epoch)>> {
        let names = Vec::from_iter(names);
        let mut deleted = Vec::new();
        let group_count = usize::from(self.get_pool().shared.group_count);
        for batch in names.chunks(DELETION_BATCH_COUNT_MAX.min(TOMBSTONE_COUNT_MAX / group_count)) {
            let mut timer = self.get_pool().start_retry_timer();
            deleted.extend(loop {
                match self.try_delete_batch(batch).await {
                    Err(Error::ConditionFailed(_)) if timer.wait_for_retry().await => {}
                    result => break result?,
                }
            });
        }
        Ok(deleted)
    }

    /// Removes names of one dkey and destroys their objects in one commit, unless a name changes meanwhile.
    async fn try_delete_batch<'a>(&self, names: &[&'a str]) -> Result<Vec<(&'a str, Epoch)>> {
        let entries = self.find_entries(names, &ReadPosition::Latest).await?.value;
        let (mut existing_names, mut operations, mut destructions) = (Vec::new(), Vec::new(), Vec::new());
        for (&name, entry) in names.iter().zip(entries) {
            let Some(Versioned { epoch, value: record }) = entry else { continue };
            operations.push(self.build_name_condition(name, Some(epoch)));
            destructions.push(self.build_name_punch(name));
            destructions.extend(self.build_destruction(&record));
            existing_names.push(name);
        }
        operations.append(&mut destructions);
        let epoch = self.commit_operations(operations).await?;
        Ok(existing_names.into_iter().map(|name| (name, epoch)).collect())
    }

    /// Returns the condition that `name` was put at `expected_epoch`, or, for `None`, does not exist.
    pub(crate) fn build_name_condition(&self, name: &str, expected_epoch: Option<Epoch>) -> WriteOperation {
        self.build_name_mutation(name, Mutation::Require { key: build_name_key(name), expected_epoch })
    }

    pub(crate) fn build_name_punch(&self, name: &str) -> WriteOperation {
        self.build_name_mutation(name, Mutation::PunchValue(build_name_key(name)))
    }

    fn build_name_mutation(&self, name: &str, mutation: Mutation) -> WriteOperation {
        WriteOperation::Metadata { group: self.locate_dkey(DIRECTORY_OBJECT, &[compute_dkey(name)]), mutation }
    }
}

pub(crate) async fn list_arrays(view: &mut View<'_>, prefix: &str) -> Result<Vec<Array>> {
    list_arrays_of_dkeys(view, 0..DIRECTORY_DKEY_COUNT, prefix).await
}

async fn list_arrays_of_dkeys(view: &mut View<'_>, dkeys: Range<u8>, prefix: &str) -> Result<Vec<Array>> {
    let container = view.container;
    let groups = dkeys.clone().map(|dkey| container.locate_dkey(DIRECTORY_OBJECT, &[dkey])).collect();
    view.fix_epoch(groups, Some(DIRECTORY_OBJECT)).await?;
    // Each group may have to log that the epoch is closed, so the queries run concurrently. The clones keep that epoch.
    let listings = Vec::from_iter(dkeys.map(|dkey| {
        let (mut view, dkey) = (view.clone(), Bytes::from(vec![dkey]));
        async move { list_akeys(&mut view, (DIRECTORY_OBJECT, &dkey), prefix.as_bytes(), None, usize::MAX).await }
    }));
    let mut akeys = run_requests(listings).await?.concat();
    akeys.sort_unstable();
    let names: Vec<_> = akeys.iter().map(|akey| str::from_utf8(akey).map_err(reject_reply)).collect::<Result<_>>()?;
    let entries = read_entries(view, &names).await?;
    let arrays = names.into_iter().zip(entries).map(|(name, entry)| {
        let entry = entry.ok_or_else(|| reject_reply(("a listed array has no definition", name)))?;
        Ok(Array::new(container, name, entry, view.get_epoch()))
    });
    arrays.collect()
}

async fn read_entries(view: &mut View<'_>, names: &[&str]) -> Result<Vec<Option<DirectoryEntry>>> {
    let keys: Vec<_> = names.iter().map(|name| build_name_key(name)).collect();
    let values = read_values(view, &keys).await?;
    let decode_entry = |name: &str, stored: Versioned<Bytes>| {
        Ok(Versioned { epoch: stored.epoch, value: Arc::new(ArrayRecord::decode(name, &stored.value)?) })
    };
    names.iter().zip(values).map(|(name, stored)| stored.map(|stored| decode_entry(name, stored)).transpose()).collect()
}

fn compute_dkey(name: &str) -> u8 {
    if name.starts_with(STAGING_PREFIX) {
        return STAGING_DKEY;
    }
    (compute_crc32c(name.as_bytes()) % u32::from(DIRECTORY_DKEY_COUNT)) as u8
}

pub(crate) fn build_name_key(name: &str) -> ValueKey {
    ValueKey { object: DIRECTORY_OBJECT, dkey: vec![compute_dkey(name)].into(), akey: name.to_owned().into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Object 7: shape [3, 200], 4-byte elements, chunks of [2, 100], metadata "m".
    const VERSION_1_RECORD: &[u8] = &[1, 7, 2, 3, 200, 1, 4, 2, 2, 100, 1, b'm'];

    #[test]
    fn version_1_record_stays_readable() {
        let definition = ArrayDefinition::new(&[3, 200], 4).unwrap().with_chunk_shape(&[2, 100]).unwrap();
        let expected = ArrayRecord { object: ObjectId(7), definition: definition.with_metadata("m") };
        assert_eq!(ArrayRecord::decode("a", VERSION_1_RECORD), Ok(expected));
        assert_eq!(compute_dkey("123456789"), 3);
    }

    #[test]
    fn unknown_version_and_invalid_definition_are_refused() {
        for (index, byte) in [(0, 2), (8, 0)] {
            let mut bytes = VERSION_1_RECORD.to_vec();
            bytes[index] = byte;
            assert!(matches!(ArrayRecord::decode("a", &bytes), Err(Error::Malformed(_))), "index={index}");
        }
    }
}
