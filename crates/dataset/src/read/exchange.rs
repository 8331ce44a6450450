//! Collective gets: one rank fetches and decodes each piece, and sends its parts to the ranks that selected them.
//!
//! Each rank plans its own gets as usual, so only the source of a step's bytes changes. The caller carries the messages.
//! No rank waits for a message before it sends its own in the same phase, and every rank accepts parts in any order. So no
//! order of arrival and no failure can block a phase. `journal/collective-get.md` has the alternatives.
//!
//! | phase | from | to | message |
//! |---|---|---|---|
//! | claims | a rank that needs a stream | the stream's coordinator | how much it needs, and would fetch |
//! | ownerships | the coordinator | those ranks | which rank fetches which addresses |
//! | requests | a rank | each owner | the spans of its steps |
//! | parts | an owner | those ranks | their bytes |

mod delivery;
mod ownership;
mod supply;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochstore_client::{ContainerId, Epoch, Error, Result, StreamId};
use epochstore_protocol::{decode, encode_into};
use serde::{Deserialize, Serialize};

use self::delivery::Delivery;
use self::ownership::{Claim, Ownership, assign_owners, find_coordinator};
use self::supply::{RequestList, Supply};
use super::GetQueue;
use crate::CheckpointReader;

/// One rank's part in the collective gets of a checkpoint. Dropping it before the last phase has ended fails the
/// checkpoint's non-blocking gets.
///
/// In each phase, a rank takes messages until [`ExchangeOutput::Finished`], and receives those of the others meanwhile.
/// Once all ranks' messages have been received, each calls [`Self::advance_phase`]. After an error a rank discards its
/// messages until the phase has ended, and then all ranks drop their exchanges.
pub struct GetExchange {
    queue: Arc<GetQueue>,
    checkpoint: CheckpointKey,
    rank: u32,
    rank_count: u32,
    phase: Phase,
    delivery: Delivery,
    claims: BTreeMap<StreamId, Vec<(u32, Claim)>>,
    ownerships: BTreeMap<StreamId, Ownership>,
    supply: Supply,
    outbox: VecDeque<(u32, Vec<u8>)>,
}

/// The result of [`GetExchange::take_message`].
#[derive(Debug)]
pub enum ExchangeOutput {
    /// Another rank, and the bytes to send to it.
    Message(u32, Vec<u8>),
    /// A fetch is in progress.
    Pending,
    /// This rank has no further message in this phase.
    Finished,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Claims,
    Ownerships,
    Requests,
    Parts,
    Ended,
}

type CheckpointKey = (ContainerId, Epoch);

/// It is encoded after its length, and before the bytes of any parts.
#[derive(Serialize, Deserialize)]
enum Message {
    Claims(Vec<(StreamId, Claim)>),
    Ownerships(Vec<(StreamId, Ownership)>),
    Requests(RequestList),
    /// The indexes of the receiver's steps.
    Parts(Vec<u32>),
}

impl CheckpointReader {
    /// Makes the non-blocking gets that are started from now on wait for [`Self::begin_exchange`]. Any wait for them
    /// starts them as independent gets instead.
    pub fn defer_gets(&self) {
        self.shared.gets.defer_gets();
    }

    /// Plans the deferred gets, as `rank` of the `rank_count` ranks that exchange their parts. Afterwards,
    /// [`Self::wait_for_gets`] waits for those that are not exchanged, such as the gets of incremental variables.
    pub async fn begin_exchange(&self, rank: u32, rank_count: u32) -> Result<GetExchange> {
        if rank >= rank_count {
            return Err(Error::InvalidArgument(format!("rank={rank} must be below rank_count={rank_count}")));
        }
        let queue = self.shared.gets.clone();
        let delivery = Delivery::plan_gets(&queue, queue.begin_exchange()?).await?;
        let (checkpoint, supply) = ((self.container.get_id(), self.get_epoch()), Supply::new(delivery.get_limit()));
        let (phase, (claims, ownerships, outbox)) = (Phase::Claims, Default::default());
        let mut exchange =
            GetExchange { queue, checkpoint, rank, rank_count, phase, delivery, claims, ownerships, supply, outbox };
        let claims = exchange.delivery.list_claims(rank).into_iter();
        exchange.send_lists(claims.map(|claim| (find_coordinator(claim.0, rank_count), claim)), Message::Claims)?;
        Ok(exchange)
    }
}

impl GetExchange {
    /// Returns the next message of this phase. It waits for a fetch for at most `timeout`.
    pub async fn take_message(&mut self, timeout: Duration) -> Result<ExchangeOutput> {
        if self.outbox.is_empty() && self.phase == Phase::Parts {
            let Some(batch) = self.supply.wait_for_batch(timeout).await? else {
                return Ok(if self.supply.is_finished() { ExchangeOutput::Finished } else { ExchangeOutput::Pending });
            };
            for parts in batch.iter_by_rank() {
                let rank = parts[0].get_rank();
                if rank == self.rank {
                    parts
                        .iter()
                        .try_for_each(|part| self.delivery.deliver_part(part.get_step(), &part.select_parts()))?;
                    continue;
                }
                let mut bytes =
                    self.encode_message(&Message::Parts(parts.iter().map(|part| part.get_step()).collect()));
                bytes.reserve_exact(parts.iter().map(|part| part.count_bytes()).sum());
                parts.iter().for_each(|part| part.append_bytes(&mut bytes));
                self.outbox.push_back((rank, bytes));
            }
        }
        Ok(match self.outbox.pop_front() {
            Some((rank, bytes)) => ExchangeOutput::Message(rank, bytes),
            None if self.phase == Phase::Parts && !self.supply.is_finished() => ExchangeOutput::Pending,
            None => ExchangeOutput::Finished,
        })
    }

    /// Handles a message that `sender` has taken in this phase.
    pub fn receive_message(&mut self, sender: u32, bytes: &[u8]) -> Result<()> {
        let (header, payload) = bytes
            .split_first_chunk()
            .and_then(|(length, rest)| rest.split_at_checked(u64::from_le_bytes(*length) as usize))
            .filter(|_| sender < self.rank_count)
            .ok_or_else(|| {
                Error::Malformed(format!("rank {sender} sent no exchange message in {} bytes", bytes.len()))
            })?;
        let (checkpoint, message): (CheckpointKey, Message) = decode(header)?;
        if checkpoint != self.checkpoint {
            return Err(Error::InvalidArgument(format!(
                "ranks {} and {sender} have opened different checkpoints; open one collectively",
                self.rank
            )));
        }
        self.handle_message(sender, message, payload)
    }

    /// Ends a phase whose messages have all been received. Returns whether it was the last.
    pub fn advance_phase(&mut self) -> Result<bool> {
        match self.phase {
            Phase::Claims => {
                self.phase = Phase::Ownerships;
                let mut replies = Vec::new();
                for (stream, claims) in std::mem::take(&mut self.claims) {
                    replies.extend(
                        assign_owners(stream, claims).into_iter().map(|(rank, owners)| (rank, (stream, owners))),
                    );
                }
                self.send_lists(replies, Message::Ownerships)?;
            }
            Phase::Ownerships => {
                self.phase = Phase::Requests;
                for (owner, requests) in self.delivery.list_requests(&self.ownerships)? {
                    self.send_message(owner, Message::Requests(requests))?;
                }
            }
            Phase::Requests => {
                self.phase = Phase::Parts;
                self.supply.start_fetches();
            }
            Phase::Parts => {
                self.delivery.check_completion()?;
                self.phase = Phase::Ended;
                self.queue.end_exchange();
            }
            Phase::Ended => {}
        }
        Ok(self.phase == Phase::Ended)
    }

    fn handle_message(&mut self, sender: u32, message: Message, payload: &[u8]) -> Result<()> {
        match (self.phase, message) {
            (Phase::Claims, Message::Claims(claims)) => {
                claims
                    .into_iter()
                    .for_each(|(stream, claim)| self.claims.entry(stream).or_default().push((sender, claim)));
            }
            (Phase::Ownerships, Message::Ownerships(ownerships))
                if ownerships.iter().all(|(_, ownership)| ownership.is_valid(self.rank_count)) =>
            {
                self.ownerships.extend(ownerships);
            }
            (Phase::Requests, Message::Requests(requests)) => {
                self.supply.add_requests(sender, requests, |stream| self.delivery.find_table(stream))?;
            }
            (Phase::Parts, Message::Parts(steps)) => self.delivery.deliver_payload(&steps, payload)?,
            (phase, _) => {
                return Err(Error::Malformed(format!(
                    "rank {sender} sent a message that is invalid in phase {phase:?}"
                )));
            }
        }
        Ok(())
    }

    /// Sends each rank one message with its `items`.
    fn send_lists<T>(&mut self, items: impl IntoIterator<Item = (u32, T)>, wrap: fn(Vec<T>) -> Message) -> Result<()> {
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        items.into_iter().for_each(|(rank, item)| lists.entry(rank).or_default().push(item));
        lists.into_iter().try_for_each(|(rank, list)| self.send_message(rank, wrap(list)))
    }

    fn send_message(&mut self, rank: u32, message: Message) -> Result<()> {
        if rank == self.rank {
            return self.handle_message(rank, message, &[]);
        }
        self.outbox.push_back((rank, self.encode_message(&message)));
        Ok(())
    }

    fn encode_message(&self, message: &Message) -> Vec<u8> {
        let mut bytes = encode_into(&(self.checkpoint, message), vec![0; size_of::<u64>()]);
        let (length, header) = bytes.split_at_mut(size_of::<u64>());
        length.copy_from_slice(&(header.len() as u64).to_le_bytes());
        bytes
    }
}
