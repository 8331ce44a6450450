//! Restores a backup, so that a test can repeat its checks on the result.

use std::path::Path;

use epochstore_backup::{BackupSet, RestoreOptions, restore_backup};
use epochstore_client::{Container, Pool};

/// Returns a new container with another redundancy.
pub async fn restore_container(directory: &Path, pool: &Pool, name: &str) -> Container {
    let options = RestoreOptions { redundancy: Some("2+2".parse().unwrap()), ..Default::default() };
    Box::pin(restore_backup(&BackupSet::open(directory).await.unwrap(), pool, name, options)).await.unwrap();
    pool.open_container(name).await.unwrap()
}
