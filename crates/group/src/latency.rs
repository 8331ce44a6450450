//! How long a backup takes to store records, which covers its network, processor and disk.

use std::collections::VecDeque;
use std::time::Duration;

const SAMPLE_COUNT: usize = 16;
/// This many of the longest samples are ignored, so that a single pause does not make a server slow.
const OUTLIER_COUNT: usize = 2;
const SAMPLE_COUNT_MIN: usize = 3 * OUTLIER_COUNT;
/// Shorter than the expiry window, whose timer makes an idle host read its clock again.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(45);

#[derive(Default)]
pub(crate) struct RecentLatencies {
    samples: VecDeque<Duration>,
    last_sample_time: Duration,
}

impl RecentLatencies {
    pub fn add_sample(&mut self, start_time: Duration, now: Duration) {
        // A record that was already waiting during the last sample would count the same delay again.
        if start_time < self.last_sample_time {
            return;
        }
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(now.saturating_sub(start_time));
        self.last_sample_time = now;
    }

    /// Returns `None` if the samples are too few or too old.
    pub fn compute_trimmed_mean(&self, now: Duration) -> Option<Duration> {
        if self.samples.len() < SAMPLE_COUNT_MIN || now > self.last_sample_time + SAMPLE_LIFETIME {
            return None;
        }
        let mut samples = Vec::from(self.samples.clone());
        samples.sort_unstable();
        samples.truncate(samples.len() - OUTLIER_COUNT);
        Some(samples.iter().sum::<Duration>() / samples.len() as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_pause_is_ignored_and_a_lasting_delay_is_reported_until_it_is_old() {
        let (mut latencies, seconds) = (RecentLatencies::default(), Duration::from_secs);
        (0..16).for_each(|start| latencies.add_sample(seconds(start), seconds(start + 1)));
        (0..16).for_each(|_| latencies.add_sample(seconds(20), seconds(30)));
        assert_eq!(latencies.compute_trimmed_mean(seconds(30)), Some(seconds(1)));
        (10..26).for_each(|start| latencies.add_sample(seconds(3 * start), seconds(3 * start + 3)));
        assert_eq!(latencies.compute_trimmed_mean(seconds(80)), Some(seconds(3)));
        assert_eq!(latencies.compute_trimmed_mean(seconds(140)), None);
    }
}
