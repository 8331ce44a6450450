//! Servers of this release among servers of an earlier one.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use epochstore_client::{Error, Pool, PoolFile, SessionOptions};
use epochstore_local_cluster::LocalCluster;
use epochstore_protocol::{DISK_FORMAT_VERSION, compute_crc32c};

use super::{StopOnDrop, get_fixture_path, lock_ports, make_pattern, run_tar};
use crate::common::{BINARY, SCRATCH_DIRECTORY};
use crate::support::{Shell, wait_until};

/// Returns the checksum of every file at or below `path`.
fn compute_checksums(path: PathBuf) -> BTreeMap<PathBuf, u32> {
    match std::fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| compute_checksums(entry.unwrap().path())).collect(),
        Err(_) => [(path.clone(), compute_crc32c(&std::fs::read(path).unwrap()))].into(),
    }
}

#[tokio::test]
async fn directories_stay_unchanged_until_most_servers_run_this_release() {
    let (_lock, directory) = (lock_ports(), tempfile::tempdir_in(SCRATCH_DIRECTORY).unwrap());
    run_tar(directory.path(), "-xf", &get_fixture_path(DISK_FORMAT_VERSION - 1), &[]);
    let StopOnDrop(shell) = &StopOnDrop(Shell(directory.path()));
    let cluster = LocalCluster::open(directory.path()).unwrap().with_binary(Path::new(BINARY));
    let read_log = |index| std::fs::read_to_string(cluster.get_log_path(index)).unwrap();

    // Five of the six servers are voters, so one of the halves is a quorum.
    for half in [[0, 1, 2], [3, 4, 5]] {
        cluster.stop().unwrap();
        let expected = half.map(|index| compute_checksums(cluster.get_data_directory(index)));
        for index in half {
            cluster.start_server(index).unwrap();
            wait_until("the server waits", || read_log(index).contains("leaves its directories"));
        }
        let options = SessionOptions { timeout: Duration::from_secs(2), ..SessionOptions::default() };
        let result = Pool::connect_with(PoolFile::load(&cluster.get_pool_path()).unwrap(), options).await;
        assert!(matches!(result, Err(Error::Unavailable(_))));
        assert!(expected.iter().all(|checksums| checksums.keys().any(|path| path.ends_with("superblock"))));
        assert_eq!(half.map(|index| compute_checksums(cluster.get_data_directory(index))), expected);
    }

    // The waiting servers continue by themselves, and later ones follow them.
    shell.get_text("cluster start --dir . --skip 0,1");
    shell.get_text("cluster start --dir .");
    assert!(shell.get_bytes("get storm/log --snapshot first") == make_pattern(1, 200_000));
}
