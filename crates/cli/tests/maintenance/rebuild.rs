//! Failure, return, drain and extension.

use std::time::{Duration, Instant};

use bytes::Bytes;
use epochstore_client::{ArrayDefinition, ContainerOptions, Error, PoolStatus, ServerId};

use crate::harness::{ARRAY_BYTES, TestPool, list_files};

fn get_fragment_count(status: &PoolStatus, server_index: usize) -> u64 {
    status.servers[server_index].storage.map_or(0, |storage| storage.fragment_count)
}

#[tokio::test]
async fn rebuild_restores_both_parities_also_of_concurrent_writes() {
    let mut test = TestPool::start_filled(22).await;
    test.cluster.kill_server(7).unwrap();
    test.write_ranges((0..ARRAY_BYTES / 2).step_by(200_000).map(|offset| (offset, 100_001))).await;
    assert!(test.settle_and_audit().await.rebuilt_stripe_count > 0);
    test.cluster.kill_servers([8, 15]).unwrap();
    test.verify_contents().await;
    test.settle_and_audit().await;
    test.start_servers();
    test.settle_and_audit().await;
}

#[tokio::test]
async fn a_server_that_returns_within_the_grace_period_keeps_its_fragments() {
    let test = TestPool::start_filled(20).await;
    test.settle_and_audit().await;
    test.cluster.kill_server(9).unwrap();
    test.wait_for_status(|status| status.servers_down == 1 && status.degraded_stripe_count > 0).await;
    test.start_servers();
    assert_eq!(test.settle_and_audit().await.rebuilt_stripe_count, 0);
}

#[tokio::test]
async fn a_server_with_more_data_gets_a_longer_delay_than_the_grace_period() {
    let test = TestPool::start_filled(5).await;
    // Three copies put 192 MiB on each server, which gives a delay of 12 s.
    let options = ContainerOptions { redundancy: "3x".parse().unwrap(), ..ContainerOptions::default() };
    let container = test.pool.create_container("large", options).await.unwrap();
    let array = container.create_array("field", ArrayDefinition::new_byte_array()).await.unwrap();
    let payload = Bytes::from(vec![7; 16 << 20]);
    for index in 0..20 {
        array.write_bytes(index * payload.len() as u64, payload.clone()).await.unwrap();
    }
    let get_remaining_seconds = |status: &PoolStatus| {
        status.rebuild_obstacle.as_ref()?.strip_prefix("server 4 has ")?.split(' ').next()?.parse::<u64>().ok()
    };
    test.cluster.kill_server(4).unwrap();
    let kill_time = Instant::now();
    test.wait_for_status(|status| get_remaining_seconds(status).is_some()).await;
    tokio::time::sleep(Duration::from_secs(6)).await;
    let status = test.pool.get_status().await.unwrap();
    assert!(status.rebuilt_stripe_count == 0 || kill_time.elapsed() > Duration::from_secs(9), "{status:?}");
    assert!(kill_time.elapsed().as_secs() + get_remaining_seconds(&status).unwrap_or(0) >= 9, "{status:?}");
    assert!(test.settle_and_audit().await.rebuilt_stripe_count > 0);
}

#[tokio::test]
async fn two_empty_disks_are_refilled_in_place() {
    let test = TestPool::start_filled(18).await;
    test.cluster.stop().unwrap();
    test.cluster.wipe_server(2).unwrap();
    test.cluster.wipe_server(11).unwrap();
    test.start_servers();
    assert!(test.settle_and_audit().await.rebuilt_stripe_count > 0);
}

#[tokio::test]
async fn an_old_disk_gets_the_fragments_that_it_lacks() {
    let mut test = TestPool::start_filled(8).await;
    test.cluster.kill_server(6).unwrap();
    let paths = list_files(&test.cluster.get_data_directory(6));
    let old_files: Vec<_> = paths.into_iter().map(|path| (std::fs::read(&path).unwrap(), path)).collect();
    test.start_servers();
    test.write_ranges((0..ARRAY_BYTES).step_by(300_000).map(|offset| (offset, 70_000))).await;
    test.cluster.wipe_server(6).unwrap();
    for (contents, path) in old_files {
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, contents).unwrap();
    }
    test.start_servers();
    assert!(test.settle_and_audit().await.rebuilt_stripe_count > 0);
}

#[tokio::test]
async fn stripes_become_narrower_when_no_spare_exists() {
    let test = TestPool::start_filled(18).await;
    test.cluster.kill_servers([5, 12]).unwrap();
    test.settle_and_audit().await;
    assert_eq!(test.list_stripes().await.iter().map(|(_, stripe)| stripe.shape.data_count).max(), Some(14));
    test.cluster.kill_servers([6, 13]).unwrap();
    test.verify_contents().await;
}

#[tokio::test]
async fn three_lost_holders_are_an_error_until_one_returns() {
    let test = TestPool::start_filled(18).await;
    test.settle_and_audit().await;
    // The whole pool restarts without them, so that no rebuild fits between two of the failures.
    test.cluster.stop().unwrap();
    let running = (0..18).filter(|index| ![5, 10, 15].contains(index));
    running.for_each(|index| test.cluster.start_server(index).unwrap());
    test.wait_for_status(|status| status.servers_down == 3 && status.degraded_stripe_count > 0).await;
    let result = test.read_with_timeout(Duration::from_secs(3)).await;
    let result = result.map_err(Error::from);
    assert!(matches!(result, Err(Error::DataUnreadable(_) | Error::Unavailable(_))), "{:?}", result.map(drop));
    assert!(test.pool.wait_until_settled(Duration::from_secs(1), |_, _| {}).await.is_err());
    test.cluster.start_server(10).unwrap();
    test.wait_for_status(|status| status.servers_down == 2).await;
    test.settle_and_audit().await;
}

#[tokio::test]
async fn extension_and_drain_move_data_by_copying() {
    let mut test = TestPool::start_filled(18).await;
    test.cluster.add_servers(3).unwrap();
    test.start_servers();
    let status = test.settle_and_audit().await;
    assert!((18..21).all(|index| get_fragment_count(&status, index) > 0), "{status:?}");
    test.pool.drain_servers(vec![ServerId(6), ServerId(7), ServerId(19)]).await.unwrap();
    test.wait_for_status(|status| status.servers_draining == 3).await;
    test.settle_and_audit().await;
    test.cluster.kill_servers([6, 7, 19]).unwrap();
    test.verify_contents().await;
}

#[tokio::test]
async fn a_paused_leader_that_resumes_collects_the_writes_that_it_missed() {
    let mut test = TestPool::start_filled(20).await;
    let group = test.locate_chunk_scope(0).group;
    let leader = test.pool.get_session().get_placement().get_layout(group).get_leader().unwrap();
    test.cluster.pause_server(leader.0 as usize).unwrap();
    test.overwrite_array().await;
    test.cluster.resume_server(leader.0 as usize).unwrap();
    test.wait_for_status(|status| status.servers_up == 20).await;
    assert!(test.settle_and_audit().await.rebuilt_stripe_count > 0);
}
