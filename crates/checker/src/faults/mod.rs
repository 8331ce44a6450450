//! The seeded fault schedules. Servers and clients have one each, so a client can stay paused across map changes.

mod clocks;
mod disk;
mod exhaustion;
mod library;
mod servers;

use std::cell::RefCell;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use self::clocks::draw_clock_offset;
pub use self::clocks::{set_clock_offsets, verify_pool_time};
pub(crate) use self::library::verify_library_loaded;
pub use self::library::{FaultLibrary, set_failed_device};
pub(crate) use self::servers::inject_server_faults;
use crate::clients::Clients;

const CLIENT_FAULT_INTERVAL_MAX: Duration = Duration::from_secs(2);
const CLIENT_PAUSE_MAX: Duration = Duration::from_secs(8);

/// A kind of injected fault. Unless stated otherwise, a server fault has one or two victims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
pub enum FaultKind {
    /// SIGKILL, and a start up to several seconds later
    Kill,
    /// SIGKILL, and a start at once
    Restart,
    /// SIGSTOP, and SIGCONT up to several seconds later
    Pause,
    /// SIGKILL of the pool service's leader
    KillLeader,
    /// SIGSTOP of the pool service's leader
    PauseLeader,
    /// SIGKILL of all servers at once, and a staggered start
    KillAll,
    /// A return with an empty disk
    EmptyDisk,
    /// A return with an earlier copy of the disk
    OldDisk,
    /// A return with flipped bits, zeroed blocks, and truncated, swapped or deleted files
    CorruptFiles,
    /// Two added devices, write errors on one of the three, and a drain. With one victim, SIGKILL of another server too
    FailDevice,
    /// A drain of a server's device to two added ones, and back with SIGKILL during it
    DrainDevice,
    /// SIGSTOP of all clients but one, while four servers return with empty disks, two at a time
    StaleClients,
    /// A wall clock that is decades ahead or behind for several seconds, and a restart with it
    StepClock,
    /// The same step on the pool service's leader, without a restart
    StepLeaderClock,
    /// The same step on all servers, without a restart
    StepAllClocks,
    /// A job that fills a lowered capacity with fragments, a restart, and the deletion of the job's data
    ExhaustFragmentSpace,
    /// The same with small values, which fill the log
    ExhaustLogSpace,
    /// The same with a lowered limit of index memory
    ExhaustIndexMemory,
    /// The same with snapshots, which fill a container's share of the catalog
    ExhaustCatalog,
    /// SIGSTOP of a client, and SIGCONT up to several seconds later
    PauseClient,
    /// SIGKILL of a client, which a new one replaces
    KillClient,
    /// A client's wall clock that stays decades ahead or behind, also for the client that replaces it
    StepClientClock,
}

impl FaultKind {
    /// Returns whether the victim is a client process rather than a server.
    pub fn is_client_fault(self) -> bool {
        matches!(self, Self::PauseClient | Self::KillClient | Self::StepClientClock)
    }

    /// Returns whether the fault may refuse the updates of other containers. A full share of the catalog must not.
    pub(crate) fn can_refuse_updates(self) -> bool {
        matches!(self, Self::ExhaustFragmentSpace | Self::ExhaustLogSpace | Self::ExhaustIndexMemory)
    }
}

/// The settings of both schedules.
#[derive(Clone, Debug)]
pub struct FaultSchedule {
    /// The faults to inject.
    pub kinds: Vec<FaultKind>,
    /// No fault starts after this long.
    pub duration: Duration,
    /// A pool that takes longer to recover from a server fault breaks a promise.
    pub recovery_timeout: Duration,
}

/// Draws each kind once before it draws any again, so that a short run has as many kinds as fit.
struct KindSequence {
    kinds: Vec<FaultKind>,
    remaining: Vec<FaultKind>,
}

impl KindSequence {
    fn new(kinds: &[FaultKind], is_for_clients: bool) -> Self {
        let kinds = kinds.iter().copied().filter(|kind| kind.is_client_fault() == is_for_clients).collect();
        Self { kinds, remaining: Vec::new() }
    }

    fn draw_kind(&mut self, rng: &mut SmallRng) -> Option<FaultKind> {
        if self.remaining.is_empty() {
            self.remaining.clone_from(&self.kinds);
            self.remaining.shuffle(rng);
        }
        self.remaining.pop()
    }
}

/// Injects the client faults of `schedule`.
pub(crate) async fn inject_client_faults(
    clients: &RefCell<Clients>,
    schedule: &FaultSchedule,
    mut rng: SmallRng,
) -> Result<()> {
    let (mut sequence, deadline) = (KindSequence::new(&schedule.kinds, true), Instant::now() + schedule.duration);
    let get_remaining_time = || deadline.saturating_duration_since(Instant::now());
    while let Some(kind) = sequence.draw_kind(&mut rng) {
        sleep(rng.random_range(Duration::ZERO..CLIENT_FAULT_INTERVAL_MAX).min(get_remaining_time())).await;
        if get_remaining_time().is_zero() {
            break;
        }
        let Some(&victim) = clients.borrow().list_active().choose(&mut rng) else { continue };
        if kind == FaultKind::PauseClient {
            clients.borrow_mut().pause_client(victim)?;
            sleep(rng.random_range(Duration::ZERO..CLIENT_PAUSE_MAX).min(get_remaining_time())).await;
            clients.borrow_mut().resume_client(victim)?;
        } else if kind == FaultKind::StepClientClock {
            clients.borrow_mut().step_clock(victim, draw_clock_offset(&mut rng))?;
        } else {
            clients.borrow_mut().replace_client(victim)?;
        }
    }
    Ok(())
}
