//! The lifetime of a server process: recovery, registration, serving and exit.

use std::net::SocketAddr;
use std::sync::Arc;

use epochstore_pool::{PoolNode, PoolNodeOptions};
use epochstore_protocol::{Error, PoolId, RecoveredReplica, Result, Role};
use epochstore_storage::{Target, TargetOptions};
use epochstore_transport::{PoolFile, bind_listener, serve};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

use crate::ServerConfig;
use crate::coalescing::coalesce_wakeups;
use crate::data_plane::DataPlane;
use crate::file_system::FileSystem;
use crate::metrics::serve_metrics;
use crate::service::ServerService;

/// One thread cannot receive as fast as a device writes. A server with one target has one thread nevertheless, because
/// hundreds of those share a host.
const DATA_THREADS_PER_TARGET: usize = 2;

/// Runs a server on the calling thread until SIGTERM, SIGINT or a failure that it cannot survive.
///
/// Everything acknowledged is already durable, so there is no shutdown sequence. A panic on any thread aborts the
/// process: peers then treat it as a crash, rather than waiting for a task that no longer exists.
pub fn run_server(config: ServerConfig) -> Result<()> {
    config.validate()?;
    #[cfg(target_env = "gnu")]
    crate::allocator::configure_allocator(config.directories.len());
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        report_panic(info);
        std::process::abort();
    }));
    let key = PoolFile::load(&config.key_file)?;
    if key.credential.claims.role != Role::Server {
        return Err(Error::PermissionDenied(format!(
            "key_file {} has role {:?}, but a server needs the server key",
            config.key_file.display(),
            key.credential.claims.role
        )));
    }
    let recovered_targets = open_targets(&config, key.credential.claims.pool)?;
    let mut builder = match config.directories.len() {
        1 => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    let targets: Vec<Target> = recovered_targets.iter().map(|(target, _)| target.clone()).collect();
    builder.on_thread_park(move || coalesce_wakeups(&targets));
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = core_count.min(DATA_THREADS_PER_TARGET * config.directories.len());
    let runtime = builder.worker_threads(thread_count).max_blocking_threads(1).enable_all().build();
    let runtime = runtime.map_err(|error| Error::Io(format!("cannot start the data runtime: {error}")))?;
    let result = runtime.block_on(serve_until_exit(config, key, recovered_targets));
    runtime.shutdown_background();
    result
}

/// Recovers all targets in parallel.
fn open_targets(config: &ServerConfig, pool: PoolId) -> Result<Vec<(Target, Vec<RecoveredReplica>)>> {
    let target_count = config.directories.len() as u16;
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..)
            .zip(config.directories.iter().cloned())
            .map(|(target_index, directory)| {
                let options =
                    TargetOptions { directory, pool, target_index, target_count, capacity_bytes: config.capacity };
                scope.spawn(|| Target::open(options))
            })
            .collect();
        threads.into_iter().map(|thread| thread.join().expect("a panic aborts the process")).collect()
    })
}

async fn serve_until_exit(
    config: ServerConfig,
    key: PoolFile,
    recovered_targets: Vec<(Target, Vec<RecoveredReplica>)>,
) -> Result<()> {
    let describe_error = |error| Error::Io(format!("cannot set up signals or sockets: {error}"));
    let mut terminate = signal(SignalKind::terminate()).map_err(describe_error)?;
    let mut interrupt = signal(SignalKind::interrupt()).map_err(describe_error)?;
    let listener = bind_listener(config.listen)?;
    let metrics_listener = bind_listener(config.metrics_listen)?;
    let metrics_address: SocketAddr = metrics_listener.local_addr().map_err(describe_error)?;

    let targets: Vec<Target> = recovered_targets.iter().map(|(target, _)| target.clone()).collect();
    let monitored_targets = targets.clone();
    let node = PoolNode::start(PoolNodeOptions {
        directory: config.directories[0].join("pool"),
        directory_id: targets[0].get_directory_id(),
        is_directory_consistent: targets[0].was_directory_consistent(),
        credential: key.credential.clone(),
        bind_address: config.listen,
        advertised_address: config.get_advertised_address(),
        seeds: config.seeds.iter().chain(&key.servers).cloned().collect(),
        get_disk_stall: Box::new(move || {
            monitored_targets.iter().map(Target::get_stall_duration).max().unwrap_or_default()
        }),
    })?;
    let service = Arc::new(ServerService::new(node.clone(), key.credential.clone(), config.get_advertised_address()));
    tokio::spawn(serve(listener, key.credential.clone(), service.clone()));
    tokio::spawn(serve_metrics(metrics_listener, service.clone()));
    #[cfg(target_env = "gnu")]
    tokio::spawn(crate::allocator::trim_memory_when_idle());
    tracing::info!(listen = %config.listen, %metrics_address, target_count = targets.len(), "listening");

    let start_data_plane = async {
        let file_systems = config.directories.iter().map(|path| FileSystem::open(path)).collect::<Result<_>>()?;
        let (credential, scrub_interval) = (key.credential, config.get_scrub_interval());
        let plane = DataPlane::start(
            node.clone(),
            credential,
            recovered_targets,
            file_systems,
            metrics_address,
            scrub_interval,
            config.index_memory,
        )
        .await?;
        tracing::info!(server = %plane.instance.server, incarnation = %plane.instance.incarnation, "registered");
        service.set_data_plane(plane);
        Ok(())
    };
    let target_failure = futures::future::select_all(targets.iter().map(|target| Box::pin(target.wait_for_failure())));
    tokio::select! {
        Err(error) = start_data_plane => Err(error),
        (error, ..) = target_failure => Err(error),
        error = node.wait_for_failure() => Err(error),
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}
