//! The evidence that an attempt's writers have finished: each handle's [`CloseRecord`]s, and the commit's check of them.

use std::time::Duration;

use bytes::Bytes;
use epochstore_client::{Error, Result, Stream};
use epochstore_protocol::Backoff;

use super::WriterTable;
use super::output::build_failure_error;
use crate::format::{CloseRecord, WriterState};

/// How long a commit waits for the close of a writer that has flushed. A barrier between the flush and the close releases
/// that writer and the committing process at the same time.
pub(super) const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_DELAY_MIN: Duration = Duration::from_millis(1);
const POLL_DELAY_MAX: Duration = Duration::from_millis(250);

/// What the next close of an attached handle must record.
#[derive(Default)]
pub(super) struct PendingClose {
    record: CloseRecord,
    last_stream: Option<Stream>,
    has_changed: bool,
    has_flushed: bool,
}

impl PendingClose {
    pub(super) fn add_stream(&mut self, stream: &Stream) {
        self.has_flushed = true;
        self.record.stream_count += 1;
        self.last_stream = Some(stream.clone());
        self.has_changed = true;
    }

    /// All later records have the first `writer_id` of the handle.
    pub(super) fn set_writer_id(&mut self, writer_id: u64, is_permanent: bool) {
        self.has_changed |= self.record.writer_id.is_none() || self.record.is_permanent != is_permanent;
        self.record.writer_id.get_or_insert(writer_id);
        self.record.is_permanent = is_permanent;
    }

    /// Returns whether the handle has neither flushed a stream nor closed as a writer.
    pub(super) fn is_handle_unused(&self) -> bool {
        !self.has_flushed && self.record.writer_id.is_none()
    }

    pub(super) fn is_empty(&self) -> bool {
        !self.has_changed
    }

    /// Returns the record to store, and the last stream that it closes.
    pub(super) fn take_record(&mut self) -> (CloseRecord, Option<Stream>) {
        self.has_changed = false;
        let stream_count = std::mem::take(&mut self.record.stream_count);
        (CloseRecord { stream_count, ..self.record }, self.last_stream.take())
    }
}

/// Counts the writers that have closed permanently, while the attempt still accepts states.
pub(crate) struct CloseWatcher {
    writers: WriterTable,
    /// A close never changes its writer, so each is read once.
    known_akeys: foldhash::HashSet<Bytes>,
    writer_ids: foldhash::HashSet<u64>,
}

impl CloseWatcher {
    pub(crate) fn new(writers: WriterTable) -> Self {
        Self { writers, known_akeys: Default::default(), writer_ids: Default::default() }
    }

    /// Returns the count of the attached writers that have closed permanently. Fails if one has reported a failure.
    pub(crate) async fn count_closed_writers(&mut self, step: i64) -> Result<usize> {
        let states = self.writers.load_closes(|akey| !self.known_akeys.contains(akey)).await?;
        for (akey, state) in states {
            match state {
                WriterState::Failed(reason) => return Err(build_failure_error(step, &reason)),
                WriterState::Closed(close) if close.is_permanent => self.writer_ids.extend(close.writer_id),
                _ => {}
            }
            self.known_akeys.insert(akey);
        }
        Ok(self.writer_ids.len())
    }
}

/// The closes of an attempt whose streams are final.
pub(crate) struct CloseSet {
    /// The count of the streams of attached handles.
    stream_count: u64,
    closes: Vec<CloseRecord>,
    /// The branch of the whole pool's last start, if that was during the attempt.
    cold_start_branch: Option<u64>,
}

impl CloseSet {
    pub(crate) fn from_states(states: &[WriterState], cold_start_branch: Option<u64>) -> Self {
        let streams =
            states.iter().filter(|state| matches!(state, WriterState::Flushed(record) if !record.is_from_owner));
        Self {
            stream_count: streams.count() as u64,
            closes: states.iter().filter_map(WriterState::find_close).collect(),
            cold_start_branch,
        }
    }

    /// Fails unless every stream is closed within [`CLOSE_TIMEOUT`], and `writer_count` writers, the owner included, have
    /// closed by then. It sends no request if every stream is closed already.
    pub(crate) async fn verify_writers(mut self, writers: &WriterTable, writer_count: u32, step: i64) -> Result<()> {
        // The sum of the delays excludes failovers, and any time for which the job is suspended.
        let (mut wait_duration, mut backoff) = (Duration::ZERO, Backoff::new(POLL_DELAY_MIN, POLL_DELAY_MAX));
        while self.count_closed_streams() < self.stream_count && wait_duration < CLOSE_TIMEOUT {
            let delay = backoff.take_mean_delay();
            tokio::time::sleep(delay).await;
            wait_duration += delay;
            self.closes =
                writers.load_closes(|_| true).await?.iter().filter_map(|(_, state)| state.find_close()).collect();
        }
        match self.describe_defect(writer_count) {
            Some(defect) => Err(Error::ConditionFailed(format!("step {step} cannot commit: {defect}"))),
            None => Ok(()),
        }
    }

    fn count_closed_streams(&self) -> u64 {
        self.closes.iter().map(|close| close.stream_count).fold(0, u64::saturating_add)
    }

    /// Counts the owner, and the writers that have a close which satisfies `is_counted`.
    fn count_writers(&self, is_counted: impl Fn(&&CloseRecord) -> bool) -> usize {
        1 + foldhash::HashSet::from_iter(self.closes.iter().filter(is_counted).filter_map(|close| close.writer_id))
            .len()
    }

    /// A start of the whole pool may have been from a backup, which has no trace of later writes. The coverage would not show
    /// lost overwrites and attributes. So every writer must be known, and have a close that no discarded write can follow.
    fn may_lack_writes(&self, writer_count: u32) -> bool {
        let is_conclusive =
            |close: &&CloseRecord| close.is_permanent || close.cold_start_branch == self.cold_start_branch;
        let counts = || [self.count_writers(|_| true), self.count_writers(is_conclusive)];
        // In a shared attempt, a count of 1 states nothing about the other writers.
        self.cold_start_branch.is_some() && (writer_count <= 1 || counts() != [writer_count as usize; 2])
    }

    fn describe_defect(&self, writer_count: u32) -> Option<String> {
        let closed_stream_count = self.count_closed_streams();
        let closed_writer_count = self.count_writers(|_| true);
        if closed_stream_count < self.stream_count {
            Some(format!(
                "no close has followed {} flushes: a rank has died, or must close its handle or leave its `with` block \
                 before the commit",
                self.stream_count - closed_stream_count
            ))
        } else if closed_stream_count > self.stream_count {
            Some(format!("its ranks made {closed_stream_count} flushes, but the pool has only {}", self.stream_count))
        } else if closed_writer_count < writer_count as usize {
            Some(format!(
                "writer_count={writer_count}, but only {closed_writer_count} writers have closed; a Python process \
                 counts once, when it leaves a `with` block or calls close(), and not after a put or flush; if no \
                 process has died, call close() in each, or omit writer_count and write every element"
            ))
        } else {
            self.may_lack_writes(writer_count).then(|| {
                "the whole pool was restarted or restored since the attempt began, so write the step again; a shared \
                 attempt survives that only if writer_count is exact, and each writer closes permanently or after the start"
                    .into()
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closes_must_match_the_streams_and_the_writer_count() {
        let closes = [(2, Some(7)), (1, Some(7)), (1, None), (0, Some(8))];
        let closes =
            closes.map(|(stream_count, writer_id)| CloseRecord { stream_count, writer_id, ..Default::default() });
        let describe_defect = |stream_count, writer_count| {
            CloseSet { stream_count, closes: closes.into(), cold_start_branch: None }.describe_defect(writer_count)
        };
        assert_eq!(describe_defect(4, 3), None);
        assert!(describe_defect(4, 4).unwrap().contains("only 3 writers"));
        assert!(describe_defect(5, 3).unwrap().contains("no close has followed 1 flushes"));
        assert!(describe_defect(3, 3).unwrap().contains("the pool has only 3"));
    }

    #[test]
    fn a_cold_start_requires_an_exact_count_of_conclusive_closes() {
        let may_lack_writes = |closes: &[(u64, bool, u64)], writer_count| {
            let closes = closes.iter().map(|&(writer_id, is_permanent, branch)| CloseRecord {
                stream_count: 0,
                writer_id: Some(writer_id),
                is_permanent,
                cold_start_branch: Some(branch),
            });
            CloseSet { stream_count: 0, closes: closes.collect(), cold_start_branch: Some(2) }
                .may_lack_writes(writer_count)
        };
        let (permanent, earlier, later) = ((7, true, 1), (8, false, 1), (8, false, 2));
        assert!(!may_lack_writes(&[permanent, earlier, later], 3));
        assert!(may_lack_writes(&[permanent, earlier], 3));
        assert!(may_lack_writes(&[permanent, earlier], 2));
        assert!(may_lack_writes(&[permanent, later], 2));
        assert!(may_lack_writes(&[], 1));
    }
}
