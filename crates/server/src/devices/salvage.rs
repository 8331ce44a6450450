//! Lets a server start although a few blocks that recovery needs are unreadable.
//!
//! A read error may be transient, and may affect many servers at once, so recovery discards nothing. But once the pool
//! works without this server, it can rebuild whatever those blocks had. The file is then replaced by a copy with zeros in
//! their place, which recovery treats as damage.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use epochstore_client::{Pool, PoolStatus, SessionOptions};
use epochstore_protocol::Error;
use epochstore_transport::PoolFile;

use crate::config::{POOL_DIRECTORY_NAME, ServerConfig};

const BLOCK_BYTES: usize = 4096;
/// With more unreadable blocks in one file, or more such files, the device counts as failed.
const BLOCK_COUNT_MAX: usize = 64;
const FILE_COUNT_MAX: usize = 16;
/// How long a start waits for the pool to confirm that it does not need this server.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[repr(align(4096))]
struct AlignedBlock([u8; BLOCK_BYTES]);

pub(crate) struct Salvage<'a> {
    config: &'a ServerConfig,
    key: &'a PoolFile,
    file_count: usize,
}

impl<'a> Salvage<'a> {
    pub(crate) fn new(config: &'a ServerConfig, key: &'a PoolFile) -> Self {
        Self { config, key, file_count: 0 }
    }

    /// Returns whether it has replaced the file that `error` names. All devices must be closed.
    pub(crate) fn replace_unreadable_file(&mut self, error: &Error) -> bool {
        let find_file = |directory: &'a PathBuf| Some((directory, find_named_file(directory, error)?));
        let Some((directory, path)) = self.config.iter_directories().find_map(find_file) else { return false };
        self.file_count += 1;
        let result = self.replace_file(directory, &path);
        result.inspect_err(|error| tracing::warn!(path = %path.display(), %error, "keeping the file")).is_ok()
    }

    fn replace_file(&self, directory: &Path, path: &Path) -> io::Result<()> {
        if self.file_count > FILE_COUNT_MAX {
            return Err(io::Error::other(format!("over {FILE_COUNT_MAX} files are unreadable")));
        }
        let lock = File::open(directory)?;
        lock.try_lock()?;
        let contents = copy_readable_blocks(path)?;
        self.wait_for_confirmation()?;
        let copy_path = directory.join("salvage");
        let mut copy = File::options().write(true).create(true).truncate(true).mode(0o600).open(&copy_path)?;
        copy.write_all(&contents)?;
        copy.sync_all()?;
        // While the original exists, the file system does not allocate its blocks again.
        let original = directory.join(format!("unreadable-{}", fs::metadata(path)?.ino()));
        if !original.exists() {
            fs::hard_link(path, &original)?;
        }
        fs::rename(copy_path, path)?;
        File::open(path.parent().unwrap_or(directory))?.sync_all()?;
        tracing::warn!(path = %path.display(), original = %original.display(), "replaced a file with its readable blocks");
        Ok(())
    }

    fn wait_for_confirmation(&self) -> io::Result<()> {
        let key = self.config.add_seeds(self.key);
        let fetch_status =
            async || Pool::connect_with(key.clone(), SessionOptions::default()).await?.get_status().await;
        let poll_status = async {
            while !fetch_status().await.is_ok_and(|status| has_redundancy(&status)) {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let result = runtime.block_on(async { tokio::time::timeout(CONFIRMATION_TIMEOUT, poll_status).await });
        runtime.shutdown_background();
        result.map_err(|_| io::Error::other("the pool does not confirm that it has redundancy without this server"))
    }
}

fn has_redundancy(status: &PoolStatus) -> bool {
    let is_rebuilt = status.degraded_stripe_count == 0
        && status.unverified_holder_count == 0
        && status.unresponsive_servers.is_empty();
    status.service_leader.is_some()
        && status.unserved_group_count == 0
        && (status.tolerated_failure_count > 0 || is_rebuilt)
}

fn find_named_file(directory: &Path, error: &Error) -> Option<PathBuf> {
    let Error::Io(message) = error else { return None };
    let entries =
        [directory.to_owned(), directory.join(POOL_DIRECTORY_NAME)].into_iter().flat_map(fs::read_dir).flatten();
    entries
        .map_while(Result::ok)
        .map(|entry| entry.path())
        .find(|path| message.contains(&format!("{}:", path.display())))
}

/// Returns the contents of `path` with zeros for its unreadable blocks. Fails unless there are 1 to [`BLOCK_COUNT_MAX`].
fn copy_readable_blocks(path: &Path) -> io::Result<Vec<u8>> {
    let file = File::options().read(true).custom_flags(libc::O_DIRECT).open(path)?;
    let mut contents = vec![0; file.metadata()?.len() as usize];
    let (mut block, mut unreadable_count) = (AlignedBlock([0; BLOCK_BYTES]), 0);
    for (offset, chunk) in (0..).step_by(BLOCK_BYTES).zip(contents.chunks_mut(BLOCK_BYTES)) {
        match file.read_at(&mut block.0, offset) {
            Ok(byte_count) if byte_count >= chunk.len() => chunk.copy_from_slice(&block.0[..chunk.len()]),
            Err(error) if error.raw_os_error() != Some(libc::EIO) => return Err(error),
            _ if unreadable_count == BLOCK_COUNT_MAX => {
                return Err(io::Error::other(format!("over {BLOCK_COUNT_MAX} of its blocks are unreadable")));
            }
            _ => unreadable_count += 1,
        }
    }
    if unreadable_count == 0 { Err(io::Error::other("all of its blocks are readable")) } else { Ok(contents) }
}
