//! A model of a server's limited, lossy link, on which the production [`LinkSchedule`] grants the payloads.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::time::Duration;

use epochstore_protocol::Result;
use epochstore_transport::{LinkSchedule, TrafficClass, TransferAttributes, TransferId};
use futures::channel::oneshot;
use futures::future::{Either, select};

use super::network::build_reset_error;
use super::world::World;

/// Simulated fragments have a few KiB, so each byte counts as this many. Otherwise they would never fill a window.
const BYTE_SCALE: usize = 128;
/// The flows are divided among this many hosts.
const HOST_COUNT: u64 = 3;
const EXPIRY_INTERVAL: Duration = Duration::from_millis(10);

/// Both directions of one server process's link.
pub(super) struct Link {
    pub ingress: Direction,
    pub egress: Direction,
}

pub(super) struct Direction {
    schedule: RefCell<LinkSchedule<oneshot::Sender<()>>>,
    bytes_per_second: f64,
    /// The probability that a payload waits for a retransmission during the fault phase.
    loss_probability: f64,
    /// When the last byte in the network's queue will have crossed the link.
    idle_time: Cell<Duration>,
}

impl Link {
    /// Draws the rate and the loss. Some links are far worse than the rest of the pool's.
    pub fn new(world: &World) -> Self {
        let bytes_per_second = if world.draw_bool(0.25) { 20e6 } else { 200e6 };
        let loss_probability = if world.draw_bool(0.25) { 0.2 } else { 0.0 };
        let create_direction = |schedule| Direction {
            schedule: RefCell::new(schedule),
            bytes_per_second,
            loss_probability,
            idle_time: Cell::default(),
        };
        Self {
            ingress: create_direction(LinkSchedule::for_ingress()),
            egress: create_direction(LinkSchedule::for_egress()),
        }
    }

    pub fn add_flow(&self, world: &World, flow_id: u64) {
        for direction in [&self.ingress, &self.egress] {
            direction.update_schedule(world, |schedule, _| {
                schedule.add_flow(flow_id, TrafficClass::Client, flow_id % HOST_COUNT)
            });
        }
    }

    /// Fails the waiting transfers of a connection that has ended.
    pub fn remove_flow(&self, world: &World, flow_id: u64) {
        for direction in [&self.ingress, &self.egress] {
            direction.update_schedule(world, |schedule, _| schedule.remove_flow(flow_id));
        }
    }
}

impl Direction {
    /// Queues a transfer, and fails if its flow is removed first. A lost grant keeps the pool from becoming idle.
    pub async fn wait_for_grant(&self, world: &World, id: TransferId, byte_count: usize) -> Result<()> {
        let (sender, mut grant) = oneshot::channel();
        let attributes = TransferAttributes { byte_count: byte_count * BYTE_SCALE, ..TransferAttributes::default() };
        self.update_schedule(world, |schedule, now| schedule.add_transfer(now, id, attributes, sender))
            .map_err(|_| build_reset_error())?;
        if grant.try_recv() == Ok(Some(())) {
            return Ok(());
        }
        world.count_event("link: transfer waited for its grant");
        loop {
            match select(&mut grant, pin!(world.sleep_for(EXPIRY_INTERVAL))).await {
                Either::Left((result, _)) => return result.map_err(|_| build_reset_error()),
                Either::Right(_) => self.expire_grants(world),
            }
        }
    }

    /// Returns once a granted transfer has crossed the link.
    pub async fn transmit_payload(&self, world: &World, id: TransferId, byte_count: usize) {
        let (now, duration) =
            (world.get_time(), Duration::from_secs_f64((byte_count * BYTE_SCALE) as f64 / self.bytes_per_second));
        let start_time = self.idle_time.get().max(now);
        self.idle_time.set(start_time + duration);
        world.sleep_for(start_time - now).await;
        self.update_schedule(world, |schedule, now| schedule.record_progress(now, id));
        world.sleep_for(duration).await;
        if world.is_fault_phase.get() && world.draw_bool(self.loss_probability) {
            self.update_schedule(world, |schedule, _| schedule.record_loss(id));
            world.count_event("link: packet retransmitted");
            world.sleep_for(world.draw_duration(50..400)).await;
        }
        self.update_schedule(world, |schedule, now| schedule.record_delivery(now, id));
    }

    pub fn remove_transfer(&self, world: &World, id: TransferId) {
        self.update_schedule(world, |schedule, _| schedule.remove_transfer(id));
    }

    fn expire_grants(&self, world: &World) {
        let get_late_count = || self.schedule.borrow().get_counters().late_count;
        let old_late_count = get_late_count();
        self.update_schedule(world, LinkSchedule::expire_grants);
        (old_late_count..get_late_count()).for_each(|_| world.count_event("link: grant expired"));
    }

    /// Calls `update` with the schedule and the time, then sends the grants that are due.
    fn update_schedule<T>(
        &self,
        world: &World,
        update: impl FnOnce(&mut LinkSchedule<oneshot::Sender<()>>, Duration) -> T,
    ) -> T {
        let (schedule, now) = (&mut *self.schedule.borrow_mut(), world.get_time());
        let output = update(schedule, now);
        while let Some((_, sender)) = schedule.poll_grant(now) {
            sender.send(()).expect("a transfer waits until its grant");
        }
        output
    }
}
