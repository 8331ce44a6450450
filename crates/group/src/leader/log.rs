//! The leader's side of replication: batching, pipelining, retransmission and confirmation of leadership.
//!
//! A record is committed once it is durable on every replica. Records are sent once. If the oldest one stays
//! uncommitted, a probe asks each backup what it has received, and only what was really lost is sent again, so a slow
//! disk causes no extra traffic. The same probes confirm leadership for reads.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{
    ConfigurationId, Error, GroupId, LOG_ENTRY_BYTES_MAX, Result, ServerId, ServerInstance, Threshold, UsageLevels,
    define_threshold, encode_into,
};

use super::Waiter;
use crate::context::Context;
use crate::entry::{Entry, LogPosition};
use crate::message::{BackupProgress, PeerMessage};
use crate::replica::{PIPELINE_DEPTH_MAX, Replica};
use crate::timer::find_earliest;

/// A batch of this size is sent without waiting for the flush.
const BATCH_BYTES_MAX: Threshold<usize> = define_threshold!(1 << 20, 64..=1024);
/// Initial capacity of a batch, which fits a few commits.
const BATCH_BYTES_INITIAL: usize = 512;
/// A backup keeps the records that it does not know to be committed. If they have this size when the log becomes idle,
/// a probe tells it.
const UNANNOUNCED_BYTES_MAX: Threshold<usize> = define_threshold!(1 << 20, 64..=1024);
/// With this many uncommitted bytes, or requests that wait for a probe, new requests are refused.
const PENDING_BYTES_MAX: usize = 32 << 20;
const CONFIRMATION_COUNT_MAX: usize = 1 << 16;
/// How long a record or a confirmation may be outstanding before the backups are probed, and again after that.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A leader gives up its configuration once it has waited this long for a backup that sends nothing.
const SILENT_BACKUP_TIMEOUT: Duration = Duration::from_secs(10);
/// The same while all backups answer. They are then overloaded, and a new configuration would add to their load.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// Upper bound of the bytes that one probe's answer retransmits, beyond the first record.
const RETRANSMISSION_BYTES_MAX: Threshold<usize> = define_threshold!(4 << 20, 0..=512);

pub(super) struct ReplicatedLog {
    group: GroupId,
    configuration: ConfigurationId,
    backups: Vec<Backup>,
    /// The position of the last record that was sent.
    last_position: LogPosition,
    /// The next record, already behind its message header.
    open_buffer: Vec<u8>,
    open_entries: Vec<(Entry, Waiter)>,
    /// The length of the message header in front of each record.
    header_bytes: usize,
    /// Sent, but not yet committed.
    batches: VecDeque<LogBatch>,
    pending_bytes: usize,
    /// The size of the records that have committed since the last one was begun.
    unannounced_bytes: usize,
    /// The estimated memory of the updates in `open_entries` and `batches`.
    update_memory_bytes: usize,
    /// The last probe round that was sent.
    round: u64,
    last_timeout: Duration,
    next_usage_probe_time: Duration,
    confirmations: VecDeque<Confirmation>,
}

struct Backup {
    instance: ServerInstance,
    progress: BackupProgress,
    /// A probe round, and the last record that was sent before it. If the answer lacks that record, it was lost.
    loss_check: Option<(u64, LogPosition)>,
    /// What it had received at the last retransmission.
    retransmission_base: Option<LogPosition>,
    acknowledgment_time: Duration,
}

pub(super) struct LogBatch {
    position: LogPosition,
    pub entries: Vec<(Entry, Waiter)>,
    message: Bytes,
    send_time: Duration,
}

/// A request that waits for the answers to a probe that is sent after its arrival.
struct Confirmation {
    round: u64,
    arrival_time: Duration,
    waiter: Waiter,
}

impl ReplicatedLog {
    pub fn new(replica: &Replica) -> Self {
        let position = replica.state.position;
        let progress = BackupProgress { received: position, durable: position, ..BackupProgress::default() };
        let backups = replica.configuration.replicas.iter().skip(1);
        Self {
            group: replica.state.group,
            configuration: replica.configuration.id,
            backups: backups
                .map(|&instance| Backup {
                    instance,
                    progress,
                    loss_check: None,
                    retransmission_base: None,
                    acknowledgment_time: Duration::ZERO,
                })
                .collect(),
            last_position: position,
            open_buffer: Vec::new(),
            open_entries: Vec::new(),
            header_bytes: encode_into(&create_append_header(replica), Vec::new()).len(),
            batches: VecDeque::new(),
            pending_bytes: 0,
            unannounced_bytes: 0,
            update_memory_bytes: 0,
            round: 0,
            last_timeout: Duration::ZERO,
            next_usage_probe_time: Duration::ZERO,
            confirmations: VecDeque::new(),
        }
    }

    /// Returns the encoded size of the entries that are not applied yet.
    pub fn get_unapplied_bytes(&self) -> usize {
        self.pending_bytes + self.open_buffer.len()
    }

    pub fn get_next_position(&self) -> LogPosition {
        self.last_position.get_next()
    }

    pub fn get_update_memory_bytes(&self) -> usize {
        self.update_memory_bytes
    }

    /// Refuses new work while the queues are full.
    pub fn check_capacity(&self) -> Result<()> {
        if self.pending_bytes < PENDING_BYTES_MAX && self.confirmations.len() < CONFIRMATION_COUNT_MAX {
            return Ok(());
        }
        let reason = format!("{} log bytes and {} reads are pending", self.pending_bytes, self.confirmations.len());
        Err(Error::GroupNotReady { group: self.group, reason })
    }

    /// Adds `entry` to the next record. An oversized entry is refused, and `waiter` is returned.
    pub fn append_entry(
        &mut self,
        entry: Entry,
        waiter: Waiter,
        replica: &mut Replica,
        context: &mut Context,
    ) -> Option<(Waiter, Error)> {
        let mut buffer = std::mem::take(&mut self.open_buffer);
        if buffer.is_empty() {
            buffer.reserve(BATCH_BYTES_INITIAL);
            buffer = encode_into(&(create_append_header(replica), self.last_position.get_next()), buffer);
            if !self.batches.is_empty() {
                buffer = encode_into(&Entry::Uncommitted(self.batches.len() as u64), buffer);
            }
            self.unannounced_bytes = 0;
        }
        let entry_offset = buffer.len();
        self.open_buffer = encode_into(&entry, buffer);
        let entry_bytes = self.open_buffer.len() - entry_offset;
        if entry_bytes > LOG_ENTRY_BYTES_MAX {
            self.open_buffer = self.open_buffer[..entry_offset].to_vec();
            let message =
                format!("the request needs a log entry of {entry_bytes} bytes; the limit is {LOG_ENTRY_BYTES_MAX}");
            return Some((waiter, Error::InvalidArgument(message)));
        }
        self.update_memory_bytes += estimate_update_bytes(&entry);
        self.open_entries.push((entry, waiter));
        if BATCH_BYTES_MAX.is_reached_by(self.open_buffer.len()) {
            self.send_batch(replica, context);
        }
        None
    }

    /// Queues `waiter` until every backup has confirmed, after this call, that the configuration is still open.
    pub fn request_confirmation(&mut self, waiter: Waiter, now: Duration) {
        self.confirmations.push_back(Confirmation { round: self.round + 1, arrival_time: now, waiter });
    }

    /// Sends the open batch and one probe for all new confirmations.
    pub fn flush(&mut self, replica: &mut Replica, context: &mut Context) {
        if !self.open_entries.is_empty() && !PIPELINE_DEPTH_MAX.is_reached_by(self.batches.len()) {
            self.send_batch(replica, context);
        }
        let is_announcement_due =
            self.batches.is_empty() && UNANNOUNCED_BYTES_MAX.is_reached_by(self.unannounced_bytes);
        if is_announcement_due || self.confirmations.back().is_some_and(|confirmation| confirmation.round > self.round)
        {
            (self.round, self.unannounced_bytes) = (self.round + 1, 0);
            for backup in &self.backups {
                self.send_probe(backup.instance.server, context);
            }
        }
        replica.compact_if_due(self.iter_uncommitted_records(), context);
    }

    pub fn write_checkpoint(&self, replica: &mut Replica, context: &mut Context) {
        replica.write_checkpoint(&Vec::from_iter(self.iter_uncommitted_records()), context);
    }

    /// An image includes these, because this replica may already have counted as storing them.
    fn iter_uncommitted_records(&self) -> impl Iterator<Item = Bytes> {
        self.batches.iter().map(|batch| batch.message.slice(self.header_bytes..))
    }

    fn send_batch(&mut self, replica: &mut Replica, context: &mut Context) {
        let message = Bytes::from(std::mem::take(&mut self.open_buffer));
        self.last_position = self.last_position.get_next();
        for backup in &self.backups {
            context.send_encoded(backup.instance.server, self.group, message.clone());
        }
        replica.write_record(message.slice(self.header_bytes..), self.last_position, context);
        self.pending_bytes += message.len();
        let entries = std::mem::take(&mut self.open_entries);
        let send_time = context.now.monotonic;
        self.batches.push_back(LogBatch { position: self.last_position, entries, message, send_time });
    }

    fn send_probe(&self, server: ServerId, context: &mut Context) {
        let committed_position = LogPosition(self.last_position.0 - self.batches.len() as u64);
        let probe = PeerMessage::Probe { configuration: self.configuration, round: self.round, committed_position };
        context.send_message(server, self.group, &probe);
    }

    pub fn handle_acknowledgment(&mut self, sender: ServerInstance, reported: BackupProgress, context: &mut Context) {
        let Some(backup) = self.backups.iter_mut().find(|backup| backup.instance == sender) else { return };
        backup.acknowledgment_time = context.now.monotonic;
        let progress = &mut backup.progress;
        progress.round = progress.round.max(reported.round);
        progress.received = progress.received.max(reported.received);
        progress.durable = progress.durable.max(reported.durable);
        progress.usage_levels = reported.usage_levels;
        let Some((_, sent_position)) = backup.loss_check.take_if(|(round, _)| *round <= progress.round) else { return };
        let is_lost = |batch: &&LogBatch| batch.position > progress.received && batch.position <= sent_position;
        let (mut lost_batches, mut sent_bytes) = (self.batches.iter().filter(is_lost), 0);
        for batch in &mut lost_batches {
            context.count_rare_event("lost record sent again");
            context.send_encoded(sender.server, self.group, batch.message.clone());
            sent_bytes += batch.message.len();
            if RETRANSMISSION_BYTES_MAX.is_exceeded_by(sent_bytes) {
                break;
            }
        }
        let has_advanced = backup.retransmission_base.replace(progress.received) != Some(progress.received);
        // The answer to the next probe asks for the rest, so the round trip sets the pace instead of `PROBE_INTERVAL`.
        if lost_batches.next().is_some() && has_advanced {
            self.round += 1;
            backup.loss_check = Some((self.round, self.last_position));
            self.list_lagging_servers().for_each(|server| self.send_probe(server, context));
        }
    }

    /// Returns the levels that each backup reported last.
    pub fn iter_usage_levels(&self) -> impl Iterator<Item = (ServerId, UsageLevels)> {
        self.backups.iter().map(|backup| (backup.instance.server, backup.progress.usage_levels))
    }

    /// Probes the backups with an exhausted resource, because the report of a recovery can be lost or reordered.
    pub fn refresh_usage_levels(&mut self, context: &mut Context) {
        if context.now.monotonic >= self.next_usage_probe_time {
            self.next_usage_probe_time = context.now.monotonic + PROBE_INTERVAL;
            for (server, _) in self.iter_usage_levels().filter(|(_, levels)| *levels != UsageLevels::default()) {
                self.send_probe(server, context);
            }
        }
    }

    /// Moves the oldest record to `replica` if it is durable on all replicas, and returns its entries to be applied.
    pub fn take_committed_batch(&mut self, replica: &mut Replica) -> Option<LogBatch> {
        let backups = self.backups.iter().map(|backup| backup.progress.durable);
        let committed = backups.fold(replica.durable_position?, Ord::min);
        let batch = self.batches.pop_front_if(|batch| batch.position <= committed)?;
        replica.add_own_record(batch.message.slice(self.header_bytes..), true);
        assert_eq!(batch.position, replica.state.position, "records commit in order");
        self.pending_bytes -= batch.message.len();
        self.unannounced_bytes += batch.message.len();
        self.update_memory_bytes -= batch.entries.iter().map(|(entry, _)| estimate_update_bytes(entry)).sum::<usize>();
        Some(batch)
    }

    pub fn take_confirmed_waiter(&mut self) -> Option<Waiter> {
        let confirmed_round = self.backups.iter().map(|backup| backup.progress.round).min()?;
        let confirmation = self.confirmations.pop_front_if(|confirmation| confirmation.round <= confirmed_round)?;
        Some(confirmation.waiter)
    }

    /// Returns since when the oldest record or confirmation has been outstanding.
    fn get_oldest_wait_start(&self) -> Option<Duration> {
        let batch_time = self.batches.front().map(|batch| batch.send_time);
        find_earliest([batch_time, self.confirmations.front().map(|confirmation| confirmation.arrival_time)])
    }

    pub fn is_stalled(&self, now: Duration) -> bool {
        let Some(wait_start) = self.get_oldest_wait_start() else { return false };
        let is_silent = |backup: &Backup| now >= wait_start.max(backup.acknowledgment_time) + SILENT_BACKUP_TIMEOUT;
        now >= wait_start + STALL_TIMEOUT
            || self.backups.iter().any(|backup| self.is_lagging(backup) && is_silent(backup))
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        Some(self.get_oldest_wait_start()?.max(self.last_timeout) + PROBE_INTERVAL)
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        if self.get_deadline().is_none_or(|deadline| deadline > context.now.monotonic) {
            return;
        }
        self.last_timeout = context.now.monotonic;
        self.round += 1;
        for index in 0..self.backups.len() {
            if self.is_lagging(&self.backups[index]) {
                let backup = &mut self.backups[index];
                backup.loss_check.get_or_insert((self.round, self.last_position));
                context.record_retransmission(backup.instance);
                self.send_probe(self.backups[index].instance.server, context);
            }
        }
    }

    /// Returns whether a record or a confirmation waits for `backup`.
    fn is_lagging(&self, backup: &Backup) -> bool {
        let awaited_round = self.confirmations.back().map_or(0, |confirmation| confirmation.round);
        backup.progress.durable < self.last_position || backup.progress.round < awaited_round
    }

    pub fn list_lagging_servers(&self) -> impl Iterator<Item = ServerId> {
        self.backups.iter().filter(|backup| self.is_lagging(backup)).map(|backup| backup.instance.server)
    }

    /// Leaves the uncommitted records to `replica`, and returns all waiters.
    pub fn end_log(self, replica: &mut Replica) -> Vec<Waiter> {
        let mut waiters = Vec::new();
        for batch in self.batches {
            replica.add_own_record(batch.message.slice(self.header_bytes..), false);
            waiters.extend(batch.entries.into_iter().map(|(_, waiter)| waiter));
        }
        waiters.extend(self.open_entries.into_iter().map(|(_, waiter)| waiter));
        waiters.extend(self.confirmations.into_iter().map(|confirmation| confirmation.waiter));
        waiters
    }
}

fn create_append_header(replica: &Replica) -> PeerMessage {
    PeerMessage::Append {
        configuration: replica.configuration.id,
        committed_epoch: replica.state.last_epoch.0.to_le_bytes(),
        has_witness: !replica.get_origins().is_empty(),
    }
}

fn estimate_update_bytes(entry: &Entry) -> usize {
    entry.get_part().map_or(0, |part| part.update.estimate_memory_bytes())
}
