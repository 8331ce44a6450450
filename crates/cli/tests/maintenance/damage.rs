//! Damage to every kind of file, on running and on stopped servers. `bench/run soak damage` runs many more rounds.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use epochstore_local_cluster::{ClusterOptions, StartOptions};

use crate::harness::{TestPool, list_files};

const SERVER_COUNT: usize = 6;

/// Returns a filled pool with two targets per server, and two voters of its pool service.
async fn start_with_victims() -> (TestPool, [usize; 2]) {
    let options = ClusterOptions { server_count: SERVER_COUNT, target_count: 2, ..ClusterOptions::default() };
    let mut test = TestPool::start(options).await;
    test.overwrite_array().await;
    let voters = test.wait_for_status(|status| status.service_voters.len() == 5).await.service_voters;
    test.settle_and_audit().await;
    (test, [voters[0].0 as usize, voters[1].0 as usize])
}

fn find_files(test: &TestPool, server: usize, name: &str) -> Vec<PathBuf> {
    let mut paths = list_files(&test.cluster.get_data_directory(server));
    paths.retain(|path| path.ends_with(name));
    paths.sort();
    paths
}

pub fn swap_files(first: &Path, second: &Path) {
    let temporary = first.with_extension("swapped");
    for (source, destination) in [(first, &*temporary), (second, first), (&temporary, second)] {
        std::fs::rename(source, destination).unwrap();
    }
}

/// Restarts the pool without two servers that are not `victims`, so that it serves only if those were repaired on disk.
async fn verify_repair(test: &TestPool, victims: [usize; 2]) {
    let voters = test.wait_for_status(|status| status.service_voters.len() == 5).await.service_voters;
    let others = voters.iter().map(|voter| voter.0 as usize).filter(|index| !victims.contains(index));
    (0..SERVER_COUNT).for_each(|index| test.cluster.kill_server(index).unwrap());
    test.cluster.start(&StartOptions { skipped_indexes: others.take(2).collect(), ..StartOptions::default() }).unwrap();
    test.verify_contents().await;
}

#[tokio::test]
async fn a_scrub_repairs_every_file_of_two_running_servers() {
    let (test, victims) = start_with_victims().await;
    for path in victims.iter().flat_map(|&victim| list_files(&test.cluster.get_data_directory(victim))) {
        // A file that a running server has just replaced is gone.
        let Ok(file) = std::fs::File::options().write(true).open(path) else { continue };
        file.write_all_at(&vec![0; file.metadata().unwrap().len().min(64 << 10) as usize], 0).unwrap();
        file.sync_all().unwrap();
    }
    test.verify_contents().await;
    test.pool.scrub().await.unwrap();
    test.settle_and_audit().await;
    verify_repair(&test, victims).await;
}

#[tokio::test]
async fn server_repairs_its_directory_whose_only_segments_are_misplaced() {
    let (test, victims) = start_with_victims().await;
    victims.iter().for_each(|&victim| test.cluster.kill_server(victim).unwrap());
    let [first, second] = victims.map(|victim| find_files(&test, victim, "owner").remove(1));
    swap_files(first.parent().unwrap(), second.parent().unwrap());
    swap_files(&first, &second);
    [first, second].iter().for_each(|owner| std::fs::remove_file(owner.with_file_name("superblock")).unwrap());
    test.start_servers();
    test.settle_and_audit().await;
    assert!(victims.iter().all(|&victim| test.cluster.find_pid(victim).unwrap().is_some()));
    verify_repair(&test, victims).await;
}

#[tokio::test]
async fn two_servers_start_with_swapped_files_and_repair_them() {
    let (test, victims) = start_with_victims().await;
    victims.iter().for_each(|&victim| test.cluster.kill_server(victim).unwrap());
    for name in ["identity", "raft-log", "segment-00000000"] {
        let [first, second] = victims.map(|victim| find_files(&test, victim, name));
        first.iter().zip(&second).take(1).for_each(|(first, second)| swap_files(first, second));
    }
    let superblocks = find_files(&test, victims[0], "superblock");
    swap_files(&superblocks[0], &superblocks[1]);
    test.start_servers();
    test.settle_and_audit().await;
    verify_repair(&test, victims).await;
}
