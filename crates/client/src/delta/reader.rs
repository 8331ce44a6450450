//! Lists a delta page by page, so that its memory does not depend on the container's size.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_protocol::{
    Change, Epoch, GroupId, ObjectId, Query, QueryResult, ValueData, ValueKey, VersionedValue, compute_crc32c, encode,
};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use super::RESTORE_OBJECT;
use crate::array::{LocatedRegion, RegionContents};
use crate::directory::{DIRECTORY_OBJECT, STAGING_DKEY};
use crate::history::{ROLLBACK_OBJECT, list_change_page};
use crate::support::reject_reply;
use crate::values::{QUERY_KEY_COUNT_MAX, load_value, read_values};
use crate::view::{View, retry_read};
use crate::{Container, Error, ReadPosition, Result, Versioned};

/// Upper bound of a batch's payload, unless it has one entry. It fills one stripe.
const BATCH_BYTES_MAX: u64 = 4 << 20;
/// What a value or a box counts as besides its bytes.
const ENTRY_BYTES: u64 = 48;

/// What a delta omits.
#[derive(Clone, Copy)]
pub struct DeltaExclusions {
    /// Selects objects.
    pub is_excluded_object: fn(ObjectId) -> bool,
    /// Selects arrays by their names.
    pub is_excluded_array: fn(&[u8]) -> bool,
    /// Each of those names starts with one of these, so that the other arrays need no listing.
    pub array_prefixes: &'static [&'static str],
}

/// One of `count` disjoint shares of a group's changes. A chunk or a value is always in the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeltaSlice {
    /// The group.
    pub group: GroupId,
    /// From 0 to below `count`.
    pub index: u32,
    /// The count of the group's slices.
    pub count: u32,
}

/// Reads what differs between two pinned epochs.
#[derive(Clone)]
pub struct DeltaReader {
    container: Container,
    base: Epoch,
    epoch: Epoch,
    exclusions: DeltaExclusions,
    excluded_arrays: Arc<BTreeSet<ObjectId>>,
}

/// A part of the later state.
pub enum DeltaBatch {
    /// `None` stands for a removed value.
    Values(Vec<(ValueKey, Option<Versioned<Bytes>>)>),
    /// Boxes, and the concatenation of their written bytes.
    Regions(Vec<RegionContents>, Vec<Bytes>),
}

/// A batch that has been looked up.
pub struct PendingBatch {
    /// Its approximate size.
    pub byte_count: u64,
    /// Fetches its bytes.
    pub load: BoxFuture<'static, Result<DeltaBatch>>,
}

type LocatedValue = (ValueKey, Option<VersionedValue>);

impl DeltaExclusions {
    /// Omits nothing that an application can read.
    pub const NONE: Self = Self { is_excluded_object: |_| false, is_excluded_array: |_| false, array_prefixes: &[] };
}

impl DeltaSlice {
    fn contains_change(self, change: &Change) -> bool {
        let compute_hash = || match change {
            Change::Region(object, region) | Change::HiddenRegion(object, region) => {
                compute_crc32c(&encode(&(object, region.chunk)))
            }
            Change::Value(key) => compute_crc32c(&encode(key)),
        };
        self.count <= 1 || compute_hash() % self.count == self.index
    }
}

impl DeltaReader {
    /// With a `base` of [`Epoch::ZERO`], the delta is the whole state at `epoch`.
    ///
    /// It has the data of unfinished replacements, because a later delta has only their commit, but not their names.
    pub async fn open(container: &Container, base: Epoch, epoch: Epoch, exclusions: DeltaExclusions) -> Result<Self> {
        let mut excluded_arrays = BTreeSet::new();
        for prefix in exclusions.array_prefixes {
            let arrays = container.list_arrays(prefix, &ReadPosition::Epoch(epoch)).await?.value;
            let arrays = arrays.iter().filter(|array| (exclusions.is_excluded_array)(array.get_name().as_bytes()));
            excluded_arrays.extend(arrays.map(|array| array.get_object()));
        }
        Ok(Self { container: container.clone(), base, epoch, exclusions, excluded_arrays: excluded_arrays.into() })
    }

    /// Lists the objects of the unfinished replacements in the later state.
    pub async fn list_staged_objects(&self) -> Result<Vec<ObjectId>> {
        let arrays = self.container.list_staging_arrays(&ReadPosition::Epoch(self.epoch)).await?;
        Ok(arrays.iter().map(|array| array.get_object()).collect())
    }

    /// Returns the approximate size of a group's batches, from metadata alone. It is 0 only if there is no batch.
    pub async fn count_group_bytes(&self, group: GroupId) -> Result<u64> {
        let (mut lists, mut byte_count) = (self.list_changes(DeltaSlice { group, index: 0, count: 1 }), 0);
        while let Some(mut changes) = lists.try_next().await? {
            // Without a base, all listed boxes are written, which spares a lookup for each file.
            changes.retain(|change| match change {
                Change::Region(_, region) if self.base == Epoch::ZERO => {
                    byte_count += ENTRY_BYTES + region.bounds.get_byte_count();
                    false
                }
                _ => true,
            });
            byte_count += self.look_up_batches(changes).await?.iter().map(|batch| batch.byte_count).sum::<u64>();
        }
        Ok(byte_count)
    }

    /// Lists the batches of `slice`. Aggregation can change their boundaries between two calls, but not their union.
    pub fn list_batches(&self, slice: DeltaSlice) -> BoxStream<'static, Result<PendingBatch>> {
        let reader = self.clone();
        let look_up = move |changes| {
            let reader = reader.clone();
            async move { Ok(stream::iter(reader.look_up_batches(changes).await?).map(Ok)) }.boxed()
        };
        self.list_changes(slice).and_then(look_up).try_flatten().boxed()
    }

    /// Returns lists that are short enough for one lookup.
    fn list_changes(&self, slice: DeltaSlice) -> BoxStream<'static, Result<Vec<Change>>> {
        let list_page = move |(reader, next_cursor): (Self, Option<Option<Bytes>>)| async move {
            let Some(cursor) = next_cursor else { return Ok::<_, Error>(None) };
            let mut view = reader.open_view().await?;
            let (mut changes, cursor) =
                retry_read!(view, list_change_page(&mut view, slice.group, reader.base, cursor.clone()).await)?.value;
            changes.retain(|change| slice.contains_change(change) && !reader.is_excluded(change));
            // Each kind then fills its lookups.
            changes.sort_by_key(|change| matches!(change, Change::Value(_)));
            let lists = stream::iter(changes).chunks(QUERY_KEY_COUNT_MAX.get_value()).map(Ok);
            Ok(Some((lists, (reader, cursor.map(Some)))))
        };
        stream::try_unfold((self.clone(), Some(None)), list_page).try_flatten().boxed()
    }

    fn is_excluded(&self, change: &Change) -> bool {
        match change {
            Change::Region(object, _) | Change::HiddenRegion(object, _) => self.excluded_arrays.contains(object),
            Change::Value(ValueKey { object: DIRECTORY_OBJECT, dkey, akey }) => {
                dkey[..] == [STAGING_DKEY] || (self.exclusions.is_excluded_array)(akey)
            }
            Change::Value(ValueKey { object: ROLLBACK_OBJECT | RESTORE_OBJECT, .. }) => true,
            Change::Value(key) => (self.exclusions.is_excluded_object)(key.object),
        }
    }

    async fn open_view(&self) -> Result<View<'_>> {
        View::open(&self.container, &ReadPosition::Epoch(self.epoch), self.epoch).await
    }

    /// `changes` are those of one group.
    async fn look_up_batches(&self, changes: Vec<Change>) -> Result<Vec<PendingBatch>> {
        let (mut regions, mut keys) = (Vec::new(), Vec::new());
        for change in changes {
            match change {
                Change::Region(object, region) => regions.push(LocatedRegion::new(object, region, false)),
                Change::HiddenRegion(object, region) => regions.push(LocatedRegion::new(object, region, true)),
                Change::Value(key) => keys.push(key),
            }
        }
        let (regions, values) =
            (self.container.locate_regions(regions, self.epoch).await?, self.locate_values(keys).await?);
        let mut batches = cut_batches(regions, LocatedRegion::count_written_bytes, |regions| {
            let Self { container, epoch, .. } = self.clone();
            let load = async move { container.fetch_regions(regions, epoch).await };
            load.map(|result| result.map(|(regions, payload)| DeltaBatch::Regions(regions, payload))).boxed()
        });
        batches.extend(cut_batches(values, count_value_bytes, |values| self.clone().load_values(values).boxed()));
        Ok(batches)
    }

    async fn locate_values(&self, keys: Vec<ValueKey>) -> Result<Vec<LocatedValue>> {
        let Some(group) = keys.first().map(|key| self.container.locate_dkey(key.object, &key.dkey)) else {
            return Ok(Vec::new());
        };
        let mut view = self.open_view().await?;
        match retry_read!(view, view.run_queries(vec![(group, Query::Values(keys.clone()))]).await)?.value.pop() {
            Some(QueryResult::Values { values, .. }) if values.len() == keys.len() => {
                Ok(keys.into_iter().zip(values).collect())
            }
            other => Err(reject_reply(other)),
        }
    }

    async fn load_values(self, values: Vec<LocatedValue>) -> Result<DeltaBatch> {
        let (mut loaded, mut striped_keys) = (Vec::new(), Vec::new());
        for (key, stored) in values {
            match stored {
                None => loaded.push((key, None)),
                Some(stored) if matches!(stored.value.data, ValueData::Inline(_)) => {
                    let group = self.container.locate_dkey(key.object, &key.dkey);
                    let value = load_value(&self.container, group, &key, &stored, &[]).await?;
                    loaded.push((key, Some(value)));
                }
                Some(_) => striped_keys.push(key),
            }
        }
        if !striped_keys.is_empty() {
            let mut view = self.open_view().await?;
            let values = retry_read!(view, read_values(&mut view, &striped_keys).await)?.value;
            if values.contains(&None) {
                return Err(reject_reply(("a repeated lookup lacks a value that was visible at", self.epoch)));
            }
            loaded.extend(striped_keys.into_iter().zip(values));
        }
        Ok(DeltaBatch::Values(loaded))
    }
}

fn count_value_bytes((key, stored): &LocatedValue) -> u64 {
    let value_bytes = stored.as_ref().map_or(0, |stored| match &stored.value.data {
        ValueData::Inline(bytes) => bytes.len() as u64,
        ValueData::Striped(slices) => slices.iter().map(|slice| u64::from(slice.range.length)).sum(),
    });
    (key.dkey.len() + key.akey.len()) as u64 + value_bytes
}

fn cut_batches<T>(
    entries: Vec<T>,
    count_bytes: impl Fn(&T) -> u64,
    build_load: impl Fn(Vec<T>) -> BoxFuture<'static, Result<DeltaBatch>>,
) -> Vec<PendingBatch> {
    let (mut batches, mut entries) = (Vec::new(), entries.into_iter().peekable());
    while let Some(first) = entries.next() {
        let (mut byte_count, mut batch) = (count_bytes(&first), vec![first]);
        while let Some(entry) = entries.next_if(|entry| byte_count + count_bytes(entry) <= BATCH_BYTES_MAX) {
            byte_count += count_bytes(&entry);
            batch.push(entry);
        }
        batches
            .push(PendingBatch { byte_count: byte_count + ENTRY_BYTES * batch.len() as u64, load: build_load(batch) });
    }
    batches
}
