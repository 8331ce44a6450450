//! Deliberate bugs and a hung disk, with which tests show that `epochstore check` and failure detection work.
//!
//! This exists only with the `fault-injection` feature, which is off because it can lose data. Turn it on for
//! `crates/cli/tests/faults` alone. `journal/history-checker.md` has the results.
//!
//! `EPOCHSTORE_INJECTED_BUG` selects a bug. SIGUSR1 stalls all writes of the server's targets, and SIGUSR2 ends that.

use std::collections::VecDeque;

use epochstore_group::{HostOptions, InjectedFault};
use epochstore_protocol::{Error, ReplicaKey, ReplicaWrite, Result};
use epochstore_session::{INJECTED_BUG_VARIABLE, SKIP_RECEIPT_CHECK};
use epochstore_storage::Target;
use tokio::signal::unix::{SignalKind, signal};

const WITHHELD_BATCH_COUNT: usize = 16;

type Writes = Vec<(ReplicaKey, ReplicaWrite)>;

/// SIGKILL, unlike a power loss, keeps unsynced writes. So the bug that skips `fdatasync` also holds the latest batches of
/// log records back in this process, as a page cache would.
#[derive(Default)]
pub(crate) struct WriteBackCache(VecDeque<Writes>);

impl WriteBackCache {
    /// Returns the writes to store instead of `writes`.
    pub(crate) fn exchange_writes(&mut self, writes: Writes) -> Writes {
        if read_injected_fault() != Ok(Some(InjectedFault::AcknowledgeBeforePersistence)) {
            return writes;
        }
        self.0.push_back(writes);
        self.0.drain(..self.0.len().saturating_sub(WITHHELD_BATCH_COUNT)).flatten().collect()
    }
}

fn read_injected_fault() -> Result<Option<InjectedFault>> {
    let Some(name) = std::env::var_os(INJECTED_BUG_VARIABLE) else { return Ok(None) };
    match name.to_str() {
        Some("skip-sync") => Ok(Some(InjectedFault::AcknowledgeBeforePersistence)),
        Some(SKIP_RECEIPT_CHECK) => Ok(Some(InjectedFault::SkipReceiptCheck)),
        Some("skip-close") => Ok(Some(InjectedFault::SkipClose)),
        Some("skip-deduplication") => Ok(Some(InjectedFault::SkipDeduplication)),
        _ => Err(Error::InvalidArgument(format!("{INJECTED_BUG_VARIABLE}={name:?} names no bug"))),
    }
}

/// Applies the selected bug to one target and to the options of its group host, and installs the signal handlers.
pub(crate) fn inject_faults(options: HostOptions, target: &Target) -> Result<HostOptions> {
    let injected_fault = read_injected_fault()?;
    tracing::warn!(?injected_fault, "this build has fault injection, and must not store real data");
    for (kind, is_stalled) in [(SignalKind::user_defined1(), true), (SignalKind::user_defined2(), false)] {
        let mut signals = signal(kind).map_err(|error| Error::Io(format!("cannot handle {kind:?}: {error}")))?;
        let target = target.clone();
        tokio::spawn(async move {
            while signals.recv().await.is_some() {
                target.set_stalled(is_stalled);
            }
        });
    }
    if injected_fault == Some(InjectedFault::AcknowledgeBeforePersistence) {
        target.set_sync_skipped(true);
    }
    Ok(HostOptions { injected_fault, ..options })
}
