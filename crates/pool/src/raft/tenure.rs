//! Limits how often a leader that still runs is replaced. See `journal/bugs/pool/election-storm.md`.
//!
//! Such a replacement is optional, and its reasons come from voters with different measurements. Whatever those are, each
//! leader of a series gets twice as long as its predecessor, until one has the time to commit a map and replace voters.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::Vote;

/// A leader counts for this long after its election.
const SERIES_DURATION: Duration = Duration::from_secs(60);
/// This many leaders of a series can be replaced at once: a late one, and a slow successor.
const UNPROTECTED_LEADER_COUNT: usize = 2;
const PROTECTION_DURATION_MIN: Duration = Duration::from_secs(1);
const PROTECTION_DOUBLING_COUNT_MAX: usize = 3;

/// The last leaders that one voter has followed or been.
#[derive(Default)]
pub(super) struct Tenures {
    last_leader: Option<Vote>,
    start_times: VecDeque<Instant>,
}

impl Tenures {
    pub fn record_leader(&mut self, now: Instant, leader: Vote) {
        if Some(leader) > self.last_leader {
            self.last_leader = Some(leader);
            self.start_times.push_front(now);
            self.start_times.retain(|&time| now < time + SERIES_DURATION);
            self.start_times.truncate(UNPROTECTED_LEADER_COUNT + 1 + PROTECTION_DOUBLING_COUNT_MAX);
        }
    }

    /// Returns whether only a failure justifies the replacement of the last leader.
    pub fn is_leader_protected(&self, now: Instant) -> bool {
        let doubling_count = self.start_times.len().checked_sub(UNPROTECTED_LEADER_COUNT + 1);
        doubling_count.is_some_and(|count| now < self.start_times[0] + PROTECTION_DURATION_MIN * (1 << count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tenures_of_a_series_double_and_an_isolated_leader_has_no_protection() {
        let (mut tenures, mut now) = (Tenures::default(), Instant::now());
        let mut measure_tenure = |term, idle_seconds| {
            now += Duration::from_secs(idle_seconds);
            let start_time = now;
            loop {
                tenures.record_leader(now, Vote::new_committed(term, 1));
                if !tenures.is_leader_protected(now) {
                    return (now - start_time).as_secs();
                }
                now += Duration::from_millis(250);
            }
        };
        let actual = Vec::from_iter((1..=20).map(|term| measure_tenure(term, 0)));
        assert_eq!((&actual[..5], &actual[5..]), (&[0, 0, 1, 2, 4][..], &[8; 15][..]));
        assert_eq!(measure_tenure(21, 60), 0);
    }
}
