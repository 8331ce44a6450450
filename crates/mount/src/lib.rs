//! Serves an [`epochstore_files::FileSystem`] through FUSE. `docs/use/files.md` is the manual.

mod backing_files;
mod blocking_calls;
mod caller;
mod directory_attributes;
mod directory_moves;
mod exit_lock;
mod failed_changes;
mod free_space;
mod inode;
mod interrupts;
mod kernel_size;
mod local_locks;
mod locations;
mod lookups;
mod lost_writes;
mod maintenance;
mod notifications;
mod operations;
mod own_lookups;
mod page_cache;
mod permission_checks;
mod permissions;
mod read_calls;
mod size_updates;
mod state;
mod transfers;
mod write_back;
mod write_calls;

use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use epochstore_client::Container;
use epochstore_files::{BufferLimits, FileSystem, MountSource};
use fuser::asynchronous::AsyncAdapter;
use fuser::{Config, MountOption, Session, SessionACL};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::backing_files::BackingFiles;
use crate::local_locks::LocalLocks;
use crate::notifications::KernelNotifier;
use crate::operations::Operations;
use crate::state::MountState;

/// These threads only copy requests from the kernel, and start a task for each.
const THREAD_COUNT: usize = 8;
/// One mount serves all processes of a host.
const BUFFER_LIMITS: BufferLimits = BufferLimits { write_bytes: 128 << 20 };

/// What to mount, and for whom.
#[derive(Clone, Debug, Default)]
pub struct MountOptions {
    /// Mounts this snapshot, read-only.
    pub snapshot: Option<String>,
    /// Admits users other than the one who mounts.
    pub allows_other_users: bool,
    /// Grants `flock` and `fcntl` locks, which GROMACS and SQLite need. It is off because they exclude only this mount's
    /// processes, so a container admits one such writable mount. See `journal/mount.md`.
    pub has_local_locks: bool,
    /// Queues writes until a sync, close or rename, and caches reads until an open, which makes short calls over 10 times as
    /// fast. It is off because hosts that share a file without syncing would read old bytes and reorder their writes; turn
    /// it on if none do. See `journal/mount-write-back.md`.
    pub has_write_back: bool,
}

/// Serves `container` at `directory` until `termination` completes or the directory is unmounted. It needs a
/// multi-threaded runtime. It fails if it leaves a file that has lost queued writes.
pub async fn serve_mount(
    container: Container,
    directory: &Path,
    options: &MountOptions,
    termination: impl Future<Output = ()>,
) -> io::Result<()> {
    let (snapshot, mut termination) = (options.snapshot.as_deref(), pin!(termination));
    container.get_pool().get_session().track_unknown_commits();
    let file_system = FileSystem::open(container, snapshot, BUFFER_LIMITS).await.map_err(io::Error::other)?;
    let state = MountState::new(file_system.clone(), directory.canonicalize()?, options.has_write_back);
    if !directory.metadata()?.is_dir() {
        return Err(io::ErrorKind::NotADirectory.into());
    }
    if !(options.has_local_locks && file_system.is_writable()) {
        return run_session(&state, directory, options, termination).await;
    }
    let locks = tokio::select! {
        result = LocalLocks::acquire_lease(file_system.get_container().clone()) => result?,
        () = &mut termination => return Ok(()),
    };
    let locks = state.local_locks.get_or_init(|| locks);
    let (loss_sender, loss_receiver) = oneshot::channel();
    let renewal = async {
        let _ = loss_sender.send(locks.renew_lease().await);
        std::future::pending().await
    };
    let mut lease_result = Ok(());
    let termination = async {
        tokio::select! {
            () = termination => {}
            Ok(error) = loss_receiver => lease_result = Err(error),
        }
    };
    // The renewals continue while the exit commits the queued writes.
    let result = tokio::select! {
        result = run_session(&state, directory, options, termination) => result,
        result = renewal => result,
    };
    locks.release_lease().await;
    lease_result.and(result)
}

async fn run_session(
    state: &Arc<MountState>,
    directory: &Path,
    options: &MountOptions,
    termination: impl Future<Output = ()>,
) -> io::Result<()> {
    let (snapshot, file_system) = (options.snapshot.as_deref(), &state.file_system);
    let config = build_config(&MountSource::new(file_system, snapshot), file_system.is_writable(), options);
    if snapshot.is_none() {
        // Without backing files, a mapping restricts its file's size instead.
        let start_session = |state| tokio::task::spawn_blocking(move || BackingFiles::start_session(state).ok());
        let backing_files = start_session(state.clone()).await?;
        *state.backing_files.lock() = backing_files;
    }
    let operations = Operations { state: state.clone(), has_local_locks: options.has_local_locks };
    let (adapter, directory) = (AsyncAdapter::with_runtime(operations, Handle::current()), directory.to_owned());
    let mut session = tokio::task::spawn_blocking(move || Session::new(adapter, directory, &config)).await??;
    if snapshot.is_none() {
        let notifier = KernelNotifier::new(&session, state.blocking_calls.clone())?;
        state.notifier.get_or_init(|| notifier);
    }
    let mut unmounter = session.unmount_callable();
    let (result_sender, result_receiver) = oneshot::channel();
    std::thread::Builder::new().spawn(move || result_sender.send(session.run()))?;
    let result = tokio::select! {
        result = result_receiver => result.unwrap_or_else(|_| Err(io::Error::other("the FUSE session panicked"))),
        () = termination => {
            state.change_lock.refuse_operations();
            // This detaches the mount even while processes use it.
            unmounter.unmount()
        }
        never = state.run_maintenance() => match never {},
    };
    // A write sends notifications, and `close_files` must store its modification time.
    state.stop_changes().await;
    tokio::join!(state.blocking_calls.stop_calls(), state.close_files());
    state.backing_files.lock().take();
    result.and(state.check_incomplete_files())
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
        // The kernel then requests the attributes of each directory in a path, which is the only request before a `..`.
        MountOption::DefaultPermissions,
        if is_writable { MountOption::RW } else { MountOption::RO },
    ];
    if options.allows_other_users {
        config.acl = SessionACL::All;
    }
    config
}
