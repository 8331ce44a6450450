//! The rules of the access lease. They have no I/O or clock: every time is a parameter, on this host's monotonic clock.

use std::time::Duration;

use epochstore_protocol::CatalogVersion;
use epochstore_protocol::timeouts::ACCESS_LEASE_DURATION;
use serde::{Deserialize, Serialize};

/// The pool service's leader renews its lease at this age. Probes spread the result.
const LEADER_RENEWAL_AGE: Duration = Duration::from_secs(1);
/// From this age a server sends pings whose answers count however late they are, because its probes end too soon for that.
const PING_AGE: Duration = Duration::from_secs(5);
/// At this age any server asks the pool service, because its probes have brought no newer lease.
const RENEWAL_AGE: Duration = Duration::from_secs(10);
/// At this age a voter polls all servers, because the pool service may have no quorum. Probes spread the result.
const VOTER_POLL_AGE: Duration = Duration::from_secs(5);
/// At this age any server polls, because no voter may be left.
const POLL_AGE: Duration = Duration::from_secs(15);
const _: () = assert!(2 * RENEWAL_AGE.as_secs() <= ACCESS_LEASE_DURATION.as_secs());

/// States that no revocation after `revocation_version` counts as complete by timeout within `remaining_time`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LeaseGrant {
    remaining_time: Duration,
    pub revocation_version: CatalogVersion,
}

/// The default has expired.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct AccessLease {
    expiry_time: Duration,
}

impl AccessLease {
    pub fn is_valid(&self, now: Duration) -> bool {
        !self.get_remaining_time(now).is_zero()
    }

    /// Returns the time until the server must ask the pool service.
    pub fn get_renewal_delay(&self, now: Duration, is_leader: bool) -> Duration {
        let renewal_age = if is_leader { LEADER_RENEWAL_AGE } else { RENEWAL_AGE };
        renewal_age.saturating_sub(ACCESS_LEASE_DURATION - self.get_remaining_time(now))
    }

    /// Returns the time until the server must send such pings.
    pub fn get_ping_delay(&self, now: Duration) -> Duration {
        PING_AGE.saturating_sub(ACCESS_LEASE_DURATION - self.get_remaining_time(now))
    }

    /// Returns the time until the server must poll the other servers.
    pub fn get_poll_delay(&self, now: Duration, is_voter: bool) -> Duration {
        let poll_age = if is_voter { VOTER_POLL_AGE } else { POLL_AGE };
        poll_age.saturating_sub(ACCESS_LEASE_DURATION - self.get_remaining_time(now))
    }

    /// Records that the server's catalog has every revocation that half of the servers had before `request_time`.
    pub fn handle_confirmation(&mut self, now: Duration, request_time: Duration) {
        self.extend_expiry(now, request_time + ACCESS_LEASE_DURATION);
    }

    pub fn create_grant(&self, now: Duration, revocation_version: CatalogVersion) -> LeaseGrant {
        LeaseGrant { remaining_time: self.get_remaining_time(now), revocation_version }
    }

    /// Takes over the lease of a peer that created `grant` after `request_time`. The result expires no later than the
    /// peer's, so servers that are cut off together cannot extend each other's leases.
    pub fn handle_grant(
        &mut self,
        now: Duration,
        request_time: Duration,
        grant: LeaseGrant,
        revocation_version: CatalogVersion,
    ) {
        if grant.revocation_version == revocation_version {
            self.extend_expiry(now, request_time + grant.remaining_time.min(ACCESS_LEASE_DURATION));
        }
    }

    fn extend_expiry(&mut self, now: Duration, expiry_time: Duration) {
        self.expiry_time = expiry_time.max(now + self.get_remaining_time(now));
    }

    /// More than a whole lease remains only if the clock has stepped back, which ends the lease.
    fn get_remaining_time(&self, now: Duration) -> Duration {
        self.expiry_time.checked_sub(now).filter(|&time| time <= ACCESS_LEASE_DURATION).unwrap_or_default()
    }
}
