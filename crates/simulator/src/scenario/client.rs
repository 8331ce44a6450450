//! The workload on the items: each client process runs a few concurrent tasks of random operations.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use epochstore_client::{Error, Pool, Result};
use epochstore_protocol::{Epoch, GroupId, Snapshot};
use futures::future::join_all;
use rand::seq::SliceRandom;

use super::data::{ITEM_KINDS, Item, ItemKind, Region};
use super::exhaustion::is_refusal_explained;
use super::files;
use super::history::Update;
use super::items::Items;
use super::process::Process;
use super::world::World;
use crate::CONTAINER;

const TASK_COUNT: usize = 2;
/// With this many snapshots, a client deletes one before it creates another.
const SNAPSHOT_COUNT_MAX: usize = 3;

pub(super) struct Client {
    world: Rc<World>,
    items: Items,
    /// The highest write fence that this client knows.
    fence_token: Cell<u64>,
}

impl Client {
    pub fn new(world: &Rc<World>, pool: &Pool, process: Option<u64>) -> Result<Self> {
        Ok(Self { world: world.clone(), items: Items::attach(world, pool, process)?, fence_token: 0.into() })
    }

    /// Starts a process that runs random operations while [`World::has_load`] is set.
    pub fn start_process(world: &Rc<World>) -> Rc<Process> {
        let process = Process::new(world, None);
        world.spawn_task(Self::run_process(world.clone(), process.clone()));
        process
    }

    async fn run_process(world: Rc<World>, process: Rc<Process>) {
        let Ok(pool) = process.connect_pool().await else { return };
        let client = Self::new(&world, &pool, Some(process.id)).expect("the handles belong to the pool");
        let run_task = async |_| {
            if world.parameters.has_files && world.is_fault_phase.get() {
                return files::run_workload(&world, &process, &pool).await;
            }
            while world.has_load.get() && process.is_alive() {
                let start_time = world.get_time();
                if let Err(error) = process.run_operation(client.run_random_operation(process.id)).await
                    && process.is_alive()
                {
                    client.verify_error(&error, start_time);
                }
                world.sleep_for(world.draw_duration(0..world.parameters.think_milliseconds)).await;
            }
        };
        join_all((0..TASK_COUNT).map(run_task)).await;
        process.kill();
    }

    /// Reads everything at the latest state and at every snapshot, then writes to all groups and reads again.
    pub async fn run_final_operations(&self) -> Result<()> {
        let groups = self.world.get_cluster().list_groups();
        let items = groups.iter().flat_map(|&group| ITEM_KINDS.map(|kind| Item { group, kind }));
        let regions: Vec<_> = items.map(Item::get_whole_region).collect();
        let snapshots = self.items.container.list_snapshots().await?;
        for epoch in snapshots.into_iter().map(|snapshot| Some(snapshot.epoch)).chain([None]) {
            self.items.read_regions(&regions, epoch).await?;
        }
        let updates = groups.iter().map(|&group| Update::Put(Region::draw_in_group(&self.world, group))).collect();
        self.items.write_batch(updates, groups, None).await?;
        self.items.read_regions(&regions, None).await.map(drop)
    }

    async fn run_random_operation(&self, process: u64) -> Result<()> {
        let mut all_groups = self.world.get_cluster().list_groups();
        all_groups.shuffle(&mut self.world.get_cluster().rng);
        let group_count = if self.world.draw_bool(0.5) { 1 } else { self.world.draw_number(2..=all_groups.len()) };
        let groups = all_groups[..group_count].to_vec();
        let fence_token = self.world.draw_bool(0.5).then(|| self.fence_token.get());
        let (snapshot, session) =
            (self.world.draw_item(&self.list_snapshots()), self.items.container.get_pool().get_session());
        match (self.world.draw_number(0..200), snapshot) {
            (0..70, _) => self.items.write_batch(self.draw_updates(&groups), groups, fence_token).await,
            (70..90, _) => {
                let draw_region = |&group: &GroupId| {
                    std::iter::repeat_with(|| Region::draw_in_group(&self.world, group))
                        .find(|region| region.item.kind != ItemKind::Value)
                };
                let draw_write =
                    |_| self.items.write_packable(process, groups.iter().filter_map(draw_region).collect());
                let writes: Vec<_> = (0..self.world.draw_number(2..5)).map(draw_write).collect();
                join_all(writes).await.into_iter().collect()
            }
            (90..100, _) => self.write_conditionally(groups).await,
            (100..106, _) => self.create_snapshot(&all_groups).await,
            (106..108, Some(snapshot)) => {
                session.observe_epoch(snapshot.epoch);
                self.items.write_metadata(vec![Update::Rollback(snapshot.epoch)], all_groups).await?;
                self.world.count_event("rollback");
                Ok(())
            }
            (108, _) => {
                self.items.write_metadata(vec![Update::RaiseFence(self.fence_token.get() + 1)], all_groups).await
            }
            (109..130, Some(snapshot)) => {
                session.observe_epoch(snapshot.epoch);
                self.read_groups(&groups, Some(snapshot.epoch)).await
            }
            (130..150, _) => {
                // An epoch that another group issued is usually not closed here, and an older one may be reclaimed.
                let age = self.world.draw_duration(0..2000) * self.world.draw_number(0..2);
                let epoch = Epoch(session.get_seen_epoch().0.saturating_sub(Epoch::from_unix_time(age).0));
                let is_computed = !age.is_zero() && epoch > self.items.get_creation_epoch();
                match self.read_groups(&groups, Some(epoch.max(self.items.get_creation_epoch()))).await {
                    // No server has issued it, so it can be in a restart gap of every group, like a discarded one.
                    Err(Error::EpochReclaimed { .. }) if is_computed && self.is_in_outage_of_all_groups(epoch) => {
                        self.world.count_event("error: computed epoch refused after a restart");
                        Ok(())
                    }
                    result => result,
                }
            }
            _ => self.read_groups(&groups, None).await,
        }
    }

    /// Returns whether every group has lost all its processes, and acknowledged no write from `epoch` until it resumed.
    fn is_in_outage_of_all_groups(&self, epoch: Epoch) -> bool {
        let (cluster, history) = (self.world.get_cluster(), self.world.history.borrow());
        cluster.list_groups().into_iter().all(|group| {
            cluster
                .find_resume_epoch(group, epoch)
                .is_some_and(|end| !history.has_acknowledged_write(group, epoch..end))
        })
    }

    fn draw_regions(&self, groups: &[GroupId]) -> Vec<Region> {
        let groups = groups.iter().flat_map(|group| vec![*group; self.world.draw_number(1..3)]);
        groups.map(|group| Region::draw_in_group(&self.world, group)).collect()
    }

    fn draw_updates(&self, groups: &[GroupId]) -> Vec<Update> {
        let draw_update = |region| if self.world.draw_bool(0.85) { Update::Put(region) } else { Update::Punch(region) };
        self.draw_regions(groups).into_iter().map(draw_update).collect()
    }

    async fn read_groups(&self, groups: &[GroupId], epoch: Option<Epoch>) -> Result<()> {
        self.items.read_regions(&self.draw_regions(groups), epoch).await.map(drop)
    }

    /// Replaces or punches a value if it has not changed since it was read, together with updates of other groups.
    async fn write_conditionally(&self, mut groups: Vec<GroupId>) -> Result<()> {
        let get_value_region = |&group| Item { group, kind: ItemKind::Value }.get_whole_region();
        let region = get_value_region(&groups[0]);
        let read = self.items.read_regions(std::slice::from_ref(&region), None).await?.remove(0);
        let mut updates = vec![Update::Require(region.item, read.contents, read.version)];
        if self.world.draw_bool(0.5) {
            updates.extend([Update::Put(region)].into_iter().chain(self.draw_updates(&groups[1..])));
            return self.items.write_batch(updates, groups, None).await;
        }
        updates.extend(groups.iter().map(get_value_region).map(Update::Punch));
        groups.shuffle(&mut self.world.get_cluster().rng);
        self.items.write_metadata(updates, groups).await
    }

    fn list_snapshots(&self) -> Vec<Snapshot> {
        self.world.get_cluster().get_pool().get_catalog().containers[&CONTAINER]
            .snapshots
            .iter()
            .map(|snapshot| Snapshot::clone(snapshot))
            .collect()
    }

    async fn create_snapshot(&self, groups: &[GroupId]) -> Result<()> {
        let (container, snapshots) = (&self.items.container, self.list_snapshots());
        if let Some(Snapshot { name, .. }) = self.world.draw_item(&snapshots)
            && snapshots.len() >= SNAPSHOT_COUNT_MAX
        {
            match container.delete_snapshot(&name).await {
                Err(Error::NotFound(_)) => self.world.count_event("error: snapshot deleted twice"),
                result => result?,
            }
        }
        let acknowledged_epoch = self.world.history.borrow().get_acknowledged_epoch(groups);
        let name = self.world.get_cluster().create_token().to_string();
        self.world.verify_inclusion("a snapshot", container.create_snapshot(&name).await?.epoch, acknowledged_epoch);
        self.world.count_event("snapshot");
        Ok(())
    }

    /// Checks that an operation that began at `start_time` could get `error` from a correct system under faults.
    fn verify_error(&self, error: &Error, start_time: Duration) {
        let is_readable = |epoch| {
            self.world.get_cluster().get_pool().get_catalog().containers[&CONTAINER].retention.is_readable(epoch)
        };
        let name = match *error {
            Error::EpochReclaimed { epoch, .. } if !is_readable(epoch) => "error: epoch reclaimed",
            Error::ConditionFailed(_) => "error: condition failed",
            Error::Fenced { fence, .. } => {
                self.fence_token.set(fence.max(self.fence_token.get()));
                "error: fenced"
            }
            Error::NoSpace(ref message) if is_refusal_explained(&self.world, message, start_time) => "error: no space",
            Error::OutcomeUnknown(_) => "error: outcome unknown",
            Error::Unavailable(_) => "error: unavailable",
            Error::DataUnreadable(_) => "error: data unreadable",
            _ => return self.world.report_violation(format!("an operation failed with {error:?}")),
        };
        self.world.count_event(name);
    }
}
