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

#[derive(Default)]
pub(super) struct ProbePolicy {
    score: u32,
    probe_time: Option<Instant>,
}

impl ProbePolicy {
    /// Returns whether to probe all peers now.
    pub fn record_sample(&mut self, now: Instant, is_answered: bool) -> bool {
        self.score = if is_answered { self.score.saturating_sub(1) } else { self.score + SILENCE_WEIGHT };
        let is_due =
            self.score >= SCORE_THRESHOLD && self.probe_time.is_none_or(|time| now >= time + PROBE_INTERVAL_MIN);
        if is_due {
            *self = Self { score: 0, probe_time: Some(now) };
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
