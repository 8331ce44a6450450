//! A model of a job whose stripes and log records need every server that the map has as up.

use std::time::Duration;

use epochstore_protocol::timeouts::RECONNECT_TIMEOUT;

use crate::pool::STEP;

const RETRANSMISSION_TIMEOUT_MIN: Duration = Duration::from_millis(200);
/// The last log records and the commit. They need the index replicas, which no writer can substitute.
const COMMIT_DURATION: Duration = Duration::from_millis(100);

/// The state of the faulty servers during one step.
#[derive(Clone, Copy)]
pub struct Sample {
    pub is_link_up: bool,
    pub is_any_member: bool,
}

/// Returns for each step for how long the job's connections to the faulty servers have been stalled. TCP doubles its
/// timeout with each lost retransmission, until the client replaces the connection.
pub fn compute_stalls(samples: &[Sample]) -> Vec<Duration> {
    let (mut stall, mut retry_delay, mut retry_time) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    let advance = |sample: &Sample| {
        if !sample.is_any_member || sample.is_link_up && stall >= retry_time {
            (stall, retry_delay, retry_time) = Default::default();
            return stall;
        }
        if stall >= retry_time {
            let next_delay = (2 * retry_delay).max(RETRANSMISSION_TIMEOUT_MIN);
            retry_delay = if retry_delay >= RECONNECT_TIMEOUT / 2 { RETRANSMISSION_TIMEOUT_MIN } else { next_delay };
            retry_time = stall + retry_delay;
        }
        stall += STEP;
        stall
    };
    samples.iter().map(advance).collect()
}

/// Returns the time of a checkpoint whose transfers need `work_duration`, or all of `stalls` if it does not end. With
/// `substitution_delay`, writers send a fragment that is that late to a substitute, at no cost.
pub fn compute_checkpoint_duration(
    stalls: &[Duration],
    work_duration: Duration,
    substitution_delay: Option<Duration>,
) -> Duration {
    let mut progress = Duration::ZERO;
    let step_count = stalls.iter().take_while(|&&stall| {
        let is_substituted = progress < work_duration && substitution_delay.is_some_and(|delay| stall > delay);
        progress += STEP * u32::from(stall.is_zero() || is_substituted);
        progress < work_duration + COMMIT_DURATION
    });
    STEP * step_count.count() as u32
}
