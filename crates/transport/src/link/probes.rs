//! Decides when silent peers take so much of a link that all its peers are probed. No I/O.
//!
//! While replies wait or grants expire, the holder of the latest grant is probed at a fixed interval. These *samples* show which share of the
//! link's time goes to silent peers.

use std::time::Duration;

use tokio::time::Instant;

pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
/// An unanswered sample adds this to the score, and an answered one subtracts 1. So it grows if a fifth are unanswered.
const SILENCE_WEIGHT: u32 = 4;
const SCORE_THRESHOLD: u32 = 3 * SILENCE_WEIGHT;
/// Bounds the traffic of the probes, because under overload many peers answer late.
const PROBE_INTERVAL_MIN: Duration = Duration::from_secs(1);
/// Applies instead while late answers arrive. The silent peers are then overloaded, and a probe of all would add to that.
const OVERLOAD_PROBE_INTERVAL: Duration = Duration::from_secs(8);
/// A later answer is that of a peer that has resumed after a pause.
const LATE_ANSWER_DELAY_MAX: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct ProbePolicy {
    score: u32,
    probe_time: Option<Instant>,
    late_answer_time: Option<Instant>,
}

impl ProbePolicy {
    /// Records that a peer that counted as silent has answered after `delay`.
    pub fn record_late_answer(&mut self, now: Instant, delay: Duration) {
        if delay <= LATE_ANSWER_DELAY_MAX {
            self.late_answer_time = Some(now);
        }
    }

    /// Returns whether to probe all peers now.
    pub fn record_sample(&mut self, now: Instant, is_answered: bool) -> bool {
        self.score = if is_answered { self.score.saturating_sub(1) } else { self.score + SILENCE_WEIGHT };
        let is_overloaded = self.late_answer_time.is_some_and(|time| now < time + PROBE_INTERVAL_MIN / 2);
        let interval = if is_overloaded { OVERLOAD_PROBE_INTERVAL } else { PROBE_INTERVAL_MIN };
        let is_due = self.score >= SCORE_THRESHOLD && self.probe_time.is_none_or(|time| now >= time + interval);
        if is_due {
            (self.score, self.probe_time) = (0, Some(now));
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_answers_make_probes_of_all_peers_rare_until_they_end() {
        let (mut policy, start_time) = (ProbePolicy::default(), Instant::now());
        let is_probed = |&index: &u32| {
            let now = start_time + SAMPLE_INTERVAL * index;
            if index <= 300 {
                policy.record_late_answer(now, Duration::from_secs(1));
            }
            policy.record_sample(now, false)
        };
        assert_eq!(Vec::from_iter((0..340).filter(is_probed)), [2, 202, 313, 338]);
    }

    #[test]
    fn only_a_large_share_of_silent_samples_probes_all_peers() {
        for (silence_period, expected_count) in [(10, 0), (1, 4)] {
            let (mut policy, start_time) = (ProbePolicy::default(), Instant::now());
            let is_probed =
                |&index: &u32| policy.record_sample(start_time + SAMPLE_INTERVAL * index, index % silence_period != 0);
            assert_eq!((0..100).filter(is_probed).count(), expected_count);
        }
    }
}
