//! Fails a device whose write hangs, and notices when it works again.
//!
//! A stall can be transient, and can affect many servers at once, as a scheduled trim does. So unlike a device that has
//! returned an error, a hung one returns without an operator.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use epochstore_protocol::{DeviceState, DeviceStatus, Error};
use futures::stream::{FuturesUnordered, StreamExt};
use rustix::fs::{Mode, OFlags};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::{Device, Devices};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A device fails if a write has made no progress for this many checks, in which another device completes one.
const HANG_CHECK_COUNT: u32 = 4;
/// It returns after this many consecutive checks with a prompt write.
const RETURN_CHECK_COUNT: u32 = 10;
const HANG_MESSAGE: &str = "a write has made no progress";

impl Devices {
    /// Counts checks instead of time, so that neither a pause of the process nor a stall of all devices fails one.
    pub(super) async fn wait_for_hang(&self, device: &Device) -> Error {
        let mut check_count = 0;
        while check_count < HANG_CHECK_COUNT {
            sleep(CHECK_INTERVAL).await;
            let is_stalled = || device.target.get_stall_duration() >= CHECK_INTERVAL * (check_count + 1);
            let is_hung = is_stalled() && self.has_working_device().await && is_stalled();
            check_count = if is_hung { check_count + 1 } else { 0 };
        }
        Error::Io(format!("{HANG_MESSAGE} for {:.0?}", device.target.get_stall_duration()))
    }

    /// Returns whether an active device completes a durable write promptly. An idle one has no stall to show that.
    async fn has_working_device(&self) -> bool {
        let Some(device) = self.active.iter().find(|device| device.target.get_stall_duration() < CHECK_INTERVAL) else {
            return false;
        };
        timeout(CHECK_INTERVAL / 4, try_durable_write(device.directory.clone())).await == Ok(true)
    }

    /// Waits until a device that failed by hanging works again.
    pub(crate) async fn wait_for_returning_device(&self) -> &DeviceStatus {
        let has_hung = |device: &&DeviceStatus| matches!(&device.state, DeviceState::Failed { cause } if cause.contains(HANG_MESSAGE));
        let mut waits: FuturesUnordered<_> = self.failed.iter().filter(has_hung).map(wait_for_prompt_writes).collect();
        match waits.next().await {
            Some(device) => device,
            None => std::future::pending().await,
        }
    }
}

async fn wait_for_prompt_writes(device: &DeviceStatus) -> &DeviceStatus {
    let mut check_count = 0;
    while check_count < RETURN_CHECK_COUNT {
        sleep(CHECK_INTERVAL).await;
        // Without a timeout, at most one thread waits for the device.
        let start_time = Instant::now();
        let is_prompt =
            try_durable_write(device.directory.clone().into()).await && start_time.elapsed() < CHECK_INTERVAL;
        check_count = if is_prompt { check_count + 1 } else { 0 };
    }
    device
}

/// Returns whether a write to a nameless file in `directory` has succeeded. It runs on its own thread.
async fn try_durable_write(directory: PathBuf) -> bool {
    let write_file = move || -> io::Result<()> {
        let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
        let mut file = File::from(rustix::fs::open(directory, flags, Mode::WUSR)?);
        file.write_all(&[0])?;
        file.sync_data()
    };
    let (sender, receiver) = oneshot::channel();
    let _ = std::thread::Builder::new().name("probing-load".into()).spawn(move || sender.send(write_file().is_ok()));
    receiver.await == Ok(true)
}
