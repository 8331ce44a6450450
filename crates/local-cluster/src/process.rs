//! Starts server processes and finds them again.
//!
//! A pid file can outlive its process, and the kernel reuses pids. A process therefore counts as a server only if its
//! command line names that server's configuration file, or if it is a server with open files in that file's directory, which
//! has then been renamed. It is signalled through a pidfd opened before that check.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use epochstore_protocol::{Error, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal, setsid, waitid};

/// Upper bound of the time for which a killed process finishes its disk I/O.
pub(crate) const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The `PF_KTHREAD` flag in `/proc/PID/stat`.
const KERNEL_THREAD_FLAG: u64 = 0x0020_0000;

/// A process that was verified to be a server.
pub(crate) struct ServerProcess {
    pub(crate) pid: u32,
    pidfd: OwnedFd,
}

/// Starts a server in a session of its own, so that it outlives the caller and its terminal.
pub(crate) fn spawn_process(
    binary: &Path,
    config_path: &Path,
    environment: &[(&str, OsString)],
    log: File,
) -> io::Result<Child> {
    let mut command = Command::new(binary);
    command.envs(environment.iter().cloned());
    command.args(list_arguments(config_path)).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    let detach = || {
        // A server must not keep the caller's pipes and locks open. Kernels before 5.11 refuse this, which is harmless.
        // SAFETY: the system call takes no pointers, and only sets a flag on descriptors.
        unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
        Ok(setsid().map(drop)?)
    };
    // SAFETY: `detach` makes two async-signal-safe system calls and allocates nothing.
    unsafe { command.pre_exec(detach) }.spawn()
}

fn list_arguments(config_path: &Path) -> [&OsStr; 3] {
    ["server".as_ref(), "--config".as_ref(), config_path.as_os_str()]
}

impl ServerProcess {
    /// Returns the process in `pid_path` if it is the server of `config_path`. One that is exiting is awaited, so that
    /// `None` means that its ports and directories are free.
    pub(crate) fn find_running(pid_path: &Path, config_path: &Path) -> Result<Option<Self>> {
        let pid = std::fs::read_to_string(pid_path).ok().and_then(|text| text.trim().parse::<u32>().ok());
        let Some((pid, raw_pid)) = pid.and_then(|pid| Some((pid, Pid::from_raw(pid.try_into().ok()?)?))) else {
            return Ok(None);
        };
        let process = match pidfd_open(raw_pid, PidfdFlags::empty()) {
            Ok(pidfd) => Self { pid, pidfd },
            // The last two mean that the id now belongs to a thread.
            Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) => return Ok(None),
            Err(error) => return Err(Error::Io(format!("cannot open process {pid}: {error}"))),
        };
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while Instant::now() < deadline {
            // The command line is empty while a process executes a program or exits, and for kernel threads.
            let command_line = process.read_proc_file("cmdline");
            if !command_line.is_empty() {
                let arguments = command_line.split(|&byte| byte == 0).skip(1).take(3).map(OsStr::from_bytes);
                let expected = list_arguments(config_path);
                let is_server = arguments.clone().take(2).eq(expected.into_iter().take(2));
                let is_renamed = || is_server && config_path.parent().is_some_and(|path| process.has_open_file(path));
                if !arguments.eq(expected) && !is_renamed() {
                    return Ok(None);
                }
                if !process.is_kill_pending() {
                    return Ok(Some(process));
                }
            }
            if process.is_kernel_thread() || process.wait_for_exit(POLL_INTERVAL) {
                return Ok(None);
            }
        }
        Err(Error::Unavailable(format!("process {pid} has been exiting for {EXIT_TIMEOUT:?}")))
    }

    /// Sends `signal`, unless the process has exited.
    pub(crate) fn send_signal(&self, signal: Signal) -> Result<()> {
        match pidfd_send_signal(&self.pidfd, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(Error::Io(format!("cannot send {signal:?} to process {}: {error}", self.pid))),
        }
    }

    /// Returns whether all threads exited within `timeout`. A child of this process is then reaped.
    pub(crate) fn wait_for_exit(&self, timeout: Duration) -> bool {
        let timeout = Timespec::try_from(timeout).ok();
        let wait = || poll(&mut [PollFd::new(&self.pidfd, PollFlags::IN)], timeout.as_ref());
        let has_exited = rustix::io::retry_on_intr(wait) == Ok(1);
        if has_exited {
            // This fails if another process started the server, and that process or init then reaps it.
            let _ = waitid(WaitId::PidFd(self.pidfd.as_fd()), WaitIdOptions::EXITED | WaitIdOptions::NOHANG);
        }
        has_exited
    }

    pub(crate) fn is_paused(&self) -> bool {
        self.read_status_field("State:").is_some_and(|state| state == "T") || self.is_signal_pending(Signal::STOP)
    }

    fn has_open_file(&self, directory: &Path) -> bool {
        let mut descriptors = std::fs::read_dir(format!("/proc/{}/fd", self.pid)).into_iter().flatten().flatten();
        descriptors.any(|descriptor| descriptor.path().read_link().is_ok_and(|path| path.starts_with(directory)))
    }

    fn is_kill_pending(&self) -> bool {
        self.is_signal_pending(Signal::KILL)
    }

    fn is_signal_pending(&self, signal: Signal) -> bool {
        let mask = self.read_status_field("ShdPnd:").and_then(|mask| u64::from_str_radix(&mask, 16).ok());
        mask.is_some_and(|mask| mask & (1 << (signal.as_raw() - 1)) != 0)
    }

    fn is_kernel_thread(&self) -> bool {
        let stat = String::from_utf8_lossy(&self.read_proc_file("stat")).into_owned();
        let flags = stat.rsplit_once(')').and_then(|(_, fields)| fields.split_whitespace().nth(6)?.parse::<u64>().ok());
        flags.is_some_and(|flags| flags & KERNEL_THREAD_FLAG != 0)
    }

    fn read_status_field(&self, name: &str) -> Option<String> {
        let status = String::from_utf8_lossy(&self.read_proc_file("status")).into_owned();
        Some(status.lines().find_map(|line| line.strip_prefix(name))?.split_whitespace().next()?.to_owned())
    }

    /// Returns no bytes if the process no longer exists.
    fn read_proc_file(&self, name: &str) -> Vec<u8> {
        std::fs::read(format!("/proc/{}/{name}", self.pid)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_found(pid_text: &str) -> bool {
        let directory = tempfile::tempdir().unwrap();
        let pid_path = directory.path().join("pid");
        std::fs::write(&pid_path, pid_text).unwrap();
        ServerProcess::find_running(&pid_path, &directory.path().join("server.toml")).unwrap().is_some()
    }

    #[test]
    fn invalid_reused_and_zombie_pids_are_not_servers() {
        for text in ["", "0", "-1", "text", "4294967295", &std::process::id().to_string()] {
            assert!(!is_found(text), "pid file {text:?}");
        }
        let mut child = Command::new("sleep").arg("60").spawn().unwrap();
        assert!(!is_found(&child.id().to_string()));
        child.kill().unwrap();
        assert!(!is_found(&child.id().to_string()));
        // `find_running` may have reaped it.
        let _ = child.wait();
    }
}
