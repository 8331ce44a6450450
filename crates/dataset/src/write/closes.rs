//! The evidence that an attempt's writers have finished: each handle's [`CloseRecord`]s, and the commit's check of them.

use std::time::Duration;

use bytes::Bytes;
use epochstore_client::{Error, Object, Result, Stream};
use epochstore_protocol::Backoff;

use super::processes::has_process_ended;
use super::writers::{CLOSE_AKEY_PREFIX, PROCESS_AKEY_PREFIX};
use super::{WriterTable, build_failure_error};
use crate::format::{CloseRecord, ProcessRecord, WriterState};

const POLL_DELAY_MIN: Duration = Duration::from_millis(1);
const POLL_DELAY_MAX: Duration = Duration::from_millis(250);

/// Returns how long a commit waits for the close of a writer that has flushed. A barrier between the flush and the close
/// releases that writer and the committing process at the same time, and the close may take as long as any request.
pub(super) fn get_close_timeout(object: &Object) -> Duration {
    object.get_container().get_pool().get_session().get_options().timeout
}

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

    pub(super) fn has_writer_id(&self) -> bool {
        self.record.writer_id.is_some()
    }

    pub(super) fn get_stream_count(&self) -> u64 {
        self.record.stream_count
    }

    pub(super) fn get_last_stream(&self) -> Option<Stream> {
        self.last_stream.clone()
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
    /// By the name of their streams.
    processes: foldhash::HashMap<u64, ProcessRecord>,
}

impl CloseWatcher {
    pub(crate) fn new(writers: WriterTable) -> Self {
        Self { writers, known_akeys: Default::default(), writer_ids: Default::default(), processes: Default::default() }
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

    /// Fails if a process of this host has ended with a stream that no close covers, so that no commit can succeed.
    pub(crate) async fn verify_processes(&mut self, step: i64) -> Result<()> {
        self.load_processes().await?;
        let mut ended = self.list_unclosed_streams();
        ended.retain(|name| has_process_ended(self.processes[name].process_id));
        if ended.is_empty() {
            return Ok(());
        }
        // The process may have closed just before its exit.
        self.load_processes().await?;
        self.count_closed_writers(step).await?;
        match ended.intersection(&self.list_unclosed_streams()).next() {
            None => Ok(()),
            Some(name) => {
                let process_id = self.processes[name].process_id;
                Err(build_failure_error(step, &format!("process {process_id} has ended without closing its handle")))
            }
        }
    }

    async fn load_processes(&mut self) -> Result<()> {
        let parse_name = |akey: &Bytes| akey.last_chunk().copied().map(u64::from_be_bytes);
        let is_new = |akey: &Bytes| parse_name(akey).is_some_and(|name| !self.processes.contains_key(&name));
        for (akey, state) in self.writers.load_selected_states(PROCESS_AKEY_PREFIX, is_new).await? {
            if let (Some(name), WriterState::Process(record)) = (parse_name(&akey), state) {
                self.processes.insert(name, record);
            }
        }
        Ok(())
    }

    /// Returns each handle's last stream in `processes`, unless it is known to be closed.
    fn list_unclosed_streams(&self) -> foldhash::HashSet<u64> {
        let earlier = foldhash::HashSet::from_iter(self.processes.values().filter_map(|record| record.previous_stream));
        let is_closed = |name: &u64| self.known_akeys.contains(&[CLOSE_AKEY_PREFIX, &name.to_be_bytes()].concat()[..]);
        self.processes.keys().copied().filter(|name| !earlier.contains(name) && !is_closed(name)).collect()
    }
}

/// What only the committing handle knows about its attempt.
#[derive(Clone, Copy)]
pub(crate) struct CloseRequirements {
    /// The count of its own flush records.
    pub(crate) owner_stream_count: u64,
    /// Whether the commit has waited for a permanent close of every writer.
    pub(crate) has_permanent_closes: bool,
}

/// The closes of an attempt whose streams are final.
#[derive(Default)]
pub(crate) struct CloseSet {
    /// The count of the streams of attached handles.
    stream_count: u64,
    /// The count of the owner's acknowledged flush records that the pool lacks.
    lost_stream_count: u64,
    /// The count of the writers that were counted by a close, and wrote again.
    reopened_count: usize,
    closes: Vec<CloseRecord>,
    /// The branch of the whole pool's last start, if that was during the attempt.
    cold_start_branch: Option<u64>,
}

impl CloseSet {
    pub(crate) fn from_states(
        states: &[WriterState],
        requirements: CloseRequirements,
        cold_start_branch: Option<u64>,
    ) -> Self {
        let count_streams = |is_from_owner| {
            let is_selected =
                |state: &&_| matches!(state, WriterState::Flushed(record) if record.is_from_owner == is_from_owner);
            states.iter().filter(is_selected).count() as u64
        };
        let reopened_count = states.iter().filter(|state| matches!(state, WriterState::Reopened)).count();
        Self {
            stream_count: count_streams(false),
            lost_stream_count: requirements.owner_stream_count.saturating_sub(count_streams(true)),
            reopened_count: if requirements.has_permanent_closes { 0 } else { reopened_count },
            closes: states.iter().filter_map(WriterState::find_close).collect(),
            cold_start_branch,
        }
    }

    /// Fails unless every stream is closed within the client's timeout, and `writer_count` writers, the owner included, have
    /// closed by then. It sends no request if every stream is closed already.
    pub(crate) async fn verify_writers(mut self, writers: &WriterTable, writer_count: u32, step: i64) -> Result<()> {
        // The sum of the delays excludes failovers, and any time for which the job is suspended.
        let (mut wait_duration, mut backoff) = (Duration::ZERO, Backoff::new(POLL_DELAY_MIN, POLL_DELAY_MAX));
        let timeout = get_close_timeout(&writers.object);
        while self.count_closed_streams() < self.stream_count && wait_duration < timeout {
            let delay = backoff.take_mean_delay();
            tokio::time::sleep(delay).await;
            wait_duration += delay;
            self.closes.clear();
            for (_, state) in writers.load_closes(|_| true).await? {
                match state {
                    WriterState::Failed(reason) => return Err(build_failure_error(step, &reason)),
                    state => self.closes.extend(state.find_close()),
                }
            }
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
        if self.lost_stream_count > 0 {
            Some(format!(
                "the pool lacks {} flushes of the process that began it, as after a restore; write the step again",
                self.lost_stream_count
            ))
        } else if closed_stream_count < self.stream_count {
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
        } else if writer_count > 1 && self.reopened_count > 0 {
            Some(format!(
                "{} writers have written again after a `with` block or close() had counted them as finished, so \
                 writer_count={writer_count} cannot detect their death; put one `with` block around all puts of a \
                 process, use a shared commit, or omit writer_count and write every element",
                self.reopened_count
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
            CloseSet { stream_count, closes: closes.into(), ..Default::default() }.describe_defect(writer_count)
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
            CloseSet { closes: closes.collect(), cold_start_branch: Some(2), ..Default::default() }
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
