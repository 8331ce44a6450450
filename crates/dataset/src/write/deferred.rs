//! Divides the directories that a commit defers into shards, and builds one. `read/deferred.rs` decides who does.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Error, Result};
use epochstore_protocol::{Threshold, define_threshold, draw_random_id};
use foldhash::HashMap;
use indexmap::IndexMap;

use super::pages::{PAGE_ENTRY_COUNT_MAX, PageStreams};
use super::stream_set::StreamSet;
use super::writers::WriterTable;
use crate::format::{IndexShard, ShardScope, WriterState};
use crate::read::DirectoryReader;

/// A shard has footprints of about this size, which bounds a builder's time and memory.
const SHARD_BYTES_MAX: Threshold<u64> = define_threshold!(16 << 20, 20..=400);
/// A shard's pages are dealt over this many groups.
const PAGE_STREAM_COUNT: usize = 16;
/// A shard lists as few pages as a manifest with this many times its directories, because every reader loads the list.
const LISTED_PAGE_DIVISOR: usize = 16;

/// A footprint of one stream in a sample of all.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct SampledFootprint {
    pub(super) stream: usize,
    pub(super) footprint: u32,
    /// Its size, multiplied by the count of streams that this one represents.
    pub(super) estimated_bytes: u64,
}

/// Returns [`Manifest::index_shards`](crate::format::Manifest::index_shards) for the ascending `variables`. Those with
/// equal `samples` are in one shard, so that they can share a directory. A wrong estimate costs only time.
pub(super) fn divide_variables(
    variables: &[u32],
    samples: &[Vec<SampledFootprint>],
    stream_count: usize,
) -> Vec<ShardScope> {
    let mut classes = IndexMap::<&[_], Vec<u32>>::new();
    variables.iter().for_each(|&variable| classes.entry(&samples[variable as usize]).or_default().push(variable));
    let unsampled = classes.shift_remove(&[][..]).unwrap_or_default();
    // Each has its variables and their estimated bytes.
    let mut variable_sets = vec![(Vec::new(), 0u64)];
    for (footprints, class) in classes {
        let byte_count = footprints.iter().map(|footprint| footprint.estimated_bytes).fold(0, u64::saturating_add);
        let (last_set, set_bytes) = variable_sets.last_mut().expect("there is a first set");
        if *set_bytes > 0 && SHARD_BYTES_MAX.is_exceeded_by(set_bytes.saturating_add(byte_count)) {
            variable_sets.push((class, byte_count));
        } else {
            last_set.extend(class);
            *set_bytes += byte_count;
        }
    }
    // Few streams have each of these, but together they may have most of the bytes.
    let chunks = unsampled.chunks(unsampled.len().div_ceil(variable_sets.len()).max(1));
    variable_sets.iter_mut().zip(chunks).for_each(|((set, _), chunk)| set.extend(chunk));

    // Ranges of streams divide the time of a build, but multiply the pages of each get. The square root balances the two.
    let range_count_max = stream_count.div_ceil(PAGE_ENTRY_COUNT_MAX.get_value()).isqrt() + 1;
    let mut shards = Vec::new();
    for (variables, byte_count) in variable_sets {
        let range_count = (byte_count.div_ceil(SHARD_BYTES_MAX.get_value()) as usize).clamp(1, range_count_max);
        shards.extend((0..range_count).map(|index| ShardScope {
            variables: variables.clone(),
            streams: stream_count * index / range_count..stream_count * (index + 1) / range_count,
        }));
    }
    shards
}

/// Returns the directories of one of the manifest's shards, and the contents of its page streams. It writes nothing.
pub(crate) async fn build_index_shard(reader: &DirectoryReader, shard: u32) -> Result<(IndexShard, Vec<Bytes>)> {
    let _guard = reader.build_lock.lock().await;
    let mut set = load_streams(reader).await?;
    let classes = set.load_classes(&reader.manifest.index_shards[shard as usize]).await?;
    let (mut pages, mut directories) = (PageStreams::new(PAGE_STREAM_COUNT), Vec::new());
    pages.disable_inline_pages();
    for (class, built) in classes.iter().zip(Arc::new(set).build_directories(&classes).await?) {
        directories.push((class.clone(), pages.add_directory(built.leaves, classes.len() * LISTED_PAGE_DIVISOR)?));
    }
    let page_streams = pages.take_streams();
    let page_stream_lengths = page_streams.iter().map(|bytes| bytes.len() as u64).collect();
    // A random name keeps concurrent builders apart.
    Ok((IndexShard { first_name: draw_random_id()?, page_stream_lengths, directories }, page_streams))
}

/// The flush records are still in the checkpoint's snapshot.
async fn load_streams(reader: &DirectoryReader) -> Result<StreamSet> {
    let writers = WriterTable::new(reader.object.clone());
    let (entries, states) = tokio::try_join!(reader.list_streams(), writers.load_states(&reader.position))?;
    let mut records = HashMap::from_iter(states.into_iter().filter_map(|state| match state {
        WriterState::Flushed(record) => Some((record.stream.id, record)),
        _ => None,
    }));
    let records = entries.iter().map(|entry| {
        records
            .remove(&entry.location.id)
            .ok_or_else(|| Error::Corrupt(format!("{:?} has no flush record", entry.location)))
    });
    let (records, source) = (records.collect::<Result<_>>()?, (reader.object.clone(), reader.position.clone()));
    StreamSet::new(source, reader.manifest.clone(), entries.into(), records)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_are_bounded_and_keep_each_decomposition_together() {
        let estimated_bytes = SHARD_BYTES_MAX.get_value() / 2;
        let sample_variable = |variable: u32| {
            Vec::from_iter((variable < 8).then_some(SampledFootprint {
                stream: 0,
                footprint: variable % 4,
                estimated_bytes,
            }))
        };
        let shards = divide_variables(&Vec::from_iter(0..11), &Vec::from_iter((0..11).map(sample_variable)), 9000);
        assert!(shards.iter().all(|shard| shard.streams == (0..9000)));
        assert!(shards.into_iter().map(|shard| shard.variables).eq([vec![0, 4, 1, 5, 8, 9], vec![2, 6, 3, 7, 10]]));
    }

    #[test]
    fn a_large_decomposition_is_divided_into_a_bounded_count_of_stream_ranges() {
        let list_ranges = |estimated_bytes| {
            let shards =
                divide_variables(&[0], &[vec![SampledFootprint { stream: 0, footprint: 2, estimated_bytes }]], 40_000);
            Vec::from_iter(shards.into_iter().map(|shard| shard.streams))
        };
        assert_eq!(list_ranges(3 * SHARD_BYTES_MAX.get_value()), [0..13_333, 13_333..26_666, 26_666..40_000]);
        assert_eq!(list_ranges(u64::MAX).len(), 13);
    }
}
