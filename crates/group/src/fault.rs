//! Deliberate bugs, with which tests show that the checkers detect a broken protocol.

use crate::HostOptions;

/// A safety rule that a host breaks on purpose. All hosts of a pool must get the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InjectedFault {
    /// Accepts receipts from servers that are not members, or that have restarted since.
    SkipReceiptCheck,
    /// Answers reads and `Close` requests without logging `Close`, so that a later commit can fall below their epoch.
    SkipClose,
    /// Treats a repeated commit id as a new one.
    SkipDeduplication,
    /// Treats log records as durable as soon as they are submitted to the disk.
    AcknowledgeBeforePersistence,
    /// Answers at an epoch from before a restart without asking whether a restore has discarded it.
    SkipGapCheck,
}

impl HostOptions {
    #[cfg(feature = "fault-injection")]
    pub(crate) fn has_fault(&self, fault: InjectedFault) -> bool {
        self.injected_fault == Some(fault)
    }

    #[cfg(not(feature = "fault-injection"))]
    pub(crate) fn has_fault(&self, _fault: InjectedFault) -> bool {
        false
    }
}
