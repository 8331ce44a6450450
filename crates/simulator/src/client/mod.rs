//! The workload: each client process runs a few concurrent tasks of random operations on one session.

mod read;
mod write;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use epochstore_protocol::{Epoch, Error, GroupId, GroupReply, GroupRequest, PoolReply, PoolRequest, Result, Snapshot};
use futures::future::try_join_all;
use rand::seq::SliceRandom;

use crate::CONTAINER;
use crate::data::{ITEM_KINDS, Item, ItemKind, Region};
use crate::history::Update;
use crate::session::Session;
use crate::world::World;

const TASK_COUNT: usize = 2;
/// With this many snapshots, a client deletes one before it creates another.
const SNAPSHOT_COUNT_MAX: usize = 3;

pub(crate) struct Client {
    pub session: Rc<Session>,
    world: Rc<World>,
    unfinished_commits: RefCell<BTreeSet<u32>>,
    /// The highest write fence that this client knows.
    fence_token: Cell<u64>,
}

impl Client {
    pub fn new(world: &Rc<World>) -> Rc<Self> {
        let session = Session::new(world, None);
        Rc::new(Self { session, world: world.clone(), unfinished_commits: RefCell::default(), fence_token: 0.into() })
    }

    /// Runs random operations until the fault phase ends.
    pub fn start_workload(self: &Rc<Self>) {
        for client in vec![self.clone(); TASK_COUNT] {
            self.world.spawn_task(async move {
                while client.world.is_fault_phase.get() {
                    if let Err(error) = client.run_random_operation().await {
                        client.verify_error(&error);
                    }
                    client
                        .session
                        .sleep_for(client.world.draw_duration(0..client.world.parameters.think_milliseconds))
                        .await;
                }
            });
        }
    }

    /// Reads everything at the latest state and at every snapshot, then writes to all groups and reads again.
    pub async fn run_final_operations(&self) -> Result<()> {
        let groups = self.world.get_cluster().list_groups();
        let items = groups.iter().flat_map(|&group| ITEM_KINDS.map(|kind| Item { group, kind }));
        let regions: Vec<_> = items.map(Item::get_whole_region).collect();
        let snapshot_epochs = self.list_snapshots().into_iter().map(|snapshot| Some(snapshot.epoch));
        for epoch in snapshot_epochs.chain([None]) {
            self.read_regions(&regions, epoch).await?;
        }
        let updates = groups.iter().map(|&group| Update::Put(Region::draw_in_group(&self.world, group))).collect();
        self.write_batch(vec![updates], groups, None).await?;
        self.read_regions(&regions, None).await.map(drop)
    }

    async fn run_random_operation(&self) -> Result<()> {
        let mut all_groups = self.world.get_cluster().list_groups();
        all_groups.shuffle(&mut self.world.get_cluster().rng);
        let group_count = if self.world.draw_bool(0.5) { 1 } else { self.world.draw_number(2..=all_groups.len()) };
        let groups = all_groups[..group_count].to_vec();
        let fence_token = self.world.draw_bool(0.5).then(|| self.fence_token.get());
        let snapshot = self.world.draw_item(&self.list_snapshots());
        match (self.world.draw_number(0..200), snapshot) {
            (0..70, _) => self.write_batch(vec![self.draw_updates(&groups)], groups, fence_token).await,
            (70..90, _) => {
                let writes = (0..self.world.draw_number(2..5)).map(|_| self.draw_updates(&groups)).collect();
                self.write_batch(writes, groups, fence_token).await
            }
            (90..100, _) => self.write_conditionally(groups).await,
            (100..106, _) => self.create_snapshot(&all_groups).await,
            (106..108, Some(snapshot)) => {
                self.write_batch(vec![vec![Update::Rollback(snapshot.epoch)]], all_groups, None).await?;
                self.world.count_event("rollback");
                Ok(())
            }
            (108, _) => {
                self.write_batch(vec![vec![Update::RaiseFence(self.fence_token.get() + 1)]], all_groups, None).await
            }
            (109..130, Some(snapshot)) => self.read_groups(&groups, Some(snapshot.epoch)).await,
            (130..150, _) => {
                // An epoch that another group issued is usually not closed here, and an older one may be reclaimed.
                let seen_epoch = self.session.seen_epoch.get();
                let age = self.world.draw_duration(0..2000) * self.world.draw_number(0..2);
                self.read_groups(&groups, Some(Epoch(seen_epoch.0.saturating_sub(Epoch::from_unix_time(age).0)))).await
            }
            _ => self.read_groups(&groups, None).await,
        }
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
        self.read_regions(&self.draw_regions(groups), epoch).await.map(drop)
    }

    /// Replaces a value if it has not changed since it was read, together with other updates. Any group coordinates.
    async fn write_conditionally(&self, mut groups: Vec<GroupId>) -> Result<()> {
        let region = Item { group: groups[0], kind: ItemKind::Value }.get_whole_region();
        let read = self.read_regions(std::slice::from_ref(&region), None).await?.remove(0);
        let mut updates = vec![Update::Require(region.item, read.contents, read.version), Update::Put(region)];
        updates.extend(self.draw_updates(&groups[1..]));
        groups.shuffle(&mut self.world.get_cluster().rng);
        self.write_batch(vec![updates], groups, None).await
    }

    fn list_snapshots(&self) -> Vec<Snapshot> {
        self.world.get_cluster().get_pool().get_catalog().containers[&CONTAINER].snapshots.clone()
    }

    async fn create_snapshot(&self, groups: &[GroupId]) -> Result<()> {
        let (container, snapshots) = (CONTAINER, self.list_snapshots());
        if let Some(Snapshot { name, .. }) = self.world.draw_item(&snapshots)
            && snapshots.len() >= SNAPSHOT_COUNT_MAX
        {
            let token = self.world.get_cluster().create_token();
            self.session
                .call_pool(PoolRequest::DeleteSnapshot { token, container, name, is_expiring_only: false })
                .await?;
        }
        let acknowledged_epoch = self.world.history.borrow().get_acknowledged_epoch(groups);
        let token = self.world.get_cluster().create_token();
        let proposal = self.session.get_clock().max(self.session.seen_epoch.get());
        let freeze_horizon = self.session.call_pool(PoolRequest::BeginSnapshot { token, container });
        let close_groups = self.find_highest_epoch(groups, GroupRequest::Close(proposal));
        let (reply, last_epoch) = futures::future::try_join(freeze_horizon, close_groups).await?;
        let PoolReply::Horizon(horizon) = reply else { panic!("BeginSnapshot was answered with {reply:?}") };
        let epoch = last_epoch.max(horizon);
        if epoch > proposal {
            self.find_highest_epoch(groups, GroupRequest::Close(epoch)).await?;
        }
        self.verify_inclusion("a snapshot", epoch, acknowledged_epoch);
        let name = token.to_string();
        self.session.call_pool(PoolRequest::RecordSnapshot { token, container, name, epoch, lifetime: None }).await?;
        self.world.count_event("snapshot");
        Ok(())
    }

    async fn find_highest_epoch(&self, groups: &[GroupId], request: GroupRequest) -> Result<Epoch> {
        let replies = try_join_all(groups.iter().map(|&group| self.session.call_group(group, request.clone()))).await?;
        let epochs = replies.into_iter().map(|reply| match reply {
            GroupReply::Epoch(epoch) => epoch,
            reply => panic!("{request:?} was answered with {reply:?}"),
        });
        Ok(epochs.fold(Epoch::ZERO, Epoch::max))
    }

    fn verify_inclusion(&self, operation: &str, epoch: Epoch, acknowledged_epoch: Epoch) {
        if epoch < acknowledged_epoch {
            let message =
                format!("I6: {operation} has epoch {epoch}, but {acknowledged_epoch} was acknowledged before");
            self.world.report_violation(message);
        }
    }

    /// Checks that an application could get `error` from a correct system under faults.
    fn verify_error(&self, error: &Error) {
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
            Error::NotFound(ref item) if item.starts_with("snapshot") => "error: snapshot deleted twice",
            Error::OutcomeUnknown(_) => "error: outcome unknown",
            Error::Unavailable(_) => "error: unavailable",
            Error::DataUnreadable(_) => "error: data unreadable",
            _ => return self.world.report_violation(format!("an operation failed with {error:?}")),
        };
        self.world.count_event(name);
    }
}
