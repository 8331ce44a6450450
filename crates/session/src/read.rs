//! Verified stripe reads, which decode around holders that are down, silent or wrong.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{
    Error, FragmentId, PARITY_FRAGMENT_COUNT, Result, ServerEntry, Span, StripeLocation, StripeScope,
};
use epochstore_stripe::{BLOCK_BYTES, FetchPlan, StripeReader};
use tokio::time::{Instant, sleep};

use crate::Session;
use crate::budget::QueueHead;
use crate::call::describe_server;
use crate::fetches::Fetches;

/// A holder is hedged only if it has been silent for this many times the duration of recent reads.
const HEDGE_LATENCY_FACTOR: u32 = 4;
/// Stands in for the duration of recent reads until one has completed.
const INITIAL_READ_LATENCY: Duration = Duration::from_millis(50);

/// A moving average of the duration of stripe reads that needed no decoding. It rises when the pool is saturated.
#[derive(Default)]
pub(crate) struct ReadLatency {
    /// Zero until the first sample.
    microseconds: AtomicU64,
}

impl ReadLatency {
    fn get_average(&self) -> Duration {
        match self.microseconds.load(Ordering::Relaxed) {
            0 => INITIAL_READ_LATENCY,
            microseconds => Duration::from_micros(microseconds),
        }
    }

    /// Concurrent calls may lose a sample, which an average tolerates.
    pub fn record_sample(&self, latency: Duration) {
        let sample = latency.as_micros() as u64 + 1;
        let average = match self.microseconds.load(Ordering::Relaxed) {
            0 => sample,
            average => (average * 7 + sample).div_ceil(8),
        };
        self.microseconds.store(average, Ordering::Relaxed);
    }
}

impl Session {
    /// Returns the verified bytes of each payload range, in pieces.
    ///
    /// `DataUnreadable` names the holders that failed. The stripe may have been moved or
    /// rewritten, so the caller should repeat its lookup before it gives up.
    pub async fn read_stripe(
        &self,
        scope: StripeScope,
        location: &StripeLocation,
        ranges: &[Span],
    ) -> Result<Vec<Vec<Bytes>>> {
        let _activity = self.begin_activity();
        StripeRead::new(self, scope, location)?.read_ranges(ranges).await
    }
}

/// A server that the map marks down may still answer, for example if only some servers are partitioned from it.
#[derive(Clone, Copy, PartialEq)]
enum DownHolders {
    Skip,
    Try,
}

pub(crate) struct StripeRead<'a> {
    pub session: &'a Session,
    pub scope: StripeScope,
    pub location: &'a StripeLocation,
    /// The fragment indexes that were fetched without success.
    failures: Vec<(u8, Error)>,
}

impl<'a> StripeRead<'a> {
    pub fn new(session: &'a Session, scope: StripeScope, location: &'a StripeLocation) -> Result<Self> {
        if location.holders.len() != location.shape.get_width() {
            return Err(Error::Malformed(format!("the holders of {location:?} do not match its shape")));
        }
        Ok(Self { session, scope, location, failures: Vec::new() })
    }

    /// Does not ask the holders that have failed already. The caller keeps the watchdog ticking.
    pub async fn read_ranges(&mut self, ranges: &[Span]) -> Result<Vec<Vec<Bytes>>> {
        let mut result = self.run_pass(ranges, DownHolders::Skip).await;
        // In a saturated network, connects to healthy holders time out.
        for _ in 1..self.session.shared.maps.get_load_factor() {
            let is_recoverable = self.iter_down_indexes().count() <= PARITY_FRAGMENT_COUNT;
            if !matches!(result, Err(Error::DataUnreadable(_))) || !is_recoverable || !self.forget_disconnections() {
                break;
            }
            result = Box::pin(self.run_pass(ranges, DownHolders::Skip)).await;
        }
        if matches!(result, Err(Error::DataUnreadable(_))) && self.iter_down_indexes().next().is_some() {
            result = self.run_pass(ranges, DownHolders::Try).await;
        }
        result.map_err(|error| self.add_failures(error))
    }

    /// Removes the failures of connections, and returns whether there were any.
    fn forget_disconnections(&mut self) -> bool {
        let failure_count = self.failures.len();
        self.failures.retain(|(_, error)| !matches!(error, Error::Disconnected { .. }));
        self.failures.len() < failure_count
    }

    async fn run_pass(&mut self, ranges: &[Span], down_holders: DownHolders) -> Result<Vec<Vec<Bytes>>> {
        let (session, scope, location) = (self.session, self.scope, self.location);
        let shared = &*session.shared;
        let queue_head = QueueHead::wait_in_queue(session, &shared.budgets.read_queue).await;
        let map_version = shared.maps.get_version();
        let mut reader = self.create_reader(ranges, down_holders)?;
        let mut slow_indexes = 0;
        if !shared.watchdog.get_lagging_servers().is_empty() {
            self.hedge_silent_holders(&mut reader, &mut slow_indexes);
        }
        if let Some(result) = reader.poll_result() {
            return result;
        }
        let plans: Vec<FetchPlan> = std::iter::from_fn(|| reader.poll_fetch()).collect();
        let fetch_bytes: u32 = plans.iter().flat_map(|plan| &plan.ranges).map(|range| range.length).sum();
        let required_bytes = reader.count_required_bytes();
        let _fetch_permit =
            queue_head.acquire_bytes(&shared.budgets.fetch, required_bytes.max(BLOCK_BYTES as u32)).await?;
        drop(queue_head);
        // A read waits for the decode budget only once, so its permit must cover any later failure too.
        let decode_bytes =
            required_bytes.saturating_mul(location.shape.data_count.into()).min(location.shape.payload_bytes);
        let mut decode_permit = None;
        if fetch_bytes > required_bytes {
            let added_bytes = decode_bytes.max(fetch_bytes) - required_bytes;
            decode_permit = Some(shared.budgets.decode.acquire_bytes(added_bytes).await);
        }

        let mut fetches = Fetches::start(session, scope, location, plans);
        let mut event = pin!(shared.events.notified());
        let start_time = Instant::now();
        let hedge_delay = shared.options.hedge_delay;
        let mut hedge_timer = pin!(sleep(hedge_delay.unwrap_or_default()));
        loop {
            if slow_indexes != 0 || self.has_failures() || down_holders == DownHolders::Try {
                fetches.await_all_replies();
            }
            tokio::select! {
                biased;
                (plan, reply) = poll_fn(|context| fetches.poll_reply(context)) => {
                    if let Err(error) = reply.and_then(|reply| reader.handle_fetch(&plan, reply.payload)) {
                        reader.mark_unavailable(plan.index);
                        self.record_failure(plan.index, error)?;
                    }
                }
                () = &mut event => {
                    event.set(shared.events.notified());
                    fetches.check_timeouts();
                }
                () = &mut hedge_timer, if hedge_delay.is_some() => {
                    let (threshold, placement) = (self.compute_hedge_threshold(), session.get_placement());
                    if fetches.iter_awaited_holders().any(|holder| session.get_silence(&placement, holder) >= threshold) {
                        self.hedge_silent_holders(&mut reader, &mut slow_indexes);
                    }
                    hedge_timer.set(sleep(threshold / 4));
                }
            }
            if let Some(result) = reader.poll_result() {
                if decode_permit.is_none() {
                    shared.read_latency.record_sample(start_time.elapsed());
                }
                return result;
            }
            // A holder may have been marked down since the pass began.
            if down_holders == DownHolders::Skip && shared.maps.get_version() > map_version {
                self.iter_down_indexes().for_each(|index| reader.mark_unavailable(index));
                fetches.await_all_replies();
                if let Some(result) = reader.poll_result() {
                    return result;
                }
            }
            while let Some(plan) = reader.poll_fetch() {
                if decode_permit.is_none() {
                    decode_permit = Some(shared.budgets.decode.acquire_bytes(decode_bytes).await);
                }
                fetches.send_fetch(&session.get_placement(), plan);
            }
        }
    }

    fn create_reader(&self, ranges: &[Span], down_holders: DownHolders) -> Result<StripeReader> {
        let mut reader = StripeReader::new(self.location.id, self.location.shape, ranges)?;
        for (index, _) in &self.failures {
            reader.mark_unavailable(*index);
        }
        for index in self.iter_down_indexes() {
            match down_holders {
                DownHolders::Skip => reader.mark_unavailable(index),
                DownHolders::Try => reader.mark_slow(index),
            }
        }
        Ok(reader)
    }

    /// Returns for how long a holder must have been silent to be hedged.
    pub fn compute_hedge_threshold(&self) -> Duration {
        let shared = &*self.session.shared;
        let hedge_delay = shared.options.hedge_delay.unwrap_or(Duration::MAX);
        hedge_delay.max(shared.read_latency.get_average() * HEDGE_LATENCY_FACTOR)
    }

    /// Decodes around the holders that have been silent for too long. `slow_indexes` has a bit for each fragment that is
    /// hedged already.
    fn hedge_silent_holders(&self, reader: &mut StripeReader, slow_indexes: &mut u32) {
        let new_indexes = self.find_silent_indexes(self.compute_hedge_threshold()) & !*slow_indexes;
        *slow_indexes |= new_indexes;
        let indexes = 0..self.location.holders.len() as u8;
        indexes.filter(|index| new_indexes & 1 << index != 0).for_each(|index| reader.mark_slow(index));
    }

    /// Returns a bit for each fragment to hedge, because its holder has been silent for `threshold`.
    pub fn find_silent_indexes(&self, threshold: Duration) -> u32 {
        let placement = self.session.get_placement();
        let silences = self.location.holders.iter().map(|&holder| self.session.get_silence(&placement, holder));
        let silent_indexes = silences.rev().fold(0, |mask: u32, silence| mask << 1 | u32::from(silence >= threshold));
        // More silent holders than parities cannot be decoded around, and indicate saturation.
        if silent_indexes.count_ones() as usize <= PARITY_FRAGMENT_COUNT { silent_indexes } else { 0 }
    }

    pub fn has_failures(&self) -> bool {
        !self.failures.is_empty()
    }

    /// Fails if no other holder can do better.
    pub fn record_failure(&mut self, index: u8, error: Error) -> Result<()> {
        match error {
            Error::PermissionDenied(_) => return Err(error),
            Error::Corrupt(_) | Error::FragmentNotFound | Error::Io(_) => {
                self.session.report_bad_fragment(self.scope, FragmentId { stripe: self.location.id, index });
            }
            _ => {}
        }
        if self.failures.iter().all(|(failed_index, _)| *failed_index != index) {
            self.failures.push((index, error));
        }
        Ok(())
    }

    fn add_failures(&self, error: Error) -> Error {
        let Error::DataUnreadable(mut message) = error else { return error };
        let placement = self.session.get_placement();
        for (index, error) in &self.failures {
            let holder = describe_server(&placement, self.location.holders[usize::from(*index)]);
            message += &format!("; {holder}: {error}");
        }
        Error::DataUnreadable(message)
    }

    pub fn iter_down_indexes(&self) -> impl Iterator<Item = u8> {
        let placement = self.session.get_placement();
        let is_reachable = move |holder| placement.get_map().get_server(holder).is_some_and(ServerEntry::is_reachable);
        (0..).zip(&self.location.holders).filter(move |(_, holder)| !is_reachable(**holder)).map(|(index, _)| index)
    }
}
