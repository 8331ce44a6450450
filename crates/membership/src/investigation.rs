//! The test that a server makes before it reports a peer whose ping was late.

use std::time::Duration;

use epochstore_protocol::{PoolMap, ServerId};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::lateness::LATE_ROUND_TRIP_MIN;
use crate::probes::PingTimer;
use crate::{ANSWER_DELAY_MAX, DelayTable, FailureKind, ProbeContext, ProbeStep, SUSPECT_PROBE_INDEX};

/// The count of servers that relay indirect pings.
const RELAY_COUNT: usize = 3;
/// Indirect pings accompany one in this many direct ones.
const PING_COUNT_PER_RELAY_ROUND: usize = 3;
/// They start after one in this many parts of the timeout, within which a suspect with a known delay answers.
const INDIRECT_START_DIVISOR: u32 = 3;
/// With fewer answers from the relays themselves, it is this server that is cut off, and it reports nobody. With fewer
/// answers through them, the suspect may be slow instead of `Unreachable`.
const RELAY_ANSWER_COUNT_MIN: u32 = 4;
const LATE_REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// The probes of the suspect through the relays, and of the relays themselves.
const INDIRECT_PROBE_INDEX: usize = 1;
const CONTROL_PROBE_INDEX: usize = 2;

/// Pings one suspect directly and through relays, until it answers or its response timeout ends.
pub struct Investigation {
    own_server: ServerId,
    suspect: ServerId,
    relays: Vec<ServerId>,
    start_time: Duration,
    prior_unresponsive_time: Duration,
    timer: PingTimer,
    control_ping_count: u32,
    /// The server that causes the delay: this one, if the relays are late too.
    late_server: ServerId,
    /// When indirect answers extended the investigation, by `timer`.
    extension_start: Option<Duration>,
    is_late_report_due: bool,
    /// The unresponsive time at which the next such report is due.
    late_report_time: Duration,
}

impl Investigation {
    /// `suspect` has already left a ping unanswered for `prior_unresponsive_time`.
    pub fn new(
        now: Duration,
        map: &PoolMap,
        own_server: ServerId,
        suspect: ServerId,
        prior_unresponsive_time: Duration,
        rng: &mut impl Rng,
    ) -> Self {
        let reachable = map.iter_servers().filter(|(_, entry)| entry.is_reachable()).map(|(server, _)| server);
        let mut relays = Vec::from_iter(reachable.filter(|server| ![own_server, suspect].contains(server)));
        if relays.iter().filter(|&&relay| !map.is_slow(relay)).count() >= RELAY_COUNT {
            relays.retain(|&relay| !map.is_slow(relay));
        }
        Self {
            own_server,
            suspect,
            relays: relays.into_iter().choose_multiple(rng, RELAY_COUNT),
            start_time: now,
            prior_unresponsive_time,
            timer: PingTimer::default(),
            control_ping_count: 0,
            late_server: suspect,
            extension_start: None,
            is_late_report_due: false,
            late_report_time: LATE_ROUND_TRIP_MIN,
        }
    }

    /// Returns whether to report the suspect as `Late` now. Call it after each step.
    pub fn take_late_report(&mut self) -> bool {
        std::mem::take(&mut self.is_late_report_due)
    }

    /// Ends with the failure to report, if any.
    pub fn poll_step(&mut self, context: &mut ProbeContext) -> ProbeStep<Option<FailureKind>> {
        self.timer.end_wait(context);
        let (elapsed, suspect) = (self.timer.elapsed, self.suspect);
        let [indirect_count, control_count] =
            [INDIRECT_PROBE_INDEX, CONTROL_PROBE_INDEX].map(|index| context.get_acknowledgment_count(index));
        self.late_server = if 2 * control_count < self.control_ping_count { self.own_server } else { suspect };
        let unresponsive_time = self.prior_unresponsive_time + elapsed;
        if unresponsive_time >= self.late_report_time && self.late_server == suspect && control_count > 0 {
            (self.is_late_report_due, self.late_report_time) = (true, unresponsive_time + LATE_REPORT_INTERVAL);
        }
        if context.get_acknowledgment_count(SUSPECT_PROBE_INDEX) > 0 {
            self.record_delay(context.now, context.delays, unresponsive_time);
            return ProbeStep::Done(None);
        }
        let timeout = context.delays.get_response_timeout(context.now, Some(suspect));
        let first_deadline = timeout.saturating_sub(self.prior_unresponsive_time);
        // The server is alive, and the direct path may only be congested.
        if elapsed >= first_deadline && indirect_count > 0 {
            self.extension_start.get_or_insert(elapsed);
        }
        let deadline = self.extension_start.map_or(first_deadline, |start| start + timeout * 3 / 2);
        if elapsed >= deadline {
            return ProbeStep::Done(match indirect_count {
                0 => (self.relays.is_empty() || control_count >= RELAY_ANSWER_COUNT_MIN).then_some(FailureKind::Silent),
                _ => (indirect_count >= RELAY_ANSWER_COUNT_MIN).then_some(FailureKind::Unreachable),
            });
        }
        if let Some(round_index) = self.timer.take_due_round(context, suspect) {
            context.send_ping(SUSPECT_PROBE_INDEX, suspect, None);
            if (round_index + 1).is_multiple_of(PING_COUNT_PER_RELAY_ROUND) {
                for &relay in &self.relays {
                    if unresponsive_time >= timeout / INDIRECT_START_DIVISOR {
                        context.send_ping(INDIRECT_PROBE_INDEX, suspect, Some(relay));
                    }
                    context.send_ping(CONTROL_PROBE_INDEX, relay, None);
                    self.control_ping_count += 1;
                }
            }
        }
        self.timer.begin_wait(context.now, deadline)
    }

    /// Records the suspect's first answer if it arrives after the end, because a delay above the timeout would otherwise
    /// never be measured. The caller omits an answer from an excluded server, which is the end of a pause.
    pub fn record_late_answer(&self, now: Duration, delays: &mut DelayTable) {
        let delay = now.saturating_sub(self.start_time);
        if delay <= ANSWER_DELAY_MAX {
            self.record_delay(now, delays, delay);
        }
    }

    fn record_delay(&self, now: Duration, delays: &mut DelayTable, delay: Duration) {
        delays.record_answer(now, self.own_server, self.late_server, delay);
        if self.late_server == self.own_server {
            delays.record_own_delay(now, delay);
        }
    }
}
