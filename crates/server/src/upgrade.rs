//! Keeps directories of an earlier disk format unchanged until the pool moves to this release.

use std::iter::from_fn;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;

use epochstore_pool::wait_for_pool_upgrade;
use epochstore_protocol::{DISK_FORMAT_VERSION, Error, PoolId, Result};
use epochstore_storage::{DirectoryFormat, read_directory_format};
use epochstore_transport::PoolFile;

use crate::ServerConfig;

/// A device counts as hung if it has not returned its superblock after this long. While no device has returned one, a wrong
/// verdict would format empty directories too early, so the timeout is longer than that of recovery.
const FIRST_READ_TIMEOUT: Duration = Duration::from_secs(60);
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// Blocks until the server may open its directories, and returns whether that may convert them. It may not if `formats`
/// is empty, because a directory whose superblock was unreadable can have an earlier format. It writes nothing.
pub(crate) fn wait_for_upgrade(
    config: &ServerConfig,
    key: &PoolFile,
    formats: Vec<(PathBuf, DirectoryFormat)>,
) -> Result<bool> {
    let (mut earlier_directories, mut has_data) = (Vec::new(), false);
    for (directory, format) in formats {
        if format.version == DISK_FORMAT_VERSION {
            // An earlier start has passed this wait.
            return Ok(true);
        }
        has_data |= format.has_data;
        earlier_directories.push(config.create_node_options(key, &directory, format.directory_id));
    }
    if earlier_directories.is_empty() {
        return Ok(false);
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.map_err(|error| Error::Io(format!("cannot start a runtime: {error}")))?;
    runtime.block_on(wait_for_pool_upgrade(&earlier_directories, has_data))?;
    runtime.shutdown_background();
    tracing::info!(version = DISK_FORMAT_VERSION, "converting the directories to the current disk format");
    Ok(true)
}

/// Yields the directories that have an intact superblock. Each has a thread, so a hung device cannot prevent the start.
pub(crate) fn read_formats(config: &ServerConfig, pool: PoolId) -> impl Iterator<Item = (PathBuf, DirectoryFormat)> {
    let (sender, receiver) = mpsc::channel();
    for directory in config.iter_directories().cloned() {
        let sender = sender.clone();
        std::thread::spawn(move || {
            sender.send(read_directory_format(&directory, pool).map(|format| (directory, format)))
        });
    }
    // Otherwise a server with only empty directories would wait for the whole timeout.
    drop(sender);
    receive_results(receiver, FIRST_READ_TIMEOUT, READ_TIMEOUT)
}

/// Yields the results that are not `None`. `timeout` applies once there has been one.
fn receive_results<T>(
    receiver: mpsc::Receiver<Option<T>>,
    first_timeout: Duration,
    timeout: Duration,
) -> impl Iterator<Item = T> {
    let first = from_fn(|| receiver.recv_timeout(first_timeout).ok()).flatten().next();
    first.into_iter().chain(from_fn(move || receiver.recv_timeout(timeout).ok()).flatten())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_directory_does_not_shorten_the_wait_for_a_slow_one() {
        let (sender, receiver) = mpsc::channel();
        sender.send(None).unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(Duration::from_millis(50));
            sender.send(Some(3))
        });
        assert!(receive_results(receiver, FIRST_READ_TIMEOUT, Duration::ZERO).eq([3]));
    }
}
