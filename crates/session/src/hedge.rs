//! Decides which holders a stripe read *bypasses*, by decoding their bytes from other fragments.
//!
//! | holder | is bypassed | is bounded by |
//! |---|---|---|
//! | *down* in the map | at once | |
//! | *slow*, in the map or by a recent hedge | once the others have replied, so it delivers what it can | the allowance of [`history`] |
//! | *late*: it takes several times as long as the others | then, which is a *hedge* | the budget of [`history`] |
//! | it reports a long backlog | as [`policy`] decides, which is a hedge too | the allowance |
//! | silent for 3 s | the same | the time that the others took |
//!
//! Beyond the allowance, a read first waits for as long as the decoding would take. That time grows with the pool's load.
//!
//! `journal/hedged-reads.md`, `journal/read-backlogs.md` and `journal/restart-overload.md` have the measurements.

mod history;
mod policy;

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use epochstore_placement::Placement;
use epochstore_protocol::{
    FragmentId, FragmentRequest, GatherRequest, MapVersion, Request, Result, ServerEntry, ServerId, StridedSpan,
    StripeLocation, StripeScope,
};
use epochstore_transport::{Payload, ReadBacklog, Reply};
use tokio::sync::futures::Notified;
use tokio::time::{Instant, Sleep, sleep};

pub(crate) use self::history::HedgeHistory;
use self::history::INITIAL_LATENCY;
use self::policy::{Action, Holder, HolderState, ProbeState, WaitingRead, estimate_amplification};
use crate::Session;
use crate::call::Call;
use crate::fetches::{Fetches, HolderRequest};

/// A holder is late after this many times the latency of other holders.
const LATE_LATENCY_FACTOR: u32 = 3;
/// A probe is as large as a request of its read, up to this size.
const PROBE_BYTES_MAX: u32 = 256 << 10;
/// A hedge that is this many times as fast as its late holder shows that the pool is not overloaded. Its bytes return to
/// the budget, and the session treats the holder as slow for [`SLOW_DURATION`], or for as long as it stays silent.
const SLOW_LATENCY_FACTOR: u32 = 8;
const SLOW_DURATION: Duration = Duration::from_secs(3);
/// Beyond the allowance, a read waits for the others' latency times the share by which decoding adds to its bytes, up to this.
const ADDED_SHARE_MAX: f64 = 2.0;
/// It waits this many times as long for a holder that is slow but reports no long backlog.
const SLOW_WAIT_FACTOR: u32 = 3;
/// A slow holder whose handshake takes this long has collapsed, and bypassing it needs no allowance.
const COLLAPSED_CONNECT_DURATION: Duration = Duration::from_secs(3);
/// The least interval of a read's checks for slow and late holders.
const CHECK_INTERVAL_MIN: Duration = Duration::from_millis(15);

impl Session {
    fn get_read_backlog(&self, placement: &Placement, server: ServerId) -> ReadBacklog {
        let entry = placement.get_map().get_server(server);
        entry.map_or_else(ReadBacklog::default, |entry| self.shared.data_connections.get_read_backlog(&entry.address))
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
        history.add_allowance(byte_count);
    }
}

/// The sizes of a read.
pub(crate) struct ReadCost {
    /// The bytes that it fetches if it decodes nothing.
    pub required_bytes: u32,
    /// A bit for each fragment of which it still needs bytes.
    pub required_indexes: u32,
    /// The most that it fetches from one holder.
    pub part_bytes: u32,
    /// An estimate of the bytes that a hedge adds.
    pub hedge_bytes: u32,
    /// Multiplies `hedge_delay` while too few holders have replied to tell how long its requests take.
    pub delay_factor: u32,
}

/// Watches the holders of one read. Each mask has a bit per fragment index.
pub(crate) struct HolderMonitor<'a> {
    session: &'a Session,
    scope: StripeScope,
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
    /// The holders that have delivered since the read's start, and the late ones among them.
    answered_indexes: u32,
    answered_late_indexes: u32,
    probe: Option<(Instant, Call)>,
    /// Whether the first check has been due.
    is_delayed: bool,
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
    pub fn new(
        session: &'a Session,
        scope: StripeScope,
        location: &'a StripeLocation,
        cost: ReadCost,
        late_indexes: u32,
    ) -> Self {
        let start_time = Instant::now();
        let mut monitor = Self {
            session,
            scope,
            location,
            cost,
            map_version: MapVersion(0),
            down_indexes: 0,
            slow_indexes: 0,
            late_indexes,
            bypassed_indexes: late_indexes,
            start_time,
            round: Round::new(start_time),
            answered_indexes: 0,
            answered_late_indexes: 0,
            probe: None,
            is_delayed: false,
            charged_bytes: 0,
            is_check_due: false,
            event: Box::pin(session.shared.events.notified()),
            check_timer: Box::pin(sleep(CHECK_INTERVAL_MIN)),
        };
        session.shared.hedge_history.0.lock().add_allowance(monitor.cost.required_bytes);
        monitor.classify_holders();
        if monitor.slow_indexes != 0 {
            // They have not delivered the session's earlier requests yet.
            let indexes =
                monitor.slow_indexes & !monitor.bypassed_indexes & monitor.find_silent_indexes(CHECK_INTERVAL_MIN);
            if monitor.can_decode_without(monitor.bypassed_indexes | indexes)
                && monitor
                    .try_charge_allowance(indexes & monitor.cost.required_indexes & !monitor.find_collapsed_indexes())
            {
                monitor.bypassed_indexes |= indexes;
            }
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
                    let index_bit = u32::from(reply.1.is_ok()) << reply.0.get_fragment_index();
                    self.answered_indexes |= index_bit;
                    self.answered_late_indexes |= index_bit & self.late_indexes;
                    return Some(reply);
                }
                () = &mut self.event => {
                    self.event.set(self.session.shared.events.notified());
                    fetches.check_timeouts();
                    self.is_check_due = self.is_delayed;
                    return None;
                }
                () = poll_fn(|context| poll_probe(self.session, &mut self.probe, context)) => return None,
                () = &mut self.check_timer, if !self.is_delayed => {}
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
        // A late holder that has delivered after all leaves its parity to another.
        let delivered_indexes = std::mem::take(&mut self.answered_late_indexes) & !pending_indexes;
        self.late_indexes &= !delivered_indexes;
        self.bypassed_indexes &= !(delivered_indexes & !self.down_indexes & !failed_indexes);
        let (old_indexes, is_check_due) = (self.bypassed_indexes, std::mem::take(&mut self.is_check_due));
        self.bypassed_indexes |= failed_indexes;
        if is_check_due || self.session.shared.maps.get_version() > self.map_version {
            self.classify_holders();
        }
        let awaited_indexes = pending_indexes & !self.bypassed_indexes;
        if awaited_indexes & !self.slow_indexes == 0 && (is_check_due || self.round.reply_count > 0) {
            self.bypass_slow_holders(awaited_indexes);
        }
        self.is_delayed |= is_check_due;
        if self.is_delayed {
            let interval = self.hedge_late_holders(pending_indexes & !self.bypassed_indexes);
            if interval < Duration::MAX {
                self.session.shared.watchdog.request_tick(interval.max(CHECK_INTERVAL_MIN));
            }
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

    /// Counts the replies that arrived before the monitor existed.
    pub fn record_answers(&mut self, indexes: u32) {
        self.answered_indexes |= indexes;
    }

    /// Returns the bypassed indexes, and as many slow ones and backlogged parities as decoding can do without.
    pub fn choose_avoided_indexes(&self) -> u32 {
        let add_index =
            |mask: u32, index: u8| if self.can_decode_without(mask | 1 << index) { mask | 1 << index } else { mask };
        let (placement, holders) = (self.session.get_placement(), &self.location.holders);
        let parities = (self.location.shape.data_count..holders.len() as u8).map(|index| {
            (self.session.get_read_backlog(&placement, holders[usize::from(index)]).get_remainder(), index)
        });
        let backlogged_parity = parities.max().filter(|(backlog, _)| !backlog.is_zero()).map(|(_, index)| index);
        iter_indexes(self.slow_indexes).chain(backlogged_parity).fold(self.bypassed_indexes, add_index)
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

    fn bypass_slow_holders(&mut self, awaited_indexes: u32) {
        if awaited_indexes != 0 && self.can_decode_without(self.bypassed_indexes | awaited_indexes) {
            let indexes = awaited_indexes & !self.find_collapsed_indexes();
            match self.try_admit_decoding(indexes, awaited_indexes, SLOW_WAIT_FACTOR) {
                Duration::ZERO => self.bypassed_indexes |= awaited_indexes,
                delay => self.session.shared.watchdog.request_tick(delay.max(CHECK_INTERVAL_MIN)),
            }
        }
    }

    /// Returns zero if the read may decode around the running holders of `indexes` now, and otherwise the time until it may.
    fn try_admit_decoding(&self, indexes: u32, awaited_indexes: u32, wait_factor: u32) -> Duration {
        let mut delay = Duration::MAX;
        if self.can_decode_without(self.bypassed_indexes | awaited_indexes) {
            let latency = match self.round.reply_count > self.location.shape.parity_count.into() {
                true => self.round.last_latency,
                false => self.estimate_latency(),
            };
            let added_share = f64::from(self.cost.hedge_bytes) * f64::from(indexes.count_ones())
                / f64::from(self.cost.required_bytes.max(1));
            let threshold = latency.mul_f64(1.0 + added_share.min(ADDED_SHARE_MAX) * f64::from(wait_factor));
            delay = threshold.saturating_sub(self.round.start_time.elapsed());
        }
        if delay.is_zero() || self.try_charge_allowance(indexes) { Duration::ZERO } else { delay }
    }

    fn try_charge_allowance(&self, indexes: u32) -> bool {
        let byte_count = i64::from(self.cost.hedge_bytes) * i64::from(indexes.count_ones());
        self.session.shared.hedge_history.0.lock().try_charge_allowance(byte_count)
    }

    fn estimate_latency(&self) -> Duration {
        self.session.shared.hedge_history.0.lock().latency.unwrap_or(INITIAL_LATENCY).max(self.round.last_latency)
    }

    /// Returns the time after which the decision may change without a reply, a report or a new map.
    fn hedge_late_holders(&mut self, awaited_indexes: u32) -> Duration {
        let Some(hedge_delay) = self.session.shared.options.hedge_delay else { return Duration::MAX };
        let read = self.describe_read(awaited_indexes);
        let can_bypass_all = awaited_indexes != 0 && self.can_decode_without(self.bypassed_indexes | awaited_indexes);
        let action = read.choose_action(hedge_delay, |indexes| self.try_admit_decoding(indexes, awaited_indexes, 1));
        let (late_indexes, interval) = match action {
            Action::Hedge(indexes) => (indexes, hedge_delay),
            Action::SendProbe => {
                self.send_probe(awaited_indexes);
                (0, read.wait_duration / 2)
            }
            Action::Wait(interval) if !can_bypass_all => (0, interval),
            Action::Wait(interval) => match self.try_charge_hedge(hedge_delay) {
                Duration::ZERO => (awaited_indexes, hedge_delay),
                budget_interval => (0, interval.min(budget_interval)),
            },
        };
        self.late_indexes |= late_indexes;
        self.bypassed_indexes |= late_indexes;
        interval
    }

    fn describe_read(&self, awaited_indexes: u32) -> WaitingRead {
        let (placement, shape) = (self.session.get_placement(), self.location.shape);
        let describe_holder = |index: u8| Holder {
            index,
            state: match (awaited_indexes >> index & 1, self.answered_indexes >> index & 1) {
                (1, _) => HolderState::Pending,
                (_, 1) => HolderState::Answered,
                _ => HolderState::Unused,
            },
            backlog: self.session.get_read_backlog(&placement, self.location.holders[usize::from(index)]),
        };
        let get_silence =
            |index: u8| self.session.get_unresponsive_time(&placement, self.location.holders[usize::from(index)]);
        let probe = self.session.shared.hedge_history.0.lock().probe;
        WaitingRead {
            holders: self.iter_indexes_outside(self.bypassed_indexes).map(describe_holder).collect(),
            spare_count: usize::from(shape.parity_count).saturating_sub(self.bypassed_indexes.count_ones() as usize),
            amplification: estimate_amplification(shape, self.cost.required_bytes),
            wait_duration: self.start_time.elapsed(),
            progress_duration: self.round.start_time - self.start_time + self.round.last_latency,
            probe: probe.map(|(send_time, price)| ProbeState { age: send_time.elapsed(), price }),
            silence_duration: iter_indexes(awaited_indexes).map(get_silence).max().unwrap_or_default(),
        }
    }

    fn iter_indexes_outside(&self, excluded_indexes: u32) -> impl Iterator<Item = u8> + use<> {
        iter_indexes(!excluded_indexes & ((1 << self.location.shape.get_width()) - 1))
    }

    /// Returns zero if the budget has paid for a hedge, and otherwise the time until it may.
    fn try_charge_hedge(&mut self, hedge_delay: Duration) -> Duration {
        let (history, wait_duration) = (&self.session.shared.hedge_history.0, self.round.start_time.elapsed());
        let latency = self.estimate_latency();
        let delay_factor =
            if self.round.reply_count > self.location.shape.parity_count.into() { 1 } else { self.cost.delay_factor };
        let threshold = hedge_delay.saturating_mul(delay_factor.max(1)).max(latency * LATE_LATENCY_FACTOR);
        if wait_duration < threshold {
            return threshold - wait_duration;
        }
        // More silent holders than parities indicate overload.
        let is_overloaded = !self.can_decode_without(self.find_silent_indexes(threshold / 2) & !self.bypassed_indexes);
        // A read's first hedge would be wasted if it had to wait for a late source.
        if is_overloaded
            || !history.lock().try_charge_hedge(self.cost.hedge_bytes, self.late_indexes != 0 && self.charged_bytes > 0)
        {
            return wait_duration;
        }
        self.charged_bytes += i64::from(self.cost.hedge_bytes);
        Duration::ZERO
    }

    /// Asks a possible source for as many bytes as a hedge would. Parities come first, and the session's probes rotate.
    fn send_probe(&mut self, awaited_indexes: u32) {
        let (&StripeLocation { id, shape, .. }, send_time) = (self.location, Instant::now());
        let indexes = Vec::from_iter(self.iter_indexes_outside(awaited_indexes | self.bypassed_indexes));
        let history = &mut *self.session.shared.hedge_history.0.lock();
        let Some(&index) = indexes.iter().rev().cycle().nth(history.probe_count % indexes.len().max(1)) else { return };
        let byte_count = self.cost.part_bytes.min(shape.get_fragment_bytes()).clamp(1, PROBE_BYTES_MAX);
        let spans = vec![StridedSpan::new_contiguous(0, byte_count.into())];
        let gather =
            GatherRequest { fragment: FragmentId { stripe: id, index }, shape, spans, factor: 1, consumed_bytes: 0 };
        let placement = self.session.get_placement();
        let (map_version, scope) = (placement.get_map().version, self.scope);
        let request = Request::Fragment { map_version, scope, request: FragmentRequest::Gather(gather) };
        let call =
            Call::start(self.session, &placement, self.location.holders[usize::from(index)], &request, Payload::new());
        (history.probe, history.probe_count) = (Some((send_time, None)), history.probe_count + 1);
        self.probe = call.ok().map(|call| (send_time, call));
    }

    fn find_collapsed_indexes(&self) -> u32 {
        let placement = self.session.get_placement();
        let is_unconnected = |holder| self.session.get_receive_age(&placement, holder).is_none();
        match self.slow_indexes & self.find_silent_indexes(COLLAPSED_CONNECT_DURATION) {
            0 => 0,
            indexes => indexes & select_indexes(self.location, is_unconnected),
        }
    }

    fn find_silent_indexes(&self, unresponsive_time_min: Duration) -> u32 {
        let placement = self.session.get_placement();
        select_indexes(self.location, |holder| {
            self.session.get_unresponsive_time(&placement, holder) >= unresponsive_time_min
        })
    }
}

fn poll_probe(session: &Session, probe: &mut Option<(Instant, Call)>, context: &mut Context<'_>) -> Poll<()> {
    let Some((send_time, call)) = probe else { return Poll::Pending };
    if ready!(call.poll_reply(session, context)).is_ok() {
        let backlog = session.get_read_backlog(&session.get_placement(), call.instance.server).get_remainder();
        session.shared.hedge_history.0.lock().probe = Some((*send_time, Some(backlog.max(send_time.elapsed()))));
    }
    *probe = None;
    Poll::Ready(())
}

pub(crate) fn iter_indexes(mask: u32) -> impl Iterator<Item = u8> {
    (0..(u32::BITS - mask.leading_zeros()) as u8).filter(move |index| mask & 1 << index != 0)
}

fn select_indexes(location: &StripeLocation, is_selected: impl Fn(ServerId) -> bool) -> u32 {
    location.holders.iter().rev().fold(0, |mask, &holder| mask << 1 | u32::from(is_selected(holder)))
}
