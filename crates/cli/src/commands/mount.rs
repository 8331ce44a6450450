//! `epochstore mount`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use epochstore_client::{Pool, SessionOptions};
use epochstore_mount::{MountOptions, serve_mount};

use crate::context::Context;
use crate::signals::{TerminationSignals, disable_core_dumps};
use crate::values::parse_duration;

/// One mount encodes, verifies and copies the data of all processes of a host.
pub const WORKER_COUNT_MAX: usize = 16;
/// How long the exit waits for the runtime's threads, which may be sending the replies to committed writes.
pub const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// The container
    container: String,
    /// An existing directory
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Serve this snapshot, read-only
    #[arg(long, value_name = "NAME")]
    snapshot: Option<String>,
    /// Admit other users, subject to the permission bits
    #[arg(long)]
    allow_other: bool,
    /// How long a call waits for the pool before it fails with EIO [default: 30]
    #[arg(long, env = "EPOCHSTORE_TIMEOUT", value_name = "SECONDS", value_parser = parse_duration)]
    timeout: Option<Duration>,
    /// Grant flock and fcntl locks among the processes of this mount; a container admits one such writable mount
    #[arg(long)]
    local_locks: bool,
    /// Queue writes until fsync, close or rename, and cache reads until the next open, as NFS does
    #[arg(long, conflicts_with = "snapshot")]
    write_back: bool,
}

pub async fn run_command(context: &Context, arguments: Arguments) -> Result<()> {
    let Arguments { container: name, directory, snapshot, allow_other, timeout, local_locks, write_back } = arguments;
    let mut session_options = SessionOptions::default();
    session_options.timeout = timeout.unwrap_or(session_options.timeout);
    ensure!(!session_options.timeout.is_zero(), "timeout=0 would fail every call; it must be positive");
    let container = Pool::connect_with(context.load_pool_file()?, session_options).await?.open_container(&name).await?;
    let mut signals = TerminationSignals::register_unless_ignored()?;
    // Even with `RLIMIT_CORE=0`, a dump keeps `/dev/fuse` open until all threads stop, and one may wait for this mount.
    disable_core_dumps()?;
    let options = MountOptions {
        snapshot,
        allows_other_users: allow_other,
        has_local_locks: local_locks,
        has_write_back: write_back,
    };
    let result = serve_mount(container, &directory, &options, signals.wait_for_signal()).await;
    result.with_context(|| format!("the FUSE mount of container {name:?} at {} failed", directory.display()))
}
