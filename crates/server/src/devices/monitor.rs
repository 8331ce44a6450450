//! Takes a device that fails or hangs out of service in the running process, and returns it when it works again.
//!
//! No step waits for the device, so a thread in uninterruptible I/O does no harm. A stall can affect many servers at once, as
//! a scheduled trim does. That needs no pool-wide bound: a suspension destroys nothing, changes no map, and ends with the stall.

use std::convert::Infallible;
use std::time::Duration;

use epochstore_pool::PoolNode;
use epochstore_protocol::{Error, Result};
use epochstore_storage::Target;
use futures::future::select_all;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::{Device, DeviceHealth, Devices, log_failure};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A device is suspended if it has made no progress for this many checks, in which another device completes a probe.
const FAULT_CHECK_COUNT: u32 = 3;
/// The time for that probe.
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// The time for the sample that distinguishes bad sectors from an unreadable device.
const READ_SAMPLE_TIMEOUT: Duration = Duration::from_secs(5);
/// A device works again after this many consecutive probes that take less than a suspension does.
const RECOVERY_CHECK_COUNT: u32 = 2;
/// The fragments of a suspended device are rebuilt after this long.
const DETACH_DELAY: Duration = Duration::from_secs(5);
/// How long a device that works again is avoided. Each relapse within the maximum doubles it.
const AVOIDANCE_DURATION_MIN: Duration = Duration::from_secs(4);
const AVOIDANCE_DURATION_MAX: Duration = Duration::from_secs(1024);

impl Devices {
    /// Returns the last failure once all active devices of verified owner have failed.
    pub(crate) async fn monitor_health(&self, node: &PoolNode) -> Error {
        let monitor_device = async |index, device: &Device| {
            let pool_directory = device.get_pool_directory();
            let error = tokio::select! {
                error = device.target.wait_for_failure() => error,
                error = node.wait_for_device_failure(&pool_directory) => error,
                never = self.report_fragment_losses(index, &device.target) => match never {},
                never = self.handle_transient_faults(index, device) => match never {},
            };
            log_failure(&device.directory, &error);
            self.selector.set_health(index, DeviceHealth::Failed(error.clone()));
            let mut conditions = self.selector.list_conditions().into_iter().take(self.active.len());
            if !conditions
                .all(|condition| condition.is_unverified || matches!(condition.health, DeviceHealth::Failed(_)))
            {
                std::future::pending::<()>().await;
            }
            error
        };
        select_all(self.iter_open().enumerate().map(|(index, device)| Box::pin(monitor_device(index, device)))).await.0
    }

    /// Reports a series of losses once it has ended, because each report makes the leaders scan their indexes.
    async fn report_fragment_losses(&self, index: usize, target: &Target) -> Infallible {
        let (mut reported_count, mut previous_count) = (0, 0);
        loop {
            sleep(CHECK_INTERVAL).await;
            let count = target.get_lost_fragment_count();
            if count == previous_count && count != reported_count {
                self.selector.record_fragment_loss(index);
                reported_count = count;
            }
            previous_count = count;
        }
    }

    async fn handle_transient_faults(&self, index: usize, Device { directory, target }: &Device) -> Infallible {
        let directory = directory.display();
        let (mut error, mut avoidance_duration) = (self.wait_for_fault(index, target).await, AVOIDANCE_DURATION_MIN);
        loop {
            tracing::error!(%directory, %error, "suspending a device");
            self.selector.set_health(index, DeviceHealth::Suspended(error.clone()));
            let mut recovery = std::pin::pin!(async {
                tokio::select! {
                    () = wait_for_recovery(target) => {}
                    never = serve_working_reads(target) => match never {},
                }
            });
            if timeout(DETACH_DELAY, &mut recovery).await.is_err() {
                self.selector.set_health(index, DeviceHealth::Detached(error.clone()));
                recovery.await;
            }
            tracing::warn!(%directory, "a suspended device works again");
            self.selector.set_health(index, DeviceHealth::Recovering(error));
            let (recovery_time, mut fault) = (Instant::now(), std::pin::pin!(self.wait_for_fault(index, target)));
            error = match timeout(avoidance_duration, &mut fault).await {
                Ok(error) => error,
                Err(_) => {
                    self.selector.set_health(index, DeviceHealth::Healthy);
                    fault.await
                }
            };
            let is_relapse = recovery_time.elapsed() < avoidance_duration + AVOIDANCE_DURATION_MAX;
            avoidance_duration =
                if is_relapse { AVOIDANCE_DURATION_MAX.min(2 * avoidance_duration) } else { AVOIDANCE_DURATION_MIN };
        }
    }

    /// Counts checks instead of time, so that neither a pause of the process nor a stall of all devices suspends one.
    async fn wait_for_fault(&self, index: usize, target: &Target) -> Error {
        let mut check_count = 0;
        loop {
            sleep(CHECK_INTERVAL).await;
            let find_fault = || {
                let stall =
                    Some(target.get_longest_stall()).filter(|&stall| stall >= CHECK_INTERVAL * (check_count + 1));
                let describe_stall = |stall| Error::Io(format!("the device has made no progress for {stall:.1?}"));
                target.get_read_failure().or(stall.map(describe_stall))
            };
            if check_count + 1 == FAULT_CHECK_COUNT && target.get_read_failure().is_some() {
                // After a timeout the failure remains.
                let _ = timeout(READ_SAMPLE_TIMEOUT, run_probe(target, Target::recheck_read_failure)).await;
            }
            // The pool's failure detector judges a stall of all devices, because only other servers can be compared then.
            let is_suspected = target.get_read_failure().is_some()
                || find_fault().is_some() && self.has_other_working_device(index).await;
            match find_fault().filter(|_| is_suspected) {
                Some(error) if check_count + 1 == FAULT_CHECK_COUNT => return error,
                Some(_) => check_count += 1,
                None => check_count = 0,
            }
        }
    }

    /// An idle device has no stall, so only a probe shows that it works.
    async fn has_other_working_device(&self, own_index: usize) -> bool {
        let candidates = self.active.iter().zip(self.selector.list_conditions()).enumerate();
        let candidates = candidates.filter(|(index, (Device { target, .. }, _))| {
            *index != own_index && target.is_open() && target.get_longest_stall() < CHECK_INTERVAL
        });
        let Some((_, (device, _))) = candidates.max_by_key(|(_, (_, condition))| condition.get_preference()) else {
            return false;
        };
        timeout(PROBE_TIMEOUT, run_probe(&device.target, Target::probe_device)).await == Ok(true)
            && device.target.is_open()
    }
}

async fn wait_for_recovery(target: &Target) {
    let mut check_count = 0;
    while check_count < RECOVERY_CHECK_COUNT {
        sleep(CHECK_INTERVAL).await;
        // Without a timeout, at most one thread waits for the device.
        let start_time = Instant::now();
        let is_working = target.get_longest_stall() < CHECK_INTERVAL
            && run_probe(target, Target::probe_device).await
            && start_time.elapsed() < CHECK_INTERVAL * FAULT_CHECK_COUNT;
        check_count = if is_working { check_count + 1 } else { 0 };
    }
}

/// Admits reads on a suspended or detached device while they work, as they do on a frozen file system.
async fn serve_working_reads(target: &Target) -> Infallible {
    loop {
        if target.get_read_stall() < CHECK_INTERVAL && run_probe(target, Target::probe_reads).await {
            target.set_readable(true);
            while target.is_readable() {
                sleep(CHECK_INTERVAL).await;
                if target.get_read_failure().is_some() || target.get_read_stall() >= CHECK_INTERVAL {
                    target.set_readable(false);
                }
            }
        } else {
            sleep(CHECK_INTERVAL).await;
        }
    }
}

/// Returns whether `probe` has succeeded, on a thread of its own.
async fn run_probe(target: &Target, probe: fn(&Target) -> Result<()>) -> bool {
    let ((sender, receiver), target) = (oneshot::channel(), target.clone());
    let _ = std::thread::Builder::new().name("probing-load".into()).spawn(move || sender.send(probe(&target)));
    matches!(receiver.await, Ok(Ok(())))
}
