//! Finds out whether this server's link is flapping. See `journal/flapping-links.md`.
//!
//! Each server judges only itself. After a late probe it sends *rounds* of probes to peers in other fault domains. An
//! *outage* is a series of rounds without any answer. Overload is no outage: a paused peer answers late, and a paused
//! prober sends no rounds. Random loss is none either, because a round after a loss has several probes.

use std::collections::VecDeque;
use std::time::Duration;

use epochstore_protocol::{MapVersion, PoolMap, ServerEntry, ServerId};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::FailureUnits;

/// The count of peers, and of the probes in a round that follows a loss. Other rounds have one.
const PEER_COUNT: usize = 6;
/// Peers that leave a round incomplete are replaced after this long.
const PEER_LIFETIME: Duration = Duration::from_secs(2);
const ROUND_INTERVAL_MIN: Duration = Duration::from_millis(25);
const ROUND_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// Random loss and a long outage stretch the interval up to this factor, which bounds the traffic.
const SLOWDOWN_FACTOR_MAX: u32 = 10;
const LONG_OUTAGE_ROUND_COUNT: usize = 160;
const PENDING_ROUND_COUNT_MAX: usize = 256;
/// A probe is lost once the answer to a later one is this old.
const REORDERING_DELAY: Duration = Duration::from_millis(200);
/// This many consecutive rounds without an answer start an outage, and one complete round ends it.
const LOST_ROUND_COUNT_MIN: usize = 3;
/// After this many consecutive complete rounds, a round has one probe again.
const COMPLETE_ROUND_COUNT_MIN: usize = 2;
/// An outage costs its duration and TCP's least retransmission timeout, but at most the time that an exclusion takes.
const OUTAGE_COST_MIN: Duration = Duration::from_millis(200);
const OUTAGE_COST_MAX: Duration = Duration::from_secs(1);
/// A link is flapping if its outages within `WINDOW` cost this much, and `PEER_COST_FACTOR` times those of most peers.
const FLAPPING_COST_MIN: Duration = Duration::from_millis(1500);
const WINDOW: Duration = Duration::from_secs(30);
const PEER_COST_FACTOR: u32 = 3;
/// The time without an outage that a readmission needs: after one outage within `WINDOW`, and after several.
const PROBATION_PERIODS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(15)];
/// For how long a peer's outage makes this server measure its own link.
const COMPARISON_DURATION: Duration = Duration::from_secs(12);
/// The same for a lost round, which may be the end of a short outage.
const LOSS_ACTIVITY_DURATION: Duration = Duration::from_secs(3);
/// The least interval between reports: while the map has the server as reachable, and afterwards.
const REPORT_INTERVALS: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(1)];

const _: () = assert!(OUTAGE_COST_MAX.as_nanos() < FLAPPING_COST_MIN.as_nanos(), "one outage is not flapping");
const _: () = assert!(PROBATION_PERIODS[1].as_nanos() < WINDOW.as_nanos(), "probes continue during a probation");

/// A datagram between two monitors.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum OutageMessage {
    /// Asks for an `Answer`. If `has_outage`, the receiver measures its own link too.
    Probe { round_id: u64, index: u8, has_outage: bool },
    /// `cost` is that of the sender's own outages.
    Answer { round_id: u64, index: u8, cost: Duration },
}

/// What the owner of a monitor has to do.
#[derive(Debug)]
pub struct OutageOutput {
    /// The datagrams to send.
    pub messages: Vec<(ServerId, OutageMessage)>,
    /// Whether to tell the pool service that this server is flapping.
    pub is_report_due: bool,
    /// When to call [`OutageMonitor::poll_round`] again.
    pub interval: Duration,
}

struct Round {
    id: u64,
    send_time: Duration,
    /// The planned interval, which omits any time in which this process did not run.
    duration: Duration,
    probe_count: u32,
    /// One bit per probe.
    answers: u8,
    first_answer_time: Option<Duration>,
}

impl Round {
    /// One dead peer leaves a round complete.
    fn is_complete(&self) -> bool {
        self.answers.count_ones() * 4 >= self.probe_count * 3
    }
}

struct Outage {
    end_time: Duration,
    cost: Duration,
}

/// Consecutive lost rounds, up to the last evaluated one.
#[derive(Clone, Copy, Default)]
struct RoundSeries {
    lost_count: usize,
    /// The duration of the lost rounds that no outage includes yet.
    lost_duration: Duration,
}

/// The outages of one server's link.
#[derive(Default)]
pub struct OutageMonitor {
    /// The rounds whose probes may still be answered, oldest first.
    pending_rounds: VecDeque<Round>,
    last_round_id: u64,
    series: RoundSeries,
    /// Oldest first.
    outages: VecDeque<Outage>,
    is_outage_open: bool,
    /// A moving average of the fraction of rounds that have answers but are incomplete.
    partial_fraction: f64,
    round_trip: Duration,
    has_late_probe: bool,
    activity_deadline: Duration,
    peers: Vec<ServerId>,
    peer_choice: (MapVersion, Duration),
    /// The latest answers' costs, by the index of the peer.
    peer_costs: [Option<Duration>; PEER_COUNT],
    are_siblings_alerted: bool,
    report_time: Option<Duration>,
}

/// A slow peer may be late or lossy, and would keep the rounds running at their full size.
fn is_prompt(entry: &ServerEntry) -> bool {
    entry.is_reachable() && !entry.state.is_slow()
}

impl OutageMonitor {
    /// Notes that a probe of the failure detector is late. The owner then calls [`Self::poll_round`], unless it is due to.
    pub fn record_late_probe(&mut self) {
        self.has_late_probe = true;
    }

    /// Returns the reply to `message`. After a `Probe`, the owner acts as after [`Self::record_late_probe`].
    pub fn handle_message(&mut self, now: Duration, message: OutageMessage) -> Option<OutageMessage> {
        match message {
            OutageMessage::Probe { round_id, index, has_outage } => {
                if has_outage {
                    self.activity_deadline = self.activity_deadline.max(now + COMPARISON_DURATION);
                }
                Some(OutageMessage::Answer { round_id, index, cost: self.compute_cost(now) })
            }
            OutageMessage::Answer { round_id, index, cost } => {
                let peer_cost = self.peer_costs.get_mut(usize::from(index))?;
                let round = self.pending_rounds.iter_mut().find(|round| round.id == round_id)?;
                *peer_cost = Some(cost);
                round.answers |= 1 << index;
                if round.first_answer_time.is_none() {
                    round.first_answer_time = Some(now);
                    // One late answer before an outage must not make the rounds miss the next service.
                    self.round_trip = now.saturating_sub(round.send_time).min(2 * self.round_trip + ROUND_INTERVAL_MIN);
                }
                None
            }
        }
    }

    /// Starts the next round of `server`. Returns `None` if its link needs no measurement.
    pub fn poll_round(
        &mut self,
        now: Duration,
        map: &PoolMap,
        units: &FailureUnits,
        server: ServerId,
        rng: &mut impl Rng,
    ) -> Option<OutageOutput> {
        self.evaluate_rounds(now);
        let is_first_round = self.pending_rounds.is_empty();
        let has_recent_loss =
            self.pending_rounds.iter().rev().take(COMPLETE_ROUND_COUNT_MIN).any(|round| !round.is_complete());
        let is_needed = std::mem::take(&mut self.has_late_probe)
            || now < self.activity_deadline
            || !self.outages.is_empty()
            || has_recent_loss
            || self.pending_rounds.iter().any(|round| round.answers == 0);
        let (choice_version, choice_time) = self.peer_choice;
        if is_needed
            && (is_first_round || choice_version != map.version || has_recent_loss && choice_time + PEER_LIFETIME < now)
        {
            let candidates = map.iter_servers().filter(|(_, entry)| is_prompt(entry)).map(|(peer, _)| peer);
            self.replace_peers(units.choose_outside_peers(server, candidates, PEER_COUNT, rng), map, has_recent_loss);
            self.peer_choice = (map.version, now);
        }
        if !is_needed || self.peers.is_empty() {
            self.pending_rounds.clear();
            self.peers.clear();
            self.series = RoundSeries::default();
            return None;
        }
        let is_reachable = map.get_server(server).is_some_and(|entry| entry.is_reachable());
        let has_answer = self.pending_rounds.back().is_some_and(|round| round.answers != 0);
        // A short service may end before the next round, so an urgent report does not wait for an answer.
        let is_report_due = (is_reachable || has_answer)
            && self.is_flapping(now)
            && self.report_time.is_none_or(|time| time + REPORT_INTERVALS[usize::from(!is_reachable)] <= now);
        if is_report_due {
            self.report_time = Some(now);
        }
        let (interval, has_outage) = (self.compute_interval(), is_reachable && !self.outages.is_empty());
        let mut messages = self.begin_round(now, interval, has_recent_loss, has_outage);
        // Behind a common uplink, most probes of the siblings stay within their unit and are not late.
        if self.outages.is_empty() || has_outage && !self.are_siblings_alerted {
            self.are_siblings_alerted = has_outage;
            let siblings = if has_outage { units.list_siblings(map, server) } else { Vec::new() };
            let alert = OutageMessage::Probe { round_id: 0, index: 0, has_outage };
            messages.extend(siblings.into_iter().map(|sibling| (sibling, alert)));
        }
        Some(OutageOutput { messages, is_report_due, interval })
    }

    /// Returns whether the link has had no outage for so long that the server may ask for readmission.
    pub fn is_link_stable(&self, now: Duration) -> bool {
        !self.has_pending_outage() && !self.is_on_probation(now)
    }

    fn is_on_probation(&self, now: Duration) -> bool {
        let period = PROBATION_PERIODS[usize::from(self.outages.len() > 1)];
        self.outages.back().is_some_and(|outage| now < outage.end_time + period)
    }

    fn is_flapping(&self, now: Duration) -> bool {
        let cost = self.compute_cost(now);
        let better_peer_count =
            self.peer_costs.iter().flatten().filter(|&&peer| peer < cost / PEER_COST_FACTOR).count();
        cost >= FLAPPING_COST_MIN && self.is_on_probation(now) && 2 * better_peer_count > PEER_COUNT
    }

    fn compute_cost(&self, now: Duration) -> Duration {
        self.outages.iter().filter(|outage| now < outage.end_time + WINDOW).map(|outage| outage.cost).sum()
    }

    fn has_pending_outage(&self) -> bool {
        let mut lost_count = self.series.lost_count;
        self.pending_rounds.iter().any(|round| {
            lost_count = if round.answers == 0 { lost_count + 1 } else { 0 };
            lost_count >= LOST_ROUND_COUNT_MIN
        })
    }

    /// Keeps the reachable peers whose answers arrive, because they have been measuring their own links for comparison.
    fn replace_peers(&mut self, candidates: Vec<ServerId>, map: &PoolMap, has_recent_loss: bool) {
        let recent_answers = self.pending_rounds.iter().rev().take(PEER_COUNT).fold(0, |mask, it| mask | it.answers);
        let is_long_outage = self.count_lost_rounds() >= LONG_OUTAGE_ROUND_COUNT;
        let is_retained = |index: usize, peer: ServerId| {
            let is_answering = if recent_answers == 0 { !is_long_outage } else { recent_answers & 1 << index != 0 };
            map.get_server(peer).is_some_and(is_prompt) && (is_answering || !has_recent_loss)
        };
        let previous = std::mem::take(&mut self.peers);
        let mut replacements = candidates.iter().filter(|peer| !previous.contains(peer)).chain(&candidates).cycle();
        for index in 0..PEER_COUNT {
            let retained = previous.get(index).filter(|&&peer| is_retained(index, peer));
            self.peer_costs[index].take_if(|_| retained.is_none());
            self.peers.extend(retained.or_else(|| replacements.next()));
        }
    }

    fn count_lost_rounds(&self) -> usize {
        self.pending_rounds.iter().rev().take_while(|round| round.answers == 0).count()
    }

    fn compute_interval(&self) -> Duration {
        let is_long_outage = self.count_lost_rounds() >= LONG_OUTAGE_ROUND_COUNT;
        let fraction = if is_long_outage { 1.0 } else { self.partial_fraction };
        let interval = ROUND_INTERVAL_MIN.mul_f64(1.0 + fraction * fraction * f64::from(SLOWDOWN_FACTOR_MAX - 1));
        interval.max(self.round_trip * 3 / 2).min(ROUND_INTERVAL_MAX)
    }

    fn begin_round(
        &mut self,
        now: Duration,
        duration: Duration,
        is_full: bool,
        has_outage: bool,
    ) -> Vec<(ServerId, OutageMessage)> {
        assert!(self.pending_rounds.len() < PENDING_ROUND_COUNT_MAX && self.peers.len() <= PEER_COUNT);
        self.last_round_id += 1;
        let (round_id, first_index) = (self.last_round_id, self.last_round_id as usize % self.peers.len());
        let indexes = if is_full { 0..self.peers.len() } else { first_index..first_index + 1 };
        let probe_count = indexes.len() as u32;
        let round = Round { id: round_id, send_time: now, duration, probe_count, answers: 0, first_answer_time: None };
        self.pending_rounds.push_back(round);
        indexes
            .map(|index| (self.peers[index], OutageMessage::Probe { round_id, index: index as u8, has_outage }))
            .collect()
    }

    /// Evaluates the rounds that can get no more answers.
    fn evaluate_rounds(&mut self, now: Duration) {
        let is_settled = |round: &Round| round.first_answer_time.is_some_and(|time| time + REORDERING_DELAY <= now);
        let settled_count = self.pending_rounds.iter().rposition(is_settled).map_or(0, |index| index + 1);
        // The last rounds decide the size of the next one.
        let count = settled_count.min(self.pending_rounds.len().saturating_sub(COMPLETE_ROUND_COUNT_MIN));
        let excess_count = (self.pending_rounds.len() + 1).saturating_sub(PENDING_ROUND_COUNT_MAX);
        for round in Vec::from_iter(self.pending_rounds.drain(..count.max(excess_count))) {
            self.evaluate_round(&round);
        }
        while self.outages.pop_front_if(|outage| outage.end_time + WINDOW <= now).is_some() {}
    }

    fn evaluate_round(&mut self, round: &Round) {
        let (series, is_lost) = (self.series, round.answers == 0);
        self.partial_fraction += (f64::from(!is_lost && !round.is_complete()) - self.partial_fraction) / 16.0;
        if !is_lost {
            self.series = RoundSeries::default();
            // Random loss cannot cause a long outage, so any answer ends one.
            self.is_outage_open &=
                !round.is_complete() && self.outages.back().is_some_and(|outage| outage.cost < OUTAGE_COST_MAX);
            return;
        }
        self.activity_deadline = self.activity_deadline.max(round.send_time + LOSS_ACTIVITY_DURATION);
        let (lost_count, lost_duration) = (series.lost_count + 1, series.lost_duration + round.duration);
        self.series = RoundSeries { lost_count, lost_duration };
        if lost_count >= LOST_ROUND_COUNT_MIN {
            let is_continued = std::mem::replace(&mut self.is_outage_open, true);
            let cost = self.outages.pop_back_if(|_| is_continued).map_or(OUTAGE_COST_MIN, |outage| outage.cost);
            let cost = (cost + std::mem::take(&mut self.series.lost_duration)).min(OUTAGE_COST_MAX);
            self.outages.push_back(Outage { end_time: round.send_time + round.duration, cost });
        }
    }
}
