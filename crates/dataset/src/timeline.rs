//! Where the time of a checkpoint went. It is computed from the flush records on request, so a commit does no work for it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use epochstore_client::{Epoch, Result};
use epochstore_protocol::ServerId;

use crate::CheckpointReader;
use crate::format::{StoredTiming, StreamTiming, WriterProcess, WriterState, open_attempt_object};
use crate::write::WriterTable;

/// The course of a checkpoint's attempt. Times count from its beginning, on each process's estimate of the pool time.
#[derive(Clone, Debug)]
pub struct Timeline {
    /// When the beginning returned.
    pub begin_end_time: Duration,
    /// When the commit had the data of all writers.
    pub commit_start_time: Duration,
    /// When the commit took its snapshot.
    pub snapshot_time: Duration,
    /// The processes that flushed a put or a definition. The last to finish is first.
    pub writers: Vec<WriterTimeline>,
}

/// One process's part of a [`Timeline`].
#[derive(Clone, Debug, Default)]
pub struct WriterTimeline {
    /// The process.
    pub process: WriterProcess,
    /// `None` if it put no variables, or only incremental ones.
    pub first_put_time: Option<Duration>,
    /// When its last flush or close started.
    pub flush_start_time: Duration,
    /// When its data was durable.
    pub end_time: Duration,
    /// The count of the requests that its connection to the pool repeated meanwhile.
    pub retry_count: u64,
    /// The time for which only a server's reply was missing. Each flush contributes its three longest.
    pub server_waits: BTreeMap<ServerId, Duration>,
}

impl WriterTimeline {
    fn add_stream(&mut self, timing: &StreamTiming) {
        let first_put_time = timing.first_put_milliseconds.map(convert_milliseconds);
        self.first_put_time = self.first_put_time.into_iter().chain(first_put_time).min();
        self.flush_start_time = self.flush_start_time.max(convert_milliseconds(timing.flush_start_milliseconds));
        self.end_time = self.end_time.max(convert_milliseconds(timing.end_milliseconds));
        self.retry_count += u64::from(timing.retry_count);
        for &(server, milliseconds) in &timing.server_waits {
            *self.server_waits.entry(server).or_default() += convert_milliseconds(milliseconds);
        }
    }
}

impl CheckpointReader {
    /// Reads the record of every flush, with two requests per group. The result is `None` for a checkpoint of release 0.5.0
    /// or earlier, and for the result of an import or a copy.
    pub async fn load_timeline(&self) -> Result<Option<Timeline>> {
        let Some(owner) = self.load_head().await?.and_then(|head| head.timing) else { return Ok(None) };
        let mut writers = BTreeMap::new();
        let table = WriterTable::new(open_attempt_object(&self.container, self.attempt));
        for state in table.load_states(&self.get_position()).await? {
            if let WriterState::Flushed(record) = state
                && let StoredTiming::Recorded(timing) = &record.timing
            {
                let create_writer = || WriterTimeline { process: timing.process.clone(), ..WriterTimeline::default() };
                writers.entry(timing.process.clone()).or_insert_with(create_writer).add_stream(timing);
            }
        }
        let mut writers = Vec::from_iter(writers.into_values());
        writers.sort_by_key(|writer| Reverse(writer.end_time));
        Ok(Some(Timeline {
            begin_end_time: convert_milliseconds(owner.begin_end_milliseconds),
            commit_start_time: convert_milliseconds(owner.commit_start_milliseconds),
            snapshot_time: self.get_epoch().to_unix_time().saturating_sub(Epoch(self.attempt.serial).to_unix_time()),
            writers,
        }))
    }
}

fn convert_milliseconds(milliseconds: u32) -> Duration {
    Duration::from_millis(milliseconds.into())
}
