//! The seeded fault schedules. Servers and clients have one each, so a client can stay paused across map changes.

mod disk;
mod servers;

use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

pub(crate) use self::servers::inject_server_faults;
use crate::clients::Clients;
use crate::history::{Fault, read_clock};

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
    /// SIGSTOP of a client, and SIGCONT up to several seconds later
    PauseClient,
    /// SIGKILL of a client, which a new one replaces
    KillClient,
}

impl FaultKind {
    /// Returns whether the victim is a client process rather than a server.
    pub fn is_client_fault(self) -> bool {
        matches!(self, Self::PauseClient | Self::KillClient)
    }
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

/// Injects the client faults among `kinds` until `deadline`.
pub(crate) async fn inject_client_faults(
    clients: &mut Clients,
    kinds: &[FaultKind],
    mut rng: SmallRng,
    deadline: Instant,
) -> Result<Vec<Fault>> {
    let (mut sequence, mut faults) = (KindSequence::new(kinds, true), Vec::new());
    let get_remaining_time = || deadline.saturating_duration_since(Instant::now());
    while let Some(kind) = sequence.draw_kind(&mut rng) {
        sleep(rng.random_range(Duration::ZERO..CLIENT_FAULT_INTERVAL_MAX).min(get_remaining_time())).await;
        if get_remaining_time().is_zero() {
            break;
        }
        let index = rng.random_range(0..clients.list_running().len());
        let (client, start_time) = (&clients.list_running()[index], read_clock());
        let victims = vec![client.number as usize];
        if kind == FaultKind::PauseClient {
            client.send_signal(Signal::STOP)?;
            sleep(rng.random_range(Duration::ZERO..CLIENT_PAUSE_MAX).min(get_remaining_time())).await;
            faults.push(Fault { kind, victims, start_time, end_time: read_clock() });
            client.send_signal(Signal::CONT)?;
        } else {
            clients.replace_client(index)?;
            faults.push(Fault { kind, victims, start_time, end_time: read_clock() });
        }
    }
    Ok(faults)
}
