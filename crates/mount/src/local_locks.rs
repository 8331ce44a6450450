//! Admits one writable mount with `--local-locks` per container, because the kernel's locks exclude no other mount.
//!
//! That mount renews a lease. Another takes it over once it has seen no renewal for longer than [`LEASE_LIFETIME`], so no
//! clocks are compared. The holder starts no transfer or change with an expired lease, and exits if it finds a successor.

use std::io;
use std::time::Duration;

use epochstore_client::{Container, Epoch, Error, LockLease};
use fuser::Errno;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::state::print_error;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// Counts from the start of a renewal.
const LEASE_LIFETIME: Duration = Duration::from_secs(14);
/// Covers the difference between two clocks' rates, and the changes that began just before the expiry.
const TAKEOVER_MARGIN: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// One change of the lease can be a rollback, or precede its holder's exit.
const OBSERVED_CHANGE_COUNT_MAX: usize = 1;

pub(crate) struct LocalLocks {
    container: Container,
    acquisition_time: Epoch,
    expiry_time: watch::Sender<Instant>,
}

impl LocalLocks {
    /// Fails if a live mount has the lease.
    pub(crate) async fn acquire_lease(container: Container) -> io::Result<Self> {
        let (mut observed_epoch, mut change_time, mut change_count) = (None, Instant::now(), 0);
        loop {
            let stored = container.read_lock_lease().await.map_err(io::Error::other)?;
            let epoch = stored.as_ref().map(|stored| stored.epoch);
            if epoch != observed_epoch {
                change_count += usize::from(observed_epoch.is_some());
                (observed_epoch, change_time) = (epoch, Instant::now());
            }
            let previous = stored.map(|stored| stored.value);
            if previous.is_none_or(|lease| lease.is_released)
                || change_time.elapsed() > LEASE_LIFETIME + TAKEOVER_MARGIN
            {
                let clock = container.get_pool().get_session().get_clock();
                let acquisition_time =
                    clock.max(Epoch(previous.map_or(0, |lease| lease.acquisition_time.0.saturating_add(1))));
                let expiry_time = watch::Sender::new(Instant::now() + LEASE_LIFETIME);
                match container.put_lock_lease(epoch, LockLease { acquisition_time, is_released: false }).await {
                    Ok(()) => return Ok(Self { container, acquisition_time, expiry_time }),
                    Err(Error::ConditionFailed(_)) => {}
                    Err(error) => return Err(io::Error::other(error)),
                }
            } else if change_count > OBSERVED_CHANGE_COUNT_MAX {
                return Err(io::Error::other(
                    "another writable mount of this container has --local-locks, and the locks of two mounts would not \
                     exclude each other; end that mount, omit --local-locks, or use another container",
                ));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns only if another mount has taken the lease over.
    pub(crate) async fn renew_lease(&self) -> io::Error {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let start_time = Instant::now();
            match self.replace_lease(false).await {
                Ok(true) => drop(self.expiry_time.send_replace(start_time + LEASE_LIFETIME)),
                Ok(false) => {
                    return io::Error::other(
                        "another mount has taken over --local-locks, so this mount's locks are void",
                    );
                }
                Err(error) => print_error(error),
            }
        }
    }

    /// After a failure, the next mount waits for the lease's expiry.
    pub(crate) async fn release_lease(&self) {
        let _ = timeout(RENEWAL_INTERVAL, self.replace_lease(true)).await;
    }

    /// Waits for a renewal if the lease has expired, for as long as for any reply of the pool.
    pub(crate) async fn wait_for_lease(&self) -> Result<(), Errno> {
        let duration = self.container.get_pool().get_session().get_options().timeout;
        let mut expiry_time = self.expiry_time.subscribe();
        let is_valid = timeout(duration, expiry_time.wait_for(|&time| Instant::now() < time)).await.is_ok();
        if !is_valid {
            print_error(format_args!("the lease of --local-locks was not renewed within timeout={duration:?}"));
        }
        if is_valid { Ok(()) } else { Err(Errno::EIO) }
    }

    /// Returns `false` if the lease is a successor's. A rollback can have restored a predecessor's.
    async fn replace_lease(&self, is_released: bool) -> Result<bool, Error> {
        let stored = self.container.read_lock_lease().await?;
        if stored.as_ref().is_some_and(|stored| stored.value.acquisition_time > self.acquisition_time) {
            return Ok(false);
        }
        let lease = LockLease { acquisition_time: self.acquisition_time, is_released };
        self.container.put_lock_lease(stored.map(|stored| stored.epoch), lease).await.and(Ok(true))
    }
}
