//! Maintenance windows. The pool service's leader refuses some of them only to keep the data readable, so none is refused here.

use std::rc::Rc;
use std::time::Duration;

use epochstore_protocol::{PoolRequest, ServerId};

use super::client::Client;
use super::faults::FaultInjector;
use super::table::create_table;
use super::world::World;

/// Longer than the delay of a rebuild.
const STOP_DURATION: Duration = Duration::from_secs(8);
/// Each step of a window without faults lasts this long.
const STEP_DURATION: Duration = Duration::from_millis(500);

/// Begins a window for a few servers, stops most of them, and sometimes ends it early. It can expire at any step.
pub(super) async fn inject_window(world: &World, injector: &FaultInjector) {
    let servers = Vec::from_iter((0..world.draw_number(1..4)).map(|_| injector.draw_server()));
    if !world.read_cluster().is_pool_available {
        return;
    }
    create_table(world);
    let request = PoolRequest::BeginMaintenance(servers.clone(), world.draw_duration(1..12_000));
    if world.get_cluster().call_pool(&request).is_err() {
        return;
    }
    let stop_server = async |&server: &ServerId| {
        world.sleep_for(world.draw_duration(0..500)).await;
        if world.draw_bool(0.8) {
            injector.crash_server(server);
            injector.restart_server(server, world.draw_duration(0..9000)).await;
        }
    };
    futures::future::join_all(servers.iter().map(stop_server)).await;
    if world.draw_bool(0.5) {
        let _ = world.get_cluster().call_pool(&PoolRequest::EndMaintenance(servers));
    }
    world.count_event("fault: maintenance window");
}

/// Does the next step of the pool service's leader at the end of a window.
pub(super) fn advance_window(world: &World) {
    let map = world.read_cluster().placement.get_map().clone();
    world.get_cluster().update_pool(|pool, now| pool.advance_maintenance(now)).expect("the pool is formatted");
    let placement = world.read_cluster().placement.clone();
    for (server, _) in map.iter_servers().filter(|(server, _)| map.is_stopped_for_maintenance(*server)) {
        let is_stopped = placement.get_map().is_stopped_for_maintenance(server);
        world.count_event(if is_stopped { "server stopped for maintenance" } else { "window ended without a server" });
    }
}

/// Stops and restarts two servers of a pool without faults, under load and in a window that then expires.
pub(super) async fn stop_servers_under_load(world: Rc<World>) {
    let map = world.read_cluster().placement.get_map().clone();
    let up_servers = Vec::from_iter(map.iter_servers().filter(|(_, entry)| entry.state.is_up()).map(|(id, _)| id));
    let servers = Vec::from_iter((0..2).filter_map(|_| world.draw_item(&up_servers)));
    let injector = FaultInjector::new(world.clone());
    world.has_load.set(true);
    Client::start_process(&world);
    let request = PoolRequest::BeginMaintenance(servers.clone(), STOP_DURATION + 3 * STEP_DURATION);
    world.get_cluster().call_pool(&request).expect("the pool has no other window");
    world.sleep_for(STEP_DURATION).await;
    servers.iter().for_each(|&server| injector.crash_server(server));
    world.get_cluster().mark_down(&servers);
    futures::future::join_all(servers.iter().map(|&server| injector.restart_server(server, STOP_DURATION))).await;
    while world.read_cluster().placement.get_map().get_maintenance_window().is_some() {
        world.sleep_for(STEP_DURATION).await;
        advance_window(&world);
    }
    // This also expires the provisional pins that the load has left.
    injector.end_faults().await;
}
