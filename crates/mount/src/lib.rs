//! Serves an [`epochstore_files::FileSystem`] through FUSE. `docs/files.md` is the manual.

mod open_files;
mod operations;
mod state;

use std::io;
use std::path::Path;
use std::sync::Arc;

use epochstore_client::Container;
use epochstore_files::{BufferLimits, FileSystem, MountSource};
use fuser::{Config, MountOption, Session, SessionACL};
use tokio::sync::oneshot;

use crate::open_files::OpenFiles;
use crate::state::MountState;

/// Each thread serves one request at a time, and blocks while the pool answers.
const THREAD_COUNT: usize = 32;
/// One mount serves all processes of a host.
const BUFFER_LIMITS: BufferLimits = BufferLimits { write_bytes: 128 << 20, read_bytes: 256 << 20 };

/// What to mount, and for whom.
#[derive(Clone, Debug, Default)]
pub struct MountOptions {
    /// Mounts this snapshot, read-only.
    pub snapshot: Option<String>,
    /// Admits other users, subject to the permission bits.
    pub allows_other_users: bool,
}

/// Serves `container` at `directory` until `termination` completes or the directory is unmounted. Then makes the writes
/// to files that are still open durable. It needs a multi-threaded runtime.
pub async fn serve_mount(
    container: Container,
    directory: &Path,
    options: &MountOptions,
    termination: impl Future<Output = ()>,
) -> io::Result<()> {
    let snapshot = options.snapshot.as_deref();
    let source = MountSource::new(&container, snapshot);
    let file_system = FileSystem::open(container, snapshot, BUFFER_LIMITS).await.map_err(io::Error::other)?;
    let config = build_config(&source, file_system.is_writable(), options);
    let open_files = Arc::new(OpenFiles::default());
    let state = MountState::new(file_system, open_files.clone());
    if !directory.metadata()?.is_dir() {
        return Err(io::ErrorKind::NotADirectory.into());
    }
    let mut session = Session::new(state, directory, &config)?;
    let mut unmounter = session.unmount_callable();
    let (result_sender, result_receiver) = oneshot::channel();
    std::thread::Builder::new().spawn(move || result_sender.send(session.run()))?;
    let result = tokio::select! {
        result = result_receiver => result.unwrap_or_else(|_| Err(io::Error::other("the FUSE session panicked"))),
        // This detaches the mount even while processes use it.
        () = termination => unmounter.unmount(),
        never = open_files.submit_periodically() => match never {},
    };
    open_files.shut_down().await.map_err(io::Error::other).and(result)
}

fn build_config(source: &MountSource, is_writable: bool, options: &MountOptions) -> Config {
    let mut config = Config::default();
    config.n_threads = Some(THREAD_COUNT);
    config.mount_options = vec![
        MountOption::FSName(source.to_string()),
        MountOption::Subtype("epochstore".into()),
        MountOption::NoDev,
        MountOption::NoSuid,
        MountOption::NoAtime,
        if is_writable { MountOption::RW } else { MountOption::RO },
    ];
    if options.allows_other_users {
        config.acl = SessionACL::All;
        config.mount_options.push(MountOption::DefaultPermissions);
    }
    config
}
