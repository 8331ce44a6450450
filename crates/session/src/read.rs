//! Verified stripe reads, which decode around holders that are down, slow, late or wrong.

use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::timeouts::RECONNECT_TIMEOUT;
use epochstore_protocol::{Error, FragmentId, Result, Span, StripeLocation, StripeScope};
use epochstore_stripe::{BLOCK_BYTES, FetchPlan, StripeReader};

use crate::budget::QueueHead;
use crate::call::describe_server;
use crate::fetches::Fetches;
use crate::hedge::{HolderMonitor, ReadCost, iter_indexes};
use crate::{ProgressTimer, Session};

/// How often a read repeats the connections that have failed, if it cannot decode without them.
const RECONNECT_COUNT_MAX: usize = 4;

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

/// A server that the map marks down may still answer, for example if it is overloaded, or partitioned from only some servers.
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
    /// A bit for each fragment that an earlier pass has hedged.
    pub late_indexes: u32,
    /// A bit for each fragment that has arrived in any pass.
    delivered_indexes: u32,
    /// All passes share it. It runs from the first fetch, or from the last addition to `delivered_indexes`.
    timer: Option<ProgressTimer>,
}

impl<'a> StripeRead<'a> {
    pub fn new(session: &'a Session, scope: StripeScope, location: &'a StripeLocation) -> Result<Self> {
        if location.holders.len() != location.shape.get_width() {
            return Err(Error::Malformed(format!("the holders of {location:?} do not match its shape")));
        }
        Ok(Self { session, scope, location, failures: Vec::new(), late_indexes: 0, delivered_indexes: 0, timer: None })
    }

    /// Does not ask the holders that have failed already. The caller keeps the watchdog ticking.
    pub async fn read_ranges(&mut self, ranges: &[Span]) -> Result<Vec<Vec<Bytes>>> {
        let watchdog = &self.session.shared.watchdog;
        let (start_time, was_recoverable) = (watchdog.get_active_time(), self.is_recoverable());
        let mut result = self.run_pass(ranges, DownHolders::Skip).await;
        // The caller repeats a read that fails soon. One that has waited in queues has used up that time.
        let has_waited = || was_recoverable && watchdog.get_active_time() >= start_time + RECONNECT_TIMEOUT;
        // In a saturated network, connects to healthy holders time out.
        for _ in 0..RECONNECT_COUNT_MAX {
            if !self.is_pass_needed(&result) {
                break;
            }
            if has_waited() && !self.is_recoverable() {
                let failures = self.failures.clone();
                match Box::pin(self.try_down_holders(ranges)).await {
                    // The holders get another attempt after their readmission.
                    result if self.is_pass_needed(&result) => self.failures = failures,
                    result => return result.map_err(|error| self.add_failures(error)),
                }
                Box::pin(self.wait_for_readmission()).await;
            }
            if !self.is_recoverable() || !(self.forget_disconnections() || has_waited()) {
                break;
            }
            result = Box::pin(self.run_pass(ranges, DownHolders::Skip)).await;
        }
        if self.is_pass_needed(&result) && self.session.find_down_indexes(self.location) != 0 {
            result = Box::pin(self.try_down_holders(ranges)).await;
        }
        result.map_err(|error| self.add_failures(error))
    }

    fn is_pass_needed<T>(&self, result: &Result<T>) -> bool {
        matches!(result, Err(Error::DataUnreadable(_))) && !self.is_expired(Duration::MAX)
    }

    fn is_expired(&self, silence: Duration) -> bool {
        self.timer.is_some_and(|timer| timer.is_expired(self.session.get_times(), silence))
    }

    /// Fails if the holders of `pending_indexes` have used up the timeout, although their requests are newer.
    fn check_timeout(&mut self, pending_indexes: u32) -> Result<()> {
        let (session, placement) = (self.session, self.session.get_placement());
        let holders = iter_indexes(pending_indexes).map(|index| self.location.holders[usize::from(index)]);
        let silence = holders.filter_map(|holder| session.get_receive_age(&placement, holder)).min();
        if !self.is_expired(silence.unwrap_or(Duration::MAX)) {
            return Ok(());
        }
        for index in iter_indexes(pending_indexes) {
            self.record_failure(index, Error::Unavailable("it did not answer".into()))?;
        }
        let (stripe, timeout) = (self.location.id, session.shared.options.timeout);
        Err(Error::DataUnreadable(format!("too few fragments of stripe {stripe} arrived within timeout={timeout:?}")))
    }

    fn is_recoverable(&self) -> bool {
        self.location.shape.can_decode_without(self.session.find_down_indexes(self.location))
    }

    /// Asks all holders at once. The down ones may be as late as the others.
    async fn try_down_holders(&mut self, ranges: &[Span]) -> Result<Vec<Vec<Bytes>>> {
        let down_indexes = self.session.find_down_indexes(self.location);
        // The map that marked a holder down has also closed its connection.
        self.failures
            .retain(|(index, error)| down_indexes & 1 << index == 0 || !matches!(error, Error::Disconnected { .. }));
        let _required_holders = self.session.shared.watchdog.require_holders(&self.location.holders);
        self.run_pass(ranges, DownHolders::Try).await
    }

    /// Waits until enough holders are up, since congestion may have marked them down.
    async fn wait_for_readmission(&self) {
        let shared = &*self.session.shared;
        while !self.is_recoverable() && !self.is_expired(Duration::MAX) {
            self.session.request_map(epochstore_protocol::MapVersion(0));
            shared.events.notified().await;
        }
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
        let mut reader = StripeReader::new(location.id, location.shape, ranges)?;
        let (required_bytes, data_count) = (reader.count_required_bytes(), u32::from(location.shape.data_count));
        // A read waits for the decode budget only once, so its permit must cover any later failure too.
        let decode_bytes = required_bytes.saturating_mul(data_count).min(location.shape.payload_bytes);
        let hedge_bytes = decode_bytes.saturating_sub(required_bytes) + decode_bytes / data_count;
        let required_indexes =
            (0..location.shape.data_count).fold(0, |mask, index| mask | u32::from(reader.is_required(index)) << index);
        let part_bytes = decode_bytes / data_count;
        let cost = ReadCost { required_bytes, required_indexes, part_bytes, hedge_bytes, delay_factor: 1 };
        let mut monitor = HolderMonitor::new(session, scope, location, cost, self.late_indexes);
        self.mark_bypassed_holders(&mut reader, &monitor, down_holders);
        if let Some(result) = reader.poll_result() {
            return result;
        }
        let plans: Vec<FetchPlan> = std::iter::from_fn(|| reader.poll_fetch()).collect();
        let fetch_bytes: u32 = plans.iter().flat_map(|plan| &plan.ranges).map(|range| range.length).sum();
        let _fetch_permit =
            queue_head.acquire_bytes(&shared.budgets.fetch, required_bytes.max(BLOCK_BYTES as u32)).await?;
        drop(queue_head);
        let mut decode_permit = None;
        if fetch_bytes > required_bytes {
            let added_bytes = decode_bytes.max(fetch_bytes) - required_bytes;
            decode_permit = Some(shared.budgets.decode.acquire_bytes(added_bytes).await);
        }

        let mut fetches = Fetches::start(session, scope, location, plans);
        monitor.record_start();
        let is_repeated = self.timer.is_some();
        self.timer.get_or_insert_with(|| session.start_timer());
        loop {
            if self.has_failures() {
                fetches.await_all_replies();
            }
            match monitor.wait_for_reply(&mut fetches).await {
                Some((plan, reply)) => match reply.and_then(|reply| reader.handle_fetch(&plan, reply.payload)) {
                    Ok(()) if self.delivered_indexes & 1 << plan.index == 0 => {
                        self.delivered_indexes |= 1 << plan.index;
                        self.timer = Some(session.start_timer());
                    }
                    Ok(()) => {}
                    Err(error) => {
                        reader.mark_unavailable(plan.index);
                        self.record_failure(plan.index, error)?;
                    }
                },
                None if is_repeated => self.check_timeout(fetches.get_pending_indexes())?,
                None => {}
            }
            if let Some(result) = reader.poll_result() {
                return result.inspect(|_| monitor.record_completion(fetches.get_pending_indexes()));
            }
            let down_indexes = monitor.down_indexes;
            let new_indexes = monitor.update_bypasses(fetches.get_pending_indexes(), self.get_failed_indexes());
            if new_indexes != 0 || monitor.down_indexes != down_indexes {
                self.mark_bypassed_holders(&mut reader, &monitor, down_holders);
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

    fn mark_bypassed_holders(&self, reader: &mut StripeReader, monitor: &HolderMonitor<'_>, down_holders: DownHolders) {
        for index in iter_indexes(monitor.slow_indexes) {
            if !reader.is_required(index) {
                // This only makes it the last choice as a source.
                reader.mark_slow(index);
            }
        }
        let skipped_indexes = if down_holders == DownHolders::Skip { monitor.down_indexes } else { 0 };
        iter_indexes(self.get_failed_indexes() | skipped_indexes).for_each(|index| reader.mark_unavailable(index));
        iter_indexes(monitor.bypassed_indexes).for_each(|index| reader.mark_slow(index));
        if down_holders == DownHolders::Try {
            // The map does not say which down holders are only late.
            reader.plan_all_sources();
        }
    }

    fn has_failures(&self) -> bool {
        !self.failures.is_empty()
    }

    pub fn has_missing_fragment(&self) -> bool {
        self.failures.iter().any(|(_, error)| matches!(error, Error::FragmentNotFound))
    }

    pub fn get_failed_indexes(&self) -> u32 {
        self.failures.iter().fold(0, |mask, (index, _)| mask | 1 << index)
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
}
