//! The pool time, from which epochs, generations and lifetimes derive, and which no single clock can move.
//!
//! It starts at the median of the servers' wall clocks, and then advances by their monotonic clocks. Each server keeps
//! its value at the median of its peers' values, and follows the wall clocks only by a bounded slew. The type here reads
//! no clock, so the simulator runs it too. See `journal/pool-time.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The interval between a server's rounds of clock samples.
pub const CLOCK_ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// The count of peers in one round. With the local clock, their median tolerates two wrong ones.
pub const CLOCK_PEER_COUNT: usize = 4;
/// The fewest peers whose median with the local clock tolerates a wrong one.
pub const CLOCK_PEER_COUNT_MIN: usize = 2;
/// How far one round moves the pool time towards the wall clocks: 0.1%, twice the largest drift that NTP corrects.
const SLEW_PER_ROUND_MAX: Duration = Duration::from_millis(2);
/// A peer agrees with a local time that is this close to its own. It exceeds the slew, so that a median permits that.
const AGREEMENT_TOLERANCE: Duration = Duration::from_millis(10);
/// The time stops this long after the last round, which bounds the effect of a step of the monotonic clock.
const HOLDOVER_MAX: Duration = Duration::from_secs(30);
/// An older sample is dropped, because the monotonic clock may have stepped since.
const SAMPLE_AGE_MAX: Duration = Duration::from_secs(10);
/// The start of 2100. Neither wall clocks nor stored state set the pool time past it, because generations end in 2106.
const START_TIME_MAX: Duration = Duration::from_secs(4_102_444_800);

/// A server's own clocks at one moment.
#[derive(Clone, Copy, Debug)]
pub struct LocalTime {
    /// Time since an arbitrary origin.
    pub monotonic: Duration,
    /// Time since 1970. It can be wrong by any amount.
    pub wall: Duration,
}

/// What a server tells a peer about its clocks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    /// Its own wall clock.
    pub wall_time: Duration,
    /// Its median of the servers' wall clocks, once it has one.
    pub median_wall_time: Option<Duration>,
    /// Its pool time, once it has one.
    pub pool_time: Option<Duration>,
    /// Whether a recent round has confirmed `pool_time`.
    pub is_confirmed: bool,
}

/// A peer's reading, taken between two values of the local monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct ClockSample {
    /// The peer's answer.
    pub reading: ClockReading,
    /// When the request was sent.
    pub request_time: Duration,
    /// When the answer arrived.
    pub reply_time: Duration,
}

impl ClockSample {
    /// Returns the value closest to `local_time` that a clock which read `peer_time` in this sample can have at the
    /// monotonic time `now`. A delayed answer therefore never moves a clock that is right.
    fn estimate_time(&self, peer_time: Duration, local_time: Duration, now: Duration) -> Option<Duration> {
        let [age_min, age_max] = [self.reply_time, self.request_time].map(|time| now.saturating_sub(time));
        let estimate = local_time.max(peer_time.saturating_add(age_min)).min(peer_time.saturating_add(age_max));
        let is_agreement = estimate.abs_diff(local_time) <= AGREEMENT_TOLERANCE;
        (age_max <= SAMPLE_AGE_MAX).then_some(if is_agreement { local_time } else { estimate })
    }
}

/// The result of a round.
#[derive(Clone, Copy, Debug)]
struct Reference {
    monotonic: Duration,
    pool_time: Duration,
    wall_time: Duration,
}

/// One server's value of the pool time.
#[derive(Clone, Debug, Default)]
pub struct PoolClock {
    /// `None` until the clock has started.
    reference: Option<Reference>,
    /// A time that stored state proves the pool to have reached.
    floor: Duration,
}

impl PoolClock {
    /// Returns whether the clock has a time.
    pub fn is_started(&self) -> bool {
        self.reference.is_some()
    }

    /// Returns the pool time, which counts from 1970. Before the start it is the floor.
    pub fn get_time(&self, monotonic: Duration) -> Duration {
        self.extrapolate_reference(monotonic, HOLDOVER_MAX).map_or(self.floor, |current| current.pool_time)
    }

    /// Returns the median of the servers' wall clocks. Unlike the pool time, it follows a step of most of them.
    pub fn get_wall_time(&self, monotonic: Duration) -> Option<Duration> {
        self.extrapolate_reference(monotonic, HOLDOVER_MAX).map(|current| current.wall_time)
    }

    /// Like [`Self::get_wall_time`], but continues while no majority answers. For diagnostics only.
    pub fn estimate_wall_time(&self, monotonic: Duration) -> Option<Duration> {
        self.extrapolate_reference(monotonic, Duration::MAX).map(|current| current.wall_time)
    }

    /// Returns the highest value passed to [`Self::raise_floor`].
    pub fn get_floor(&self) -> Duration {
        self.floor
    }

    /// Returns the answer to a peer's request for a sample.
    pub fn get_reading(&self, now: LocalTime) -> ClockReading {
        let pool_time = self.extrapolate_reference(now.monotonic, Duration::MAX).map(|current| current.pool_time);
        ClockReading {
            wall_time: now.wall,
            median_wall_time: self.estimate_wall_time(now.monotonic),
            pool_time,
            is_confirmed: pool_time == Some(self.get_time(now.monotonic)),
        }
    }

    /// Makes the pool time continue from at least `floor`. Returns whether the floor has risen.
    pub fn raise_floor(&mut self, monotonic: Duration, floor: Duration) -> bool {
        if floor <= self.floor || floor > START_TIME_MAX {
            return false;
        }
        let step = floor.saturating_sub(self.get_time(monotonic));
        self.reference.iter_mut().for_each(|reference| reference.pool_time += step);
        self.floor = floor;
        true
    }

    /// Starts at the time of the peers, preferring confirmed times. Returns whether any peer had a time.
    pub fn start_from_peers(&mut self, now: LocalTime, samples: &[ClockSample]) -> bool {
        let is_any_confirmed = samples.iter().any(|sample| sample.reading.is_confirmed);
        let preferred = samples.iter().filter(|sample| sample.reading.is_confirmed == is_any_confirmed);
        let times =
            preferred.filter_map(|sample| sample.estimate_time(sample.reading.pool_time?, now.wall, now.monotonic));
        let Some(pool_time) = find_lower_median(times.collect()) else { return false };
        let medians = samples
            .iter()
            .filter_map(|sample| sample.estimate_time(sample.reading.median_wall_time?, now.wall, now.monotonic));
        let peer_wall_time = find_lower_median(medians.collect());
        let wall_time = compute_wall_time(now, samples, peer_wall_time).or(peer_wall_time);
        self.set_reference(now.monotonic, pool_time, wall_time.unwrap_or(pool_time));
        true
    }

    /// Starts at the median of the wall clocks. Returns whether there were enough samples.
    pub fn start_from_wall_clocks(&mut self, now: LocalTime, samples: &[ClockSample]) -> bool {
        let Some(wall_time) = compute_wall_time(now, samples, None) else { return false };
        let pool_time = if wall_time <= START_TIME_MAX { wall_time } else { Duration::ZERO };
        self.set_reference(now.monotonic, pool_time, wall_time);
        true
    }

    /// Corrects a started clock. Returns whether there were enough samples.
    pub fn apply_round(&mut self, now: LocalTime, samples: &[ClockSample]) -> bool {
        let wall_time = compute_wall_time(now, samples, self.get_wall_time(now.monotonic));
        let Some((own_time, wall_time)) = self.get_reading(now).pool_time.zip(wall_time) else {
            return false;
        };
        let slewed_time =
            wall_time.clamp(own_time.saturating_sub(SLEW_PER_ROUND_MAX), own_time.saturating_add(SLEW_PER_ROUND_MAX));
        let pool_time =
            list_times(slewed_time, now.monotonic, samples, |reading| reading.pool_time).and_then(find_lower_median);
        pool_time.inspect(|&pool_time| self.set_reference(now.monotonic, pool_time, wall_time)).is_some()
    }

    fn set_reference(&mut self, monotonic: Duration, pool_time: Duration, wall_time: Duration) {
        self.reference = Some(Reference { monotonic, pool_time: pool_time.max(self.floor), wall_time });
    }

    fn extrapolate_reference(&self, monotonic: Duration, elapsed_max: Duration) -> Option<Reference> {
        let reference = self.reference?;
        let elapsed = monotonic.saturating_sub(reference.monotonic).min(elapsed_max);
        let [pool_time, wall_time] =
            [reference.pool_time, reference.wall_time].map(|time| time.saturating_add(elapsed));
        Some(Reference { monotonic, pool_time, wall_time })
    }
}

/// Returns the median of the wall clocks. If they are so few that two wrong ones could determine it, returns the value
/// closest to `previous` that all but two of them permit.
fn compute_wall_time(now: LocalTime, samples: &[ClockSample], previous: Option<Duration>) -> Option<Duration> {
    let mut times = list_times(now.wall, now.monotonic, samples, |reading| Some(reading.wall_time))?;
    times.sort_unstable();
    match (previous, times.as_slice()) {
        (Some(previous), &[earliest, _, latest] | &[_, earliest, latest, _]) => Some(previous.clamp(earliest, latest)),
        _ => find_lower_median(times),
    }
}

/// Returns `local_time` and the peers' times, or `None` if one wrong clock could determine their median.
fn list_times(
    local_time: Duration,
    monotonic: Duration,
    samples: &[ClockSample],
    select_time: impl Fn(&ClockReading) -> Option<Duration>,
) -> Option<Vec<Duration>> {
    let estimate_time =
        |sample: &ClockSample| sample.estimate_time(select_time(&sample.reading)?, local_time, monotonic);
    let times: Vec<_> = samples.iter().filter_map(estimate_time).chain([local_time]).collect();
    (times.len() > CLOCK_PEER_COUNT_MIN).then_some(times)
}

/// The lower of two middle values is the safer one: epochs cannot return from a time that is too high.
fn find_lower_median(mut times: Vec<Duration>) -> Option<Duration> {
    times.sort_unstable();
    times.get(times.len().checked_sub(1)? / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::from_secs(1_800_000_000);
    const DECADE: Duration = Duration::from_secs(10 * 365 * 86_400);
    const SECOND: Duration = Duration::from_secs(1);

    /// Five servers that sample each other without delay. The first one starts the pool time.
    struct Servers(Vec<(PoolClock, LocalTime)>);

    impl Servers {
        fn start(wall_times: [Duration; 5]) -> Self {
            let make_server = |wall| (PoolClock::default(), LocalTime { monotonic: Duration::ZERO, wall });
            let mut servers = Self(wall_times.map(make_server).to_vec());
            servers.update_clock(0, PoolClock::start_from_wall_clocks);
            (1..5).for_each(|index| servers.update_clock(index, PoolClock::start_from_peers));
            servers
        }

        fn collect_samples(&self, index: usize) -> Vec<ClockSample> {
            let time = self.0[index].1.monotonic;
            let peers = self.0.iter().enumerate().filter(|(peer, _)| *peer != index);
            let readings = peers.map(|(_, (clock, now))| clock.get_reading(*now));
            readings.map(|reading| ClockSample { reading, request_time: time, reply_time: time }).collect()
        }

        fn update_clock(&mut self, index: usize, update: fn(&mut PoolClock, LocalTime, &[ClockSample]) -> bool) {
            let samples = self.collect_samples(index);
            let (clock, now) = &mut self.0[index];
            assert!(update(clock, *now, &samples));
        }

        fn run_rounds(&mut self, round_count: u32) {
            for _ in 0..round_count {
                for (_, now) in &mut self.0 {
                    now.monotonic += CLOCK_ROUND_INTERVAL;
                    now.wall += CLOCK_ROUND_INTERVAL;
                }
                (0..5).for_each(|index| self.update_clock(index, PoolClock::apply_round));
            }
        }

        #[track_caller]
        fn assert_times(&self, expected: Duration, tolerance: Duration) {
            for (clock, now) in &self.0 {
                let actual = clock.get_time(now.monotonic);
                assert!(actual.abs_diff(expected) <= tolerance, "actual={actual:?} expected={expected:?}");
            }
        }
    }

    #[test]
    fn two_wrong_wall_clocks_have_no_effect() {
        for wrong in [Duration::ZERO, START + 3 * DECADE, Duration::MAX / 2] {
            let mut servers = Servers::start([wrong, wrong, START, START, START]);
            servers.run_rounds(10);
            servers.assert_times(START + 20 * SECOND, Duration::ZERO);
            assert_eq!(servers.0[0].0.get_wall_time(20 * SECOND), Some(START + 20 * SECOND));
        }
    }

    #[test]
    fn two_wrong_wall_clocks_among_three_or_four_samples_have_no_effect() {
        for (wrong, sample_count) in [(START + DECADE, 2), (START - DECADE, 2), (START - DECADE, 3)] {
            let servers = Servers::start([wrong, wrong, START, START, START]);
            let (mut clock, now, samples) = (PoolClock::default(), servers.0[0].1, servers.collect_samples(0));
            for update_clock in [PoolClock::start_from_peers, PoolClock::apply_round] {
                assert!(update_clock(&mut clock, now, &samples[..sample_count]));
                assert_eq!(clock.get_wall_time(now.monotonic), Some(START));
            }
        }
    }

    #[test]
    fn a_step_of_all_wall_clocks_is_followed_only_by_slew() {
        let mut servers = Servers::start([START; 5]);
        servers.0.iter_mut().for_each(|(_, now)| now.wall += DECADE);
        servers.run_rounds(500);
        servers.assert_times(START + 1000 * SECOND, SECOND);
        servers.0.iter_mut().for_each(|(_, now)| now.wall -= DECADE);
        servers.run_rounds(500);
        servers.assert_times(START + 2000 * SECOND, Duration::ZERO);
    }

    #[test]
    fn a_step_of_one_monotonic_clock_is_bounded_and_then_corrected() {
        let mut servers = Servers::start([START; 5]);
        servers.0[4].1.monotonic += DECADE;
        servers.assert_times(START, HOLDOVER_MAX);
        servers.run_rounds(1);
        servers.assert_times(START + CLOCK_ROUND_INTERVAL, Duration::ZERO);
    }

    #[test]
    fn the_time_advances_from_a_floor_that_is_decades_ahead() {
        let mut servers = Servers::start([START; 5]);
        for (clock, now) in &mut servers.0 {
            assert!(!clock.raise_floor(now.monotonic, START + 10 * DECADE));
            assert!(clock.raise_floor(now.monotonic, START + 3 * DECADE));
        }
        servers.run_rounds(500);
        servers.assert_times(START + 3 * DECADE + 1000 * SECOND, SECOND);
    }

    #[test]
    fn delayed_old_or_too_few_samples_do_not_move_the_time() {
        let servers = Servers::start([START; 5]);
        let (mut clock, mut samples) = (servers.0[0].0.clone(), servers.collect_samples(0));
        samples.iter_mut().for_each(|sample| sample.reply_time += 5 * SECOND);
        let now = LocalTime { monotonic: 5 * SECOND, wall: START + 5 * SECOND };
        assert!(!clock.apply_round(now, &samples[..1]));
        assert!(!clock.apply_round(LocalTime { monotonic: DECADE, ..now }, &samples));
        assert!(clock.apply_round(now, &samples));
        assert_eq!(clock.get_time(now.monotonic), now.wall);
    }

    #[test]
    fn estimated_wall_time_continues_past_the_holdover() {
        let (clock, now) = Servers::start([START; 5]).0.remove(0);
        let later = now.monotonic + HOLDOVER_MAX * 4;
        assert_eq!(clock.get_wall_time(later), Some(START + HOLDOVER_MAX));
        assert_eq!(clock.estimate_wall_time(later), Some(START + HOLDOVER_MAX * 4));
    }
}
