//! Orders a stream's pieces among those of all ranks, which lie in other groups and so share no log.
//!
//! A piece gets a ticket that was requested after its put began and received before its flush returned, and where
//! pieces overlap the higher ticket wins. A put that begins after another rank's flush therefore wins under any clock
//! skew. Tickets are also drawn before the flush, so that unflushed puts are ordered roughly by time.
//!
//! No put must win over those that a commit flushes, so they get [`FINAL_TICKET`] without a request.

use std::sync::{Arc, Weak};
use std::time::Duration;

use epochstore_client::Pool;
use epochstore_protocol::{Backoff, Ticket};
use parking_lot::Mutex;

/// Above every ticket of the pool service.
pub(super) const FINAL_TICKET: Ticket = Ticket { leadership: (u64::MAX, 0), sequence: 0 };
/// The delay from a put to its ticket doubles from the minimum to the maximum while further puts follow.
const DRAW_DELAY_MIN: Duration = Duration::from_millis(50);
const DRAW_DELAY_MAX: Duration = Duration::from_secs(2);

pub(super) struct TicketLog {
    pool: Pool,
    state: Arc<Mutex<LogState>>,
}

#[derive(Default)]
struct LogState {
    piece_count: u32,
    /// See `PieceTable::tickets`.
    tickets: Vec<(u32, Ticket)>,
    has_task: bool,
}

impl TicketLog {
    pub(super) fn new(pool: Pool) -> Self {
        Self { pool, state: Arc::default() }
    }

    pub(super) fn add_piece(&self) {
        let mut state = self.state.lock();
        state.piece_count += 1;
        if !std::mem::replace(&mut state.has_task, true) {
            tokio::spawn(draw_tickets(self.pool.clone(), Arc::downgrade(&self.state)));
        }
    }

    /// Returns the tickets so far. The caller draws another one unless the last counts every piece.
    pub(super) fn finish(self) -> Vec<(u32, Ticket)> {
        std::mem::take(&mut self.state.lock().tickets)
    }
}

/// Ends when every piece has a ticket, the log is finished, or a draw fails and leaves the remainder to the flush.
async fn draw_tickets(pool: Pool, state: Weak<Mutex<LogState>>) -> Option<()> {
    let mut backoff = Backoff::new(DRAW_DELAY_MIN, DRAW_DELAY_MAX);
    loop {
        tokio::time::sleep(backoff.take_mean_delay()).await;
        // The count is read before the request, so the ticket is newer than each of these puts.
        let piece_count = state.upgrade()?.lock().piece_count;
        let ticket = pool.draw_ticket().await.ok()?;
        let state = state.upgrade()?;
        let mut state = state.lock();
        debug_assert!(state.tickets.last().is_none_or(|&(count, _)| count < piece_count), "each ticket adds pieces");
        state.tickets.push((piece_count, ticket));
        state.has_task = state.piece_count > piece_count;
        if !state.has_task {
            return None;
        }
    }
}
