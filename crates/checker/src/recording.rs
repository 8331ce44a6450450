//! The phase of a check in which the clients run.

use std::cell::RefCell;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use epochstore_client::{ContainerOptions, Pool};
use epochstore_local_cluster::LocalCluster;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::clients::Clients;
use crate::executor::Executor;
use crate::faults::{FaultSchedule, inject_client_faults, inject_server_faults};
use crate::history::{History, INSPECTOR_CLIENT};
use crate::worker::Job;

/// Short, so that aggregation races with the readers throughout.
const HISTORY_WINDOW: Duration = Duration::from_secs(1);
/// About this much is recorded for 200 operations, which include every kind.
const PROGRESS_BYTES: u64 = 64 << 10;
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Client processes that work in a new container and record what they observe. Dropping it kills them.
pub struct Recording {
    pool: Pool,
    /// Both fault schedules use it, and neither keeps it borrowed while it waits.
    clients: RefCell<Clients>,
    history: History,
}

impl Recording {
    /// Starts `client_count` processes of the `epochstore` executable at `binary` on the pool at `pool_path`. `seed`
    /// determines their actions and the fault schedules.
    pub async fn start(binary: &Path, pool_path: &Path, seed: u64, client_count: usize) -> Result<Self> {
        let pool = Pool::connect(pool_path).await?;
        let history = History::new(seed, format!("check-{:016x}", rand::random::<u64>()), true);
        let options = ContainerOptions { history_window: HISTORY_WINDOW, ..ContainerOptions::default() };
        let container = pool.create_container(&history.container, options).await?;
        let handles = Executor::create_datasets(container).await?.export_handles();
        let job = Job { pool_path: pool_path.to_owned(), handles, seed, client: INSPECTOR_CLIENT };
        Ok(Self { pool, clients: RefCell::new(Clients::start(binary, job, client_count)?), history })
    }

    /// Runs `schedule`, and returns after its duration once the last fault has ended. Server faults need the pool's
    /// `cluster`. With one, the history counts as having no other faults, so that every error is a violation.
    pub async fn inject_faults(&mut self, cluster: Option<&LocalCluster>, schedule: &FaultSchedule) -> Result<()> {
        let Self { pool, clients, history } = self;
        history.has_external_faults = cluster.is_none();
        let (deadline, mut rng) = (Instant::now() + schedule.duration, SmallRng::seed_from_u64(history.seed));
        let client_schedule = inject_client_faults(clients, schedule, SmallRng::from_rng(&mut rng));
        let server_schedule = async {
            if let Some(cluster) = cluster {
                inject_server_faults(cluster, pool, clients, schedule, rng, history).await;
            }
            tokio::time::sleep_until(deadline.into()).await;
        };
        tokio::join!(client_schedule, server_schedule).0
    }

    /// Sends SIGSTOP to all clients but one.
    pub fn pause_clients(&mut self) -> Result<()> {
        self.clients.get_mut().pause_clients(1).map(drop)
    }

    /// Sends SIGCONT to the paused clients.
    pub fn resume_clients(&mut self) -> Result<()> {
        self.clients.get_mut().resume_all()
    }

    /// Returns once every client that is not paused has performed about 200 more operations.
    pub async fn wait_for_progress(&mut self) -> Result<()> {
        let (clients, deadline) = (self.clients.get_mut(), Instant::now() + PROGRESS_TIMEOUT);
        let sizes = clients.list_active().into_iter().map(|number| Ok((number, clients.get_event_bytes(number)?)));
        for (number, initial_bytes) in sizes.collect::<Result<Vec<_>>>()? {
            while clients.get_event_bytes(number)? < initial_bytes + PROGRESS_BYTES {
                ensure!(Instant::now() < deadline, "client {number} made no progress within {PROGRESS_TIMEOUT:?}");
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Lets the clients finish their pending calls, and returns what they observed.
    pub async fn finish(self) -> Result<History> {
        let Self { clients, mut history, .. } = self;
        clients.into_inner().finish(&mut history).await?;
        Ok(history)
    }
}
