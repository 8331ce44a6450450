//! What other threads know about a target's reads, so that they can notice a hang and end the reads that it holds up.

use std::time::{Duration, Instant};

use epochstore_protocol::{Error, Result, Span};
use foldhash::HashMap;

use crate::format::align_down;
use crate::read_request::{AbortHandle, ReadRequest};
use crate::segments::Location;

/// A device counts as unreadable once reads at this many different locations have failed in a row.
pub const FAILED_READ_COUNT_MAX: usize = 32;

#[derive(Default)]
pub struct ReadMonitor {
    /// Includes all unfinished reads.
    abort_handles: Vec<AbortHandle>,
    refusal: Option<Error>,
    /// Since when the reader thread has had work without completing any.
    pub busy_since: Option<Instant>,
    /// The reads that have failed since the last success, by their slot and offset.
    failed_locations: HashMap<(u32, u32), Location>,
    /// The locations that caused the last `failure`.
    pub unreadable_locations: Vec<Location>,
    failure: Option<Error>,
}

impl ReadMonitor {
    /// Fails while reads are refused.
    pub fn check_refusal(&self) -> Result<()> {
        self.refusal.clone().map_or(Ok(()), Err)
    }

    pub fn register_read(&mut self, request: &ReadRequest) -> Result<()> {
        self.check_refusal()?;
        // Pruning only before the list grows takes constant time per read.
        if self.abort_handles.len() == self.abort_handles.capacity() {
            self.prune_handles();
        }
        self.abort_handles.push(request.get_abort_handle());
        Ok(())
    }

    /// Frees the memory of finished reads.
    pub fn prune_handles(&mut self) {
        self.abort_handles.retain(AbortHandle::is_unfinished);
        self.abort_handles.shrink_to(2 * self.abort_handles.len());
        self.abort_handles.reserve(self.abort_handles.len());
    }

    /// Returns the reads that the caller must abort with `refusal`.
    pub fn set_refusal(&mut self, refusal: Option<Error>) -> Vec<AbortHandle> {
        self.refusal = refusal;
        self.clear_failure();
        if self.refusal.is_some() { std::mem::take(&mut self.abort_handles) } else { Vec::new() }
    }

    pub fn clear_failure(&mut self) {
        self.failure = None;
        self.failed_locations.clear();
    }

    pub fn record_result(&mut self, slot: u32, span: Span, result: Result<(), &Error>) {
        self.busy_since = Some(Instant::now());
        match result {
            Ok(()) => self.failed_locations.clear(),
            Err(error @ Error::Io(_)) if self.failure.is_none() => {
                self.failed_locations.insert((slot, span.start), Location { slot, span });
                if self.failed_locations.len() >= FAILED_READ_COUNT_MAX && !self.have_failures_common_block() {
                    self.failure = Some(error.clone());
                    self.unreadable_locations = self.failed_locations.values().copied().collect();
                }
            }
            Err(_) => {}
        }
    }

    /// Returns whether one unreadable block, which can hold many small records, explains all failed reads.
    fn have_failures_common_block(&self) -> bool {
        let locations = self.failed_locations.values();
        let last_start =
            locations.clone().map(|location| (location.slot, align_down(location.span.start as usize))).max();
        last_start < locations.map(|location| (location.slot, location.span.get_end() as usize)).min()
    }

    pub fn get_stall_duration(&self) -> Duration {
        self.busy_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn get_failure(&self) -> Option<Error> {
        self.failure.clone()
    }
}
