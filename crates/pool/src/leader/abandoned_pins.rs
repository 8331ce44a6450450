//! Releases the provisional pins of dead or paused clients when a container needs its space.
//!
//! A client repeats `BeginSnapshot` while its snapshot is under way. One that has lost its pin starts again.

use std::collections::BTreeMap;
use std::time::Duration;

use epochstore_protocol::timeouts::PIN_RENEWAL_INTERVAL;
use epochstore_protocol::{ContainerId, RequestToken, Result};
use tokio::time::Instant;

use super::Leader;
use crate::raft::Operation;

/// A write that a quota refuses is retried for longer.
const RENEWAL_TIMEOUT: Duration = PIN_RENEWAL_INTERVAL.saturating_mul(4);

pub(super) struct PinRenewals {
    /// The start of the term, which counts as a renewal of all pins.
    start_time: Instant,
    /// Has all renewals within `RENEWAL_TIMEOUT`.
    times: BTreeMap<(ContainerId, RequestToken), Instant>,
    prune_time: Instant,
}

impl PinRenewals {
    pub fn new(now: Instant) -> Self {
        Self { start_time: now, times: BTreeMap::new(), prune_time: now }
    }

    pub fn record_renewal(&mut self, now: Instant, container: ContainerId, token: RequestToken) {
        if now >= self.prune_time {
            self.prune_time = now + RENEWAL_TIMEOUT;
            self.times.retain(|_, time| now < *time + RENEWAL_TIMEOUT);
        }
        self.times.insert((container, token), now);
    }

    fn is_abandoned(&self, now: Instant, container: ContainerId, token: RequestToken) -> bool {
        now >= *self.times.get(&(container, token)).unwrap_or(&self.start_time) + RENEWAL_TIMEOUT
    }
}

impl Leader {
    pub(super) async fn release_abandoned_pins(&self, container: ContainerId) -> Result<()> {
        let mut tokens = self.machine.read_state(|state| state.list_provisional_pins(container));
        tokens.retain(|&token| self.pin_renewals.lock().is_abandoned(Instant::now(), container, token));
        if !tokens.is_empty() {
            self.commit_on_quorum(Operation::ReleasePins(container, tokens)).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_pin_without_a_recent_renewal_is_abandoned() {
        let (mut now, container) = (Instant::now(), ContainerId(1));
        let mut renewals = PinRenewals::new(now);
        renewals.record_renewal(now, container, 1);
        for renewal_count in 1..20 {
            now += PIN_RENEWAL_INTERVAL;
            renewals.record_renewal(now, container, 2);
            let verdicts = [0, 1, 2].map(|token| renewals.is_abandoned(now, container, token));
            assert_eq!(verdicts, [renewal_count >= 4, renewal_count >= 4, false]);
        }
        assert_eq!(renewals.times.len(), 1);
    }
}
