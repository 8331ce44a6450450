//! Sends the index to the witnesses, one after another, while the group serves.
//!
//! The transfer competes with clients for both links and the witness's disk, and the part of the index that is not
//! archived stalls this host while it is encoded. It therefore waits for an interval without records, so
//! that it normally falls after the checkpoint in which a server failed. While only two replicas have the index, it
//! waits for one such interval, in which the requests that the failover has delayed are answered.

use std::time::Duration;

use epochstore_protocol::{Epoch, Rope, ServerInstance};

use super::{Leader, Waiter};
use crate::context::Context;
use crate::entry::{Entry, LogPosition};
use crate::group::REPLICA_COUNT_MIN;
use crate::message::{ALL_BYTES_RECEIVED, PeerMessage};
use crate::replica::Replica;
use crate::timer::Backoff;
use crate::transfer::ImageChunk;

/// The group counts as idle after `backfill_delay_max` divided by this without a record.
const IDLE_INTERVAL_COUNT: u32 = 20;
/// Bounds of the interval at which an unanswered chunk is repeated.
const RETRY_INTERVAL_MIN: Duration = Duration::from_millis(250);
const RETRY_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// The transfer waits for the witness's disk after this many full chunks, which bounds the delay of other records.
const UNSYNCHRONIZED_CHUNK_COUNT_MAX: u64 = 4;

pub(super) struct Backfill {
    witness: ServerInstance,
    /// They get the same image afterwards.
    later_witnesses: Vec<ServerInstance>,
    step: Step,
}

enum Step {
    /// `position` is that of the log one interval before `deadline`.
    Wait {
        deadline: Duration,
        position: LogPosition,
        interval_count: u32,
    },
    Send {
        image: Rope,
        offset: u64,
        retry: Backoff,
    },
    /// An entry follows the chunks up to `offset` on the witness's disk, so its commit proves that they are durable.
    Synchronize {
        image: Rope,
        offset: u64,
    },
}

impl Backfill {
    /// Returns `None` without `witnesses`.
    pub fn plan_transfer(mut witnesses: Vec<ServerInstance>, replica: &Replica, context: &Context) -> Option<Self> {
        let is_urgent = replica.configuration.replicas.len() < REPLICA_COUNT_MIN + witnesses.len();
        let step = Step::begin_wait(replica.state.position, if is_urgent { IDLE_INTERVAL_COUNT } else { 1 }, context);
        Some(Self { witness: witnesses.pop()?, later_witnesses: witnesses, step })
    }

    pub fn count_witnesses(&self) -> u32 {
        self.later_witnesses.len() as u32 + 1
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        match &self.step {
            Step::Wait { deadline, .. } => Some(*deadline),
            Step::Send { retry, .. } => Some(retry.get_deadline()),
            Step::Synchronize { .. } => None,
        }
    }
}

impl Step {
    fn begin_wait(position: LogPosition, interval_count: u32, context: &Context) -> Self {
        let deadline = context.now.monotonic + context.options.backfill_delay_max / IDLE_INTERVAL_COUNT;
        Self::Wait { deadline, position, interval_count }
    }

    fn begin_chunk(image: Rope, offset: u64, context: &Context) -> Self {
        Self::Send { image, offset, retry: Backoff::new(context.now.monotonic, RETRY_INTERVAL_MIN, RETRY_INTERVAL_MAX) }
    }
}

impl Leader {
    pub(super) fn check_backfill(&mut self, context: &mut Context) {
        let (now, current_position) = (context.now.monotonic, self.replica.state.position);
        let is_due = |backfill: &&mut Backfill| backfill.get_deadline().is_some_and(|deadline| deadline <= now);
        let Some(Backfill { step, .. }) = self.backfill.as_mut().filter(is_due) else { return };
        match step {
            &mut Step::Wait { position, interval_count, .. } => {
                *step = if position == current_position || interval_count == IDLE_INTERVAL_COUNT {
                    Step::begin_chunk(self.replica.encode_image(&[]), 0, context)
                } else {
                    Step::begin_wait(current_position, interval_count + 1, context)
                };
            }
            Step::Send { retry, .. } => _ = retry.advance_if_due(now),
            Step::Synchronize { .. } => {}
        }
        self.send_backfill_chunk(context);
    }

    pub fn handle_backfill_reply(&mut self, sender: ServerInstance, received_bytes: u64, context: &mut Context) {
        let Some(Backfill { step, .. }) = self.backfill.as_mut().filter(|backfill| backfill.witness == sender) else {
            return;
        };
        let window_bytes = UNSYNCHRONIZED_CHUNK_COUNT_MAX * context.options.transfer_chunk_bytes.max(1) as u64;
        match step {
            Step::Send { image, offset, .. } if received_bytes / window_bytes > *offset / window_bytes => {
                *step = Step::Synchronize { image: std::mem::take(image), offset: received_bytes };
                self.append_entry(Entry::Close(Epoch::ZERO), Waiter::Backfill, context);
            }
            Step::Send { image, offset, .. } if received_bytes > *offset => {
                *step = Step::begin_chunk(std::mem::take(image), received_bytes, context);
                self.send_backfill_chunk(context);
            }
            _ => {}
        }
    }

    /// Continues once the chunks so far are durable.
    pub(super) fn resume_backfill(&mut self, context: &mut Context) {
        let Some(Backfill { witness, mut later_witnesses, step: Step::Synchronize { image, offset } }) =
            self.backfill.take()
        else {
            unreachable!("only this waiter ends the step that logged it");
        };
        let next_chunk = match offset {
            ALL_BYTES_RECEIVED => later_witnesses.pop().map(|witness| (witness, 0)),
            offset => Some((witness, offset)),
        };
        if let Some((witness, offset)) = next_chunk {
            self.backfill =
                Some(Backfill { witness, later_witnesses, step: Step::begin_chunk(image, offset, context) });
            return self.send_backfill_chunk(context);
        }
        let former_servers =
            Vec::from_iter(self.replica.get_origins().iter().flat_map(|origin| origin.servers.clone()));
        self.replica.forget_origins();
        self.announce_configuration(former_servers, context);
    }

    fn send_backfill_chunk(&self, context: &mut Context) {
        if let Some(Backfill { witness, step: Step::Send { image, offset, .. }, .. }) = &self.backfill {
            let chunk = ImageChunk::new(image, *offset, context.options.transfer_chunk_bytes);
            let message = PeerMessage::Backfill { configuration: self.replica.configuration.id, chunk };
            context.send_message(witness.server, self.group, &message);
        }
    }
}
