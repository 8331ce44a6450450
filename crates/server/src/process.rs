//! The lifetime of a server process: recovery, registration, serving and exit.

use std::net::SocketAddr;
use std::sync::Arc;

use epochstore_group::DecodedReplica;
use epochstore_pool::{PoolNode, PoolNodeOptions, probe_directory};
use epochstore_protocol::timeouts::DEVICE_FAILURE_TIMEOUT;
use epochstore_protocol::{DISK_FORMAT_VERSION, DeviceStatus, Error, Result, Role};
use epochstore_storage::Target;
use epochstore_transport::{PoolFile, bind_listener, serve};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

use crate::ServerConfig;
use crate::coalescing::coalesce_wakeups;
use crate::data_plane::DataPlane;
use crate::devices::{
    Device, Devices, Failure, RecoveredDevices, Salvage, contains_directory, find_common_lineage, log_failure,
};
use crate::metrics::serve_metrics;
use crate::service::ServerService;
use crate::upgrade::{read_formats, wait_for_upgrade};

/// One thread cannot receive as fast as a device writes. A server with one target has one thread nevertheless, because
/// hundreds of those share a host.
const DATA_THREADS_PER_TARGET: usize = 2;

/// Runs a server on the calling thread until SIGTERM, SIGINT or a failure that it cannot survive.
///
/// Everything acknowledged is already durable, so a stop flushes nothing.
pub(crate) fn run_server(config: ServerConfig) -> Result<()> {
    config.validate()?;
    #[cfg(target_env = "gnu")]
    crate::allocator::configure_allocator(config.directories.len());
    let key = PoolFile::load(&config.key_file)?;
    if key.credential.claims.role != Role::Server {
        return Err(Error::PermissionDenied(format!(
            "key_file {} has role {:?}, but a server needs the server key",
            config.key_file.display(),
            key.credential.claims.role
        )));
    }
    let formats = Vec::from_iter(read_formats(&config, key.credential.claims.pool));
    // Recovery writes to a directory, so this precedes it. `Ownership` repeats it for devices that were too slow.
    find_common_lineage(
        formats.iter().filter_map(|(path, format)| Some((&**path, format.owner.as_ref()?.pool_lineage))),
    )?;
    let mut is_conversion_allowed = wait_for_upgrade(&config, &key, formats)?;
    let mut failed = Vec::new();
    loop {
        let Err(Failure { error, directory }) = run_without_devices(&config, &key, &failed, is_conversion_allowed)
        else {
            return Ok(());
        };
        if !is_conversion_allowed && matches!(error, Error::VersionMismatch(_)) {
            // The first read of that superblock has failed or timed out. Recovery may have formatted empty directories.
            let formats = read_formats(&config, key.credential.claims.pool);
            let earlier_formats = formats.filter(|(_, format)| format.version != DISK_FORMAT_VERSION);
            is_conversion_allowed = wait_for_upgrade(&config, &key, earlier_formats.collect())?;
            if is_conversion_allowed {
                continue;
            }
        }
        let Some(directory) = directory else { return Err(error) };
        failed.push(log_failure(&directory, &error));
        if config.directories.iter().all(|directory| contains_directory(&failed, directory)) {
            return Err(error);
        }
    }
}

/// A failure names a device only if it has prevented the start. All devices are then closed again.
fn run_without_devices(
    config: &ServerConfig,
    key: &PoolFile,
    failed: &[DeviceStatus],
    is_conversion_allowed: bool,
) -> Result<(), Failure> {
    let create_options = |device: &Device| create_node_options(config, key, device, Vec::new());
    let mut salvage = Salvage::new(config, key);
    let recovered = loop {
        match Devices::open(config, key, failed, is_conversion_allowed, create_options) {
            Err(failure) if salvage.replace_unreadable_file(&failure.error) => {}
            result => break result?,
        }
    };
    let mut builder = match config.directories.len() {
        1 => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    let targets = recovered.devices.list_active_targets();
    builder.on_thread_park(move || coalesce_wakeups(&targets));
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = core_count.min(DATA_THREADS_PER_TARGET * config.directories.len());
    let runtime = builder.worker_threads(thread_count).max_blocking_threads(1).enable_all().build();
    let runtime = runtime.map_err(|error| Error::Io(format!("cannot start the data runtime: {error}")))?;
    let result = runtime.block_on(serve_until_exit(config, key.clone(), recovered));
    match result {
        Err(Failure { directory: Some(_), .. }) => drop(runtime),
        _ => runtime.shutdown_background(),
    }
    result
}

/// Returns the options of a pool node that has its files on `device`, and reports the stalls of `monitored_targets`.
fn create_node_options(
    config: &ServerConfig,
    key: &PoolFile,
    device: &Device,
    monitored_targets: Vec<Target>,
) -> PoolNodeOptions {
    PoolNodeOptions {
        is_directory_consistent: device.target.was_directory_consistent(),
        get_disk_stall: Box::new(move || {
            let stalls = monitored_targets.iter().filter(|target| target.is_open()).map(Target::get_longest_stall);
            let longest_stall = stalls.clone().max().unwrap_or_default();
            stalls.min().unwrap_or(DEVICE_FAILURE_TIMEOUT).max(longest_stall.saturating_sub(DEVICE_FAILURE_TIMEOUT))
        }),
        ..config.create_node_options(key, &device.directory, device.target.get_directory_id())
    }
}

async fn serve_until_exit(config: &ServerConfig, key: PoolFile, recovered: RecoveredDevices) -> Result<(), Failure> {
    let RecoveredDevices { devices, replicas, replica_moves, pool_device_index, ownership } = recovered;
    // The node registers as soon as it starts, and groups then wait for this server.
    let decode_replicas =
        |replicas: Vec<_>| replicas.into_iter().map(|replica| DecodedReplica::new(&replica)).collect();
    let replicas: Vec<Vec<_>> = replicas.into_iter().map(decode_replicas).collect();
    let describe_error = |error| Error::Io(format!("cannot set up signals or sockets: {error}"));
    let mut terminate = signal(SignalKind::terminate()).map_err(describe_error)?;
    let mut interrupt = signal(SignalKind::interrupt()).map_err(describe_error)?;
    let listener = bind_listener(config.listen)?;
    let metrics_listener = bind_listener(config.metrics_listen)?;
    let metrics_address: SocketAddr = metrics_listener.local_addr().map_err(describe_error)?;

    let pool_device = &devices.active[pool_device_index];
    let attribute_error = |error: Error| match probe_directory(&pool_device.get_pool_directory()) {
        Ok(()) => error.into(),
        Err(error) => Failure { error, directory: Some(pool_device.directory.clone()) },
    };
    let options = create_node_options(config, &key, pool_device, devices.list_active_targets());
    let node = PoolNode::start(PoolNodeOptions { stored_data: ownership.stored_data.clone(), ..options })
        .map_err(attribute_error)?;
    // Closing a target would wait for its device, so from here on they stay open until the process exits.
    std::mem::forget(devices.clone());
    node.report_stored_replicas(replicas.iter().flatten().filter_map(DecodedReplica::summarize_log).collect());
    let service = Arc::new(ServerService::new(node.clone(), key.credential.clone(), config.get_advertised_address()));
    tokio::spawn(serve(listener, key.credential.clone(), service.clone()));
    tokio::spawn(serve_metrics(metrics_listener, service.clone()));
    #[cfg(target_env = "gnu")]
    tokio::spawn(crate::allocator::trim_memory_when_idle());
    tracing::info!(listen = %config.listen, %metrics_address, target_count = devices.active.len(), "listening");

    let start_data_plane = async {
        ownership.confirm_owner(&devices, &node, node.wait_for_registration().await?.server)?;
        replica_moves.execute_moves(&devices).await;
        let (credential, scrub_interval) = (key.credential.clone(), config.get_scrub_interval());
        let plane = DataPlane::start(
            node.clone(),
            credential,
            devices.clone(),
            replicas,
            metrics_address,
            scrub_interval,
            config.index_memory,
        )
        .await?;
        tracing::info!(server = %plane.instance.server, incarnation = %plane.instance.incarnation, "registered");
        plane.monitor_speed(service.link.wait().await.clone());
        let maintenance = plane.maintenance.clone();
        service.set_data_plane(plane);
        tokio::select! {
            Err(error) = ownership.verify_fragments(&devices, &node, &maintenance) => Err(error),
            never = devices.delete_duplicates() => Ok(never),
        }
    };
    let result = tokio::select! {
        Err(error) = start_data_plane => Err(error.into()),
        error = devices.monitor_health(&node) => Err(error.into()),
        never = devices.move_pool_files(&node, pool_device_index) => match never {},
        never = devices.monitor_space(&node, &key.credential) => match never {},
        error = node.wait_for_failure() => Err(error.into()),
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    };
    if result.is_ok()
        && let Err(error) = node.stop_cleanly().await
    {
        tracing::warn!(%error, "cannot record the clean stop");
    }
    result
}
