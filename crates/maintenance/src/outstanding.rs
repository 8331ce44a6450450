//! Counts unanswered requests per server, so that new ones can go to the least busy.

use std::collections::BTreeMap;

use epochstore_protocol::ServerId;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct OutstandingRequests(Mutex<BTreeMap<ServerId, usize>>);

/// Counts as one request until it is dropped.
pub(crate) struct OutstandingRequest<'a> {
    requests: &'a OutstandingRequests,
    server: ServerId,
}

impl OutstandingRequests {
    pub fn get_count(&self, server: ServerId) -> usize {
        self.0.lock().get(&server).copied().unwrap_or(0)
    }

    pub fn begin_request(&self, server: ServerId) -> OutstandingRequest<'_> {
        *self.0.lock().entry(server).or_default() += 1;
        OutstandingRequest { requests: self, server }
    }
}

impl Drop for OutstandingRequest<'_> {
    fn drop(&mut self) {
        self.requests.0.lock().entry(self.server).and_modify(|count| *count -= 1);
    }
}
