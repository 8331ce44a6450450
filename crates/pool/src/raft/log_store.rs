//! A voter's durable state: its id, vote, log and last snapshot, all in memory and in one file.
//!
//! The file starts with an image of that state and continues with changes to it. Each snapshot and each restart writes
//! a new image, which compacts the log. A file with a damaged record is read up to that record, and is then no
//! different from an old disk, which `recovery` handles.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_protocol::Result;
use openraft::alias::EntryPayloadOf;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::log_file::{LOG_FILE_NAME, LogFile, Write};
use super::{Entry, LogId, Membership, SnapshotMeta, Types, Vote, VoterId};
use crate::directory::NodeDirectory;
use crate::files::{append_record, convert_io_error, encode_file, read_records};

#[derive(Clone, Default, Serialize, Deserialize)]
struct Image {
    id: VoterId,
    vote: Option<Vote>,
    snapshot: Option<(SnapshotMeta, Bytes)>,
    last_purged: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
}

#[derive(Serialize, Deserialize)]
enum Record {
    Image(Box<Image>),
    Vote(Vote),
    Entry(Entry),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
}

impl Image {
    fn read_file(directory: &Path) -> Result<Option<Self>> {
        let mut records = read_records(&directory.join(LOG_FILE_NAME))?.into_iter();
        let Some(Record::Image(mut image)) = records.next() else { return Ok(None) };
        records.for_each(|record| image.apply_record(record));
        Ok(Some(*image))
    }

    fn get_membership(&self) -> Membership {
        let logged = self.entries.values().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(Membership::new(Some(entry.log_id), membership.clone())),
            _ => None,
        });
        let compacted = self.snapshot.as_ref().map(|(meta, _)| meta.last_membership.clone());
        logged.into_iter().chain(compacted).max_by_key(|membership| *membership.log_id()).unwrap_or_default()
    }

    fn apply_record(&mut self, record: Record) {
        match record {
            Record::Image(image) => *self = *image,
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Entry(entry) => drop(self.entries.insert(entry.log_id.index, entry)),
            Record::TruncateAfter(last) => drop(self.entries.split_off(&last.map_or(0, |last| last.index + 1))),
            Record::Purge(last) => {
                self.entries = self.entries.split_off(&(last.index + 1));
                self.last_purged = Some(last);
            }
        }
    }

    fn encode_file(&self) -> Vec<u8> {
        encode_file(&Record::Image(Box::new(self.clone())))
    }

    fn get_last_entry_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.last_purged)
    }
}

/// Returns the latest membership in the log in `directory`, if it has one. It writes nothing.
pub(crate) fn read_membership(directory: &Path) -> Result<Option<Membership>> {
    Ok(Image::read_file(directory)?.map(|image| image.get_membership()))
}

#[derive(Clone)]
pub(super) struct LogStore {
    /// Writes are submitted while it is locked, so the file has the changes in the same order.
    image: Arc<Mutex<Image>>,
    file: Arc<Mutex<LogFile>>,
}

impl LogStore {
    /// Returns an empty store. Nothing is durable before `rewrite_file`.
    pub fn create(directory: &NodeDirectory, id: VoterId) -> Result<Self> {
        Self::from_image(directory, Image { id, ..Image::default() })
    }

    /// Returns `None` if the directory has no valid image. `rewrite_file` must precede any other change.
    pub fn load(directory: &NodeDirectory) -> Result<Option<Self>> {
        Image::read_file(&directory.get_path())?.map(|image| Self::from_image(directory, image)).transpose()
    }

    fn from_image(directory: &NodeDirectory, image: Image) -> Result<Self> {
        let file = LogFile::start(directory).map_err(|error| convert_io_error(&directory.get_path(), error))?;
        Ok(Self { image: Arc::new(Mutex::new(image)), file: Arc::new(Mutex::new(file)) })
    }

    /// Returns a task that moves the file whenever `directory` moves after this call. It does not keep the store alive.
    pub fn follow_directory(&self, directory: NodeDirectory) -> impl Future<Output = Result<()>> + use<> {
        let (image, file) = (Arc::downgrade(&self.image), Arc::downgrade(&self.file));
        let mut locations = directory.location.subscribe();
        async move {
            while locations.changed().await.is_ok()
                && let Some((image, file)) = image.upgrade().zip(file.upgrade())
            {
                let image = image.lock();
                let result = file.lock().move_file(&directory, image.encode_file());
                result.map_err(|error| convert_io_error(&directory.get_path(), error))?;
            }
            Ok(())
        }
    }

    pub fn get_id(&self) -> VoterId {
        self.image.lock().id
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.image.lock().vote
    }

    pub fn get_snapshot(&self) -> Option<(SnapshotMeta, Bytes)> {
        self.image.lock().snapshot.clone()
    }

    /// Returns the snapshot and the entries after it.
    pub fn copy_contents(&self) -> (Option<Bytes>, Vec<Entry>) {
        let image = self.image.lock();
        let (meta, state) = image.snapshot.clone().unzip();
        let snapshot_end = meta.and_then(|meta| meta.last_log_id);
        (state, image.entries.values().filter(|entry| Some(entry.log_id) > snapshot_end).cloned().collect())
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        let image = self.image.lock();
        image.get_last_entry_id().max(image.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id))
    }

    /// Returns the latest membership, committed or not.
    pub fn get_membership(&self) -> Membership {
        self.image.lock().get_membership()
    }

    /// Writes a new image whose vote is at least `minimum_vote`.
    pub async fn rewrite_file(&self, minimum_vote: Option<Vote>) -> io::Result<()> {
        self.replace_image(|image| {
            if minimum_vote > image.vote {
                image.vote = minimum_vote;
            }
        })
        .await
    }

    /// Passes the log to the voter that `vote` names, and appends `payloads` in its term, in one atomic write.
    pub async fn reassign_log(&self, vote: Vote, payloads: Vec<EntryPayloadOf<Types>>) -> io::Result<()> {
        self.replace_image(|image| {
            // After a crash during the installation of a snapshot, the entries can end before it.
            let snapshot_end = image.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id);
            if let Some(last) = snapshot_end.filter(|&last| Some(last) > image.get_last_entry_id()) {
                image.apply_record(Record::TruncateAfter(None));
                image.apply_record(Record::Purge(last));
            }
            (image.id, image.vote) = (vote.leader_id.node_id, Some(vote));
            for (index, payload) in (image.get_last_entry_id().map_or(0, |last| last.index + 1)..).zip(payloads) {
                image.apply_record(Record::Entry(Entry { log_id: LogId::new(vote.leader_id, index), payload }));
            }
        })
        .await
    }

    /// Keeps the stored snapshot if it is newer, because one can be installed while another is being built.
    pub async fn save_snapshot(&self, meta: SnapshotMeta, state: Bytes) -> io::Result<()> {
        self.replace_image(|image| {
            if image.snapshot.as_ref().is_none_or(|(stored, _)| stored.last_log_id <= meta.last_log_id) {
                image.snapshot = Some((meta, state));
            }
        })
        .await
    }

    pub async fn remove_file(&self) -> io::Result<()> {
        wait_until_durable(|on_durable| self.file.lock().submit_write(Write::Remove, on_durable)).await
    }

    async fn replace_image(&self, change_image: impl FnOnce(&mut Image)) -> io::Result<()> {
        wait_until_durable(|on_durable| {
            let mut image = self.image.lock();
            change_image(&mut image);
            self.file.lock().submit_write(Write::Replace(image.encode_file()), on_durable);
        })
        .await
    }

    fn append_records(
        &self,
        records: impl IntoIterator<Item = Record>,
        on_durable: impl FnOnce(io::Result<()>) + Send + 'static,
    ) {
        let mut image = self.image.lock();
        let mut bytes = Vec::new();
        for record in records {
            append_record(&mut bytes, &record);
            image.apply_record(record);
        }
        self.file.lock().submit_write(Write::Append(bytes), on_durable);
    }
}

async fn wait_until_durable(submit_write: impl FnOnce(Box<dyn FnOnce(io::Result<()>) + Send>)) -> io::Result<()> {
    let (sender, receiver) = oneshot::channel();
    submit_write(Box::new(|result| drop(sender.send(result))));
    receiver.await.map_err(io::Error::other)?
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<Range: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: Range,
    ) -> io::Result<Vec<Entry>> {
        let image = self.image.lock();
        let entries = image.entries.range((range.start_bound().cloned(), std::ops::Bound::Unbounded));
        Ok(entries.take_while(|(index, _)| range.contains(index)).map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let image = self.image.lock();
        Ok(LogState { last_purged_log_id: image.last_purged, last_log_id: image.get_last_entry_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        wait_until_durable(|on_durable| self.append_records([Record::Vote(*vote)], on_durable)).await
    }

    async fn append<Entries>(&mut self, entries: Entries, callback: IOFlushed<Types>) -> io::Result<()>
    where
        Entries: IntoIterator<Item = Entry> + Send,
    {
        self.append_records(entries.into_iter().map(Record::Entry), |result| callback.io_completed(result));
        Ok(())
    }

    // Neither of these waits: the next append is durable only after them, and it fails if they did.
    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.append_records([Record::TruncateAfter(last_log_id)], drop);
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.append_records([Record::Purge(log_id)], drop);
        Ok(())
    }
}
