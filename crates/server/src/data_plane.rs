//! The parts of a server that exist once the pool service has given the process its incarnation.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use epochstore_group::{DecodedReplica, GroupHost, HostOptions, MemoryBudget};
use epochstore_maintenance::{Maintenance, MaintenanceOptions};
use epochstore_pool::PoolNode;
use epochstore_protocol::{
    DeviceState, MapVersion, Result, ServerInstance, ServerState, ServerStatus, StorageStatus, TargetSpace, UsageLevel,
    decode,
};
use epochstore_session::{Session, SessionOptions};
use epochstore_storage::{Access, Target};
use epochstore_transport::{Connector, Credential, Link, PayloadQueue};
use parking_lot::Mutex;

use crate::devices::{Devices, Drain, InventoryReporter, ReplicaStore, TargetSelector};
use crate::file_system::FileSystem;
use crate::grants::WindowGrants;
use crate::group_driver::{DriverContext, DriverHandle, GroupDriver};
use crate::group_hosts::LocalHosts;
use crate::memory_limit::{INDEX_MEMORY_DIVISOR, READ_CACHE_MEMORY_DIVISOR, compute_server_memory};
use crate::speed::DataPlaneSpeed;
use crate::view::PoolView;

/// How many threads may receive fragments for one target at once. That exceeds the bandwidth of any device.
const CONCURRENT_PAYLOAD_COUNT: usize = 4;

/// The targets, group hosts and background work of a registered server.
pub(crate) struct DataPlane {
    pub(crate) instance: ServerInstance,
    pub(crate) view: PoolView,
    /// The active targets.
    pub(crate) targets: Vec<Target>,
    pub(crate) selector: Arc<TargetSelector>,
    /// One for each active target.
    pub(crate) payload_queues: Vec<PayloadQueue>,
    pub(crate) grants: Arc<Mutex<WindowGrants>>,
    pub(crate) hosts: Arc<LocalHosts>,
    pub(crate) maintenance: Maintenance,
    /// Count of the fragments on this server that a leader has found corrupt or missing.
    pub(crate) corrupt_fragment_count: AtomicU64,
    memory: Arc<MemoryBudget>,
    pub(crate) devices: Devices,
    drains: Vec<Arc<Drain>>,
    inventory_reporter: Arc<InventoryReporter>,
    file_systems: Vec<FileSystem>,
    metrics_address: SocketAddr,
}

impl DataPlane {
    /// Waits for the registration, then starts a group driver for each active device with its `replicas`.
    pub(crate) async fn start(
        node: PoolNode,
        credential: Credential,
        devices: Devices,
        replicas: Vec<Vec<DecodedReplica>>,
        metrics_address: SocketAddr,
        scrub_interval: Duration,
        index_memory_bytes: Option<u64>,
    ) -> Result<Self> {
        let file_systems =
            devices.active.iter().map(|device| FileSystem::open(&device.directory)).collect::<Result<_>>()?;
        let instance = node.wait_for_registration().await?;
        let view = PoolView::start(node.clone(), instance, node.wait_for_map(MapVersion(1)).await?);
        let memory_bytes = compute_server_memory(view.get_placement().get_map(), instance.server);
        let memory = Arc::new(MemoryBudget::new(index_memory_bytes.unwrap_or(memory_bytes / INDEX_MEMORY_DIVISOR)));
        let reported_memory = memory.clone();
        node.report_index_memory(move || reported_memory.get_used_bytes());
        let targets = devices.list_active_targets();
        let target_count = targets.len() as u16;
        for target in &targets {
            target.set_read_cache_limit((memory_bytes / READ_CACHE_MEMORY_DIVISOR) as usize / targets.len());
        }
        let selector = devices.selector.clone();
        let (mut handles, mut receivers) = (Vec::new(), Vec::new());
        for (target_index, replicas) in (0..).zip(replicas) {
            let options =
                HostOptions { memory: memory.clone(), ..HostOptions::new(instance, target_index, target_count) };
            #[cfg(feature = "fault-injection")]
            let options = crate::injection::inject_faults(options, &targets[usize::from(target_index)])?;
            let store = ReplicaStore::new(selector.clone(), target_index.into(), &replicas);
            let host = GroupHost::new(options, replicas);
            let (handle, receiver) = DriverHandle::new(host);
            handles.push(Arc::new(handle));
            receivers.push((store, receiver));
        }
        let hosts = Arc::new(LocalHosts(handles));
        let reporting_hosts = Arc::downgrade(&hosts);
        node.report_recorded_configurations(move || {
            let drivers = reporting_hosts.upgrade().map(|hosts| hosts.0.clone()).unwrap_or_default();
            drivers.iter().flat_map(|driver| driver.host.lock().list_recorded_configurations()).collect()
        });
        let maintenance = Maintenance::start(MaintenanceOptions {
            instance,
            hosts: hosts.clone(),
            session: Session::for_server(
                credential.clone(),
                SessionOptions::default(),
                node.watch_map(),
                node.get_clock().clone(),
            ),
            stores: targets.iter().map(|target| Box::new(target.clone()) as _).collect(),
            targets: targets.clone(),
            placements: view.watch_placement(),
            catalogs: node.watch_catalog(),
            scrub_interval: Some(scrub_interval),
            rewrite_pool_files: Box::new(move || {
                let node = node.clone();
                Box::pin(async move { node.rewrite_files().await })
            }),
        });
        let receiving_hosts = Arc::downgrade(&hosts);
        view.node.receive_repeated_messages(move |bytes| {
            if let Some((hosts, (sender, group, message))) = receiving_hosts.upgrade().zip(decode(&bytes).ok()) {
                hosts.deliver_messages(sender, vec![(group, message)]);
            }
        });
        // Log replication has its own connections, so that it never queues behind the fragments of a rebuild.
        let connector = Connector::new(credential);
        let context = DriverContext {
            instance,
            hosts: hosts.clone(),
            view: view.clone(),
            connector,
            connection_version: Arc::default(),
            maintenance: maintenance.clone(),
            selector: selector.clone(),
        };
        for (handle, (store, receiver)) in hosts.0.iter().zip(receivers) {
            GroupDriver::new(context.clone(), handle.clone(), store).start(receiver)?;
        }
        let payload_queues = targets.iter().map(|_| PayloadQueue::new(CONCURRENT_PAYLOAD_COUNT)).collect();
        let grants = Arc::new(Mutex::new(WindowGrants::new(targets.len(), Instant::now())));
        let inventory_reporter = InventoryReporter::start(selector.clone(), maintenance.clone());
        let start_drain = |device| Drain::start(device, targets.clone(), selector.clone(), maintenance.clone());
        let drains = devices.draining.iter().cloned().map(start_drain).collect();
        Ok(Self {
            instance,
            view,
            targets,
            selector,
            payload_queues,
            grants,
            hosts,
            maintenance,
            corrupt_fragment_count: 0.into(),
            memory,
            devices,
            drains,
            inventory_reporter,
            file_systems,
            metrics_address,
        })
    }

    pub(crate) fn monitor_speed(&self, link: Arc<Link>) {
        let (targets, selector) = (self.targets.clone(), self.selector.clone());
        let file_system =
            if targets[0].is_device_modelled() { self.instance.server.0.into() } else { self.file_systems[0].id };
        let space_shortage = self.devices.space_shortage.clone();
        let source = Arc::new(DataPlaneSpeed { link, targets, selector, space_shortage, file_system });
        self.view.node.monitor_speed(source.clone());
        self.maintenance.watch_resources(Box::new(move || source.list_resources()));
    }

    pub(crate) fn get_status(&self) -> ServerStatus {
        let get_state =
            |index| self.view.node.get_slow_evidence(Some(index)).map_or(DeviceState::Active, DeviceState::Slow);
        let mut devices: Vec<_> =
            self.devices.active.iter().enumerate().map(|(index, device)| device.get_status(get_state(index))).collect();
        devices.extend(self.drains.iter().map(|drain| drain.get_status()));
        let conditions = self.selector.list_conditions();
        let is_open = |&index: &usize| conditions[index].health.get_access() == Access::Open;
        for (index, device) in devices.iter_mut().enumerate() {
            if conditions[index].is_unverified {
                device.state = DeviceState::Unverified;
            }
            if let Some(cause) = conditions[index].health.describe_fault() {
                device.state = DeviceState::Failed { cause };
            }
            if !is_open(&index) {
                device.storage = StorageStatus::default();
            }
        }
        let open_indexes = (0..self.targets.len()).filter(is_open);
        let describe_space =
            |index: usize| self.file_systems[index].describe_space(devices[index].storage.available_bytes);
        let target_spaces: Vec<_> = open_indexes.clone().map(describe_space).collect();
        let mut storage =
            open_indexes.map(|index| devices[index].storage).fold(StorageStatus::default(), combine_status);
        storage.available_bytes = TargetSpace::sum_available_bytes(&target_spaces);
        // Fragments avoid a full target while another has room. The commits of its groups cannot.
        let has_room =
            storage.log_level == UsageLevel::Available && (storage.full_target_count as usize) < target_spaces.len();
        // A slow server gets neither.
        let state = self.view.get_placement().get_map().get_server(self.instance.server).map(|entry| entry.state);
        if has_room || state == Some(ServerState::Slow) {
            storage.full_target_count = 0;
        }
        devices.extend(self.devices.failed.iter().cloned());
        ServerStatus {
            instance: self.instance,
            // Read before the groups, so that their state is at least as new as this version.
            map_version: self.view.get_placement().get_map().version,
            metrics_address: self.metrics_address.to_string(),
            storage,
            target_spaces,
            devices,
            inventory_report_age: self.inventory_reporter.get_report_age(&conditions),
            index_memory_bytes: self.memory.get_used_bytes(),
            index_memory_limit_bytes: self.memory.get_limit_bytes(),
            clock_offset_seconds: self.view.node.get_clock().get_wall_clock_offset_seconds().round() as i64,
            slow_evidence: self.view.node.get_slow_evidence(None),
            maintenance: self.maintenance.get_status(),
            groups: self.maintenance.list_group_statuses(),
        }
    }
}

fn combine_status(left: StorageStatus, right: StorageStatus) -> StorageStatus {
    StorageStatus {
        fragment_count: left.fragment_count + right.fragment_count,
        stored_bytes: left.stored_bytes + right.stored_bytes,
        used_bytes: left.used_bytes + right.used_bytes,
        available_bytes: left.available_bytes + right.available_bytes,
        log_bytes: left.log_bytes + right.log_bytes,
        log_level: left.log_level.max(right.log_level),
        full_target_count: left.full_target_count + right.full_target_count,
        device_write_bytes: left.device_write_bytes + right.device_write_bytes,
        device_read_bytes: left.device_read_bytes + right.device_read_bytes,
        device_read_count: left.device_read_count + right.device_read_count,
        sync_count: left.sync_count + right.sync_count,
        commit_latency_microseconds: left.commit_latency_microseconds.max(right.commit_latency_microseconds),
    }
}
