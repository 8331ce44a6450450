//! The state that all background tasks of a server share, and their access to local groups and remote holders.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_group::{LeaderView, MaintenanceCommand};
use epochstore_index::{HolderList, StripeCursor};
use epochstore_placement::Placement;
use epochstore_protocol::{
    Catalog, ContainerId, Error, FragmentId, FragmentRequest, GroupId, Response, Result, ServerId, ServerInstance,
    StripeId, StripeLocation, StripeScope,
};
use epochstore_session::Session;
use epochstore_storage::Target;
use epochstore_stripe::verify_fragment;
use futures::{Stream, TryStreamExt, stream};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::backoff::Backoff;
use crate::balance_deferral::BalanceDeferral;
use crate::dead_clients::ClientActivity;
use crate::delete::DeleteQueue;
use crate::downtime::DowntimeTable;
use crate::led_group::LedGroup;
use crate::outstanding::OutstandingRequests;
use crate::pressure::PressureMonitor;
use crate::quota_refusals::QuotaRefusals;
use crate::request_window::RequestWindow;
use crate::scrub::ScrubState;
use crate::status::Counters;
use crate::sweep::SweepSchedule;
use crate::throttle::Throttle;
use crate::{FragmentStore, GroupHosts, MaintenanceOptions, rebuild, repair, rewrite};

/// Upper bound of the stripes that are read from the index under one acquisition of a host's lock.
pub(crate) const PAGE_STRIPE_COUNT_MAX: usize = 1024;
const RECONFIGURATION_TIMEOUT: Duration = Duration::from_secs(30);

/// How far a scan has got. It visits the containers in descending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ScanPosition {
    pub container: ContainerId,
    /// `None` at the end of `container`.
    pub cursor: Option<StripeCursor>,
}

impl ScanPosition {
    /// No container has the highest id.
    pub const START: Self = Self { container: ContainerId(u32::MAX), cursor: None };
}

pub(crate) struct Context {
    pub instance: ServerInstance,
    pub hosts: Arc<dyn GroupHosts>,
    pub session: Session,
    pub stores: Vec<Box<dyn FragmentStore>>,
    pub targets: Vec<Target>,
    pub placements: watch::Receiver<Arc<Placement>>,
    /// Wakes its waiters in their order, whereas `placements` would wake them in a random one.
    pub new_placement: Notify,
    pub catalogs: watch::Receiver<Arc<Catalog>>,
    pub throttle: Throttle,
    pub counters: Counters,
    pub downtimes: Mutex<DowntimeTable>,
    pub balance_deferral: Mutex<BalanceDeferral>,
    /// The orders that this server has sent as a leader, by executor.
    pub repair_orders: OutstandingRequests,
    /// The fetches of the orders that this server executes, by holder.
    pub source_fetches: OutstandingRequests,
    pub fetch_window: RequestWindow,
    pub fetch_backlog: repair::FetchBacklog,
    pub order_finished: Notify,
    pub deletes: DeleteQueue,
    pub sweeps: SweepSchedule,
    pub client_activity: ClientActivity,
    pub quota_refusals: QuotaRefusals,
    /// Wakes the search for unfinished replacements.
    pub replica_written: Notify,
    pub pressure: PressureMonitor,
    pub scrub: ScrubState,
    /// The groups that this process has ever led.
    groups: Mutex<BTreeMap<GroupId, Arc<LedGroup>>>,
    pub runtime: Handle,
}

impl Context {
    pub fn new(options: MaintenanceOptions) -> Self {
        Self {
            instance: options.instance,
            hosts: options.hosts,
            session: options.session,
            throttle: Throttle::new(options.stores.len()),
            stores: options.stores,
            targets: options.targets,
            placements: options.placements,
            new_placement: Notify::new(),
            catalogs: options.catalogs,
            counters: Counters::default(),
            downtimes: Mutex::default(),
            balance_deferral: Mutex::default(),
            repair_orders: OutstandingRequests::default(),
            source_fetches: OutstandingRequests::default(),
            fetch_window: RequestWindow::new(repair::FETCH_WINDOW),
            fetch_backlog: repair::FetchBacklog::default(),
            order_finished: Notify::new(),
            deletes: DeleteQueue::default(),
            sweeps: SweepSchedule::default(),
            client_activity: ClientActivity::default(),
            quota_refusals: QuotaRefusals::default(),
            replica_written: Notify::new(),
            pressure: PressureMonitor::default(),
            scrub: ScrubState::new(options.scrub_interval, options.rewrite_pool_files),
            groups: Mutex::default(),
            runtime: Handle::current(),
        }
    }

    pub fn get_placement(&self) -> Arc<Placement> {
        self.placements.borrow().clone()
    }

    pub async fn wait_for_placement(&self, is_expected: impl Fn(&Placement) -> bool) {
        loop {
            let new_placement = self.new_placement.notified();
            if is_expected(&self.get_placement()) {
                return;
            }
            new_placement.await;
        }
    }

    /// Servers get equal shares, so this server's data is an estimate of any other's.
    pub fn sum_stored_bytes(&self) -> u64 {
        self.stores.iter().map(|store| store.get_status().stored_bytes).sum()
    }

    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.catalogs.borrow().clone()
    }

    pub fn get_group(&self, group: GroupId) -> Option<Arc<LedGroup>> {
        self.groups.lock().get(&group).cloned()
    }

    /// Returns the state of `group`, and starts its tasks on the first call.
    pub fn get_or_start_group(self: &Arc<Self>, group: GroupId) -> Arc<LedGroup> {
        let start_group = || {
            let led_group = Arc::new(LedGroup::new(group));
            self.runtime.spawn(rebuild::run_rebuild(self.clone(), led_group.clone()));
            self.runtime.spawn(rewrite::run_aggregation(self.clone(), led_group.clone()));
            led_group
        };
        self.groups.lock().entry(group).or_insert_with(start_group).clone()
    }

    /// Returns the result of `read` on the applied state of `group`, or an error if this server does not serve it.
    pub fn read_group<R>(&self, group: GroupId, read: impl FnOnce(LeaderView<'_>) -> R) -> Result<R> {
        let (mut read, mut result) = (Some(read), None);
        self.hosts.inspect_group(group, &mut |view| result = read.take().map(|read| read(view)));
        result.ok_or_else(|| Error::GroupNotReady { group, reason: "this server is not its serving leader".into() })
    }

    /// Like [`Self::read_group`], but waits for a reconfiguration of `group` while this server remains its leader.
    pub async fn read_led_group<R>(&self, group: GroupId, read: impl FnOnce(LeaderView<'_>) -> R + Copy) -> Result<R> {
        let (mut backoff, deadline) = (Backoff::default(), Instant::now() + RECONFIGURATION_TIMEOUT);
        loop {
            match self.read_group(group, read) {
                Err(_) if self.is_leader(group) && Instant::now() < deadline => {}
                result => return result,
            }
            backoff.wait_after_failure().await;
        }
    }

    pub fn is_leader(&self, group: GroupId) -> bool {
        self.get_placement().get_layout(group).get_leader() == Some(self.instance.server)
    }

    /// Returns, in pages, the stripes of `group` whose holder list satisfies `is_selected`. A scan that cannot finish
    /// ends with an error.
    pub fn scan_stripes<'a>(
        &'a self,
        group: GroupId,
        is_selected: impl Fn(&HolderList) -> bool + Copy + Send + 'a,
    ) -> impl Stream<Item = Result<(StripeScope, Vec<StripeLocation>)>> + Send + 'a {
        self.resume_scan(group, ScanPosition::START, is_selected).map_ok(|(scope, stripes, _)| (scope, stripes))
    }

    /// Like [`Self::scan_stripes`], from `start` on. Each page has the position that follows it.
    pub fn resume_scan<'a>(
        &'a self,
        group: GroupId,
        start: ScanPosition,
        is_selected: impl Fn(&HolderList) -> bool + Copy + Send + 'a,
    ) -> impl Stream<Item = Result<(StripeScope, Vec<StripeLocation>, ScanPosition)>> + Send + 'a {
        let read_page = move |(mut containers, cursor): (Vec<ContainerId>, StripeCursor)| async move {
            let Some(&container) = containers.last() else { return Ok(None) };
            tokio::task::yield_now().await;
            let page = self
                .read_led_group(group, move |view| {
                    view.index.list_stripes(container, cursor, PAGE_STRIPE_COUNT_MAX, is_selected)
                })
                .await?;
            if page.cursor.is_none() {
                containers.pop();
            }
            let position = ScanPosition { container, cursor: page.cursor };
            let stripes = (StripeScope { container, group }, page.stripes, position);
            Ok(Some((stripes, (containers, page.cursor.unwrap_or_default()))))
        };
        stream::once(self.read_led_group(group, |view| view.index.list_containers()))
            .map_ok(move |mut containers| {
                containers.retain(|&id| id < start.container || id == start.container && start.cursor.is_some());
                let cursor = start.cursor.filter(|_| containers.last() == Some(&start.container));
                stream::try_unfold((containers, cursor.unwrap_or_default()), read_page)
            })
            .try_flatten()
    }

    /// Raises the session's generations to the expiry fence of `group`, which can be ahead of this server's time. A
    /// new copy below the fence would be refused, and an earlier delete could still remove it.
    pub fn synchronize_clock(&self, group: GroupId) -> Result<()> {
        let expiry_fence = self.read_group(group, |view| view.expiry_fence)?;
        self.session.raise_generation(expiry_fence);
        Ok(())
    }

    pub fn is_stripe_freed(&self, scope: StripeScope, stripe: StripeId) -> bool {
        self.read_group(scope.group, |view| view.index.get_stripe(scope.container, stripe).is_none()).unwrap_or(false)
    }

    /// Logs `command`, and returns the first error among its items.
    pub async fn log_command(&self, group: GroupId, command: MaintenanceCommand) -> Result<()> {
        self.hosts.propose_command(group, command).await?.into_iter().collect()
    }

    /// Returns the whole stored fragment `index` after verifying it, or `None` if its holder cannot supply an intact copy.
    pub async fn fetch_fragment(
        &self,
        scope: StripeScope,
        stripe: &StripeLocation,
        index: u8,
    ) -> Result<Option<Bytes>> {
        match self.try_fetch_fragment(scope, stripe, index).await {
            Err(Error::Io(_)) => Ok(None),
            result => result,
        }
    }

    /// Like [`Self::fetch_fragment`], but returns the holder's read error, after which the copy may still be intact.
    pub async fn try_fetch_fragment(
        &self,
        scope: StripeScope,
        stripe: &StripeLocation,
        index: u8,
    ) -> Result<Option<Bytes>> {
        let fragment = FragmentId { stripe: stripe.id, index };
        let holder = stripe.holders[usize::from(index)];
        let request = FragmentRequest::Fetch { fragment, ranges: SmallVec::new() };
        let reply = self.session.call_holder(holder, scope, request, SmallVec::new()).await;
        match reply.and_then(|reply| verify_fragment(fragment, &reply.payload).map(|shape| (shape, reply.payload))) {
            Ok((shape, stored)) => Ok((shape == stripe.shape).then_some(stored)),
            Err(Error::FragmentNotFound | Error::Corrupt(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

pub(crate) fn create_response_error(server: ServerId, response: &Response) -> Error {
    Error::Malformed(format!("server {server} sent the unexpected response {response:?}"))
}

#[cfg(test)]
mod tests;
