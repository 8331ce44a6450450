//! A model of one server process's background work. Like `epochstore-maintenance`, it keeps nothing across restarts,
//! and works only after an event, so a missed event leaves work undone and fails the convergence check.

mod garbage;
mod rebuild;
mod rewrite;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochstore_group::{LeaderView, MaintenanceCommand};
use epochstore_placement::Placement;
use epochstore_protocol::{Error, Generation, GroupId, Result, ServerId, ServerInstance};

use crate::Notification;
use crate::session::Session;
use crate::signal::Signal;
use crate::world::World;

/// The delay before failed work is repeated.
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(crate) struct Maintenance {
    world: Rc<World>,
    session: Rc<Session>,
    instance: ServerInstance,
    /// Indexed by group id.
    groups: Vec<GroupWork>,
    /// The map that the sweeps have accounted for.
    swept_placement: RefCell<Arc<Placement>>,
}

#[derive(Default)]
struct GroupWork {
    rebuild_signal: Signal,
    rewrite_signal: Signal,
    sweep_signal: Signal,
    /// The lowest generation that the next sweep covers.
    sweep_generation: Cell<Option<Generation>>,
}

impl Maintenance {
    /// Starts the tasks of the process that has just started on `server`.
    pub fn start_tasks(world: &Rc<World>, server: ServerId) {
        let (instance, groups) = {
            let cluster = world.get_cluster();
            (cluster.get_instance(server), cluster.list_groups())
        };
        let session = Session::new(world, Some(instance));
        let maintenance = Rc::new(Self {
            world: world.clone(),
            swept_placement: RefCell::new(session.get_placement()),
            session,
            instance,
            groups: groups.iter().map(|_| GroupWork::default()).collect(),
        });
        for group in groups {
            world.spawn_task(maintenance.clone().run_rebuild(group));
            world.spawn_task(maintenance.clone().run_aggregation(group));
            world.spawn_task(maintenance.clone().run_sweeps(group));
        }
        maintenance.schedule_full_sweep();
        world.maintenance.borrow_mut().insert(server, maintenance);
    }

    pub fn handle_notification(self: &Rc<Self>, notification: Notification) {
        match notification {
            Notification::MapChanged => {
                self.groups.iter().for_each(|work| work.rebuild_signal.notify_task());
                self.schedule_affected_sweeps();
            }
            Notification::GroupChanged(group) => {
                self.get_work(group).rebuild_signal.notify_task();
                self.get_work(group).rewrite_signal.notify_task();
            }
            Notification::StripesFreed(group, stripes) => self.push_deletes(group, &stripes),
        }
    }

    fn get_work(&self, group: GroupId) -> &GroupWork {
        &self.groups[usize::from(group.0)]
    }

    async fn wait_for_signal(&self, signal: &Signal) {
        signal.wait_for_notification().await;
        self.session.wait_for_process().await;
    }

    /// Calls `read` if this process serves `group`.
    fn read_group<T>(&self, group: GroupId, read: impl FnOnce(LeaderView<'_>) -> T) -> Result<T> {
        let result = self.world.get_cluster().get_server_view(self.instance.server, group).map(read);
        result.ok_or_else(|| Error::GroupNotReady { group, reason: "this server does not serve it".into() })
    }

    /// Makes the session's generations pass the group's fence.
    fn synchronize_clock(&self, group: GroupId) -> Result<()> {
        self.session.observe_fence(self.read_group(group, |view| view.expiry_fence)?);
        Ok(())
    }

    /// Some commands are delayed, as behind a throttle, so that other changes overtake their plans.
    async fn log_command(&self, group: GroupId, command: MaintenanceCommand) -> Result<()> {
        if self.world.is_fault_phase.get() && self.world.draw_bool(0.1) {
            self.session.sleep_for(self.world.draw_duration(0..2000)).await;
        }
        let result = self.world.execute_command(self.instance.server, group, command).await;
        self.session.wait_for_process().await;
        result
    }
}
