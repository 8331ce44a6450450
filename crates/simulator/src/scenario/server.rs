//! Runs a server's production background work on its simulated group host and disk.

use std::rc::Rc;
use std::sync::Arc;

use epochstore_group::{Event, LeaderView, MaintenanceCommand, MemoryBudget};
use epochstore_maintenance::{FragmentStore, GroupHosts, Maintenance, MaintenanceOptions, RepairPlan};
use epochstore_placement::Placement;
use epochstore_protocol::{
    Catalog, ContainerId, CopyId, Generation, GroupId, PoolMap, ReplicaKey, Result, RetentionPressure, ServerId,
    ServerInstance, SharedClock, StorageStatus, StripeScope,
};
use epochstore_session::{Session, SessionOptions};
use futures::channel::oneshot;
use futures::future::{BoxFuture, pending};
use tokio::sync::watch;

use super::audit::count_repairs;
use super::data::CELL_BYTES;
use super::exhaustion::{count_injected_fragments, report_log_level};
use super::process::Process;
use super::world::World;
use crate::Notification;

/// Some commands are delayed, as behind a busy host, so that other changes overtake their plans.
const COMMAND_DELAY_PROBABILITY: f64 = 0.1;
/// Only an injected fault makes a disk refuse anything.
const AVAILABLE_BYTES: u64 = 1 << 30;
/// Every second server reports this much, so it waits longer than the grace period for a server that is down.
const REPORTED_STORED_BYTES: u64 = 128 << 20;

/// The background work of one server process.
pub(super) struct ServerProcess {
    pub process: Rc<Process>,
    pub maintenance: Maintenance,
    instance: ServerInstance,
    clock: SharedClock,
    maps: watch::Sender<Option<Arc<PoolMap>>>,
    placements: watch::Sender<Arc<Placement>>,
    catalogs: watch::Sender<Arc<Catalog>>,
}

impl ServerProcess {
    /// Starts the work of the process that has just registered on `server`.
    pub fn start(world: &Rc<World>, server: ServerId) {
        let (instance, placement, catalog) = {
            let cluster = world.get_cluster();
            (cluster.get_instance(server), cluster.placement.clone(), cluster.get_pool().get_catalog().clone())
        };
        let (process, clock) = (Process::new(world, Some(server)), SharedClock::default());
        let maps = watch::Sender::new(Some(placement.get_map().clone()));
        let (placements, catalogs) = (watch::Sender::new(placement), watch::Sender::new(catalog));
        let options = SessionOptions { fragment_bytes_min: 2 * CELL_BYTES, ..SessionOptions::default() };
        let maintenance = process.call_function(|| {
            Maintenance::start(MaintenanceOptions {
                instance,
                hosts: Arc::new(LocalServer(instance)),
                session: Session::for_server(world.credential.clone(), options, maps.subscribe(), clock.clone()),
                stores: vec![Box::new(LocalServer(instance))],
                targets: Vec::new(),
                placements: placements.subscribe(),
                catalogs: catalogs.subscribe(),
                scrub_interval: None,
                rewrite_pool_files: Box::new(|| unreachable!("the simulator requests no scrub")),
            })
        });
        let server_process = Rc::new(Self { process, maintenance, instance, clock, maps, placements, catalogs });
        server_process.copy_clock(world);
        world.server_processes.borrow_mut().insert(server, server_process);
        report_log_level(world, server);
    }

    pub fn handle_notification(&self, world: &World, notification: Notification) {
        self.copy_clock(world);
        self.process.call_function(|| match notification {
            Notification::MapChanged(placement) => {
                if placement.get_map().version > self.placements.borrow().get_map().version {
                    self.maps.send_replace(Some(placement.get_map().clone()));
                    self.placements.send_replace(placement);
                }
            }
            Notification::CatalogReceived(catalog) => {
                if catalog.version > self.catalogs.borrow().version {
                    self.catalogs.send_replace(catalog);
                }
            }
            Notification::GroupChanged(group) => self.maintenance.handle_group_changed(group),
            Notification::StripesFreed(scope, stripes) => self.maintenance.handle_stripes_freed(scope, stripes),
        });
    }

    fn copy_clock(&self, world: &World) {
        let current = world.get_cluster().get_server(self.instance.server).clock.clone();
        self.clock.update_clock(|clock, _| *clock = current);
    }
}

/// The group host and the disk of one process in the current thread's world.
struct LocalServer(ServerInstance);

impl GroupHosts for LocalServer {
    fn inspect_group(&self, group: GroupId, visit: &mut dyn FnMut(LeaderView<'_>)) {
        World::get_current().read_cluster().get_server_view(self.0.server, group).map(visit);
    }

    fn list_served_groups(&self) -> Vec<GroupId> {
        World::get_current().read_host(self.0.server).list_served_groups()
    }

    fn propose_command(
        &self,
        group: GroupId,
        command: MaintenanceCommand,
    ) -> BoxFuture<'static, Result<Vec<Result<()>>>> {
        let (world, instance, (sender, receiver)) = (World::get_current(), self.0, oneshot::channel());
        world
            .clone()
            .spawn_task(async move { _ = sender.send(execute_command(&world, instance, group, command).await) });
        Box::pin(async move { if let Ok(result) = receiver.await { result } else { pending().await } })
    }

    fn rewrite_replica(&self, _: ReplicaKey) {
        unreachable!("the simulator requests no scrub");
    }

    fn get_memory_budget(&self) -> Arc<MemoryBudget> {
        World::get_current().read_host(self.0.server).get_memory_budget().clone()
    }

    fn set_pressure(&self, retention_pressure: RetentionPressure) {
        World::get_current().get_cluster().deliver_event(self.0.server, Event::Pressure(retention_pressure));
    }
}

async fn execute_command(
    world: &World,
    instance: ServerInstance,
    group: GroupId,
    command: MaintenanceCommand,
) -> Result<Vec<Result<()>>> {
    if world.is_fault_phase.get() && world.draw_bool(COMMAND_DELAY_PROBABILITY) {
        world.sleep_for(world.draw_duration(0..2000)).await;
    }
    world.wait_for_instance(instance).await?;
    let count_wide_stripes = || count_repairs(world, group, |plan| matches!(plan, RepairPlan::Rewrite { .. }));
    let (is_relocation, wide_count) = (matches!(command, MaintenanceCommand::Relocate { .. }), count_wide_stripes());
    if let MaintenanceCommand::Relocate { relocations, .. } = &command {
        world.observer.borrow_mut().relocation_sources.extend(relocations.iter().map(|it| (group, it.old_holder)));
    }
    let results = world.execute_command(instance.server, group, command).await?;
    if results.iter().any(Result::is_ok) {
        world.count_event(match is_relocation {
            true => "relocation",
            false if wide_count > 0 && count_wide_stripes() < wide_count => "stripe rewritten narrower",
            false => "aggregation swap",
        });
    }
    Ok(results)
}

impl FragmentStore for LocalServer {
    fn list_scopes(&self) -> Vec<StripeScope> {
        World::get_current().get_store(self.0.server).list_scopes()
    }

    fn iter_copies(
        &self,
        scope: StripeScope,
        first_generation: Generation,
    ) -> Box<dyn Iterator<Item = CopyId> + Send + '_> {
        let copies = World::get_current().get_store(self.0.server).list_copies(scope);
        Box::new(copies.into_iter().filter(move |copy| copy.generation >= first_generation))
    }

    fn delete_copies(&self, scope: StripeScope, copies: &[CopyId]) {
        delete_copies(&World::get_current(), self.0.server, scope, copies, "copy deleted by a sweep");
    }

    fn delete_container(&self, container: ContainerId) {
        let world = World::get_current();
        assert!(world.get_cluster().get_pool().get_catalog().is_deleted(container), "I8: container {container} exists");
        for scope in self.list_scopes().into_iter().filter(|scope| scope.container == container) {
            self.iter_copies(scope, Generation(0))
                .for_each(|copy| _ = world.get_store(self.0.server).delete_copy(scope, copy));
        }
    }

    fn get_status(&self) -> StorageStatus {
        let fragment_count = count_injected_fragments(&World::get_current(), self.0.server);
        let stored_bytes = u64::from(self.0.server.0 % 2) * REPORTED_STORED_BYTES;
        StorageStatus { fragment_count, stored_bytes, available_bytes: AVAILABLE_BYTES, ..StorageStatus::default() }
    }

    fn get_retention_pressure(&self) -> RetentionPressure {
        World::get_current().get_store(self.0.server).retention_pressure
    }
}

/// Deletes `copies`, and checks that the group references none of them.
pub(super) fn delete_copies(
    world: &World,
    holder: ServerId,
    scope: StripeScope,
    copies: &[CopyId],
    event: &'static str,
) {
    for &copy in copies.iter().filter(|copy| world.get_store(holder).delete_copy(scope, **copy)) {
        world.count_event(event);
        if world.is_copy_referenced(holder, scope, copy) {
            world.report_violation(format!("I8: {event}: {copy:?} on server {holder} is referenced in {scope:?}"));
        }
    }
}
