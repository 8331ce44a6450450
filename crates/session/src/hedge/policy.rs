//! Decides when a read hedges beyond its budget, because its sources have time for it. No I/O and no clock.
//!
//! A holder's backlog is the price of its bytes. A hedge fetches several bytes from its sources for each byte that it spares
//! the late holder, so it pays once that holder's backlog is as many times theirs. The reads that are cheapest to decode
//! leave first, and the holder serves the others. All ranks of a job see the same prices, and act before their hedges raise
//! any. So the caller must bound these hedges too.

use std::cmp::Reverse;
use std::time::Duration;

use epochstore_protocol::timeouts::REPORT_TIMEOUT;
use epochstore_protocol::{MEMBER_COUNT_MAX, StripeShape};
use epochstore_transport::ReadBacklog;
use smallvec::SmallVec;

/// A hedge must save this many hedge delays, and the wait so far divided by the divisor.
const GAIN_DELAY_FACTOR: u32 = 10;
const WAIT_DIVISOR: u32 = 4;
/// The backlogs of equal servers differ by less than this factor.
const PRICE_FACTOR_MIN: u32 = 2;
/// A latency includes delays that no hedge lengthens, so it is compared with a factor within these bounds.
const LATENCY_FACTOR_MIN: u32 = 3;
const LATENCY_FACTOR_MAX: u32 = 8;
/// See [`Holder::estimate_price`].
const REFILL_DURATION_MAX: Duration = Duration::from_secs(2);
/// Fewer holders than this say too little about the pool.
const SAMPLE_COUNT_MIN: usize = 3;
/// Exceeds the interval of a holder's progress reports. A holder that sends them may wait for the reader's own link, which a
/// hedge would load further.
const SILENCE_DURATION_MIN: Duration = Duration::from_secs(3);
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// What a read knows of the holder of one fragment that it has not bypassed.
#[derive(Clone, Copy)]
pub(super) struct Holder {
    pub index: u8,
    pub state: HolderState,
    pub backlog: ReadBacklog,
}

impl Holder {
    /// Other readers may have refilled the queue, so the backlog is assumed to drain only after a while.
    fn estimate_price(&self) -> Duration {
        let ReadBacklog { reported, age } = self.backlog;
        reported.saturating_sub(age.saturating_sub(reported.min(REFILL_DURATION_MAX)))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum HolderState {
    Pending,
    Answered,
    Unused,
}

/// The session's latest request that only measures a possible source.
#[derive(Clone, Copy)]
pub(super) struct ProbeState {
    /// The time since it was sent.
    pub age: Duration,
    /// The longer of its latency and its holder's backlog, once it is answered.
    pub price: Option<Duration>,
}

pub(super) struct WaitingRead {
    pub holders: SmallVec<[Holder; MEMBER_COUNT_MAX]>,
    /// How many more holders it can bypass.
    pub spare_count: usize,
    /// See [`estimate_amplification`].
    pub amplification: u32,
    /// The times from its start to now, and to its last reply or bypass.
    pub wait_duration: Duration,
    pub progress_duration: Duration,
    pub probe: Option<ProbeState>,
    /// The longest time for which a pending holder has sent nothing.
    pub silence_duration: Duration,
}

#[derive(Debug, PartialEq)]
pub(super) enum Action {
    /// Has a bit for each fragment index.
    Hedge(u32),
    SendProbe,
    /// Until a reply or a report, or for at most this long.
    Wait(Duration),
}

/// Returns the bytes that decoding fetches for each decoded byte: a parity, and what the read omits of the other fragments.
pub(super) fn estimate_amplification(shape: StripeShape, required_bytes: u32) -> u32 {
    let omitted_bytes = u64::from(shape.payload_bytes.saturating_sub(required_bytes));
    1 + (u64::from(shape.data_count - 1) * omitted_bytes / u64::from(shape.payload_bytes.max(1))) as u32
}

impl WaitingRead {
    /// `try_admit_decoding` returns zero if it admits a hedge of those backlogged indexes, and otherwise the time until it may.
    pub fn choose_action(&self, hedge_delay: Duration, try_admit_decoding: impl FnOnce(u32) -> Duration) -> Action {
        let (gain_min, mut admission_delay) = (hedge_delay.saturating_mul(GAIN_DELAY_FACTOR), Duration::MAX);
        if self.wait_duration >= hedge_delay
            && let Some(indexes) = self.find_backlogged_indexes(gain_min)
        {
            admission_delay = try_admit_decoding(indexes);
            if admission_delay.is_zero() {
                return Action::Hedge(indexes);
            }
        }
        match self.check_lateness(gain_min) {
            Action::Hedge(_) | Action::SendProbe if self.silence_duration < SILENCE_DURATION_MIN => {
                Action::Wait(SILENCE_CHECK_INTERVAL.min(admission_delay))
            }
            Action::Wait(duration) => Action::Wait(duration.min(admission_delay)),
            action => action,
        }
    }

    fn iter_pending(&self) -> impl Iterator<Item = &Holder> + Clone {
        self.holders.iter().filter(|holder| holder.state == HolderState::Pending)
    }

    /// Returns as many of the longest backlogs as are worth a hedge.
    fn find_backlogged_indexes(&self, gain_min: Duration) -> Option<u32> {
        // A backlog that is short against the wait so far is the ordinary end of a job.
        let gain_min = gain_min.max(self.wait_duration / WAIT_DIVISOR);
        let backlogs = self.iter_pending().map(|holder| (Reverse(holder.backlog.get_remainder()), holder.index));
        let mut candidates = SmallVec::<[_; 4]>::from_iter(backlogs.filter(|(backlog, _)| backlog.0 > gain_min));
        candidates.sort_unstable();
        (1..=candidates.len().min(self.spare_count)).rev().find_map(|count| {
            let indexes = collect_indexes(candidates[..count].iter().map(|&(_, index)| index));
            let cost = self.compute_source_price(indexes)? * self.amplification.max(PRICE_FACTOR_MIN);
            (candidates[count - 1].0.0 > cost + gain_min).then_some(indexes)
        })
    }

    /// Returns the mean price outside `excluded_indexes`, unless too few are known.
    fn compute_source_price(&self, excluded_indexes: u32) -> Option<Duration> {
        let sources = self.holders.iter().filter(|holder| excluded_indexes & 1 << holder.index == 0);
        let prices = sources.filter_map(|holder| match (holder.state, holder.estimate_price()) {
            // Its report may be on the way.
            (HolderState::Pending, Duration::ZERO) => Some(self.wait_duration.max(REFILL_DURATION_MAX)),
            (HolderState::Unused, Duration::ZERO) => None,
            (_, price) => Some(price),
        });
        let count = prices.clone().count();
        (count >= SAMPLE_COUNT_MIN).then(|| prices.sum::<Duration>() / count as u32)
    }

    /// Handles the last holders if their delay is in no report, as that of a paused process or a starved machine.
    fn check_lateness(&self, gain_min: Duration) -> Action {
        let (pending, factor) = (self.iter_pending(), self.amplification.clamp(LATENCY_FACTOR_MIN, LATENCY_FACTOR_MAX));
        let indexes = collect_indexes(pending.clone().map(|holder| holder.index));
        if !(1..=self.spare_count).contains(&pending.clone().count()) {
            return Action::Wait(Duration::MAX);
        }
        let source_price = self.compute_source_price(indexes);
        let reported_duration = pending.map(Holder::estimate_price).min().unwrap_or_default();
        if source_price.is_some() && !reported_duration.is_zero() {
            return Action::Wait(reported_duration);
        }
        let gap = self.wait_duration.saturating_sub(self.progress_duration);
        let gap_min = (gain_min / 2).max(self.progress_duration * factor / LATENCY_FACTOR_MAX);
        // No queue explains a longer silence, as of a connection that still backs off after the congestion has ended.
        let delay = gap_min.saturating_sub(gap).min(REPORT_TIMEOUT.saturating_sub(self.silence_duration));
        if !delay.is_zero() {
            return Action::Wait(delay);
        }
        // The intervals grow, so a read's probes add up to a few of its requests.
        let probe = self.probe.filter(|probe| probe.age < gap.max(gain_min) / 2 + probe.price.unwrap_or(gap / 4));
        let Some(price) = source_price.or(probe.and_then(|probe| probe.price)) else {
            return if probe.is_some() { Action::Wait(gap / 2) } else { Action::SendProbe };
        };
        match gain_min.max(price * factor).saturating_sub(self.wait_duration) {
            Duration::ZERO => Action::Hedge(indexes),
            duration => Action::Wait(duration.min(gap)),
        }
    }
}

fn collect_indexes(indexes: impl Iterator<Item = u8>) -> u32 {
    indexes.fold(0, |mask, index| mask | 1 << index)
}

#[cfg(test)]
mod tests {
    use super::HolderState::{Answered, Pending};
    use super::*;

    const HEDGE_DELAY: Duration = Duration::from_millis(50);

    /// Returns a read with holders of these states and backlogs. All times are in seconds.
    fn create_read(holders: &[(HolderState, f64)], amplification: u32, progress: f64, wait: f64) -> WaitingRead {
        let create_holder = |(&(state, seconds), index)| Holder {
            index,
            state,
            backlog: ReadBacklog { reported: Duration::from_secs_f64(seconds), age: Duration::ZERO },
        };
        WaitingRead {
            holders: holders.iter().zip(0..).map(create_holder).collect(),
            spare_count: 2,
            amplification,
            wait_duration: Duration::from_secs_f64(wait),
            progress_duration: Duration::from_secs_f64(progress),
            probe: None,
            silence_duration: SILENCE_DURATION_MIN,
        }
    }

    /// Returns the hedged indexes of a read of 16 holders, of which the first ones are pending with `backlogs`.
    fn choose_indexes(
        backlogs: &[f64],
        others: (HolderState, f64),
        amplification: u32,
        progress: f64,
        wait: f64,
    ) -> u32 {
        let holders = backlogs.iter().map(|&backlog| (Pending, backlog)).chain(std::iter::repeat(others)).take(16);
        match create_read(&Vec::from_iter(holders), amplification, progress, wait)
            .choose_action(HEDGE_DELAY, |_| Duration::ZERO)
        {
            Action::Hedge(indexes) => indexes,
            _ => 0,
        }
    }

    #[test]
    fn a_late_holder_that_is_not_silent_gets_no_hedge() {
        let holders = Vec::from_iter([(Pending, 0.0)].into_iter().chain([(Answered, 0.0); 15]));
        let mut read = create_read(&holders, 1, 0.1, 10.0);
        assert_eq!(read.choose_action(HEDGE_DELAY, |_| Duration::ZERO), Action::Hedge(1));
        read.silence_duration = Duration::ZERO;
        assert_eq!(read.choose_action(HEDGE_DELAY, |_| Duration::ZERO), Action::Wait(SILENCE_CHECK_INTERVAL));
    }

    #[test]
    fn a_backlog_is_hedged_once_it_exceeds_the_price_of_the_sources() {
        assert_eq!(choose_indexes(&[20.0], (Pending, 5.0), 1, 1.0, 1.0), 0b1, "a dense read");
        assert_eq!(choose_indexes(&[20.0], (Pending, 5.0), 12, 1.0, 1.0), 0, "a sparse read in a busy pool");
        assert_eq!(choose_indexes(&[20.0], (Answered, 1.0), 12, 1.0, 1.0), 0b1, "a sparse read in an idle pool");
        assert_eq!(choose_indexes(&[10.0, 30.0, 20.0], (Answered, 0.0), 4, 1.0, 1.0), 0b110, "too few parities");
    }

    #[test]
    fn a_saturated_pool_and_a_backlog_that_ends_soon_get_no_hedge() {
        assert_eq!(choose_indexes(&[30.0], (Answered, 20.0), 1, 1.0, 1.0), 0);
        assert_eq!(choose_indexes(&[3.0], (Pending, 0.0), 1, 0.0, 0.1), 0, "the others have not reported");
        assert_eq!(choose_indexes(&[2.0], (Answered, 0.0), 1, 1.0, 10.0), 0);
    }

    #[test]
    fn a_holder_without_a_report_is_hedged_after_a_gap_that_grows_with_the_cost() {
        assert_eq!([12.0, 14.0].map(|wait| choose_indexes(&[0.0], (Answered, 0.0), 1, 10.0, wait)), [0, 1]);
        assert_eq!([19.0, 21.0].map(|wait| choose_indexes(&[0.0], (Answered, 0.0), 16, 10.0, wait)), [0, 1]);
        assert_eq!(choose_indexes(&[0.0], (Answered, 5.0), 16, 10.0, 21.0), 0, "the sources are busy");
    }

    #[test]
    fn a_long_silence_needs_no_gap() {
        let holders = Vec::from_iter([(Pending, 0.0)].into_iter().chain([(Answered, 0.0); 15]));
        let read = WaitingRead { silence_duration: REPORT_TIMEOUT, ..create_read(&holders, 8, 30.0, 31.0) };
        assert_eq!(read.choose_action(HEDGE_DELAY, |_| Duration::ZERO), Action::Hedge(1));
    }

    #[test]
    fn a_backlog_is_not_hedged_before_its_admission() {
        let holders = Vec::from_iter([(Pending, 20.0)].into_iter().chain([(Answered, 0.0); 15]));
        let (read, delay) = (create_read(&holders, 8, 1.0, 1.0), Duration::from_millis(700));
        assert_eq!(read.choose_action(HEDGE_DELAY, |_| delay), Action::Wait(delay));
    }

    #[test]
    fn a_read_of_one_holder_needs_a_probe() {
        let choose_action = |price: Option<Option<u64>>| {
            let probe = price
                .map(|price| ProbeState { age: Duration::from_millis(300), price: price.map(Duration::from_millis) });
            WaitingRead { probe, ..create_read(&[(Pending, 0.0)], 16, 0.0, 1.0) }
                .choose_action(HEDGE_DELAY, |_| Duration::ZERO)
        };
        assert_eq!(choose_action(None), Action::SendProbe);
        assert!(matches!(
            [None, Some(200)].map(|price| choose_action(Some(price))),
            [Action::Wait(_), Action::Wait(_)]
        ));
        assert_eq!(choose_action(Some(Some(100))), Action::Hedge(1));
    }

    #[test]
    fn the_amplification_counts_the_omitted_bytes() {
        let shape = StripeShape { payload_bytes: 16_000, data_count: 16, parity_count: 2 };
        assert_eq!([17_000, 8000, 0].map(|byte_count| estimate_amplification(shape, byte_count)), [1, 8, 16]);
    }
}
