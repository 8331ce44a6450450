//! Builds the directories that a commit has deferred, before many processes read their checkpoint.
//!
//! Without them a reader asks every stream. They are a cache in the run's latest state, which the next commit removes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_client::{Container, Error, ReadPosition, Result};
use epochstore_protocol::{Threshold, define_threshold, draw_random_id};
use foldhash::HashMap;
use futures::future::try_join_all;

use super::pages::{PageStreams, write_streams};
use super::stream_set::StreamSet;
use super::writers::WriterTable;
use crate::format::{
    DeferredIndex, INDEX_DKEY_PREFIX, ManifestStream, WriterState, compress_record, get_index_akey,
    open_attempt_object, open_index_object,
};
use crate::names::AttemptId;
use crate::read::DirectoryReader;

/// Directories are built in passes over footprints of this size, which bounds the memory.
const PASS_BYTES_MAX: Threshold<u64> = define_threshold!(128 << 20, 20..=400);
/// The dkey of the markers that precede the first page of each index.
const MARKER_DKEY: &[u8] = b"started";
/// A restart does not wait longer than this for a pool that refuses writes.
const MARKER_TIMEOUT: Duration = Duration::from_secs(10);

/// Does nothing if the checkpoint has no deferred directory, or their index exists.
pub(crate) async fn store_deferred_index(reader: &DirectoryReader) -> Result<()> {
    let manifest = &reader.manifest;
    if manifest.directories.iter().all(|directory| directory.pages.is_some()) || reader.reload_deferred_index().await {
        return Ok(());
    }
    let (object, akey) = (open_index_object(reader.object.get_container()), get_index_akey(&reader.object));
    // This also spares a process without the right to write all further work.
    let result = tokio::time::timeout(MARKER_TIMEOUT, object.put(MARKER_DKEY, &akey, vec![0])).await;
    result.map_err(|_| Error::Unavailable(format!("the pool accepted no write within {MARKER_TIMEOUT:?}")))??;
    let set = Arc::new(load_streams(reader).await?);
    let is_deferred =
        |variable: u32| manifest.directories[manifest.variables[variable as usize].directory as usize].pages.is_none();
    let (mut passes, mut pass_bytes) = (vec![Vec::new()], 0);
    for class in set.grouping.classes.iter().filter(|class| class.iter().copied().any(is_deferred)) {
        if PASS_BYTES_MAX.is_reached_by(pass_bytes) {
            passes.push(Vec::new());
            pass_bytes = 0;
        }
        pass_bytes += set.count_footprint_bytes(class[0])?;
        passes.last_mut().expect("there is a first pass").push(class.clone());
    }

    // A random name keeps concurrent builders apart.
    let (dkeys, first_name) = (object.list_group_dkeys(INDEX_DKEY_PREFIX), draw_random_id()?);
    let (mut pages, directory_count) = (PageStreams::new(dkeys.len()), passes.iter().map(Vec::len).sum());
    let (mut variables, mut directories) = (vec![0; manifest.variables.len()], Vec::new());
    for classes in passes {
        for (class, built) in classes.iter().zip(set.build_directories(&classes).await?) {
            class.iter().for_each(|&variable| variables[variable as usize] = directories.len() as u32);
            directories.push(pages.add_directory(built.leaves, directory_count)?);
        }
        let streams = pages.take_streams().into_iter();
        write_streams(
            streams.map(|(index, bytes)| (ManifestStream::Pages(index).open_at(&object, first_name), bytes)).collect(),
        )
        .await?;
    }
    let index = Bytes::from(compress_record(&DeferredIndex {
        first_name,
        page_stream_lengths: pages.lengths,
        variables,
        directories,
    }));
    try_join_all(Vec::from_iter(dkeys.iter().map(|dkey| object.put(dkey, &akey, index.clone())))).await?;
    reader.reload_deferred_index().await;
    Ok(())
}

/// Removes the indexes of the run, if the checkpoint of `attempt` has one.
pub(crate) async fn remove_deferred_index(container: &Container, attempt: AttemptId) -> Result<()> {
    let (object, akey) = (open_index_object(container), get_index_akey(&open_attempt_object(container, attempt)));
    if object.get(MARKER_DKEY, &akey, &ReadPosition::Latest).await?.value.is_some() {
        object.punch_all().await?;
    }
    Ok(())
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
    let mut set = StreamSet::new(source, reader.manifest.clone(), entries.into(), records)?;
    set.load_spills(set.list_unread_spills()).await?;
    Ok(set)
}
