//! Divides the directories that a commit defers into shards, and builds one. `read/deferred.rs` decides who does.

use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Error, Result};
use epochstore_protocol::{Threshold, define_threshold, draw_random_id};
use foldhash::HashMap;
use indexmap::IndexMap;

use super::pages::PageStreams;
use super::stream_set::StreamSet;
use super::writers::WriterTable;
use crate::format::{IndexShard, WriterState};
use crate::read::DirectoryReader;

/// A shard has footprints of about this size, unless one decomposition has more. It bounds a builder's time and memory.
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
pub(super) fn divide_variables(variables: &[u32], samples: &[Vec<SampledFootprint>]) -> Vec<Vec<u32>> {
    let mut classes = IndexMap::<&[_], Vec<u32>>::new();
    variables.iter().for_each(|&variable| classes.entry(&samples[variable as usize]).or_default().push(variable));
    let unsampled = classes.shift_remove(&[][..]).unwrap_or_default();
    let (mut shards, mut shard_bytes) = (vec![Vec::new()], 0u64);
    for (footprints, class) in classes {
        let byte_count = footprints.iter().map(|footprint| footprint.estimated_bytes).fold(0, u64::saturating_add);
        if shard_bytes > 0 && SHARD_BYTES_MAX.is_exceeded_by(shard_bytes.saturating_add(byte_count)) {
            shards.push(Vec::new());
            shard_bytes = 0;
        }
        shard_bytes = shard_bytes.saturating_add(byte_count);
        shards.last_mut().expect("there is a first shard").extend(class);
    }
    // Few streams have each of these, but together they may have most of the bytes.
    let chunks = unsampled.chunks(unsampled.len().div_ceil(shards.len()).max(1));
    shards.iter_mut().zip(chunks).for_each(|(shard, chunk)| shard.extend(chunk));
    shards
}

/// Returns the directories of one of the manifest's shards, and the contents of its page streams. It writes nothing.
pub(crate) async fn build_index_shard(reader: &DirectoryReader, shard: u32) -> Result<(IndexShard, Vec<Bytes>)> {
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
        let shards = divide_variables(&Vec::from_iter(0..11), &Vec::from_iter((0..11).map(sample_variable)));
        assert_eq!(shards, [vec![0, 4, 1, 5, 8, 9], vec![2, 6, 3, 7, 10]]);
    }
}
