//! Which faults are injected, and in what order.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::fault_kind::FaultKind;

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
pub(super) struct KindSequence {
    kinds: Vec<FaultKind>,
    remaining: Vec<FaultKind>,
}

impl KindSequence {
    pub(super) fn new(kinds: &[FaultKind], is_for_clients: bool) -> Self {
        let kinds = kinds.iter().copied().filter(|kind| kind.is_client_fault() == is_for_clients).collect();
        Self { kinds, remaining: Vec::new() }
    }

    pub(super) fn draw_kind(&mut self, rng: &mut SmallRng) -> Option<FaultKind> {
        if self.remaining.is_empty() {
            self.remaining.clone_from(&self.kinds);
            self.remaining.shuffle(rng);
        }
        self.remaining.pop()
    }
}
