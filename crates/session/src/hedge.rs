//! Decides which holders a stripe read *bypasses*, by decoding their bytes from other fragments.
//!
//! | holder | is bypassed | within the budget |
//! |---|---|---|
//! | *down* in the map | at once | no |
//! | *slow*, in the map or by a recent hedge | once the others have replied, so it delivers what it can | no |
//! | *late*: it takes several times as long as the others | then, which is a *hedge* | yes |
//!
//! `journal/hedged-reads.md` has the measurements.

use std::future::poll_fn;
use std::pin::Pin;
use std::time::Duration;

use epochstore_protocol::timeouts::FREE_HEDGE_TIMEOUT;
use epochstore_protocol::{MapVersion, Request, Result, ServerEntry, ServerId, StripeLocation};
use epochstore_transport::{Payload, Reply, ReplyFuture};
use parking_lot::Mutex;
use tokio::sync::futures::Notified;
use tokio::time::{Instant, Sleep, sleep};

use crate::Session;
use crate::fetches::{Fetches, HolderRequest};

/// A holder is late after this many times the latency of other holders.
const LATE_LATENCY_FACTOR: u32 = 3;
/// Stands in for the latency of recent reads until one has completed.
const INITIAL_LATENCY: Duration = Duration::from_millis(50);
/// Hedges may add one byte per this many bytes read.
const BUDGET_DIVISOR: i64 = 20;
/// One hedge may exceed the budget by this much, which covers a read of a whole stripe or of 32 KiB. The first reads of a
/// restart all find queues, and each rank would otherwise add up to a stripe to them. A holder that leaves a *probe*
/// unanswered has no such queue but is paused, and its hedge may have any size.
const DEBT_BYTES_MAX: i64 = 512 << 10;
/// A holder has this long to answer a probe, or as long as it takes to be late.
const PROBE_TIMEOUT_MIN: Duration = Duration::from_millis(100);
/// An answer ends the holder's silence. If its disk hangs, the next silence must reach [`FREE_HEDGE_TIMEOUT`].
const PROBE_INTERVAL: Duration = FREE_HEDGE_TIMEOUT.saturating_mul(2);
const BUDGET_BYTES_MAX: i64 = 16 << 20;
/// A hedge that is this many times as fast as its late holder shows that the pool is not overloaded. Its bytes return to
/// the budget, and the session treats the holder as slow for [`SLOW_DURATION`], or for as long as it stays silent.
const SLOW_LATENCY_FACTOR: u32 = 8;
const SLOW_DURATION: Duration = Duration::from_secs(3);
/// The least interval of a read's checks for slow and late holders.
const CHECK_INTERVAL_MIN: Duration = Duration::from_millis(15);

/// What the reads of a session share.
#[derive(Default)]
pub(crate) struct HedgeHistory(Mutex<History>);

#[derive(Default)]
struct History {
    /// Follows a rise of the holders' latency at once, and a fall gradually.
    latency: Option<Duration>,
    budget_bytes: i64,
    /// The holders that a hedge has shown to be slow, and when.
    slow_holders: Vec<(ServerId, Instant)>,
    /// The recent probes, and when they were sent. Dropping a future would cancel its request.
    probes: Vec<(ServerId, Instant, ReplyFuture)>,
}

impl History {
    fn record_latency(&mut self, sample: Duration) {
        self.latency = Some(self.latency.map_or(sample, |latency| sample.max((latency * 7 + sample) / 8)));
    }

    fn record_read(&mut self, byte_count: u32) {
        self.add_budget(i64::from(byte_count) / BUDGET_DIVISOR);
    }

    /// Returns whether a hedge may start, and if so charges its bytes.
    fn try_charge_hedge(&mut self, byte_count: u32, is_exempt: bool) -> bool {
        let is_allowed = is_exempt || self.budget_bytes >= (i64::from(byte_count) - DEBT_BYTES_MAX).max(0);
        if is_allowed {
            self.add_budget(-i64::from(byte_count));
        }
        is_allowed
    }

    fn add_budget(&mut self, byte_count: i64) {
        self.budget_bytes = (self.budget_bytes + byte_count).clamp(-BUDGET_BYTES_MAX, BUDGET_BYTES_MAX);
    }
}

impl Session {
    /// Returns whether `holder` has been silent for `timeout` after a request that needs no disk and no grant. It sends one
    /// unless that was done recently.
    fn probe_for_pause(&self, holder: ServerId, timeout: Duration) -> bool {
        let (placement, probes) = (self.get_placement(), &mut self.shared.hedge_history.0.lock().probes);
        let (map, unresponsive_time) = (placement.get_map(), self.get_unresponsive_time(&placement, holder));
        probes.retain(|(_, send_time, _)| send_time.elapsed() < PROBE_INTERVAL);
        if let Some((_, send_time, _)) = probes.iter().find(|(other, ..)| *other == holder) {
            return (timeout..=unresponsive_time).contains(&send_time.elapsed());
        }
        if let Some(entry) = map.get_server(holder).filter(|_| unresponsive_time >= CHECK_INTERVAL_MIN) {
            let request = Request::GetMap { known_version: map.version, minimum_version: MapVersion(0) };
            let connector = self.shared.data_connections.find_silent_connector(&entry.address);
            let reply = connector.send_request(&entry.address, &request, Payload::new());
            probes.push((holder, Instant::now(), reply));
        }
        false
    }

    /// Returns a bit for each fragment of a stripe whose holder is down in the map.
    pub fn find_down_indexes(&self, location: &StripeLocation) -> u32 {
        let placement = self.get_placement();
        select_indexes(location, |holder| {
            !placement.get_map().get_server(holder).is_some_and(ServerEntry::is_reachable)
        })
    }

    /// Returns the servers that are down or slow.
    pub(crate) fn list_avoided_holders(&self) -> Vec<ServerId> {
        let placement = self.get_placement();
        let (map, history) = (placement.get_map(), self.shared.hedge_history.0.lock());
        let listed = map.iter_servers().filter(|&(server, entry)| !entry.is_reachable() || map.is_slow(server));
        listed.map(|(server, _)| server).chain(history.slow_holders.iter().map(|&(holder, _)| holder)).collect()
    }

    /// Like [`HolderMonitor::record_completion`], for stripes that were read without a monitor.
    pub(crate) fn record_batched_read(&self, latency: Option<Duration>, byte_count: u32) {
        let history = &mut *self.shared.hedge_history.0.lock();
        latency.into_iter().for_each(|latency| history.record_latency(latency));
        history.record_read(byte_count);
    }
}

/// The sizes of a read.
pub(crate) struct ReadCost {
    /// The bytes that it fetches if it decodes nothing.
    pub required_bytes: u32,
    /// An estimate of the bytes that a hedge adds.
    pub hedge_bytes: u32,
    /// Multiplies `hedge_delay` while too few holders have replied to tell how long its requests take.
    pub delay_factor: u32,
}

/// Watches the holders of one read. Each mask has a bit per fragment index.
pub(crate) struct HolderMonitor<'a> {
    session: &'a Session,
    location: &'a StripeLocation,
    cost: ReadCost,
    map_version: MapVersion,
    pub down_indexes: u32,
    pub slow_indexes: u32,
    /// Their replies are still accepted.
    pub late_indexes: u32,
    /// The down, failed and late holders, and the slow ones that are no longer waited for.
    pub bypassed_indexes: u32,
    start_time: Instant,
    /// The requests since the start or the last bypass.
    round: Round,
    charged_bytes: i64,
    is_check_due: bool,
    event: Pin<Box<Notified<'a>>>,
    check_timer: Pin<Box<Sleep>>,
}

struct Round {
    start_time: Instant,
    reply_count: usize,
    last_latency: Duration,
    /// The latency of the last reply but one, which a single outlier does not raise, or that of the only reply.
    typical_latency: Option<Duration>,
}

impl Round {
    fn new(start_time: Instant) -> Self {
        Self { start_time, reply_count: 0, last_latency: Duration::ZERO, typical_latency: None }
    }

    fn record_reply(&mut self) {
        let latency = self.start_time.elapsed();
        self.typical_latency = Some(if self.reply_count == 0 { latency } else { self.last_latency });
        (self.last_latency, self.reply_count) = (latency, self.reply_count + 1);
    }
}

impl<'a> HolderMonitor<'a> {
    /// `late_indexes` are those of an earlier pass of the same read.
    pub fn new(session: &'a Session, location: &'a StripeLocation, cost: ReadCost, late_indexes: u32) -> Self {
        let start_time = Instant::now();
        let mut monitor = Self {
            session,
            location,
            cost,
            map_version: MapVersion(0),
            down_indexes: 0,
            slow_indexes: 0,
            late_indexes,
            bypassed_indexes: late_indexes,
            start_time,
            round: Round::new(start_time),
            charged_bytes: 0,
            is_check_due: false,
            event: Box::pin(session.shared.events.notified()),
            check_timer: Box::pin(sleep(CHECK_INTERVAL_MIN)),
        };
        monitor.classify_holders();
        if monitor.slow_indexes != 0 {
            // They have not delivered the session's earlier requests yet.
            monitor.try_bypass(monitor.slow_indexes & monitor.find_silent_indexes(CHECK_INTERVAL_MIN));
        }
        monitor
    }

    /// Excludes the time for which the read has waited for memory.
    pub fn record_start(&mut self) {
        self.start_time = Instant::now();
        self.round = Round::new(self.start_time);
        self.check_timer.set(sleep(CHECK_INTERVAL_MIN));
    }

    /// Returns the next reply, or `None` if the time or the map may have changed what to bypass.
    pub async fn wait_for_reply<P: HolderRequest>(
        &mut self,
        fetches: &mut Fetches<'_, P>,
    ) -> Option<(P, Result<Reply>)> {
        if self.bypassed_indexes | self.slow_indexes != 0 {
            fetches.await_all_replies();
        }
        loop {
            tokio::select! {
                biased;
                reply = poll_fn(|context| fetches.poll_reply(context)) => {
                    self.round.record_reply();
                    return Some(reply);
                }
                () = &mut self.event => {
                    self.event.set(self.session.shared.events.notified());
                    fetches.check_timeouts();
                    return None;
                }
                () = &mut self.check_timer => {}
            }
            // The replies that wait behind a late one are taken before the check.
            if !fetches.await_all_replies() {
                self.is_check_due = true;
                return None;
            }
        }
    }

    /// Updates the masks, and returns the newly bypassed indexes. Call it after each [`Self::wait_for_reply`].
    pub fn update_bypasses(&mut self, pending_indexes: u32, failed_indexes: u32) -> u32 {
        let (old_indexes, is_check_due) = (self.bypassed_indexes, std::mem::take(&mut self.is_check_due));
        self.bypassed_indexes |= failed_indexes;
        if is_check_due || self.session.shared.maps.get_version() > self.map_version {
            self.classify_holders();
        }
        let awaited_indexes = pending_indexes & !self.bypassed_indexes;
        if awaited_indexes & !self.slow_indexes == 0 && (is_check_due || self.round.reply_count > 0) {
            self.try_bypass(awaited_indexes);
        }
        if is_check_due {
            let interval = self.hedge_late_holders(pending_indexes & !self.bypassed_indexes);
            self.check_timer.set(sleep(interval.max(CHECK_INTERVAL_MIN)));
        }
        if pending_indexes & self.bypassed_indexes & !old_indexes != 0 {
            let round = std::mem::replace(&mut self.round, Round::new(Instant::now()));
            if round.reply_count > 0 {
                self.session.shared.hedge_history.0.lock().record_latency(round.last_latency);
            }
        }
        self.bypassed_indexes & !old_indexes
    }

    /// Records the outcome of a successful read. The holders of `pending_indexes` have not replied.
    pub fn record_completion(&self, pending_indexes: u32) {
        let history = &mut *self.session.shared.hedge_history.0.lock();
        self.round.typical_latency.into_iter().for_each(|latency| history.record_latency(latency));
        history.record_read(self.cost.required_bytes);
        let overtaken_indexes = self.late_indexes & pending_indexes;
        if overtaken_indexes != 0 && self.round.last_latency * SLOW_LATENCY_FACTOR <= self.start_time.elapsed() {
            history.add_budget(self.charged_bytes);
            for holder in iter_indexes(overtaken_indexes).map(|index| self.location.holders[usize::from(index)]) {
                history.slow_holders.retain(|(other, _)| *other != holder);
                history.slow_holders.push((holder, Instant::now()));
            }
        }
    }

    /// Returns the bypassed indexes, and as many slow ones as decoding can do without.
    pub fn choose_avoided_indexes(&self) -> u32 {
        let add_index =
            |mask: u32, index: u8| if self.can_decode_without(mask | 1 << index) { mask | 1 << index } else { mask };
        iter_indexes(self.slow_indexes).fold(self.bypassed_indexes, add_index)
    }

    pub fn can_decode_without(&self, indexes: u32) -> bool {
        self.location.shape.can_decode_without(indexes)
    }

    fn classify_holders(&mut self) {
        let (session, placement) = (self.session, self.session.get_placement());
        let (map, mut history) = (placement.get_map(), session.shared.hedge_history.0.lock());
        history.slow_holders.retain(|(holder, time)| {
            let age = time.elapsed();
            age < SLOW_DURATION || age < session.get_unresponsive_time(&placement, *holder)
        });
        let is_slow = |holder| map.is_slow(holder) || history.slow_holders.iter().any(|(slow, _)| *slow == holder);
        (self.map_version, self.slow_indexes) = (map.version, select_indexes(self.location, is_slow));
        self.down_indexes |= session.find_down_indexes(self.location);
        self.bypassed_indexes |= self.down_indexes;
    }

    fn try_bypass(&mut self, indexes: u32) {
        if self.can_decode_without(self.bypassed_indexes | indexes) {
            self.bypassed_indexes |= indexes;
        }
    }

    /// Returns the time until the next check.
    fn hedge_late_holders(&mut self, awaited_indexes: u32) -> Duration {
        let shared = &*self.session.shared;
        let wait_duration = self.round.start_time.elapsed();
        let Some(hedge_delay) = shared.options.hedge_delay else { return wait_duration };
        let latency = shared.hedge_history.0.lock().latency.unwrap_or(INITIAL_LATENCY).max(self.round.last_latency);
        let delay_factor =
            if self.round.reply_count > self.location.shape.parity_count.into() { 1 } else { self.cost.delay_factor };
        let threshold = hedge_delay.saturating_mul(delay_factor.max(1)).max(latency * LATE_LATENCY_FACTOR);
        if wait_duration < threshold {
            return (threshold - wait_duration).min(wait_duration * 2);
        }
        // More silent holders than parities indicate overload.
        let is_overloaded =
            || !self.can_decode_without(self.find_silent_indexes(threshold / 2) & !self.bypassed_indexes);
        if awaited_indexes == 0 || !self.can_decode_without(self.bypassed_indexes | awaited_indexes) || is_overloaded()
        {
            return wait_duration / 4;
        }
        let is_unresponsive = awaited_indexes & !self.find_silent_indexes(FREE_HEDGE_TIMEOUT) == 0;
        // A read's first hedge would be wasted if it had to wait for a late source.
        let is_exempt = is_unresponsive || self.late_indexes != 0;
        let try_charge = |is_exempt| shared.hedge_history.0.lock().try_charge_hedge(self.cost.hedge_bytes, is_exempt);
        let has_debt = || shared.hedge_history.0.lock().budget_bytes < 0;
        let is_paused =
            |holder| self.session.probe_for_pause(holder, PROBE_TIMEOUT_MIN.max(latency * LATE_LATENCY_FACTOR));
        let get_holder = |index: u8| self.location.holders[usize::from(index)];
        // All holders are probed at once.
        let are_paused = || iter_indexes(awaited_indexes).filter(|&index| !is_paused(get_holder(index))).count() == 0;
        if !(try_charge(is_exempt) || !has_debt() && are_paused() && try_charge(true)) {
            return wait_duration / 4;
        }
        self.charged_bytes += i64::from(self.cost.hedge_bytes);
        self.late_indexes |= awaited_indexes;
        self.bypassed_indexes |= awaited_indexes;
        Duration::ZERO
    }

    fn find_silent_indexes(&self, unresponsive_time_min: Duration) -> u32 {
        let placement = self.session.get_placement();
        select_indexes(self.location, |holder| {
            self.session.get_unresponsive_time(&placement, holder) >= unresponsive_time_min
        })
    }
}

pub(crate) fn iter_indexes(mask: u32) -> impl Iterator<Item = u8> {
    (0..(u32::BITS - mask.leading_zeros()) as u8).filter(move |index| mask & 1 << index != 0)
}

fn select_indexes(location: &StripeLocation, is_selected: impl Fn(ServerId) -> bool) -> u32 {
    location.holders.iter().rev().fold(0, |mask, &holder| mask << 1 | u32::from(is_selected(holder)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedges_stay_within_five_percent_if_every_read_is_late() {
        let (mut history, mut hedge_count) = (History::default(), 0);
        for _ in 0..3300 {
            hedge_count += usize::from(history.try_charge_hedge(16 * 20_000, false));
            history.record_read(20_000);
        }
        assert_eq!(hedge_count, 1 + 3300 / 20 / 16);
        assert!(!history.try_charge_hedge(1, false) && history.try_charge_hedge(1, true));
    }

    #[test]
    fn the_latency_estimate_rises_at_once_and_falls_gradually() {
        let mut history = History::default();
        let estimates = [2, 800, 0].map(|milliseconds| {
            history.record_latency(Duration::from_millis(milliseconds));
            history.latency.unwrap().as_millis()
        });
        assert_eq!(estimates, [2, 800, 700]);
    }
}
