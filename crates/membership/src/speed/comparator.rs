//! Compares a server's measurements with those of its peers.
//!
//! Latency under load cannot tell a slow server from the busiest one of a healthy pool, where the whole queue collects
//! too. Capacity can: the rate at which a resource works while it has a backlog.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochstore_protocol::{ServerId, SlowCause, SlowEvidence};
use serde::{Deserialize, Serialize};

use super::ServerCounters;
use super::congestion::CongestionHistory;
use super::probe_batches::ProbeBatchTable;
use super::quartiles::compute_quartiles;
use super::rates::{DeviceHistory, LinkHistory, RATE_WINDOW, Rate};

const PEER_COUNT_MIN: usize = 3;
/// Only the newest summaries count, because the load of a checkpoint begins at once.
const PEER_COUNT_MAX: usize = 8;
const SUMMARY_LIFETIME: Duration = Duration::from_millis(600);

/// How long a suspicion must last if the peers agree closely with each other, and if they do not.
const SHORT_DURATION: Duration = Duration::from_millis(150);
const LOSS_DURATION: Duration = Duration::from_millis(250);
const LINK_DURATION: Duration = Duration::from_millis(400);
const DEVICE_DURATION: Duration = Duration::from_millis(1200);
/// The same for quantities that an overloaded host or network disturbs.
const LONG_DURATION: Duration = Duration::from_secs(4);
/// A rate is also observed until a peer would have transferred this much, so that it is no accident of a few transfers.
const OBSERVED_BYTES_MIN: f64 = (8 << 20) as f64;
/// A single stall does not make a device slow, unless its peers agree closely.
const PROGRESS_COUNT_MIN: u64 = 2;

/// A slow rate is below this percentage of the peers' lower quartile, or below the second if they agree closely.
const SLOW_RATE_PERCENTAGES: [u64; 2] = [50, 65];
/// Replaces the first for reads and replies. They come in bursts, in which caches and token buckets overstate a capacity.
const SLOW_READ_PERCENTAGE: u64 = 33;
/// A busy processor can hold a healthy link between this percentage and the second one for seconds.
const MARGINAL_RATE_PERCENTAGE: u64 = 55;
/// Peers agree closely if their lower quartile is at least this percentage of the upper one.
const AGREEMENT_PERCENTAGE: u64 = 80;
pub(super) const LOSS_PERCENTAGE_MIN: u64 = 6;
const LOSS_FACTOR: u64 = 4;
const LOSS_PROBE_COUNT_MIN: u64 = 48;
pub(super) const DELAY_MICROSECONDS_MIN: u64 = 50_000;
pub(super) const DELAY_SAMPLE_COUNT: usize = 12;
pub(super) const COMMIT_MICROSECONDS_MIN: u64 = 100_000;
/// The duration of a longer commit depends on its length, so its rate is compared instead.
const SMALL_COMMIT_BYTES_MAX: u64 = 1 << 20;
/// A slow delay or latency is this many times the peers' upper quartile.
const LATENCY_FACTOR: u64 = 10;

/// In the order of `Summary::list_rates`: two of the link, and two of a device.
pub(super) const RATE_CAUSES: [SlowCause; 4] =
    [SlowCause::ReceiveRate, SlowCause::SendRate, SlowCause::WriteRate, SlowCause::ReadRate];

/// What a server tells its peers about itself. Of several devices it describes the median one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    receive: Rate,
    send: Rate,
    write: Rate,
    read: Rate,
    commit_microseconds: Option<u64>,
    delay_microseconds: Option<u64>,
    loss_percentage: Option<u64>,
    file_system: u64,
    /// Whether one of its rates is far below those of its peers.
    has_low_rate: bool,
}

impl Summary {
    /// Returns whether the link or a device has a backlog.
    pub fn is_saturated(&self) -> bool {
        self.list_rates().iter().any(|rate| rate.is_saturated)
    }

    fn list_rates(&self) -> [Rate; 4] {
        [self.receive, self.send, self.write, self.read]
    }
}

/// A quantity, with the index of its device if it has one.
pub(super) type Subject = (Option<usize>, SlowCause);

/// A measurement that makes its subject slow if it lasts.
struct Suspicion {
    evidence: SlowEvidence,
    duration_min: Duration,
    progress_count_min: u64,
}

#[derive(Default)]
pub(super) struct PeerComparator {
    pub batches: ProbeBatchTable,
    pub summary: Summary,
    pub congestion: CongestionHistory,
    receive: LinkHistory,
    send: LinkHistory,
    devices: Vec<DeviceHistory>,
    delays: VecDeque<u64>,
    peers: BTreeMap<ServerId, (Duration, Summary)>,
    /// The fraction of its duration that each current suspicion has lasted, and the device's `progress_count` before it.
    suspicions: BTreeMap<Subject, (f64, u64)>,
}

impl PeerComparator {
    pub fn record_summary(&mut self, now: Duration, peer: ServerId, summary: Summary) {
        self.peers.insert(peer, (now, summary));
        let oldest = self.peers.iter().min_by_key(|(_, (time, _))| *time).map(|(peer, _)| *peer);
        oldest.filter(|_| self.peers.len() > PEER_COUNT_MAX).map(|peer| self.peers.remove(&peer));
    }

    /// `timer_delay` is how late this sample is taken, or `None` on an idle server.
    pub fn add_sample(&mut self, now: Duration, counters: &ServerCounters, timer_delay: Option<Duration>) {
        self.batches.expire_batches(now);
        self.peers.retain(|_, (time, _)| *time + SUMMARY_LIFETIME + timer_delay.unwrap_or_default() > now);
        self.receive.add_sample(now, counters.received);
        self.send.add_sample(now, counters.sent);
        self.devices.resize_with(counters.devices.len(), DeviceHistory::default);
        self.devices.iter_mut().zip(&counters.devices).for_each(|(device, counters)| device.add_sample(now, *counters));
        // A busy server's own queue is no fault.
        let is_saturated = self.receive.transfers.rate.is_saturated || self.send.transfers.rate.is_saturated;
        let round_trip = if is_saturated { Duration::ZERO } else { self.batches.compute_round_trips()[0] };
        self.delays.truncate(timer_delay.map_or(0, |_| DELAY_SAMPLE_COUNT - 1));
        timer_delay.into_iter().for_each(|delay| self.delays.push_front((delay + round_trip).as_micros() as u64));

        let find_median_rate = |get_rate: fn(&DeviceHistory) -> Rate| {
            let mut rates = Vec::from_iter(self.devices.iter().map(get_rate));
            rates.sort_by_key(|rate| rate.capacity);
            rates.get(rates.len() / 2).copied().unwrap_or_default()
        };
        let commits = self.devices.iter().filter_map(|device| Some(device.commit?.microseconds));
        let loss = self.batches.compute_reference_loss(now);
        self.summary = Summary {
            receive: self.receive.transfers.compute_rate(),
            send: self.send.transfers.compute_rate(),
            write: find_median_rate(|device| device.writes.compute_rate()),
            read: find_median_rate(|device| device.reads.compute_rate()),
            commit_microseconds: compute_quartiles(commits, 1).map(|[_, median, _]| median),
            delay_microseconds: compute_quartiles(self.delays.iter().copied(), 3).map(|[_, median, _]| median),
            loss_percentage: (loss.probe_count > 0).then_some(loss.percentage),
            file_system: counters.file_system,
            has_low_rate: self.suspicions.keys().any(|(_, cause)| RATE_CAUSES.contains(cause)),
        };
    }

    /// Returns the evidence that has lasted long enough, each with the index of its device if it has one.
    pub fn find_evidence(&mut self, now: Duration, interval: Duration) -> Vec<(Option<usize>, SlowEvidence)> {
        self.congestion.add_sample(interval, self.are_peers_congested());
        let (receive, send) = (&self.receive, &self.send);
        let mut suspicions = vec![
            (None, self.examine_loss(now)),
            (None, self.examine_delay()),
            (None, self.examine_link(SlowCause::ReceiveRate, receive, send, |peer| peer.receive)),
            (None, self.examine_link(SlowCause::SendRate, send, receive, |peer| peer.send)),
        ];
        for (index, device) in self.devices.iter().enumerate() {
            let (write, read) = (device.writes.compute_rate(), device.reads.compute_rate());
            suspicions.extend([
                (Some(index), self.examine_device(SlowCause::WriteRate, write, read, |peer| peer.write)),
                (Some(index), self.examine_device(SlowCause::ReadRate, read, write, |peer| peer.read)),
                (Some(index), self.examine_commits(device)),
            ]);
        }
        let (previous, mut evidence) = (std::mem::take(&mut self.suspicions), Vec::new());
        for (device_index, suspicion) in suspicions {
            let Some(suspicion) = suspicion else { continue };
            // Packet loss that the peers lack is also a fault in a pool whose servers are unequal by design.
            let is_own_loss =
                suspicion.evidence.cause == SlowCause::PacketLoss && suspicion.duration_min == LOSS_DURATION;
            let duration_max = if is_own_loss { LONG_DURATION } else { Duration::MAX };
            let duration_min =
                suspicion.duration_min.max(self.congestion.compute_evidence_duration().min(duration_max));
            let subject = (device_index, suspicion.evidence.cause);
            let progress_count = device_index.map_or(0, |index| self.devices[index].progress_count);
            // Fewer peers only raise the suspicion, so that more are asked.
            let earlier = previous.get(&subject).filter(|_| self.peers.len() >= PEER_COUNT_MIN);
            let increment = interval.div_duration_f64(duration_min).min(0.5);
            let (fraction, start_count) =
                earlier.map_or((0.0, progress_count), |&(fraction, count)| (fraction + increment, count));
            self.suspicions.insert(subject, (fraction, start_count));
            if fraction >= 1.0 && progress_count - start_count >= suspicion.progress_count_min {
                evidence.push((device_index, suspicion.evidence));
            }
        }
        evidence
    }

    /// Returns a saturated resource, the link first, in which any peer is far faster. That precedes a suspicion.
    pub fn find_low_rate(&self) -> Option<SlowCause> {
        let is_low = |index: usize| {
            let (own, get_threshold) =
                (self.summary.list_rates()[index], |peer: Rate| peer.capacity / 100 * SLOW_RATE_PERCENTAGES[1]);
            let faster_count = self.count_peers(|peer| own.capacity < get_threshold(peer.list_rates()[index]));
            // In a saturated pool some peer is always faster, and probing loads would add to the congestion.
            let is_pool_saturated = self.are_most_peers_saturated(|peer| peer.list_rates()[index]);
            own.is_saturated && faster_count > if is_pool_saturated { self.peers.len() * 3 / 4 } else { 0 }
        };
        let first_index = if self.batches.has_queue() { 0 } else { 2 };
        (first_index..RATE_CAUSES.len()).find(|&index| is_low(index)).map(|index| RATE_CAUSES[index])
    }

    /// Returns the total of the probing loads that this server has received, or sent.
    pub fn get_probing_bytes(&mut self, is_received: bool) -> &mut u64 {
        if is_received { &mut self.receive.probing_bytes } else { &mut self.send.probing_bytes }
    }

    /// Returns whether the link's suspicion of `cause` has lasted long enough for evidence.
    pub fn has_lasted(&self, cause: SlowCause) -> bool {
        self.suspicions.get(&(None, cause)).is_some_and(|&(fraction, _)| fraction >= 1.0)
    }

    /// Returns whether fewer probes could leave too few current summaries, which would restart every suspicion.
    pub fn has_few_summaries(&self) -> bool {
        self.peers.len() < 2 * PEER_COUNT_MIN
    }

    pub fn iter_suspected_causes(&self) -> impl Iterator<Item = SlowCause> {
        self.suspicions.keys().map(|(_, cause)| *cause)
    }

    /// Returns the current packet loss or response delay.
    pub fn measure_probes(&self, now: Duration, cause: SlowCause) -> Option<SlowEvidence> {
        let get_value = |summary: &Summary| match cause {
            SlowCause::PacketLoss => summary.loss_percentage,
            _ => summary.delay_microseconds,
        };
        let loss = Some(self.batches.compute_own_loss(now)).filter(|loss| loss.probe_count >= LOSS_PROBE_COUNT_MIN);
        let own = Summary { loss_percentage: loss.map(|loss| loss.percentage), ..self.summary };
        Some(SlowEvidence { cause, value: get_value(&own)?, peer_value: self.compare_peers(get_value)?[1] })
    }

    /// Returns the quartiles of a value that most peers have.
    fn compare_peers(&self, get_value: impl Fn(&Summary) -> Option<u64>) -> Option<[u64; 3]> {
        compute_quartiles(self.peers.values().filter_map(|(_, peer)| get_value(peer)), self.peers.len() / 2 + 1)
    }

    fn count_peers(&self, is_counted: impl Fn(&Summary) -> bool) -> usize {
        self.peers.values().filter(|(_, peer)| is_counted(peer)).count()
    }

    fn are_most_peers_saturated(&self, get_rate: impl Fn(&Summary) -> Rate) -> bool {
        2 * self.count_peers(|peer| get_rate(peer).is_measured) > self.peers.len()
    }

    /// Returns whether most peers lose packets or are late, several look slow, or their rates under load differ widely.
    fn are_peers_congested(&self) -> bool {
        let is_median_above = |limit, get_value: fn(&Summary) -> Option<u64>| {
            self.compare_peers(get_value).is_some_and(|[_, median, _]| median >= limit)
        };
        let are_rates_unequal = |index: usize| {
            let quartiles = self.compare_peers(|peer| Some(peer.list_rates()[index].capacity).filter(|&rate| rate > 0));
            self.count_peers(|peer| peer.list_rates()[index].is_saturated) > 1
                && quartiles.is_some_and(|[lower, _, upper]| lower < upper / 100 * SLOW_RATE_PERCENTAGES[1])
        };
        self.peers.len() >= PEER_COUNT_MIN
            && (is_median_above(LOSS_PERCENTAGE_MIN / 2, |peer| peer.loss_percentage)
                || is_median_above(DELAY_MICROSECONDS_MIN, |peer| peer.delay_microseconds)
                || self.count_peers(|peer| peer.has_low_rate) > 1
                || (0..RATE_CAUSES.len()).any(are_rates_unequal))
    }

    /// Returns whether a change of speed would now interrupt a job.
    pub fn is_pool_busy(&self) -> bool {
        self.congestion.is_congested() || 4 * self.count_peers(Summary::is_saturated) > self.peers.len()
    }

    fn is_device_shared(&self) -> bool {
        self.count_peers(|peer| peer.file_system == self.summary.file_system) > 0
    }

    fn examine_loss(&self, now: Duration) -> Option<Suspicion> {
        let loss = Some(self.batches.compute_own_loss(now)).filter(|loss| loss.percentage >= LOSS_PERCENTAGE_MIN)?;
        let peer_losses = self.compare_peers(|peer| peer.loss_percentage);
        let [_, median, upper] = peer_losses.unwrap_or_default();
        // The only queue that overflows in a healthy pool is that of a server with far more traffic.
        let get_capacity = |summary: &Summary| summary.receive.capacity.max(summary.send.capacity);
        let is_busiest = self.summary.receive.current.max(self.summary.send.current) / 2
            > self.compare_peers(|peer| Some(get_capacity(peer)))?[2];
        if loss.percentage < median.saturating_mul(LOSS_FACTOR) || is_busiest && self.batches.has_queue() {
            return None;
        }
        let is_conclusive = peer_losses.is_some() && loss.probe_count >= LOSS_PROBE_COUNT_MIN && loss.peer_count > 1;
        let duration_min = match (is_conclusive, upper < loss.percentage / LOSS_FACTOR) {
            (false, _) => Duration::MAX,
            (true, true) => LOSS_DURATION,
            (true, false) => LONG_DURATION,
        };
        let evidence = SlowEvidence { cause: SlowCause::PacketLoss, value: loss.percentage, peer_value: median };
        Some(Suspicion { evidence, duration_min, progress_count_min: 0 })
    }

    fn examine_delay(&self) -> Option<Suspicion> {
        let value = self.summary.delay_microseconds.filter(|&value| value >= DELAY_MICROSECONDS_MIN)?;
        let evidence = self.compare_latency(SlowCause::ResponseDelay, value, |peer| peer.delay_microseconds)?;
        Some(Suspicion { evidence, duration_min: LONG_DURATION, progress_count_min: 0 })
    }

    fn examine_commits(&self, device: &DeviceHistory) -> Option<Suspicion> {
        let commit = device.commit.filter(|commit| commit.byte_count <= SMALL_COMMIT_BYTES_MAX)?;
        let value = Some(commit.microseconds).filter(|&value| value >= COMMIT_MICROSECONDS_MIN)?;
        let evidence = self.compare_latency(SlowCause::CommitLatency, value, |peer| peer.commit_microseconds)?;
        let duration_min = if self.is_device_shared() { LONG_DURATION } else { DEVICE_DURATION };
        Some(Suspicion { evidence, duration_min, progress_count_min: PROGRESS_COUNT_MIN })
    }

    fn compare_latency(
        &self,
        cause: SlowCause,
        value: u64,
        get_value: fn(&Summary) -> Option<u64>,
    ) -> Option<SlowEvidence> {
        let [_, peer_value, upper] = self.compare_peers(get_value)?;
        (value / LATENCY_FACTOR >= upper).then_some(SlowEvidence { cause, value, peer_value })
    }

    /// The suspicion awaits a probing load, which refutes it if the link has room that the clients leave unused.
    fn examine_link(
        &self,
        cause: SlowCause,
        own: &LinkHistory,
        reverse: &LinkHistory,
        get_rate: fn(&Summary) -> Rate,
    ) -> Option<Suspicion> {
        if !own.transfers.rate.is_saturated || !self.batches.has_queue() {
            return None;
        }
        // Traffic in the reverse direction delays the grants and acknowledgments of this one.
        let rate = own.transfers.compute_rate().capacity.max(reverse.transfers.rate.current);
        let mut suspicion = self.compare_rate(cause, rate, get_rate, LINK_DURATION)?;
        if rate > suspicion.evidence.peer_value / 100 * MARGINAL_RATE_PERCENTAGE {
            suspicion.duration_min = suspicion.duration_min.max(LONG_DURATION);
        }
        Some(Suspicion { progress_count_min: if own.has_probing_load() { 0 } else { u64::MAX }, ..suspicion })
    }

    fn examine_device(
        &self,
        cause: SlowCause,
        own: Rate,
        reverse: Rate,
        get_rate: fn(&Summary) -> Rate,
    ) -> Option<Suspicion> {
        let rate = own.is_saturated.then_some(own.capacity.saturating_add(reverse.current))?;
        let suspicion = self.compare_rate(cause, rate, get_rate, DEVICE_DURATION)?;
        if !self.is_device_shared() {
            return Some(suspicion);
        }
        // A share of one device varies for seconds, and an idle peer's capacity says nothing about the present.
        let are_peers_loaded = self.compare_peers(|peer| Some(get_rate(peer).current))?[2] >= rate / 2
            || self.suspicions.keys().any(|(_, suspected)| *suspected == cause)
                && self.compare_peers(|peer| peer.commit_microseconds).is_some();
        let duration_min = suspicion.duration_min.max(LONG_DURATION);
        are_peers_loaded.then_some(Suspicion { duration_min, progress_count_min: PROGRESS_COUNT_MIN, ..suspicion })
    }

    /// `duration_min` applies unless the peers agree closely.
    fn compare_rate(
        &self,
        cause: SlowCause,
        value: u64,
        get_rate: fn(&Summary) -> Rate,
        duration_min: Duration,
    ) -> Option<Suspicion> {
        let [lower, peer_value, upper] = self.compare_peers(|peer| Some(get_rate(peer).capacity))?;
        let do_peers_agree = lower >= upper / 100 * AGREEMENT_PERCENTAGE && self.are_most_peers_saturated(get_rate);
        let is_burst = matches!(cause, SlowCause::ReadRate | SlowCause::SendRate) && !do_peers_agree;
        let percentage =
            if is_burst { SLOW_READ_PERCENTAGE } else { SLOW_RATE_PERCENTAGES[usize::from(do_peers_agree)] };
        if value >= lower / 100 * percentage {
            return None;
        }
        // The wider a congested pool's rates spread, the lower a rate must be to stand out.
        let is_outlier = (value as f64) < lower as f64 * (lower as f64 / upper as f64) / 2.0;
        let (duration_min, progress_count_min) = if self.congestion.is_congested() && !is_outlier {
            (Duration::MAX, 0)
        } else if do_peers_agree {
            (SHORT_DURATION, 0)
        } else if self.are_most_peers_saturated(get_rate) {
            // Saturated peers that disagree with each other show a congested pool, in which rates vary for seconds.
            (LONG_DURATION, PROGRESS_COUNT_MIN)
        } else {
            (duration_min, PROGRESS_COUNT_MIN)
        };
        let transfer_duration = Duration::from_secs_f64(OBSERVED_BYTES_MIN / lower as f64);
        let duration_min = duration_min.max(transfer_duration.saturating_sub(RATE_WINDOW));
        Some(Suspicion { evidence: SlowEvidence { cause, value, peer_value }, duration_min, progress_count_min })
    }
}
