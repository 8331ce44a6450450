//! The delays between the attempts of a failing operation.

use std::time::Duration;

/// Exponential delays with jitter. It has no clock and no random source, so deterministic code can use it.
#[derive(Clone, Debug)]
pub struct Backoff {
    mean_delay: Duration,
    mean_delay_max: Duration,
}

impl Backoff {
    /// The mean delay starts at `mean_delay_min` and doubles up to `mean_delay_max`.
    pub fn new(mean_delay_min: Duration, mean_delay_max: Duration) -> Self {
        Self { mean_delay: mean_delay_min, mean_delay_max }
    }

    /// Changes the upper bound of later mean delays.
    pub fn set_mean_delay_max(&mut self, mean_delay_max: Duration) {
        self.mean_delay_max = mean_delay_max;
    }

    /// Returns the mean of the next delay.
    pub fn get_mean_delay(&self) -> Duration {
        self.mean_delay.min(self.mean_delay_max)
    }

    /// Returns the next delay. `random_number` is uniformly distributed.
    pub fn take_delay(&mut self, random_number: u64) -> Duration {
        add_jitter(self.take_mean_delay(), random_number)
    }

    /// Returns the next delay without jitter.
    pub fn take_mean_delay(&mut self) -> Duration {
        let mean_delay = self.get_mean_delay();
        self.mean_delay = mean_delay * 2;
        mean_delay
    }
}

/// Returns 0.5 to 1.5 times `mean_delay`, so that processes which failed together do not retry together.
pub fn add_jitter(mean_delay: Duration, random_number: u64) -> Duration {
    const STEP_COUNT: u32 = 1 << 16;
    mean_delay / 2 + mean_delay * (random_number as u32 % STEP_COUNT) / STEP_COUNT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_double_up_to_the_bound_and_vary_around_their_mean() {
        let list_delays = |random_number| {
            let mut backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(50));
            [(); 5].map(|()| backoff.take_delay(random_number).as_millis())
        };
        assert_eq!(list_delays(0), [5, 10, 20, 25, 25]);
        assert_eq!(list_delays(u64::MAX), [14, 29, 59, 74, 74]);
    }
}
