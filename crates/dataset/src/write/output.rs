//! A checkpoint handle's current stream, from its first call to the next flush.
//!
//! To keep a rank that dies from leaving holes in a complete checkpoint, a stream is registered in the pool before any
//! call adds to it. The flush replaces the registration with its record, and a commit is refused while any remains.
//! A flush does not imply that the rank has finished: only its close does.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use epochstore_client::{Container, Epoch, Error, Object, ReadPosition, Result, Stream};
use epochstore_protocol::{Compression, Threshold, define_threshold};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, OwnedMutexGuard};

use super::array_puts::ArrayPuts;
use super::closes::{PendingClose, get_close_timeout};
use super::encoder::PieceShape;
use super::failures::{FailureReport, build_failure_error, is_outage};
use super::handle_group::HandleGroup;
use super::overwrites::PieceLog;
use super::packer::PipelineLoad;
use super::processes::identify_process_namespace;
use super::queue::{FailureGuard, WriteQueue, create_queue};
use super::reclamation::remove_own_units;
use super::schemas::EncodedSchema;
use super::summary::StreamSummary;
use super::table::TableBuilder;
use super::tickets::{FINAL_TICKET, TicketLog};
use super::timer::StreamTimer;
use super::units::{PutData, UnitWriter};
use super::writers::StateWriter;
use crate::VariableDefinition;
use crate::format::{
    FlushRecord, ProcessRecord, Schema, StoredTiming, StreamFormat, StreamLocation, WriterState, open_attempt_object,
};
use crate::geometry::{Pattern, Strides, Target};
use crate::names::AttemptId;

/// A stream is flushed at this many pieces, which bounds the memory of its table in writers and readers.
const PIECE_COUNT_MAX: Threshold<usize> = define_threshold!(1 << 18, 2..=12);
/// Between flushes, a handle looks for overwritten units whenever it has written this many.
const SEARCH_INTERVAL_UNIT_COUNT: u64 = 8;
const BLOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Pooled buffers are freed this long after a flush, unless the handle is writing again.
const RELEASE_DELAY: Duration = Duration::from_millis(200);

pub(crate) struct Output {
    /// The attempt's object, with its fence token.
    pub(crate) object: Object,
    pub(super) step: i64,
    serial: u64,
    /// Whether this process began the attempt. It needs no registration, because only it can commit.
    pub(super) is_owner: bool,
    pub(super) queue: Arc<WriteQueue>,
    load: Arc<PipelineLoad>,
    states: StateWriter,
    is_closed: AtomicBool,
    /// Whether the commit has closed this output, so that the last stream needs no ticket.
    is_committing: AtomicBool,
    pub(super) report: FailureReport,
    pub(super) group: Arc<HandleGroup>,
    /// The count of the registered streams that no stored close covers. Each makes the commit fail.
    unclosed_stream_count: Arc<AtomicU64>,
    /// Whether the attempt has a writer count, so that even a close without any earlier call must be recorded.
    pub(super) has_writer_count: bool,
    /// Whether the process that began the attempt can see whether this one has ended.
    is_beside_owner: bool,
    /// That of the last registered stream. It changes only under the lock of `stream`.
    last_stream_name: parking_lot::Mutex<Option<u64>>,
    /// The count of the blocks that have been entered and not left.
    pub(crate) block_count: AtomicUsize,
    /// It changes only under the lock of `stream`.
    pending_close: parking_lot::Mutex<PendingClose>,
    /// Those since an attached handle's last flush, or all of the owner's. It changes only under the lock of `stream`.
    array_puts: parking_lot::Mutex<ArrayPuts>,
    /// The pieces of all streams so far. It changes only under the lock of `stream`.
    pieces: Arc<parking_lot::Mutex<PieceLog>>,
    /// A call holds the lock until all its parts are queued, so that a flush sees all of them or none.
    stream: Arc<Mutex<Option<OpenStream>>>,
}

/// What a handle that joins an attempt must know about it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AttachOptions {
    /// See [`StateWriter::marker_epoch`].
    pub(crate) marker_epoch: Option<Epoch>,
    pub(crate) has_writer_count: bool,
    /// See [`BeginOptions::all_ranks_define`](crate::BeginOptions::all_ranks_define).
    pub(crate) all_ranks_define: bool,
    /// The [`identify_process_namespace`] of the process that began the attempt, if that has a writer count.
    pub(crate) owner_namespace: Option<u64>,
}

pub(crate) struct OpenStream {
    units: UnitWriter,
    table: TableBuilder,
    tickets: TicketLog,
    timer: StreamTimer,
    pieces: Arc<parking_lot::Mutex<PieceLog>>,
}

/// A call that adds to the stream. Dropping it without [`Self::finish`] fails the attempt.
pub(crate) struct OutputCall {
    guard: FailureGuard,
    stream: OwnedMutexGuard<Option<OpenStream>>,
}

impl Output {
    /// `attach_options` is `None` in the process that began the attempt.
    pub(crate) fn new(
        container: &Container,
        attempt @ AttemptId { serial, step }: AttemptId,
        attach_options: Option<AttachOptions>,
        group: Arc<HandleGroup>,
    ) -> Arc<Self> {
        let is_owner = attach_options.is_none();
        let AttachOptions { marker_epoch, has_writer_count, owner_namespace, .. } = attach_options.unwrap_or_default();
        let write_log = group.write_log.clone();
        // No reader sees an attempt before its commit, and only a flush orders the puts of different ranks.
        let container = container.with_fence_token(serial).with_idempotent_writes().with_write_log(write_log.clone());
        let object = open_attempt_object(&container, attempt);
        let (is_closed, block_count, pending_close, stream) = Default::default();
        let queue = create_queue(step, object.get_container().get_pool());
        let output = Arc::new(Self {
            states: StateWriter {
                object: object.clone(),
                marker_epoch,
                required_record: None,
                closing_stream: Arc::default(),
                write_log,
            },
            object,
            step,
            serial,
            is_owner,
            queue,
            load: Arc::default(),
            is_closed,
            is_committing: false.into(),
            report: FailureReport::default(),
            group,
            unclosed_stream_count: Arc::default(),
            has_writer_count,
            is_beside_owner: owner_namespace.is_some() && owner_namespace == identify_process_namespace(),
            last_stream_name: Default::default(),
            block_count,
            pending_close,
            array_puts: Default::default(),
            pieces: Arc::default(),
            stream,
        });
        output.group.add_output(&output);
        output
    }

    pub(crate) fn get_attempt(&self) -> AttemptId {
        AttemptId { serial: self.serial, step: self.step }
    }

    pub(crate) fn get_group(&self) -> &Arc<HandleGroup> {
        &self.group
    }

    /// Returns the count of the flush records since the last close, which the owner never stores.
    pub(crate) fn count_flushed_streams(&self) -> u64 {
        self.pending_close.lock().get_stream_count()
    }

    /// Records the `patterns` of a put of the incremental variable `name`, within its call. A writer count makes that needless.
    pub(crate) fn record_array_put(&self, name: &Arc<str>, patterns: impl IntoIterator<Item = Pattern>) {
        if !self.has_writer_count {
            let mut array_puts = self.array_puts.lock();
            patterns.into_iter().for_each(|pattern| array_puts.add_put(name, pattern));
        }
    }

    pub(crate) fn take_array_puts(&self) -> ArrayPuts {
        std::mem::take(&mut self.array_puts.lock())
    }

    pub(super) fn are_streams_closed(&self) -> bool {
        self.unclosed_stream_count.load(Ordering::SeqCst) == 0
    }

    pub(super) fn has_open_block(&self) -> bool {
        self.block_count.load(Ordering::SeqCst) > 0
    }

    /// Refuses calls from now on. Those in progress continue.
    pub(crate) fn close(&self) {
        self.is_closed.store(true, Ordering::SeqCst);
    }

    /// Like [`Self::close`], at the start of the commit.
    pub(crate) fn close_for_commit(&self) {
        self.close();
        self.is_committing.store(true, Ordering::SeqCst);
    }

    /// Returns whether this handle's permanent close exists at `position`.
    pub(crate) async fn has_permanent_close(&self, position: &ReadPosition) -> Result<bool> {
        self.states.has_permanent_close(position).await
    }

    pub(crate) fn check_open(&self) -> Result<()> {
        if self.is_closed.load(Ordering::SeqCst) {
            let (step, action) =
                (self.step, if self.is_owner { "committed or aborted" } else { "closed by this handle" });
            return Err(Error::InvalidArgument(format!("the attempt at step {step} was already {action}")));
        }
        Ok(())
    }

    /// Starts a put or a declaration whose arguments have been accepted, within [`Self::run_call`].
    pub(crate) async fn begin_call(&self) -> Result<OutputCall> {
        self.object.get_container().get_pool().get_session().check_memory()?;
        let guard = self.queue.create_guard();
        let mut stream = self.stream.clone().lock_owned().await;
        // Checked under the lock, so that the flush of a commit misses no put.
        if let Err(error) = self.check_open().and_then(|()| self.queue.check_failure()) {
            return guard.record_result(Ok(())).and(Err(error));
        }
        if self.group.has_counted_close.load(Ordering::SeqCst)
            && !self.group.has_reopened.load(Ordering::SeqCst)
            && let Err(error) = Box::pin(self.store_reopening()).await
        {
            return guard.record_result(Err(error.clone())).and(Err(error));
        }
        if stream.as_ref().is_none_or(|stream| PIECE_COUNT_MAX.is_reached_by(stream.table.get_piece_count()))
            && let Err(error) = Box::pin(self.replace_stream(&mut stream)).await
        {
            return guard.record_result(Err(error.clone())).and(Err(error));
        }
        if let Err(error) = self.free_overwritten_units(SEARCH_INTERVAL_UNIT_COUNT) {
            return guard.record_result(Err(error.clone())).and(Err(error));
        }
        Ok(OutputCall { guard, stream })
    }

    /// Waits until every earlier call is durable. The work continues if this future is dropped.
    pub(crate) async fn flush(self: &Arc<Self>) -> Result<()> {
        let flush = async {
            let mut slot = self.stream.clone().lock_owned().await;
            // The commit waits only for the close of a stream, so a counted rank without puts flushes an empty one.
            if self.has_writer_count && slot.is_none() && self.pending_close.lock().is_handle_unused() {
                self.queue.check_failure()?;
                self.queue.create_guard().record_result(Box::pin(self.replace_stream(&mut slot)).await)?;
            }
            self.run_flush(slot, false).await
        };
        self.inherit_group_failure();
        let result = flush.await;
        Box::pin(self.publish_failure(false)).await;
        result
    }

    /// Flushes, and records that this attached handle has finished. Inside a block, the record is left to a later call.
    pub(crate) async fn flush_and_close(self: &Arc<Self>, writer_id: Option<u64>) -> Result<()> {
        let slot = self.stream.clone().lock_owned().await;
        self.inherit_group_failure();
        let had_failure = self.check_failure().is_err();
        if let Some(writer_id) = writer_id.filter(|_| self.has_writer_count) {
            self.pending_close.lock().set_writer_id(writer_id, self.is_closed.load(Ordering::SeqCst));
        }
        let has_writer_id = self.pending_close.lock().has_writer_id();
        self.group.record_close(has_writer_id);
        let Err(error) = self.run_flush(slot, !self.is_owner && !self.has_open_block()).await else { return Ok(()) };
        // Another handle of this writer has let the shared commit start, and has closed this one's streams before that.
        let own_count = usize::from(self.is_committing.load(Ordering::SeqCst));
        let is_redundant = self.group.closing_handle_count.load(Ordering::SeqCst) > own_count && !had_failure;
        if matches!(error, Error::Fenced { .. }) && is_redundant && self.are_streams_closed() {
            return Ok(());
        }
        // The process may exit next. A new outage has already taken a whole timeout.
        Box::pin(self.publish_failure(!is_outage(&error) || (had_failure && self.are_streams_closed()))).await;
        Err(error)
    }

    fn inherit_group_failure(&self) {
        if let Some(error) = self.group.get_failure() {
            self.queue.record_failure(error.clone());
        }
    }

    async fn run_flush(
        self: &Arc<Self>,
        mut slot: OwnedMutexGuard<Option<OpenStream>>,
        is_closing: bool,
    ) -> Result<()> {
        if slot.is_some() || (is_closing && !self.pending_close.lock().is_empty()) {
            let (output, guard, stream) = (self.clone(), self.queue.create_guard(), slot.take());
            // The lock is held until the last ticket is drawn, so that the next stream's tickets are higher.
            let call = OutputCall { guard, stream: slot };
            // The queue reports a failure, also if the task is cancelled.
            let _ = tokio::spawn(async move { call.finish(output.queue_flush(stream, is_closing).await) }).await;
        } else {
            drop(slot);
        }
        let result = self.queue.wait_for_writes().await;
        let stream = Arc::downgrade(&self.stream);
        tokio::spawn(async move {
            tokio::time::sleep(RELEASE_DELAY).await;
            if stream.upgrade().is_none_or(|stream| stream.try_lock().is_ok_and(|stream| stream.is_none())) {
                epochstore_stripe::release_buffers();
            }
        });
        result
    }

    /// Fails unless all blocks of this handle are left within the client's timeout, and before a failure.
    pub(crate) async fn wait_for_blocks(&self) -> Result<()> {
        // The sum of the delays excludes any time for which the process is suspended.
        let (timeout, mut wait_duration) = (get_close_timeout(&self.object), Duration::ZERO);
        while self.has_open_block() {
            self.check_failure()?;
            if wait_duration >= timeout {
                let reason = format!("a thread has not left its `with` block within timeout={timeout:?}");
                return Err(build_failure_error(self.step, &reason));
            }
            tokio::time::sleep(BLOCK_POLL_INTERVAL).await;
            wait_duration += BLOCK_POLL_INTERVAL;
        }
        Ok(())
    }

    /// Fails if a restore has lost an acknowledged write of any handle of this writer.
    pub(crate) async fn verify_writes(&self) -> Result<()> {
        self.states.verify_writes(self.step).await
    }

    /// Drops the unwritten data of a closed output, and waits until no buffer is referenced.
    pub(crate) async fn discard(&self) {
        self.stream.lock().await.take();
        let _ = self.queue.wait_for_writes().await;
    }

    /// Stores a failure in place of the close of the last flush, for which a commit may be waiting.
    pub(super) async fn store_failure(&self, reason: &str) -> Result<()> {
        let last_stream = self.pending_close.lock().get_last_stream();
        let stream = last_stream.map_or_else(|| self.allocate_stream(), Ok)?;
        self.states.store_outcome(&stream, &WriterState::Failed(reason.into())).await
    }

    async fn store_reopening(&self) -> Result<()> {
        self.states.store_state(&self.allocate_stream()?, &WriterState::Reopened).await?;
        self.group.has_reopened.store(true, Ordering::SeqCst);
        Ok(())
    }

    fn allocate_stream(&self) -> Result<Stream> {
        Ok(self.object.open_stream(self.object.get_container().get_pool().allocate_stream_id()?))
    }

    /// Registers a new stream before it ends the old one, so that the handle is never unregistered with a call in progress.
    async fn replace_stream(&self, slot: &mut Option<OpenStream>) -> Result<()> {
        let (stream, timer) =
            (self.allocate_stream()?, StreamTimer::start(self.object.get_container().clone(), self.serial));
        if !self.is_owner {
            let previous_stream = self.last_stream_name.lock().replace(stream.get_id().name);
            let process =
                self.is_beside_owner.then(|| ProcessRecord { process_id: std::process::id(), previous_stream });
            self.states.register_stream(&stream, process).await?;
            self.unclosed_stream_count.fetch_add(1, Ordering::SeqCst);
        }
        let tickets = TicketLog::new(self.object.get_container().get_pool().clone());
        let units = UnitWriter::new(stream, self.queue.clone(), self.load.clone());
        match slot.replace(OpenStream {
            units,
            table: TableBuilder::default(),
            tickets,
            timer,
            pieces: self.pieces.clone(),
        }) {
            Some(old_stream) => self.finish_stream(old_stream, false, false).await,
            None => Ok(()),
        }
    }

    /// Queues the writes of a flush. The caller holds the lock from which it has taken `stream`.
    async fn queue_flush(&self, stream: Option<OpenStream>, is_closing: bool) -> Result<()> {
        if let Some(stream) = stream {
            return self.finish_stream(stream, is_closing, self.is_committing.load(Ordering::SeqCst)).await;
        }
        let (close, last_stream) = self.pending_close.lock().take_record();
        let stream = last_stream.map_or_else(|| self.allocate_stream(), Ok)?;
        let (states, earlier_writes) = (self.states.clone(), self.queue.wait_for_writes());
        let (unclosed_count, group, step) = (self.unclosed_stream_count.clone(), self.group.clone(), self.step);
        self.queue.start_write(None, async move |_| {
            earlier_writes.await?;
            let flushed_stream = group.last_flushed_stream.lock().clone();
            match flushed_stream.filter(|flushed| close.writer_id.is_some() && flushed.get_id() != stream.get_id()) {
                Some(flushed) => Box::pin(states.store_close_after(&flushed, &stream, close, step)).await?,
                None => states.store_close(&stream, close).await?,
            }
            unclosed_count.fetch_sub(close.stream_count, Ordering::SeqCst);
            Ok(())
        })
    }

    /// Queues the removal of overwritten units, if `unit_count` have been written since the last search. The later pieces
    /// need not be durable: their stream is unfinished, and its record, without which no commit succeeds, follows this write.
    fn free_overwritten_units(&self, unit_count: u64) -> Result<()> {
        let mut pieces = self.pieces.lock();
        if pieces.get_new_bytes() < unit_count * Stream::UNIT_BYTES.get_value() as u64 {
            return Ok(());
        }
        let freed = pieces.find_overwritten_units();
        if freed.is_empty() {
            return Ok(());
        }
        let unit_maps = pieces.take_unit_maps(&freed);
        let (states, stream, earlier_writes) =
            (self.states.clone(), self.allocate_stream()?, self.queue.wait_for_writes());
        self.queue.start_write(None, async move |_| {
            earlier_writes.await?;
            remove_own_units(&states.object, &freed, &unit_maps).await?;
            states.store_state(&stream, &WriterState::Freed(freed)).await
        })
    }

    /// Queues the end of the stream, and its record, which is written once all earlier writes are durable.
    async fn finish_stream(
        &self,
        OpenStream { mut units, table, tickets, timer, .. }: OpenStream,
        is_closing: bool,
        is_final: bool,
    ) -> Result<()> {
        self.queue.check_failure()?;
        let finish_timing = timer.start_flush();
        let schema = EncodedSchema::new(table.get_schema());
        let variable_count = table.get_schema().variables.len();
        let (tickets, piece_count) = (tickets.finish(), table.get_piece_count() as u32);
        let last_ticket = tickets.last().copied();
        assert!(
            last_ticket.is_none_or(|(count, _)| count <= piece_count),
            "a ticket counts a piece that the table lacks"
        );
        let ((table, layout_digest), StreamSummary { summary, footprints, spill, spilled_bytes }) =
            table.finish(tickets, units.get_length());
        units.append_metadata(&spilled_bytes).await?;
        let table_offset = units.get_length();
        units.append_metadata(&table).await?;
        let (stream, length) = (units.stream.clone(), units.get_length());
        let storage = units.finish_stream(variable_count).await?;
        self.pieces.lock().finish_stream(stream.get_id(), length);
        self.free_overwritten_units(1)?;
        let last_ticket = match last_ticket {
            Some((ticketed_count, ticket)) if ticketed_count == piece_count => ticket,
            _ if is_final => FINAL_TICKET,
            _ => self.object.get_container().get_pool().draw_ticket().await?,
        };
        let (id, schema_digest, is_from_owner) = (stream.get_id(), schema.get_digest(), self.is_owner);
        let build_record = move |format| FlushRecord {
            stream: StreamLocation { id, table_offset, length, last_ticket, format },
            schema_digest,
            is_from_owner,
            timing: StoredTiming::Recorded(finish_timing().into()),
            piece_count,
            summary,
            footprints,
            spill,
        };
        self.pending_close.lock().add_stream(&stream);
        let array_puts = if self.is_owner { ArrayPuts::default() } else { self.take_array_puts() };
        let close = is_closing.then(|| self.pending_close.lock().take_record().0);
        let (states, earlier_writes) = (self.states.clone(), self.queue.wait_for_writes());
        let (unclosed_count, group, step) = (self.unclosed_stream_count.clone(), self.group.clone(), self.step);
        self.queue.start_write(None, async move |_| {
            earlier_writes.await?;
            let storage = storage.await.expect("the write of the last unit has succeeded");
            let record = build_record(StreamFormat::Format6(layout_digest, storage.into()));
            states.verify_writes(step).await?;
            // The record may be the first request after a restore, and a commit may already await a counted close.
            let counted_close = close.filter(|close| close.writer_id.is_some());
            states
                .store_record(&stream, record, &schema, array_puts, close.filter(|_| counted_close.is_none()))
                .await?;
            *group.last_flushed_stream.lock() = Some(stream.clone());
            states.verify_writes(step).await?;
            if let Some(close) = counted_close {
                states.store_close(&stream, close).await?;
            }
            unclosed_count.fetch_sub(close.map_or(0, |close| close.stream_count), Ordering::SeqCst);
            Ok(())
        })
    }
}

impl OutputCall {
    pub(crate) fn get_stream(&mut self) -> &mut OpenStream {
        self.stream.as_mut().expect("begin_call opens a stream")
    }

    /// Ends the call. A failure is permanent.
    pub(crate) fn finish(self, result: Result<()>) -> Result<()> {
        self.guard.record_result(result)
    }
}

impl OpenStream {
    pub(super) fn add_declarations(&mut self, schema: &Schema) {
        for (name, definition) in &schema.variables {
            self.table.add_variable(name, definition);
        }
        self.table.add_attributes(&schema.attributes);
    }

    /// Appends the elements of `target`, which have the layout `strides` in `data`.
    pub(crate) async fn append_piece(
        &mut self,
        (name, definition): (&Arc<str>, &Arc<VariableDefinition>),
        target: &Target,
        strides: &Strides,
        data: PutData<'_>,
        compression: Compression,
    ) -> Result<()> {
        let (pattern, element_bytes) = (target.get_pattern(), definition.get_element_bytes());
        let byte_count = pattern.get_element_count() as usize * element_bytes;
        let (id, address) = (self.units.stream.get_id(), self.units.get_length());
        let variable = self.table.add_piece(name, definition, pattern.clone());
        let piece = PieceShape::new(variable, definition, &pattern, compression);
        {
            let mut pieces = self.pieces.lock();
            pieces.add_piece((name, definition), id, address, pattern);
            pieces.add_unit_map(id, &self.units.unit_map);
        }
        self.tickets.add_piece();
        self.timer.record_put();
        self.units.append_elements(target, strides, piece, data).await?;
        // The table stores no addresses: readers add up the lengths of the earlier pieces.
        assert_eq!(self.units.get_length(), address + byte_count as u64);
        Ok(())
    }
}
