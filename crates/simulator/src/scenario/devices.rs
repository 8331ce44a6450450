//! Devices that fail and return while their server keeps running.

use std::collections::BTreeSet;
use std::time::Duration;

use epochstore_maintenance::LostCopies;
use epochstore_protocol::{CopyId, GroupId, ServerId, StripeScope};

use super::holder::FragmentDisk;
use super::world::World;

pub(super) const DEVICE_COUNT: usize = 2;

/// Removes one device's fragments from an unreliable server. Half of the devices return after `duration`.
pub(super) async fn detach_device(world: &World, duration: Duration) {
    let servers = &world.parameters.unreliable_servers;
    let (server, device_index) = (servers[world.draw_number(0..servers.len())], world.draw_number(0..DEVICE_COUNT));
    let Some(instance) = world.get_cluster().get_server(server).instance else { return };
    let fragments = world.get_store(server).detach_device(device_index, DEVICE_COUNT);
    let device = FragmentDisk::from(fragments.clone());
    let groups: BTreeSet<_> = device.list_scopes().iter().map(|scope| scope.group).collect();
    report_change(world, server, groups.clone(), vec![Box::new(device)]);
    world.count_event("fault: device detached");
    if world.draw_bool(0.5) {
        return;
    }
    world.sleep_for(duration).await;
    if world.wait_for_instance(instance).await.is_ok() {
        world.get_store(server).attach_device(fragments);
        report_change(world, server, groups, Vec::new());
        world.count_event("fault: device attached again");
    }
}

fn report_change(world: &World, server: ServerId, groups: BTreeSet<GroupId>, lost_devices: Vec<Box<dyn LostCopies>>) {
    world.call_maintenance(server, |maintenance| {
        let maintenance = maintenance.clone();
        tokio::spawn(async move { maintenance.report_inventory_change(&groups, &lost_devices, || ()).await });
    });
}

impl LostCopies for FragmentDisk {
    fn list_scopes(&self) -> Vec<StripeScope> {
        FragmentDisk::list_scopes(self)
    }

    fn list_copies(&self, scope: StripeScope) -> Vec<CopyId> {
        FragmentDisk::list_copies(self, scope)
    }
}
