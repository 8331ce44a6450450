//! The kinds of faults that a schedule injects and a history records.

use serde::{Deserialize, Serialize};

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
    /// The same with an `fdatasync` that blocks, after which the device must return without an operator
    HangDevice,
    /// A drain of a server's device to two added ones, and back with SIGKILL during it
    DrainDevice,
    /// A device that flaps between a slow and a normal `fdatasync`. The next fault meets its server still marked slow
    SlowDevice,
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
