//! The requests of one process, a client or a server: routing by its map, the network, admission, and stripe I/O.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochstore_placement::Placement;
use epochstore_protocol::{
    CopyId, Epoch, Error, FRAGMENT_BYTES_MAX, FragmentId, Generation, GroupId, GroupReply, GroupRequest, MapVersion,
    PARITY_FRAGMENT_COUNT, PoolReply, PoolRequest, Result, ServerId, ServerInstance, Span, StripeId, StripeLocation,
    StripeShape,
};
use epochstore_session::decisions::{ReceiptTable, RetrySchedule};
use futures::channel::oneshot;
use futures::future::{Either, join_all, select};

use crate::data::{CELL_BYTES, Content, Payload, get_cell_range};
use crate::world::World;

/// How long an operation is retried.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(8);
const FRAGMENT_BYTES_MIN: u32 = 2 * CELL_BYTES;

/// A stripe that is being stored.
pub(crate) struct PendingStripe {
    pub group: GroupId,
    pub payload: Payload,
    pub receipts: ReceiptTable,
}

pub(crate) struct Session {
    pub world: Rc<World>,
    /// The `client` of this session's ids.
    pub id: u64,
    /// A client runs nothing before this time. `Duration::MAX` means that it is dead.
    pub resume_time: Cell<Duration>,
    pub seen_epoch: Cell<Epoch>,
    /// The server process that this session belongs to, if any.
    owner: Option<ServerInstance>,
    placement: RefCell<Arc<Placement>>,
    /// The highest time that a server has shown, minus the virtual time at which it did.
    clock_origin: Cell<Duration>,
    last_sequence: Cell<u32>,
}

impl Session {
    pub fn new(world: &Rc<World>, owner: Option<ServerInstance>) -> Rc<Self> {
        let mut cluster = world.get_cluster();
        Rc::new(Self {
            world: world.clone(),
            id: cluster.create_token(),
            resume_time: Cell::default(),
            seen_epoch: Cell::default(),
            owner,
            placement: RefCell::new(cluster.placement.clone()),
            clock_origin: Cell::new(cluster.get_pool_time() - cluster.now),
            last_sequence: Cell::new(0),
        })
    }

    pub fn get_placement(&self) -> Arc<Placement> {
        let received = self.owner.and_then(|owner| self.world.get_cluster().get_server(owner.server).placement.clone());
        received.unwrap_or_else(|| self.placement.borrow().clone())
    }

    pub fn refresh_map(&self) {
        self.placement.replace(self.world.get_cluster().placement.clone());
    }

    pub fn get_clock(&self) -> Epoch {
        Epoch::from_unix_time(self.clock_origin.get() + self.world.get_time())
    }

    pub fn observe_time(&self, unix_time: Duration) {
        self.clock_origin.set(self.clock_origin.get().max(unix_time.saturating_sub(self.world.get_time())));
    }

    pub fn observe_fence(&self, fence: Generation) {
        self.observe_time(Duration::from_secs(fence.0.into()));
    }

    pub fn allocate_sequence(&self) -> u32 {
        self.last_sequence.replace(self.last_sequence.get() + 1)
    }

    /// Follows every wait: it returns once the process runs, and never if the process has ended.
    pub async fn wait_for_process(&self) {
        let is_alive = match self.owner {
            Some(owner) => {
                self.world.wait_for_resumption(owner.server).await;
                self.world.get_cluster().get_server(owner.server).instance == Some(owner)
            }
            None => {
                while (self.world.get_time() + Duration::from_nanos(1)..Duration::MAX).contains(&self.resume_time.get())
                {
                    self.world.sleep_for(self.resume_time.get() - self.world.get_time()).await;
                }
                self.resume_time.get() < Duration::MAX
            }
        };
        if !is_alive {
            std::future::pending().await
        }
    }

    pub async fn sleep_for(&self, duration: Duration) {
        self.world.sleep_for(duration).await;
        self.wait_for_process().await;
    }

    pub fn create_retry_schedule(&self) -> RetrySchedule {
        RetrySchedule::new("a simulated operation", OPERATION_TIMEOUT)
    }

    /// Waits before the next attempt, or returns the final error. A client does not always get a newer map, so
    /// deposed leaders receive requests too.
    pub async fn back_off(&self, schedule: &mut RetrySchedule, error: &Error) -> Result<()> {
        let random_number = self.world.draw_number(0..=u64::MAX);
        self.sleep_for(schedule.handle_failure(self.world.get_time(), error, random_number)?).await;
        if self.world.draw_bool(0.7) {
            self.refresh_map();
        }
        Ok(())
    }

    /// Calls the pool service until it answers. Requests and replies can be lost.
    pub async fn call_pool(&self, request: PoolRequest) -> Result<PoolReply> {
        let mut schedule = self.create_retry_schedule();
        loop {
            let delay = self.world.get_cluster().draw_delay();
            self.sleep_for(delay).await;
            {
                let mut cluster = self.world.get_cluster();
                let result = (cluster.is_pool_available && !cluster.draw_loss()).then(|| cluster.call_pool(&request));
                if let Some(result) = result.filter(|_| !cluster.draw_loss()) {
                    return result;
                }
            }
            self.back_off(&mut schedule, &Error::Unavailable("the pool service timed out".into())).await?;
        }
    }

    /// Sends one request, which `handle` executes on `server`. It can still be executed after a timeout.
    pub async fn call_server<T: 'static>(
        &self,
        server: ServerId,
        map_version: MapVersion,
        handle: impl AsyncFnOnce(&World, ServerInstance) -> Result<T> + 'static,
    ) -> Result<T> {
        let (world, owner) = (self.world.clone(), self.owner.map(|owner| owner.server));
        let (sender, receiver) = oneshot::channel();
        self.world.spawn_task(async move {
            let exchange = async {
                transmit_message(&world, owner.map(|owner| (owner, server))).await?;
                world.wait_for_resumption(server).await;
                let result = handle(&world, admit_request(&world, server, map_version)?).await;
                transmit_message(&world, owner.map(|owner| (server, owner))).await?;
                result
            };
            let _ = sender.send(exchange.await);
        });
        let is_timeout_short = self.world.is_fault_phase.get() && self.world.draw_bool(0.8);
        let timeout = self.world.draw_duration(if is_timeout_short { 100..600 } else { 6000..12_000 });
        let result = match select(receiver, pin!(self.world.sleep_for(timeout))).await {
            Either::Left((Ok(result), _)) => result,
            _ => Err(build_disconnected_error(true)),
        };
        self.wait_for_process().await;
        result
    }

    /// Sends one request to the leader of `group` under `placement`.
    pub async fn call_leader(
        &self,
        placement: &Placement,
        group: GroupId,
        request: GroupRequest,
    ) -> Result<GroupReply> {
        let execute = async move |world: &World, instance: ServerInstance| {
            world.execute_request(instance.server, group, request).await
        };
        let leader = placement.get_layout(group).replicas[0];
        let reply = self.call_server(leader, placement.get_map().version, execute).await?;
        if let GroupReply::Epoch(epoch) | GroupReply::Read { epoch, .. } = reply {
            self.seen_epoch.set(self.seen_epoch.get().max(epoch));
            self.observe_time(epoch.to_unix_time());
        }
        Ok(reply)
    }

    /// Repeats a request other than a commit until it has a final result.
    pub async fn call_group(&self, group: GroupId, request: GroupRequest) -> Result<GroupReply> {
        let mut schedule = self.create_retry_schedule();
        loop {
            match self.call_leader(&self.get_placement(), group, request.clone()).await {
                Ok(reply) => return Ok(reply),
                Err(error) => self.back_off(&mut schedule, &error).await?,
            }
        }
    }

    /// Makes one copy durable on `holder`, and returns the receipt.
    pub async fn store_copy(
        &self,
        holder: ServerId,
        group: GroupId,
        copy: CopyId,
        payload: Payload,
    ) -> Result<ServerInstance> {
        let store = async move |world: &World, instance: ServerInstance| {
            let disk_delay = world.get_cluster().get_server(holder).disk_delay;
            world.sleep_for(disk_delay).await;
            world.wait_for_resumption(holder).await;
            if world.get_cluster().get_server(holder).instance != Some(instance) {
                return Err(build_disconnected_error(true));
            }
            if !world.get_store(holder).store_copy(group, copy, payload, !world.parameters.is_fragment_sync_skipped) {
                world.report_violation(format!("I3: server {holder} received {copy:?} with two payloads"));
            }
            world.maintenance.borrow()[&holder].handle_store(group, copy.generation);
            Ok(instance)
        };
        self.call_server(holder, self.get_placement().get_map().version, store).await
    }

    /// Chooses the id, the shape and the holders of a stripe.
    pub fn create_stripe(&self, group: GroupId, payload: Payload) -> PendingStripe {
        let placement = self.get_placement();
        let (layout, payload_bytes) = (placement.get_layout(group), payload.len() as u32 * CELL_BYTES);
        let data_count_max = (layout.members.len() - PARITY_FRAGMENT_COUNT) as u32;
        let data_count = (payload_bytes / FRAGMENT_BYTES_MIN).min(self.world.parameters.data_count.into());
        let data_count = data_count.max(payload_bytes.div_ceil(FRAGMENT_BYTES_MAX)).min(data_count_max) as u8;
        let generation = self.get_clock().to_generation();
        let id = StripeId { generation, client: self.id, sequence: self.allocate_sequence() };
        let receipts = ReceiptTable::new(id, StripeShape { payload_bytes, data_count }, placement.get_map(), layout);
        PendingStripe { group, payload, receipts }
    }

    /// Stores the fragments that lack a valid receipt. The stripe gets a new id if its group has become too narrow.
    pub async fn store_stripe(&self, stripe: &mut PendingStripe) -> Result<()> {
        let mut schedule = self.create_retry_schedule();
        loop {
            let placement = self.get_placement();
            if !stripe.receipts.apply_map(placement.get_map(), placement.get_layout(stripe.group)) {
                self.world.count_event("stripe encoded again for a narrower group");
                *stripe = self.create_stripe(stripe.group, stripe.payload.clone());
            }
            let (id, indexes) = (stripe.receipts.id, stripe.receipts.iter_missing_indexes().collect::<Vec<_>>());
            let stores = indexes.iter().map(|&index| {
                let copy = CopyId { fragment: FragmentId { stripe: id, index }, generation: id.generation };
                self.store_copy(stripe.receipts.get_holder(index).server, stripe.group, copy, stripe.payload.clone())
            });
            for (result, index) in join_all(stores).await.into_iter().zip(indexes) {
                let _ = result.map(|receipt| stripe.receipts.record_receipt(index, receipt));
            }
            if stripe.receipts.is_complete() {
                return Ok(());
            }
            self.back_off(&mut schedule, &Error::Unavailable(format!("stripe {id} lacks receipts"))).await?;
        }
    }

    /// Returns the cells of `ranges`, from the data fragments that hold them or else from any `data_count` fragments.
    pub async fn read_stripe(&self, group: GroupId, stripe: &StripeLocation, ranges: &[Span]) -> Result<Vec<Content>> {
        let fragment_bytes = stripe.shape.get_fragment_bytes();
        let is_required = |index: &u8| {
            let span = Span { start: u32::from(*index) * fragment_bytes, length: fragment_bytes };
            ranges.iter().any(|range| range.intersect(span).is_some())
        };
        let (required, others): (Vec<_>, Vec<_>) = (0..stripe.holders.len() as u8).partition(is_required);
        let mut payloads = self.fetch_fragments(group, stripe, &required).await;
        if payloads.len() < required.len() {
            payloads.extend(self.fetch_fragments(group, stripe, &others).await);
            if payloads.len() < stripe.shape.data_count.into() {
                return Err(Error::DataUnreadable(format!("{stripe:?} has {} readable fragments", payloads.len())));
            }
            self.world.count_event("degraded read");
        }
        Ok(ranges.iter().flat_map(|range| &payloads[0][get_cell_range(*range)]).copied().collect())
    }

    /// Returns one payload for each of the fragments `indexes` that its holder supplies.
    pub async fn fetch_fragments(&self, group: GroupId, stripe: &StripeLocation, indexes: &[u8]) -> Vec<Payload> {
        let map_version = self.get_placement().get_map().version;
        let fetches = indexes.iter().map(|&index| {
            let (holder, fragment) = (stripe.holders[usize::from(index)], FragmentId { stripe: stripe.id, index });
            self.call_server(holder, map_version, async move |world: &World, _| {
                world.get_store(holder).get_payload(group, fragment).cloned().ok_or(Error::FragmentNotFound)
            })
        });
        join_all(fetches).await.into_iter().flatten().collect()
    }
}

/// `link` is present between two servers. Clients reach every server, also one that is partitioned from its peers.
async fn transmit_message(world: &World, link: Option<(ServerId, ServerId)>) -> Result<()> {
    let delay = world.get_cluster().draw_delay();
    world.sleep_for(delay).await;
    let mut cluster = world.get_cluster();
    let is_lost = link.is_some_and(|link| cluster.cut_links.contains(&link)) || cluster.draw_loss();
    if is_lost { Err(build_disconnected_error(true)) } else { Ok(()) }
}

/// Refuses a request with an older map than the server's, and catches up before one with a newer map.
fn admit_request(world: &World, id: ServerId, map_version: MapVersion) -> Result<ServerInstance> {
    let mut cluster = world.get_cluster();
    let instance = cluster.get_server(id).instance.ok_or_else(|| build_disconnected_error(false))?;
    let get_version = |server: &crate::Server| server.placement.as_ref().map(|placement| placement.get_map().version);
    if get_version(cluster.get_server(id)) < Some(map_version) {
        cluster.fetch_map(id);
    }
    match get_version(cluster.get_server(id)) {
        Some(current) if current == map_version => Ok(instance),
        Some(current) if current > map_version => Err(Error::StaleMap { current }),
        _ => Err(Error::Unavailable(format!("server {id} cannot fetch map_version={map_version}"))),
    }
}

fn build_disconnected_error(was_sent: bool) -> Error {
    Error::Disconnected { address: "a simulated server".into(), reason: "injected fault".into(), was_sent }
}
