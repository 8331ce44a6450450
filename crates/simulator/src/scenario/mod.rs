//! One run: parameters drawn from the seed, a phase with faults, convergence, and the check of the history.
//!
//! | module | job |
//! |---|---|
//! | `world` | the single-threaded executor and the state that all tasks share |
//! | `process` | the runtime of one client or server process |
//! | `network`, `link`, `observer` | the connections of production sessions, their grants, and the inspection of their messages |
//! | `service`, `holder`, `server` | a server's request handler, stored fragments and production background work |
//! | `data`, `items`, `client`, `history` | the workload on arrays and values, and its epoch-ordered model |
//! | `checkpoints` | the workload on a run, and its model |
//! | `files` | the workload on files, and its model |
//! | `faults`, `exhaustion`, `maintenance_window` | fault injection and failure detection |
//! | `audit`, `substitutes` | the checks of stored state |

mod audit;
mod checkpoints;
mod client;
mod data;
mod devices;
mod exhaustion;
mod faults;
mod files;
mod history;
mod holder;
mod items;
mod link;
mod maintenance_window;
mod network;
mod observer;
mod process;
mod server;
mod service;
mod substitutes;
mod table;
mod world;

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochstore_client::{Error, Pool};
use epochstore_group::{HostOptions, MemoryBudget};
use epochstore_protocol::{ContainerOptions, Redundancy, ServerId, TinyThresholds, set_thread_thresholds};
use futures::executor::LocalPool;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::index::sample;

use self::audit::{find_garbage, verify_convergence, verify_empty, verify_history};
use self::client::Client;
use self::exhaustion::{INDEX_MEMORY_BYTES, verify_exhaustion};
use self::faults::FaultInjector;
use self::items::ItemHandles;
use self::process::Process;
use self::server::ServerProcess;
use self::substitutes::has_slow_member;
use self::world::World;
use crate::cluster::CONTAINER_NAME;
use crate::{Cluster, ClusterOptions, Counters, HostConfigurator};

/// Upper bound of the virtual time until a pool is idle. Ids from a clock that is an hour fast expire an hour late.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(2 * 3600);
/// Longer than the lifetimes of leases and of the snapshots that commits verify.
const SNAPSHOT_EXPIRY_DELAY: Duration = Duration::from_secs(660);
const FULL_SWEEP_INTERVAL: Duration = Duration::from_secs(3600);

/// From this seed on, the clients use files instead of arrays and values.
pub const FILE_SEED_MIN: u64 = 1_000_000_000;

/// In these seeds, each server has a limited link, and grants the payloads that cross it.
pub const LIMITED_LINK_SEEDS: Range<u64> = 500_000_000..FILE_SEED_MIN;

/// In these seeds, devices fail and return more often, and without a restart of their server.
pub const LIVE_DEVICE_FAULT_SEEDS: Range<u64> = 400_000_000..500_000_000;

/// In these seeds, weights and drains change the placement table.
pub const TABLE_SEEDS: Range<u64> = 300_000_000..400_000_000;
/// In these of the [`TABLE_SEEDS`], only every third server counts as loaded, so idle leaders have loaded destinations.
pub const UNEVEN_LOAD_SEEDS: Range<u64> = 390_000_000..400_000_000;

/// In these seeds, stripes have three parities. Three servers lose fragments, and later any three are destroyed at once.
pub const THREE_PARITY_SEEDS: Range<u64> = 200_000_000..300_000_000;

/// In these seeds, servers stop during maintenance windows. The odd ones also change the placement table.
pub const MAINTENANCE_SEEDS: Range<u64> = 100_000_000..200_000_000;

/// These seeds have tiny thresholds, as do all that are congruent to them modulo the end of the range.
pub const TINY_THRESHOLD_SEEDS: Range<u64> = 90..130;

/// Bugs with which tests show that the simulator detects a broken system. The default has none.
#[derive(Clone, Default)]
pub struct DeliberateBugs {
    /// Changes the settings of every group host.
    pub configure_host: Option<HostConfigurator>,
    /// Holders send receipts for fragments that a crash loses.
    pub is_fragment_sync_skipped: bool,
}

/// The result of a run without a violation. It is a function of the seed.
#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    /// The events of the run.
    pub counters: Counters,
    /// The sides of thresholds that it ran, if its thresholds were tiny.
    pub covered_sides: BTreeSet<String>,
    /// The virtual time at its end.
    pub end_time: Duration,
    /// The total size of its peer messages.
    pub message_bytes: usize,
    /// A checksum of every request of every session, with its payload and time.
    pub trace_checksum: u32,
    /// The next number of its random generator, which depends on every earlier decision.
    pub next_random_number: u64,
}

/// A broken invariant, a failure to converge, or a panic.
#[derive(Debug, PartialEq, Eq)]
pub struct Violation {
    /// The seed that reproduces it.
    pub seed: u64,
    /// The virtual time at which it was detected.
    pub time: Duration,
    /// What was wrong.
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "seed {} at {:?}: {}", self.seed, self.time, self.message)
    }
}

/// The settings that the tasks of a run read.
struct Parameters {
    pub loss_probability: f64,
    /// The probability that a request resets its connection if it takes a few hundred milliseconds.
    pub short_timeout_probability: f64,
    /// The probability that a commit or the reply to a lookup is delayed by up to seconds.
    pub stall_probability: f64,
    pub has_checkpoints: bool,
    pub has_files: bool,
    pub has_limited_links: bool,
    pub has_live_device_faults: bool,
    pub has_three_parities: bool,
    pub has_table_changes: bool,
    /// The servers that count as loaded after each store of a client.
    pub loaded_servers: Vec<ServerId>,
    pub has_maintenance_windows: bool,
    pub has_incremental_variable: bool,
    pub fault_phase_duration: Duration,
    /// The probability of a new fault, about every 50 ms.
    pub fault_probability: f64,
    /// Upper bound of a client task's delay between two operations.
    pub think_milliseconds: u64,
    pub has_clock_skew: bool,
    /// The servers that can lose data.
    pub unreliable_servers: Vec<ServerId>,
    pub is_fragment_sync_skipped: bool,
}

/// Runs the scenario of `seed`.
pub fn run_scenario(seed: u64, bugs: &DeliberateBugs) -> Result<Report, Violation> {
    let thresholds =
        TINY_THRESHOLD_SEEDS.contains(&(seed % TINY_THRESHOLD_SEEDS.end)).then(|| TinyThresholds::new(seed));
    set_thread_thresholds(thresholds.clone());
    let mut executor = LocalPool::new();
    let world = create_world(seed, bugs, &executor);
    let result = catch_unwind(AssertUnwindSafe(|| run_phases(&world, &mut executor))).unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Err(format!("panic: {}", text.unwrap_or_default()))
    });
    drop(executor);
    world.shut_down();
    set_thread_thresholds(None);
    let mut cluster = world.get_cluster();
    result.map_err(|message| Violation { seed, time: cluster.now, message })?;
    Ok(Report {
        counters: std::mem::take(&mut cluster.counters),
        covered_sides: thresholds.map(|thresholds| thresholds.list_covered_sides()).unwrap_or_default(),
        end_time: cluster.now,
        message_bytes: cluster.message_bytes,
        trace_checksum: world.observer.borrow().trace_checksum,
        next_random_number: cluster.rng.random(),
    })
}

fn choose_value<T: Copy>(rng: &mut StdRng, values: &[T]) -> T {
    values[rng.random_range(0..values.len())]
}

/// Each setting is either that of production or one that makes a rare race common.
fn create_world(seed: u64, bugs: &DeliberateBugs, executor: &LocalPool) -> Rc<World> {
    let rng = &mut <StdRng as rand::SeedableRng>::seed_from_u64(!seed);
    let has_maintenance_windows = MAINTENANCE_SEEDS.contains(&seed);
    let parity_count = if THREE_PARITY_SEEDS.contains(&seed) { 3 } else { 2 };
    let has_table_changes =
        TABLE_SEEDS.contains(&seed) || (has_maintenance_windows || parity_count == 3) && seed % 2 == 1;
    // Members move only in a pool with more servers than a group has.
    let server_counts: &[u32] = match (has_table_changes || has_maintenance_windows, parity_count) {
        (_, 3) => &[8, 10, 18, 20, 24],
        (true, _) => &[7, 10, 20, 24, 30],
        (false, _) => &[5, 7, 7, 8, 8, 10, 20],
    };
    let server_count = choose_value(rng, server_counts);
    // A pool of five can shrink to three replicas, of which only one may be lost.
    let unreliable_servers =
        sample(rng, server_count as usize, if server_count == 5 { 1 } else { parity_count.into() });
    // A checkpoint takes dozens of requests, so few complete unless faults are rare.
    let is_mild = seed % 3 == 2;
    let is_loaded = |index: &u32| {
        if UNEVEN_LOAD_SEEDS.contains(&seed) { index % 3 == 2 } else { TABLE_SEEDS.contains(&seed) && seed % 2 == 1 }
    };
    let parameters = Parameters {
        loss_probability: choose_value(rng, if is_mild { &[0.0, 0.001] } else { &[0.0, 0.003, 0.03] }),
        short_timeout_probability: choose_value(rng, &[0.02, 0.8, 0.8]),
        stall_probability: if is_mild { 0.003 } else { 0.03 },
        has_checkpoints: seed < FILE_SEED_MIN && (is_mild || rng.random_bool(0.5)),
        has_files: seed >= FILE_SEED_MIN,
        has_limited_links: LIMITED_LINK_SEEDS.contains(&seed),
        has_live_device_faults: LIVE_DEVICE_FAULT_SEEDS.contains(&seed) || parity_count == 3 && seed % 4 >= 2,
        has_three_parities: parity_count == 3,
        has_table_changes,
        loaded_servers: (0..server_count).filter(is_loaded).map(ServerId).collect(),
        has_maintenance_windows,
        has_incremental_variable: rng.random_bool(0.5),
        fault_phase_duration: Duration::from_secs(choose_value(rng, &[3, 8, 15])),
        fault_probability: choose_value(rng, if is_mild { &[0.005, 0.02] } else { &[0.05, 0.15, 0.3] }),
        think_milliseconds: choose_value(rng, if is_mild { &[1000] } else { &[40, 200] }),
        has_clock_skew: rng.random_bool(0.5),
        unreliable_servers: unreliable_servers.iter().map(|index| ServerId(index as u32)).collect(),
        is_fragment_sync_skipped: bugs.is_fragment_sync_skipped,
    };
    let [expiry_window, intent_timeout, history_window] = [[300, 2000, 60_000], [100, 1000, 8000], [0, 1000, 10_000]]
        .map(|milliseconds| Duration::from_millis(choose_value(rng, &milliseconds)));
    let (transfer_chunk_bytes, add_bug) = (choose_value(rng, &[4 << 10, 1 << 20]), bugs.configure_host.clone());
    // With 4 KiB, some replicas of a group are large enough to be linked and others are not.
    let link_bytes_min = choose_value(rng, &[0, 0, 4 << 10, 1 << 20]);
    let backfill_delay_max = Duration::from_millis(choose_value(rng, &[200, 2000, 20_000]));
    let configure_host = move |options: &mut HostOptions| {
        let checkpoint_log_bytes_min = 512;
        *options = HostOptions {
            expiry_window,
            intent_timeout,
            checkpoint_log_bytes_min,
            transfer_chunk_bytes,
            link_bytes_min,
            backfill_delay_max,
            memory: Arc::new(MemoryBudget::new(INDEX_MEMORY_BYTES)),
            ..options.clone()
        };
        add_bug.iter().for_each(|add_bug| add_bug(options));
    };
    let options = ClusterOptions {
        server_count,
        group_count: choose_value(rng, &[2, 3, 4]),
        container: ContainerOptions {
            redundancy: Redundancy::new(choose_value(rng, &[1, 2, 3, 18 - parity_count]), parity_count),
            history_window,
            ..ContainerOptions::default()
        },
        configure_host: Rc::new(configure_host),
    };
    let mut cluster = Cluster::new(seed, options);
    cluster.delay_microseconds = 50..choose_value(rng, &[500, 5000]);
    cluster.batch_duration = Duration::from_micros(choose_value(rng, &[0, 0, 2000]));
    // An acknowledgment can overtake a disk write only if disks are slower than the network.
    let disk_delay = Duration::from_millis(choose_value(rng, &[0, 0, 30]));
    cluster.servers.iter_mut().for_each(|server| server.disk_delay = disk_delay);
    World::new(parameters, cluster, executor)
}

fn run_phases(world: &Rc<World>, executor: &mut LocalPool) -> Result<(), String> {
    let servers = world.get_cluster().list_servers();
    servers.into_iter().for_each(|server| ServerProcess::start(world, server));
    run_client(world, executor, create_containers)?;
    world.spawn_task(FaultInjector::run_fault_phase(world.clone()));
    world.run_until_idle(executor, CONVERGENCE_TIMEOUT)?;
    verify_convergence(world)?;
    verify_history(world)?;
    if world.parameters.has_maintenance_windows {
        run_quiet_window(world, executor)?;
    }
    if world.parameters.has_three_parities {
        world.spawn_task(FaultInjector::run_triple_failure(world.clone()));
        world.run_until_idle(executor, CONVERGENCE_TIMEOUT)?;
        verify_convergence(world)?;
        verify_history(world)?;
    }

    run_client(world, executor, async |world, pool| {
        Client::new(world, pool, None)?.run_final_operations().await?;
        if world.parameters.has_files {
            files::run_final_operations(world, pool).await.map_err(|error| Error::Io(error.to_string()))?;
        }
        verify_exhaustion(world, pool).await?;
        checkpoints::run_final_operations(world, pool).await?;
        world.sleep_for(SNAPSHOT_EXPIRY_DELAY).await;
        world.get_cluster().update_pool(|pool, now| pool.expire_pins(now));
        Ok(())
    })?;
    substitutes::verify_vacating(world, executor)?;
    // The hourly sweep is the last resort for deletes that were lost without a change of the map.
    if find_garbage(world).is_some() {
        world.count_event("garbage left for the hourly sweep");
        world.get_cluster().run_for(FULL_SWEEP_INTERVAL);
        world.server_processes.borrow().values().for_each(|server| server.process.record_activity());
        world.run_until_idle(executor, CONVERGENCE_TIMEOUT)?;
    }
    if let Some((holder, copy)) = find_garbage(world) {
        return Err(format!("server {holder} keeps the unreferenced {copy:?}"));
    }
    verify_convergence(world)?;
    verify_history(world)?;
    verify_empty(world, files::CONTAINER_NAME)?;
    verify_empty(world, checkpoints::RUN_NAME)
}

/// Checks that a maintenance window without faults moves no fragment, not even after its end.
fn run_quiet_window(world: &Rc<World>, executor: &mut LocalPool) -> Result<(), String> {
    table::create_table(world);
    world.run_until_idle(executor, CONVERGENCE_TIMEOUT)?;
    let before = world.read_cluster().placement.clone();
    world.observer.borrow_mut().relocation_sources.clear();
    world.spawn_task(maintenance_window::stop_servers_under_load(world.clone()));
    world.run_until_idle(executor, CONVERGENCE_TIMEOUT)?;
    let after = world.read_cluster().placement.clone();
    // The restart of a group's last slow member also ends the deferral of the moves that were due before the window.
    let was_deferred = |group, holder| {
        has_slow_member(&before, group)
            && !has_slow_member(&after, group)
            && before.get_layout(group).get_substitutes().contains(&holder)
    };
    for &(group, holder) in &world.observer.borrow().relocation_sources {
        if !was_deferred(group, holder) {
            return Err(format!(
                "a maintenance window without faults has moved a fragment of group {group} from {holder}"
            ));
        }
    }
    verify_convergence(world)?;
    verify_history(world)
}

async fn create_containers(world: &Rc<World>, pool: &Pool) -> Result<(), Error> {
    let container = pool.open_container(CONTAINER_NAME).await?;
    checkpoints::create_run(pool, container.get_options()).await?;
    if world.parameters.has_files {
        pool.create_container(files::CONTAINER_NAME, container.get_options()).await?;
    }
    let group_count = world.get_cluster().list_groups().len() as u16;
    let handles = ItemHandles::create(container, group_count).await?;
    world.item_handles.get_or_init(|| handles);
    Ok(())
}

/// Runs `operations`, which must succeed, in a new client process, and then runs the pool until it is idle.
fn run_client(
    world: &Rc<World>,
    executor: &mut LocalPool,
    operations: impl AsyncFnOnce(&Rc<World>, &Pool) -> Result<(), Error> + 'static,
) -> Result<(), String> {
    let (task_world, process) = (world.clone(), Process::new(world, None));
    world.spawn_task(async move {
        let pool = process.connect_pool().await.expect("the process does not die");
        if let Err(error) = process.run_operation(operations(&task_world, &pool)).await {
            task_world.report_violation(format!("I9: an operation failed without a fault: {error}"));
        }
        process.kill();
    });
    world.run_until_idle(executor, CONVERGENCE_TIMEOUT)
}
