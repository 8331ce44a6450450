//! Finds members that are much slower than their peers, so that stripes can be written around them. No I/O.
//!
//! Latency cannot tell a slow server from the bottleneck of a healthy pool: writers wait for their receipts, so the
//! whole queue collects at whichever server is slowest, even by a few percent. A member therefore counts as slow only
//! if most waiting stripes wait for it alone, and it meanwhile delivers a small fraction of the rate that the servers
//! have shown since the session became active. The first burst of a checkpoint shows that rate.
//! See `journal/slow-members.md`.

use std::borrow::Cow;
use std::time::Duration;

use epochstore_placement::GroupLayout;
use epochstore_protocol::{PARITY_FRAGMENT_COUNT, Redundancy, ServerId};
use foldhash::HashMap;

/// A slow member's rate is below the peak rate of its peers divided by this. Bursts overstate the peak, and avoiding a
/// member that is only two or three times slower gains about as much as sending the waiting stripes again costs.
const RATE_DIVISOR: u64 = 8;
/// For how many consecutive ticks a member must hold up most stripes.
const TICK_COUNT_MIN: u64 = 3;
/// The same for a member that gave no receipt. It may be paused, and a new map then costs less than new stripes.
const SILENT_TICK_COUNT_MIN: u64 = 15;
/// For how much active time a slow member is avoided. Only full load shows whether it has recovered.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(60);
/// Avoidance may add at most this fraction to a stripe's stored bytes. Aggregation would rewrite more wasteful ones.
const OVERHEAD_DIVISOR: usize = 32;

/// What the current tick has shown about one member.
#[derive(Default)]
struct TickSample {
    receipt_bytes: u64,
    /// Count of the stripes that wait only for this member, or for it and one other.
    blocked_stripe_count: u64,
}

/// The consecutive ticks in which a member has held up most stripes.
#[derive(Default)]
struct Suspicion {
    tick_count: u64,
    receipt_bytes: u64,
}

#[derive(Default)]
pub(crate) struct SlowMembers {
    samples: HashMap<ServerId, TickSample>,
    waiting_stripe_count: u64,
    /// The most receipt bytes per answering member in any tick.
    peak_tick_bytes: u64,
    suspicions: HashMap<ServerId, Suspicion>,
    /// The active time at which each avoidance ends.
    avoidances: HashMap<ServerId, Duration>,
}

impl SlowMembers {
    pub fn record_receipt(&mut self, server: ServerId, fragment_bytes: u32) {
        self.samples.entry(server).or_default().receipt_bytes += u64::from(fragment_bytes);
    }

    /// Records, once per tick, the holders whose receipts a stripe still lacks.
    pub fn record_waiting_stripe(&mut self, holders: impl ExactSizeIterator<Item = ServerId>) {
        self.waiting_stripe_count += u64::from(holders.len() > 0);
        if holders.len() <= PARITY_FRAGMENT_COUNT {
            holders.for_each(|server| self.samples.entry(server).or_default().blocked_stripe_count += 1);
        }
    }

    /// Evaluates a tick that ended at `active_time`, and returns the members that are avoided from now on.
    pub fn finish_tick(&mut self, active_time: Duration, load_factor: u32) -> Vec<ServerId> {
        self.avoidances.retain(|_, end_time| *end_time > active_time);
        let receipts = self.samples.values().map(|sample| sample.receipt_bytes).filter(|&bytes| bytes > 0);
        let mean_bytes = receipts.clone().sum::<u64>().checked_div(receipts.count() as u64);
        self.peak_tick_bytes = self.peak_tick_bytes.max(mean_bytes.unwrap_or(0));

        let waiting_stripe_count = std::mem::take(&mut self.waiting_stripe_count);
        let mut earlier_suspicions = std::mem::take(&mut self.suspicions);
        let mut slow_servers = Vec::new();
        for (server, sample) in self.samples.drain() {
            if 2 * sample.blocked_stripe_count <= waiting_stripe_count || self.avoidances.contains_key(&server) {
                continue;
            }
            let mut suspicion = earlier_suspicions.remove(&server).unwrap_or_default();
            suspicion.tick_count += 1;
            suspicion.receipt_bytes += sample.receipt_bytes;
            // Among many clients, a silent member is usually serving the others.
            let silent_tick_count_min = SILENT_TICK_COUNT_MIN * u64::from(load_factor);
            let tick_count_min = if suspicion.receipt_bytes > 0 { TICK_COUNT_MIN } else { silent_tick_count_min };
            if suspicion.tick_count < tick_count_min {
                self.suspicions.insert(server, suspicion);
            } else if suspicion.receipt_bytes * RATE_DIVISOR < self.peak_tick_bytes * suspicion.tick_count {
                self.avoidances.insert(server, active_time + AVOIDANCE_DURATION);
                slow_servers.push(server);
            }
        }
        slow_servers.sort_unstable();
        slow_servers
    }

    /// Discards the measurements when the session becomes idle, because its next load may be another. Avoidances stay.
    pub fn clear_measurements(&mut self) {
        *self = Self { avoidances: std::mem::take(&mut self.avoidances), ..Self::default() };
    }

    /// Returns `layout` without its avoided members, unless that would make stripes too narrow.
    pub fn filter_layout<'a>(&self, layout: &'a GroupLayout, redundancy: Redundancy) -> Cow<'a, GroupLayout> {
        if self.avoidances.is_empty() {
            return Cow::Borrowed(layout);
        }
        let mut filtered = layout.clone();
        filtered.members.retain(|member| !self.avoidances.contains_key(member));
        let [full_count, narrow_count] = [layout, &filtered]
            .map(|layout| layout.members.len().saturating_sub(PARITY_FRAGMENT_COUNT).min(redundancy.data_count.into()));
        // Both are stored bytes per payload byte, multiplied by full_count * narrow_count.
        let full_cost = (full_count + PARITY_FRAGMENT_COUNT) * narrow_count;
        let narrow_cost = (narrow_count + PARITY_FRAGMENT_COUNT) * full_count;
        let is_affordable = narrow_count > 0 && (narrow_cost - full_cost) * OVERHEAD_DIVISOR <= full_cost;
        if is_affordable { Cow::Owned(filtered) } else { Cow::Borrowed(layout) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRAGGLER: ServerId = ServerId(3);

    /// Runs a burst of 1,000 bytes per member, then ticks in which every stripe waits for [`STRAGGLER`], so that all
    /// members deliver `tick_bytes`. Returns the count of ticks until it is avoided.
    fn count_ticks_until_avoided(members: &mut SlowMembers, tick_bytes: u32, load_factor: u32) -> Option<usize> {
        (0..18).for_each(|server| members.record_receipt(ServerId(server), 1000));
        assert!(members.finish_tick(Duration::ZERO, 1).is_empty());
        (1..100).find(|_| {
            (0..18).for_each(|server| members.record_receipt(ServerId(server), tick_bytes));
            (0..50).for_each(|_| members.record_waiting_stripe([STRAGGLER].into_iter()));
            members.finish_tick(Duration::ZERO, load_factor) == [STRAGGLER]
        })
    }

    fn count_usable_members(members: &SlowMembers, member_count: u32) -> usize {
        let layout = GroupLayout { members: (0..member_count).map(ServerId).collect(), replicas: Vec::new() };
        members.filter_layout(&layout, Redundancy::default()).members.len()
    }

    #[test]
    fn bottleneck_of_a_healthy_pool_is_not_avoided_and_a_silent_member_only_late() {
        for (tick_bytes, expected) in [(900, None), (200, None), (100, Some(3)), (0, Some(15))] {
            assert_eq!(count_ticks_until_avoided(&mut SlowMembers::default(), tick_bytes, 1), expected, "{tick_bytes}");
        }
        assert_eq!(count_ticks_until_avoided(&mut SlowMembers::default(), 0, 4), Some(60));
    }

    #[test]
    fn avoidance_expires_and_never_makes_stripes_wasteful() {
        let mut members = SlowMembers::default();
        count_ticks_until_avoided(&mut members, 100, 1);
        members.clear_measurements();
        assert_eq!([18, 10, 9, 5].map(|count| count_usable_members(&members, count)), [17, 9, 9, 5]);
        members.finish_tick(AVOIDANCE_DURATION, 1);
        assert_eq!(count_usable_members(&members, 18), 18);
    }
}
