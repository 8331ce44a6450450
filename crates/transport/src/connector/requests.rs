//! The unanswered requests of one client connection, and which of their payloads need a grant.

use std::time::Duration;

use epochstore_protocol::Result;
use foldhash::HashMap;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::{PayloadOffer, Reply};
use crate::frame::{ANNOUNCEMENT_COUNT_MAX, Payload};
use crate::link::{STANDING_WINDOW_LIFETIME, UNSCHEDULED_BYTES_MAX};

pub(super) type ReplySender = oneshot::Sender<Result<Reply>>;

#[derive(Default)]
pub(super) struct OutstandingRequests {
    /// A request that is cancelled after it was sent stays here until its reply, so it still counts as silence.
    requests: HashMap<u64, (ReplySender, PayloadState, Instant)>,
    /// The payloads that wait for their grant.
    announced_payloads: HashMap<u64, Payload>,
    offers: HashMap<u64, PayloadOffer>,
    announcement_count: usize,
    held_count: usize,
    unscheduled_bytes: usize,
    /// The bytes and the expiry from the last grant.
    standing_window: Option<(usize, Instant)>,
}

enum PayloadState {
    /// This many bytes, possibly none, were sent with the request.
    Unscheduled(usize),
    Announced {
        is_renewed: bool,
    },
    /// The server holds the request on purpose, so it is neither silence nor a wait in a queue.
    Held,
}

impl OutstandingRequests {
    pub fn count_requests(&self) -> usize {
        self.requests.len()
    }

    /// Returns whether a request is outstanding that the server should answer as soon as it can.
    pub fn is_answer_due(&self) -> bool {
        self.requests.len() > self.held_count
    }

    pub fn is_held(&self, request_id: u64) -> bool {
        self.held_count > 0 && matches!(self.requests.get(&request_id), Some((_, PayloadState::Held, _)))
    }

    pub fn find_first_send_time(&self) -> Option<Instant> {
        self.requests.keys().filter_map(|&request_id| self.get_send_time(request_id)).min()
    }

    pub fn get_send_time(&self, request_id: u64) -> Option<Instant> {
        self.requests.get(&request_id).filter(|_| !self.is_held(request_id)).map(|&(_, _, send_time)| send_time)
    }

    /// Returns whether a payload has been queued for the socket, and is unanswered.
    pub fn has_sent_payload(&self) -> bool {
        self.unscheduled_bytes > 0 || self.announcement_count > self.announced_payloads.len()
    }

    pub fn is_grant_needed(&self, payload_bytes: usize) -> bool {
        // Only tiny payloads can reach the bound of the count, because a session bounds its bytes.
        if payload_bytes == 0 || self.announcement_count >= ANNOUNCEMENT_COUNT_MAX {
            return false;
        }
        let window = self.standing_window.filter(|(_, expiry)| *expiry > Instant::now());
        self.unscheduled_bytes + payload_bytes
            > window.map_or(0, |(byte_count, _)| byte_count).max(UNSCHEDULED_BYTES_MAX)
    }

    pub fn add_request(&mut self, request_id: u64, sender: ReplySender, payload_bytes: usize) {
        self.unscheduled_bytes += payload_bytes;
        self.requests.insert(request_id, (sender, PayloadState::Unscheduled(payload_bytes), Instant::now()));
    }

    pub fn add_held_request(&mut self, request_id: u64, sender: ReplySender) {
        self.held_count += 1;
        self.requests.insert(request_id, (sender, PayloadState::Held, Instant::now()));
    }

    /// Omits the time for which the server may hold a request from the delay of its answer.
    pub fn exclude_hold_duration(&mut self, request_id: u64, duration: Duration) {
        self.requests.entry(request_id).and_modify(|(_, _, send_time)| *send_time += duration);
    }

    pub fn add_announcement(&mut self, request_id: u64, sender: ReplySender, payload: Payload) {
        self.announcement_count += 1;
        self.announced_payloads.insert(request_id, payload);
        self.requests.insert(request_id, (sender, PayloadState::Announced { is_renewed: false }, Instant::now()));
    }

    pub fn are_all_cancelled(&self) -> bool {
        self.requests.values().all(|(sender, ..)| sender.is_closed())
    }

    pub fn set_offer(&mut self, request_id: u64, offer: PayloadOffer) {
        self.offers.insert(request_id, offer);
    }

    pub fn get_offer(&self, request_id: u64) -> Option<&PayloadOffer> {
        self.offers.get(&request_id)
    }

    pub fn set_standing_window(&mut self, byte_count: usize) {
        self.standing_window = Some((byte_count, Instant::now() + STANDING_WINDOW_LIFETIME));
    }

    /// Returns whether a grant must be renewed. That happens once, so a sender that is always late still advances.
    pub fn try_renew_grant(&mut self, request_id: u64, is_expired: impl FnOnce() -> bool) -> bool {
        let payload_bytes = self.announced_payloads.get(&request_id).into_iter().flatten().map(|part| part.len()).sum();
        let is_needed = self.is_grant_needed(payload_bytes) && is_expired();
        match self.requests.get_mut(&request_id) {
            Some((_, PayloadState::Announced { is_renewed }, _)) if is_needed => !std::mem::replace(is_renewed, true),
            _ => false,
        }
    }

    /// Returns `None` if the payload has been granted or cancelled already.
    pub fn take_announced_payload(&mut self, request_id: u64) -> Option<Payload> {
        self.announced_payloads.remove(&request_id)
    }

    pub fn remove_request(&mut self, request_id: u64) -> Option<ReplySender> {
        let (sender, state, _) = self.requests.remove(&request_id)?;
        self.offers.remove(&request_id).inspect(|offer| offer.record_reply(request_id));
        match state {
            PayloadState::Unscheduled(byte_count) => self.unscheduled_bytes -= byte_count,
            PayloadState::Announced { .. } => {
                self.announcement_count -= 1;
                self.announced_payloads.remove(&request_id);
            }
            PayloadState::Held => self.held_count -= 1,
        }
        Some(sender)
    }

    /// Returns the requests in ascending order, so that the oldest is retried first and a simulated run does not depend
    /// on the hasher.
    pub fn into_senders(self) -> Vec<(u64, ReplySender)> {
        let mut senders =
            Vec::from_iter(self.requests.into_iter().map(|(request_id, (sender, ..))| (request_id, sender)));
        senders.sort_unstable_by_key(|(request_id, _)| *request_id);
        senders
    }
}
