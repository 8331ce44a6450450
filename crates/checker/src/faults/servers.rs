//! Injects server faults that the pool promises to survive.
//!
//! A fault that keeps the disks may follow the previous one at once, so that it meets a failover or a rebuild. A fault
//! that damages disks starts from full redundancy, and the next one waits for it again: otherwise three lost fragments
//! of one stripe would be the schedule's doing.

mod devices;

use std::cell::RefCell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use epochstore_client::{Pool, PoolStatus};
use epochstore_local_cluster::{LocalCluster, ServerLimits};
use epochstore_protocol::{CLOCK_ROUND_INTERVAL, PARITY_COUNT_MIN};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::index;
use tokio::time::sleep;

use super::clocks::{draw_clock_offset, set_clock_offsets, verify_pool_time};
use super::disk::{copy_directory, corrupt_files};
use super::exhaustion::{Consumer, Resource};
use super::schedule::{FaultSchedule, KindSequence};
use crate::clients::Clients;
use crate::fault_kind::FaultKind;
use crate::fault_library::verify_library_loaded;
use crate::history::{Fault, History, Promise, Violation, read_clock};

const FAULT_INTERVAL_MAX: Duration = Duration::from_millis(1000);
/// Longer than failure detection and the rebuild's grace period, so that some victims return before each and some after.
const OUTAGE_MAX: Duration = Duration::from_secs(6);
const START_INTERVAL_MAX: Duration = Duration::from_millis(150);
const DISK_AGE_MAX: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RESUMED_WRITE_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error("committed stripes lack more than {PARITY_COUNT_MIN} fragments, although every server is serving")]
struct LostStripes;

struct Injector<'a> {
    cluster: &'a LocalCluster,
    pool: &'a Pool,
    clients: &'a RefCell<Clients>,
    recovery_timeout: Duration,
    rng: SmallRng,
}

/// Injects the server faults of `schedule`, and records them. A pool that fails to recover from one
/// is a finding, and ends the schedule.
pub(crate) async fn inject_server_faults(
    cluster: &LocalCluster,
    pool: &Pool,
    clients: &RefCell<Clients>,
    schedule: &FaultSchedule,
    rng: SmallRng,
    history: &mut History,
) {
    let (mut sequence, deadline) = (KindSequence::new(&schedule.kinds, false), Instant::now() + schedule.duration);
    let mut injector = Injector { cluster, pool, clients, recovery_timeout: schedule.recovery_timeout, rng };
    while let Some(kind) = sequence.draw_kind(&mut injector.rng) {
        injector.sleep_up_to(FAULT_INTERVAL_MAX).await;
        if Instant::now() >= deadline {
            return;
        }
        let mut fault = Fault { kind, victims: Vec::new(), start_time: read_clock(), end_time: 0 };
        let result =
            injector.inject_fault(&mut fault).await.with_context(|| format!("{kind:?} of {:?}", fault.victims));
        history.faults.push(Fault { end_time: read_clock(), ..fault });
        if let Err(error) = result {
            let promise = if error.is::<LostStripes>() { Promise::P1 } else { Promise::Availability };
            history.findings.push(Violation { promise, description: format!("{error:#}") });
            return;
        }
    }
}

impl Injector<'_> {
    async fn inject_fault(&mut self, fault: &mut Fault) -> Result<()> {
        let cluster = self.cluster;
        fault.victims = self.choose_victims(fault.kind).await?;
        let victims = &fault.victims;
        let kill_victims = || cluster.kill_servers(victims.iter().copied());
        let start_victims = || victims.iter().try_for_each(|&victim| cluster.start_server(victim));
        match fault.kind {
            FaultKind::Restart => kill_victims().and_then(|()| start_victims())?,
            FaultKind::Kill | FaultKind::KillLeader => {
                for &victim in victims {
                    cluster.kill_server(victim)?;
                    self.sleep_up_to(OUTAGE_MAX / victims.len() as u32).await;
                }
                start_victims()?;
            }
            FaultKind::Pause | FaultKind::PauseLeader => {
                victims.iter().try_for_each(|&victim| cluster.pause_server(victim))?;
                self.sleep_up_to(OUTAGE_MAX).await;
                victims.iter().try_for_each(|&victim| cluster.resume_server(victim))?;
            }
            FaultKind::KillAll => {
                kill_victims()?;
                for &victim in victims {
                    self.sleep_up_to(START_INTERVAL_MAX).await;
                    cluster.start_server(victim)?;
                }
            }
            FaultKind::EmptyDisk | FaultKind::OldDisk | FaultKind::CorruptFiles => {
                return self.damage_disks(fault.kind, victims).await;
            }
            FaultKind::FailDevice | FaultKind::HangDevice | FaultKind::DrainDevice => {
                return self.change_devices(fault.kind, victims).await;
            }
            FaultKind::SlowDevice => self.slow_down_devices(victims).await?,
            FaultKind::StaleClients => {
                // Their pending writes lose more fragments than a stripe tolerates, and must store them again.
                let paused_clients = self.clients.borrow_mut().pause_clients(1)?;
                for pair in victims.chunks(PARITY_COUNT_MIN) {
                    self.damage_disks(FaultKind::EmptyDisk, pair).await?;
                }
                self.clients.borrow_mut().resume_clients(paused_clients)?;
                self.verify_resumed_writes().await?;
            }
            FaultKind::StepClock | FaultKind::StepLeaderClock | FaultKind::StepAllClocks => {
                self.step_clocks(fault.kind, victims).await?;
            }
            FaultKind::ExhaustFragmentSpace => self.exhaust_resource(Resource::FragmentSpace, victims).await?,
            FaultKind::ExhaustLogSpace => self.exhaust_resource(Resource::LogSpace, victims).await?,
            FaultKind::ExhaustIndexMemory => self.exhaust_resource(Resource::IndexMemory, victims).await?,
            FaultKind::ExhaustCatalog => self.exhaust_resource(Resource::Catalog, victims).await?,
            FaultKind::PauseClient | FaultKind::KillClient | FaultKind::StepClientClock => {
                unreachable!("the sequence has only server faults")
            }
        }
        if self.rng.random() {
            self.wait_for_status("every group is served", is_serving).await?;
        }
        Ok(())
    }

    /// A later write can replace a lost one before any client reads it, so this watches the stripes instead.
    async fn verify_resumed_writes(&self) -> Result<()> {
        let end_time = Instant::now() + RESUMED_WRITE_DURATION;
        let is_reached = |status: &PoolStatus| has_lost_stripes(status) || Instant::now() >= end_time;
        check_stripes(&self.wait_for_status("the pool answers", is_reached).await?)
    }

    async fn choose_victims(&mut self, kind: FaultKind) -> Result<Vec<usize>> {
        let server_count = self.cluster.get_server_count();
        let victim_count = match kind {
            FaultKind::KillAll | FaultKind::StepAllClocks => server_count,
            FaultKind::StaleClients => 2 * PARITY_COUNT_MIN,
            _ => self.rng.random_range(1..=PARITY_COUNT_MIN),
        };
        let mut victims = index::sample(&mut self.rng, server_count, victim_count).into_vec();
        if matches!(kind, FaultKind::KillLeader | FaultKind::PauseLeader | FaultKind::StepLeaderClock) {
            let status = self.wait_for_status("every group is served", is_serving).await?;
            victims[0] = status.service_leader.context("the pool service has no leader")?.0 as usize;
            victims.dedup();
        }
        Ok(victims)
    }

    async fn step_clocks(&mut self, kind: FaultKind, victims: &[usize]) -> Result<()> {
        // A pool that is starting takes its time from most of the wall clocks.
        self.wait_for_status("every group is served", is_serving).await?;
        verify_library_loaded(self.cluster.find_pid(victims[0])?.context("the victim is not running")?)?;
        set_clock_offsets(self.cluster, victims, draw_clock_offset(&mut self.rng))?;
        if kind == FaultKind::StepClock {
            self.sleep_up_to(FAULT_INTERVAL_MAX).await;
            self.cluster.restart_server(victims[0])?;
        }
        sleep(CLOCK_ROUND_INTERVAL).await;
        self.sleep_up_to(FAULT_INTERVAL_MAX).await;
        self.wait_for_status("every group is served", is_serving).await?;
        verify_pool_time(self.pool).await?;
        set_clock_offsets(self.cluster, victims, 0)
    }

    /// The victims keep their lowered limits until the pool has recovered, so no restart frees the resource.
    async fn exhaust_resource(&mut self, resource: Resource, victims: &[usize]) -> Result<()> {
        let status = self.wait_for_full_redundancy(&[]).await?;
        for &victim in victims {
            self.cluster.set_server_limits(victim, resource.compute_limits(&status.servers[victim])?)?;
        }
        self.restart_servers(victims).await?;
        let consumer = Consumer::create(self.pool, resource).await?;
        let refused_numbers = consumer.exhaust_resource().await?;
        self.restart_servers(&victims[..1]).await?;
        consumer.verify_refusals(&refused_numbers).await?;
        consumer.free_resource(&refused_numbers, self.recovery_timeout).await?;
        victims.iter().try_for_each(|&victim| self.cluster.set_server_limits(victim, ServerLimits::default()))?;
        self.restart_servers(victims).await
    }

    /// Returns once every group is served with the new processes.
    async fn restart_servers(&self, servers: &[usize]) -> Result<()> {
        let old = self.wait_for_status("every group is served", is_serving).await?;
        servers.iter().try_for_each(|&server| self.cluster.restart_server(server))?;
        let is_restarted = |status: &PoolStatus| {
            is_serving(status)
                && servers.iter().all(|&server| status.servers[server].incarnation > old.servers[server].incarnation)
        };
        self.wait_for_status("every group is served after a restart", is_restarted).await.map(drop)
    }

    async fn damage_disks(&mut self, kind: FaultKind, victims: &[usize]) -> Result<()> {
        let cluster = self.cluster;
        let backup_directory = tempfile::tempdir_in(cluster.get_directory())?;
        let get_backup_path = |victim: usize| backup_directory.path().join(victim.to_string());
        if kind == FaultKind::OldDisk {
            cluster.kill_servers(victims.iter().copied())?;
            for &victim in victims {
                copy_directory(&cluster.get_data_directory(victim), &get_backup_path(victim))?;
                cluster.start_server(victim)?;
            }
            self.wait_for_full_redundancy(&[]).await?;
            self.sleep_up_to(DISK_AGE_MAX).await;
        }
        let status = self.wait_for_full_redundancy(&[]).await?;
        cluster.kill_servers(victims.iter().copied())?;
        for &victim in victims {
            let directory = cluster.get_data_directory(victim);
            match kind {
                FaultKind::CorruptFiles => corrupt_files(&directory, &mut self.rng)?,
                _ => cluster.wipe_server(victim)?,
            }
            if kind == FaultKind::OldDisk {
                copy_directory(&get_backup_path(victim), &directory)?;
            }
            cluster.start_server(victim)?;
        }
        let incarnations: Vec<_> = victims.iter().map(|&victim| (victim, status.servers[victim].incarnation)).collect();
        self.wait_for_full_redundancy(&incarnations).await?;
        if kind == FaultKind::CorruptFiles {
            // A scrub yields to clients, and would take minutes beside them.
            let paused_clients = self.clients.borrow_mut().pause_clients(0)?;
            self.pool.scrub().await?;
            self.clients.borrow_mut().resume_clients(paused_clients)?;
            self.wait_for_full_redundancy(&[]).await?;
        }
        Ok(())
    }

    /// Also waits until each server in `old_incarnations` has registered a later one.
    async fn wait_for_full_redundancy(&self, old_incarnations: &[(usize, u32)]) -> Result<PoolStatus> {
        self.wait_for_status("redundancy is full", |status| {
            is_serving(status)
                && status.tolerated_failure_count == PARITY_COUNT_MIN
                && status.degraded_stripe_count + status.unverified_holder_count == 0
                && old_incarnations.iter().all(|&(server, old)| status.servers[server].incarnation > old)
        })
        .await
    }

    async fn wait_for_status(&self, condition: &str, is_reached: impl Fn(&PoolStatus) -> bool) -> Result<PoolStatus> {
        let deadline = Instant::now() + self.recovery_timeout;
        loop {
            for server in 0..self.cluster.get_server_count() {
                if self.cluster.find_pid(server)?.is_none() {
                    bail!("server {server} exited by itself; see {}", self.cluster.get_log_path(server).display());
                }
            }
            match self.pool.get_status().await {
                Ok(status) if is_reached(&status) => return Ok(status),
                status if Instant::now() >= deadline => {
                    status.iter().try_for_each(check_stripes)?;
                    let status = status.map(|status| PoolStatus { servers: Vec::new(), ..status });
                    bail!("timeout={:?} expired before {condition}: {status:?}", self.recovery_timeout);
                }
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }

    async fn sleep_up_to(&mut self, maximum: Duration) {
        sleep(self.rng.random_range(Duration::ZERO..maximum)).await;
    }
}

fn has_lost_stripes(status: &PoolStatus) -> bool {
    is_serving(status) && status.unverified_holder_count == 0 && status.has_unreadable_stripes
}

fn check_stripes(status: &PoolStatus) -> Result<()> {
    if has_lost_stripes(status) { Err(LostStripes.into()) } else { Ok(()) }
}

fn is_serving(status: &PoolStatus) -> bool {
    status.servers_up == status.servers.len()
        && status.unresponsive_servers.is_empty()
        && status.stale_server_count + status.unserved_group_count == 0
        && status.service_leader.is_some()
}
