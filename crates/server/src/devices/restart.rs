//! Starts a new incarnation without a failed device, by executing the program again in the same process.
//!
//! `execve` ends every thread and closes every descriptor, so to the pool it is a crash and an immediate restart. The
//! process id stays, so it needs no supervisor. The list of failed devices is passed in the environment: only a hung
//! device leaves it, which bounds the restarts, and a start by the operator tries every device again.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use epochstore_protocol::{DeviceState, DeviceStatus, Error, Result, StorageStatus};

use super::{Failure, contains_directory, describe_failure};
use crate::ServerConfig;

/// A TOML table of the cause of each failed directory.
const FAILED_DEVICES_VARIABLE: &str = "EPOCHSTORE_FAILED_DEVICES";
/// The running program, even if an upgrade has replaced its file.
const EXECUTABLE_PATH: &str = "/proc/self/exe";

/// Returns the devices that failed under earlier incarnations of this process.
pub(crate) fn read_failed_devices() -> Result<Vec<DeviceStatus>> {
    let causes: BTreeMap<String, String> = toml::from_str(&std::env::var(FAILED_DEVICES_VARIABLE).unwrap_or_default())
        .map_err(|error| Error::InvalidArgument(format!("{FAILED_DEVICES_VARIABLE}: {error}")))?;
    let storage = StorageStatus::default();
    let describe = |(directory, cause)| DeviceStatus { directory, state: DeviceState::Failed { cause }, storage };
    Ok(causes.into_iter().map(describe).collect())
}

/// Undoes the kernel's renaming of the process after [`EXECUTABLE_PATH`].
pub(crate) fn restore_process_name() {
    let program = std::env::args_os().next().unwrap_or_default();
    // Only process listings use the name.
    let _ = std::fs::write("/proc/self/comm", Path::new(&program).file_name().unwrap_or_default().as_bytes());
}

/// Returns the error with which the server exits if no device caused `failure`, or if no other one can be active.
pub(crate) fn restart_without_device(config: &ServerConfig, failed: &[DeviceStatus], failure: Failure) -> Error {
    let Failure { error, directory: Some(directory) } = failure else { return failure.error };
    let failed = [failed, &[describe_failure(&directory, &error)]].concat();
    if config.directories.iter().all(|directory| contains_directory(&failed, directory)) {
        return error;
    }
    tracing::error!(directory = %directory.display(), %error, "a device has failed; restarting without it");
    Error::Io(format!("{} after a device failed: {error}", execute_program(failed)))
}

/// Returns only if the program cannot be executed.
pub(crate) fn restart_with_device(failed: &[DeviceStatus], device: &DeviceStatus) -> Error {
    tracing::warn!(directory = device.directory, "a hung device works again; restarting with it");
    Error::Io(execute_program(failed.iter().filter(|&other| other != device).cloned().collect()))
}

/// Returns the description of its failure.
fn execute_program(failed: Vec<DeviceStatus>) -> String {
    let causes = failed.into_iter().filter_map(|status| match status.state {
        DeviceState::Failed { cause } => Some((status.directory, cause.into())),
        _ => None,
    });
    let mut arguments = std::env::args_os();
    let mut command = Command::new(EXECUTABLE_PATH);
    command.arg0(arguments.next().unwrap_or_default()).args(arguments);
    let exec_error = command.env(FAILED_DEVICES_VARIABLE, causes.collect::<toml::Table>().to_string()).exec();
    format!("cannot execute {EXECUTABLE_PATH} ({exec_error})")
}
