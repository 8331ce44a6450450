//! The timeouts that depend on one in another module. Each group must ascend, which the compiler checks.

use std::time::Duration;

const fn is_ascending(durations: &[Duration]) -> bool {
    match durations {
        [first, rest @ ..] if !rest.is_empty() => first.as_nanos() < rest[0].as_nanos() && is_ascending(rest),
        _ => true,
    }
}

// A client waits for a server.
const _: () = assert!(is_ascending(&[PROGRESS_INTERVAL, PROGRESS_INTERVAL_MAX, REPORT_TIMEOUT, RECONNECT_TIMEOUT]));
/// How often a connection that waits in an advancing queue is told so.
pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// With many waiting connections the interval grows up to this, so that the reports themselves load no link.
pub const PROGRESS_INTERVAL_MAX: Duration = Duration::from_secs(8);
/// A suspect is reported after this long, which exceeds the interval of a busy server's progress frames. The servers'
/// probes find a silent server sooner, so the report matters only for one that answers probes and nothing else.
pub const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection to a holder or leader that has been silent for this long is replaced. They answer or report progress
/// sooner, so the cause is a lost reset, or TCP's backoff, which outlasts a partition by up to its whole duration.
pub const RECONNECT_TIMEOUT: Duration = Duration::from_secs(12);

// A write finds the pool full.
const _: () = assert!(is_ascending(&[COMPACTION_TIMEOUT, INACTIVITY_TIMEOUT, NO_SPACE_TIMEOUT, REFUSAL_DELAY]));
/// How long a fragment that does not fit waits for compaction before it gets `NoSpace`.
pub const COMPACTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A client is taken for dead after this long without a store or a refusal. It exceeds a store's wait for compaction.
pub const INACTIVITY_TIMEOUT: Duration = Duration::from_millis(2250);
/// Aggregation may be freeing space, so `NoSpace` is retried for this long.
pub const NO_SPACE_TIMEOUT: Duration = Duration::from_secs(5);
/// The delay between a refused store and the sweep. It exceeds the time for which a client retries after `NoSpace`.
/// Otherwise a write that is larger than the free space would never fail, but reuse the space of its own fragments.
pub const REFUSAL_DELAY: Duration = Duration::from_secs(12);

// A server waits for the pool service.
const _: () = assert!(is_ascending(&[LEADER_TIMEOUT, POOL_REQUEST_TIMEOUT]));
/// Upper bound of the time for which the pool service's leader works on one request.
pub const LEADER_TIMEOUT: Duration = Duration::from_secs(5);
/// Upper bound of the time that one request to the pool service takes, retries included.
pub const POOL_REQUEST_TIMEOUT: Duration = Duration::from_secs(8);

// A server may have missed a revocation.
const _: () = assert!(is_ascending(&[POOL_REQUEST_TIMEOUT, ACCESS_LEASE_DURATION, REVOCATION_TIMEOUT]));
/// A server serves clients for this long after the pool service has last confirmed that it knows all revocations.
pub const ACCESS_LEASE_DURATION: Duration = Duration::from_secs(20);
/// This long after a revocation, all leases from before it have expired, if the clocks' rates differ by under 5%.
pub const REVOCATION_TIMEOUT: Duration = Duration::from_secs(21);

// A disk stalls.
const _: () = assert!(is_ascending(&[HEALTHY_DISK_STALL_MAX, DISK_STALL_TIMEOUT, DEVICE_FAILURE_TIMEOUT]));
/// A server asks for readmission only while its disk stall is below this.
pub const HEALTHY_DISK_STALL_MAX: Duration = Duration::from_secs(1);
/// A disk stall of this length is compared with the peers' disks, and can get its server marked down.
pub const DISK_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The stall of one of several devices counts against its server after this long, in which the device should fail alone.
pub const DEVICE_FAILURE_TIMEOUT: Duration = Duration::from_secs(10);

/// A client repeats `BeginSnapshot` at this interval while its snapshot is under way.
pub const PIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
