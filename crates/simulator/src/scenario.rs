//! One run: parameters drawn from the seed, a phase with faults, convergence, and the check of the history.

use std::collections::BTreeMap;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

use epochstore_group::HostOptions;
use epochstore_protocol::{ContainerOptions, Redundancy, ServerId};
use futures::executor::LocalPool;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::index::sample;

use crate::audit::{find_garbage, verify_convergence, verify_history};
use crate::client::Client;
use crate::faults::FaultInjector;
use crate::maintenance::Maintenance;
use crate::world::World;
use crate::{Cluster, ClusterOptions, HostConfigurator};

/// Upper bound of the virtual time until a pool is idle. Ids from a clock that is an hour fast expire an hour late.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(2 * 3600);

/// How often each named event happened.
pub type Counters = BTreeMap<&'static str, u64>;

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
    /// The virtual time at its end.
    pub end_time: Duration,
    /// The total size of its peer messages.
    pub message_bytes: usize,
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
pub(crate) struct Parameters {
    pub data_count: u8,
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
    let mut executor = LocalPool::new();
    let world = create_world(seed, bugs, &executor);
    let result = catch_unwind(AssertUnwindSafe(|| run_phases(&world, &mut executor))).unwrap_or_else(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Err(format!("panic: {}", text.unwrap_or_default()))
    });
    // Background work refers to the world, which would otherwise never be dropped.
    world.maintenance.take();
    let mut cluster = world.get_cluster();
    result.map_err(|message| Violation { seed, time: cluster.now, message })?;
    Ok(Report {
        counters: std::mem::take(&mut cluster.counters),
        end_time: cluster.now,
        message_bytes: cluster.message_bytes,
        next_random_number: cluster.rng.random(),
    })
}

fn choose_value<T: Copy>(rng: &mut StdRng, values: &[T]) -> T {
    values[rng.random_range(0..values.len())]
}

/// Each setting is either that of production or one that makes a rare race common.
fn create_world(seed: u64, bugs: &DeliberateBugs, executor: &LocalPool) -> Rc<World> {
    let rng = &mut <StdRng as rand::SeedableRng>::seed_from_u64(!seed);
    let server_count = choose_value(rng, &[5, 7, 7, 8, 8, 10, 20]);
    // A pool of five can shrink to three replicas, of which only one may be lost.
    let unreliable_servers = sample(rng, server_count as usize, if server_count == 5 { 1 } else { 2 });
    let parameters = Parameters {
        data_count: choose_value(rng, &[1, 2, 3, 16]),
        fault_phase_duration: Duration::from_secs(choose_value(rng, &[3, 8, 15])),
        fault_probability: choose_value(rng, &[0.05, 0.15, 0.3]),
        think_milliseconds: choose_value(rng, &[40, 200]),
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
            ..options.clone()
        };
        add_bug.iter().for_each(|add_bug| add_bug(options));
    };
    let options = ClusterOptions {
        server_count,
        group_count: choose_value(rng, &[2, 3, 4]),
        container: ContainerOptions {
            redundancy: Redundancy { data_count: parameters.data_count },
            history_window,
            ..ContainerOptions::default()
        },
        configure_host: Rc::new(configure_host),
    };
    let mut cluster = Cluster::new(seed, options);
    cluster.loss_probability = choose_value(rng, &[0.0, 0.003, 0.03]);
    cluster.delay_microseconds = 50..choose_value(rng, &[500, 5000]);
    cluster.batch_duration = Duration::from_micros(choose_value(rng, &[0, 0, 2000]));
    // An acknowledgment can overtake a disk write only if disks are slower than the network.
    let disk_delay = Duration::from_millis(choose_value(rng, &[0, 0, 30]));
    cluster.servers.iter_mut().for_each(|server| server.disk_delay = disk_delay);
    World::new(parameters, cluster, executor)
}

fn run_phases(world: &Rc<World>, executor: &mut LocalPool) -> Result<(), String> {
    let servers = world.get_cluster().list_servers();
    servers.into_iter().for_each(|server| Maintenance::start_tasks(world, server));
    world.spawn_task(FaultInjector::run_fault_phase(world.clone()));
    world.run_until_idle(executor, CONVERGENCE_TIMEOUT)?;
    verify_convergence(world)?;

    let client = Client::new(world);
    world.spawn_task(async move {
        if let Err(error) = client.run_final_operations().await {
            client.session.world.report_violation(format!("I9: an operation failed after the faults ended: {error}"));
        }
    });
    world.run_until_idle(executor, CONVERGENCE_TIMEOUT)?;
    // The hourly sweep of production is the last resort for deletes that were lost without a change of the map.
    if find_garbage(world).is_some() {
        world.count_event("garbage left for the hourly sweep");
        world.maintenance.borrow().values().for_each(|maintenance| maintenance.schedule_full_sweep());
        world.run_until_idle(executor, CONVERGENCE_TIMEOUT)?;
    }
    if let Some((holder, copy)) = find_garbage(world) {
        return Err(format!("server {holder} keeps the unreferenced {copy:?}"));
    }
    verify_convergence(world)?;
    verify_history(world)
}
