//! The windows that servers grant in their receipts. `journal/flow-control.md` has the design.
//!
//! A stripe is sent once each member of its group has room in its window, or has nothing outstanding. So a session
//! never depends on a grant, and with very many senders each has one fragment at each server.

use std::time::Duration;

use epochstore_protocol::ServerId;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

const GRANT_LIFETIME: Duration = Duration::from_secs(2);
/// The window while no grant is valid: a few small fragments.
const INITIAL_WINDOW_BYTES: u32 = 64 << 10;
/// A stripe with smaller fragments that finds a window full waits until the outstanding bytes have fallen by
/// [`DRAIN_DIVISOR`]. See `journal/deep-packing.md`.
const SMALL_FRAGMENT_BYTES: u64 = 64 << 10;
const DRAIN_DIVISOR: u64 = 4;
const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct ServerWindows {
    table: Mutex<WindowTable>,
    /// Only the head of the write queue waits for this.
    opened: Notify,
}

#[derive(Default)]
struct WindowTable {
    windows: HashMap<ServerId, SendWindow>,
    /// Stands in for a missing grant. Placement loads servers evenly, and asking each of 512 first takes many round trips.
    last_grant: Option<Grant>,
}

#[derive(Default)]
struct SendWindow {
    outstanding_bytes: u64,
    grant: Option<Grant>,
}

#[derive(Clone, Copy)]
struct Grant {
    window_bytes: u32,
    expiry: Instant,
}

/// One stripe's share of the windows of its group's members.
pub(super) struct WindowPermit<'a> {
    windows: &'a ServerWindows,
    members: Vec<ServerId>,
    member_bytes: u64,
}

impl ServerWindows {
    pub(super) fn record_grant(&self, server: ServerId, window_bytes: u32) {
        let grant = Some(Grant { window_bytes, expiry: Instant::now() + GRANT_LIFETIME });
        let mut table = self.table.lock();
        table.windows.entry(server).or_default().grant = grant;
        table.last_grant = grant;
    }

    /// Waits until `stripe_bytes`, spread over `members`, may be sent. The holders of a narrow stripe are chosen later.
    /// The servers of `list_avoided()` need no room, because substitutes take their fragments.
    pub(super) async fn acquire_permit(
        &self,
        members: &[ServerId],
        stripe_bytes: u32,
        list_avoided: impl Fn() -> Vec<ServerId>,
    ) -> WindowPermit<'_> {
        let member_bytes = u64::from(stripe_bytes) / members.len().max(1) as u64;
        let try_charge = |avoided: Vec<ServerId>| self.table.lock().try_charge(members, member_bytes, &avoided);
        while !try_charge(list_avoided()) {
            if member_bytes < SMALL_FRAGMENT_BYTES {
                // After the timeout, the stripes that are still outstanding may be those of an unavailable group.
                let _ = timeout(DRAIN_TIMEOUT, self.wait_for_drain()).await;
            } else {
                self.opened.notified().await;
            }
        }
        WindowPermit { windows: self, members: members.to_vec(), member_bytes }
    }

    /// Waits until most outstanding bytes have receipts. The small stripes that follow then share their system calls.
    async fn wait_for_drain(&self) {
        let sum_outstanding = || self.table.lock().windows.values().map(|window| window.outstanding_bytes).sum::<u64>();
        let drained_bytes = sum_outstanding() / DRAIN_DIVISOR;
        while sum_outstanding() > drained_bytes {
            self.opened.notified().await;
        }
    }
}

impl WindowTable {
    fn try_charge(&mut self, members: &[ServerId], member_bytes: u64, avoided: &[ServerId]) -> bool {
        let now = Instant::now();
        let has_room = |window: &SendWindow| {
            let grant = [window.grant, self.last_grant].into_iter().flatten().find(|grant| grant.expiry > now);
            let window_bytes = grant.map_or(INITIAL_WINDOW_BYTES, |grant| grant.window_bytes);
            window.outstanding_bytes == 0 || window.outstanding_bytes + member_bytes <= window_bytes.into()
        };
        // At least half of the windows apply, so that a session that avoids many servers still has a bound.
        let avoided_count = members.iter().filter(|member| avoided.contains(member)).count();
        let is_checked = |member: &&ServerId| 2 * avoided_count > members.len() || !avoided.contains(member);
        let is_admitted = members.iter().filter(is_checked).filter_map(|member| self.windows.get(member)).all(has_room);
        if is_admitted {
            members
                .iter()
                .for_each(|&member| self.windows.entry(member).or_default().outstanding_bytes += member_bytes);
        }
        is_admitted
    }
}

impl Drop for WindowPermit<'_> {
    fn drop(&mut self) {
        let mut table = self.windows.table.lock();
        for &member in &self.members {
            table.windows.entry(member).or_default().outstanding_bytes -= self.member_bytes;
        }
        drop(table);
        self.windows.opened.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const FRAGMENT_BYTES: u32 = 256 << 10;

    fn count_admitted_stripes(windows: &ServerWindows, members: [u32; 2]) -> usize {
        let acquire = || windows.acquire_permit(&members.map(ServerId), 2 * FRAGMENT_BYTES, Vec::new).now_or_never();
        std::iter::from_fn(acquire).collect::<Vec<_>>().len()
    }

    #[tokio::test(start_paused = true)]
    async fn the_smallest_valid_grant_of_a_group_applies_and_one_stripe_needs_none() {
        let windows = ServerWindows::default();
        assert_eq!(count_admitted_stripes(&windows, [0, 1]), 1);
        for (server, fragment_count) in [(0, 0), (1, 3), (2, 8)] {
            windows.record_grant(ServerId(server), fragment_count * FRAGMENT_BYTES);
        }
        let count_all = || [[0, 1], [1, 2], [2, 3]].map(|members| count_admitted_stripes(&windows, members));
        assert_eq!(count_all(), [1, 3, 8]);
        tokio::time::advance(GRANT_LIFETIME).await;
        assert_eq!(count_all(), [1, 1, 1]);
    }
}
