//! Servers with several devices, which fail, return, and are added and drained.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use epochstore_checker::{DeviceFault, FaultLibrary, set_device_fault};
use epochstore_client::{Health, PoolStatus};
use epochstore_local_cluster::ClusterOptions;
use epochstore_protocol::{
    CopyId, DeviceState, DeviceStatus, FragmentId, FragmentRequest, Redundancy, ServerId, ServerState, StripeId,
};
use epochstore_stripe::encode_stripe;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::damage::swap_files;
use crate::harness::{ARRAY_BYTES, TIMEOUT, TestPool, list_files};

const SERVER_COUNT: usize = 5;
/// Stripe ids are random. With this many, any three groups have a stripe on every target, but for a chance of 10^-9.
const STRIPE_COUNT: usize = 96;

fn get_options(target_count: usize) -> ClusterOptions {
    ClusterOptions { server_count: SERVER_COUNT, target_count, ..ClusterOptions::default() }
}

async fn write_separate_stripes(test: &mut TestPool) {
    // Concurrent writes would share stripes.
    for index in 0..STRIPE_COUNT {
        test.write_ranges([(index * ARRAY_BYTES / STRIPE_COUNT, ARRAY_BYTES / STRIPE_COUNT)]).await;
    }
}

async fn start_filled(options: ClusterOptions) -> (TestPool, PoolStatus) {
    let mut test = TestPool::start(options).await;
    write_separate_stripes(&mut test).await;
    test.wait_for_status(|status| status.service_voters.len() == SERVER_COUNT).await;
    let status = test.settle_and_audit().await;
    assert_eq!(test.list_stripes().await.len(), STRIPE_COUNT);
    (test, status)
}

fn get_directory(test: &TestPool, server: usize, target_index: usize) -> PathBuf {
    test.cluster.get_data_directory(server).join(format!("target-{target_index}"))
}

fn find_device<'a>(status: &'a PoolStatus, directory: &Path) -> Option<&'a DeviceStatus> {
    status.servers.iter().flat_map(|server| &server.devices).find(|device| Path::new(&device.directory) == directory)
}

fn is_failed(status: &PoolStatus, directory: &Path) -> bool {
    find_device(status, directory).is_some_and(|device| matches!(device.state, DeviceState::Failed { .. }))
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    list_files(directory).into_iter().map(|path| (path.clone(), std::fs::read(path).unwrap())).collect()
}

/// Changes the targets of all servers at once, so that the pool cannot rebuild what a server loses by it.
fn restart_with_targets(test: &TestPool, active_indexes: &[usize], draining_indexes: &[usize]) {
    test.cluster.stop().unwrap();
    for server in 0..SERVER_COUNT {
        let [active, draining]: [Vec<_>; 2] = [active_indexes, draining_indexes]
            .map(|indexes| indexes.iter().map(|&index| get_directory(test, server, index)).collect());
        test.cluster.set_server_directories(server, &active, &draining).unwrap();
    }
    test.start_servers();
}

async fn fetch_metrics(address: &str) -> String {
    let (mut stream, mut text) = (tokio::net::TcpStream::connect(address).await.unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
    stream.read_to_string(&mut text).await.unwrap();
    text
}

async fn start_with_fault_library(options: ClusterOptions) -> (TestPool, FaultLibrary) {
    let mut test = TestPool::start(options).await;
    let library = FaultLibrary::install(&test.cluster).unwrap();
    test.cluster.stop().unwrap();
    test.start_servers();
    test.wait_for_status(|status| status.health == Health::Healthy).await;
    test.overwrite_array().await;
    (test, library)
}

/// Appends stripes that replace no others, so that the counts of stored fragments only grow.
async fn write_until(test: &TestPool, is_expected: impl Fn(&PoolStatus) -> bool) -> PoolStatus {
    let mut offset = test.array.get_size(&epochstore_client::ReadPosition::Latest).await.unwrap().value;
    let append_forever = async {
        loop {
            test.array.write_bytes(offset, bytes::Bytes::from(vec![1; 512 << 10])).await.unwrap();
            offset += 512 << 10;
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        status = test.wait_for_status_within(TIMEOUT, is_expected) => status,
        status = append_forever => status,
    }
}

/// Stores a fragment of an uncommitted stripe on `server`, whose only device commits in the order of arrival.
async fn wait_for_queued_stores(test: &TestPool, server: ServerId) {
    let session = test.pool.get_session();
    let stripe = StripeId { generation: session.get_generation(), client: 1, sequence: 0 };
    let fragment = encode_stripe(stripe, Redundancy::new(1, 2).create_shape(1), &[vec![1].into()]).remove(0);
    let copy = CopyId { fragment: FragmentId { stripe, index: 0 }, generation: stripe.generation };
    let request = FragmentRequest::Store(copy, 0);
    session.call_holder(server, test.locate_chunk_scope(0), request, fragment.parts).await.unwrap();
}

#[tokio::test]
async fn a_slow_server_loses_its_roles_and_regains_them_and_no_fragment_moves() {
    let (test, _library) = start_with_fault_library(ClusterOptions { server_count: 20, ..get_options(1) }).await;
    let healthy = test.settle_and_audit().await;
    let server = healthy.service_leader.unwrap();
    let (index, count_fragments) =
        (server.0 as usize, |status: &PoolStatus| status.servers[server.0 as usize].storage.unwrap().fragment_count);
    set_device_fault(&test.cluster, index, DeviceFault::Slow, Some(&test.cluster.get_data_directory(index))).unwrap();
    write_until(&test, |status| {
        status.slow_servers == [server] && status.service_leader.is_some_and(|leader| leader != server)
    })
    .await;
    test.settle_and_audit().await;
    // A fragment that arrived before the verdict is counted only after its commit of 500 ms, which no writer awaits.
    wait_for_queued_stores(&test, server).await;
    let slow = test.wait_for_status(|status| status.health == Health::Impaired).await;
    let summary = &slow.servers[index];
    assert_eq!((slow.health, summary.state, summary.led_group_count), (Health::Impaired, ServerState::Slow, 0));
    assert!(slow.problems[0].contains(&summary.slow_evidence.unwrap().to_string()), "{:?}", slow.problems);
    let metrics = fetch_metrics(summary.metrics_address.as_ref().unwrap()).await;
    assert!(
        metrics.contains("epochstore_servers_slow 1") && metrics.contains("epochstore_slow_value{cause="),
        "{metrics}"
    );
    let later = write_until(&test, |status| status.stripe_count > slow.stripe_count + 40).await;
    let (slow_count, later_count) = (count_fragments(&slow), count_fragments(&later));
    assert!((1..=slow_count).contains(&later_count), "the fragment count went from {slow_count} to {later_count}");
    assert_eq!(later.tolerated_failure_count, 2);

    set_device_fault(&test.cluster, index, DeviceFault::Slow, None).unwrap();
    test.wait_for_status(|status| status.health == Health::Healthy).await;
    let recovered = test.settle_and_audit().await;
    assert_eq!(recovered.servers[index].led_group_count, healthy.servers[index].led_group_count);
    assert_eq!(recovered.rebuilt_stripe_count, healthy.rebuilt_stripe_count);
    write_until(&test, |status| count_fragments(status) > count_fragments(&recovered)).await;
}

#[tokio::test]
async fn a_slow_device_is_avoided_and_a_hung_one_fails_alone() {
    let (test, _library) = start_with_fault_library(get_options(2)).await;
    let (directory, pid) = (get_directory(&test, 0, 1), test.cluster.find_pid(0).unwrap());
    set_device_fault(&test.cluster, 0, DeviceFault::Slow, Some(&directory)).unwrap();
    let is_slow = |device: &DeviceStatus| matches!(device.state, DeviceState::Slow(_));
    write_until(&test, |status| find_device(status, &directory).is_some_and(is_slow)).await;
    let slow = test.settle_and_audit().await;
    assert!(
        slow.slow_servers.is_empty() && slow.problems[0].contains(directory.to_str().unwrap()),
        "{:?}",
        slow.problems
    );
    let first = write_until(&test, |status| status.stripe_count > slow.stripe_count + 4).await;
    let last = write_until(&test, |status| status.stripe_count > first.stripe_count + 12).await;
    let [first_count, last_count] =
        [&first, &last].map(|status| find_device(status, &directory).unwrap().storage.fragment_count);
    assert!(last_count <= first_count);

    set_device_fault(&test.cluster, 0, DeviceFault::Hung, Some(&directory)).unwrap();
    write_until(&test, |status| is_failed(status, &directory)).await;
    let status = test.settle_and_audit().await;
    assert_eq!(status.servers[0].incarnation, slow.servers[0].incarnation);
    assert_eq!((status.down_servers, test.cluster.find_pid(0).unwrap()), (Vec::<ServerId>::new(), pid));

    for fault in [DeviceFault::Slow, DeviceFault::Hung] {
        set_device_fault(&test.cluster, 0, fault, None).unwrap();
    }
    test.wait_for_status(|status| status.health == Health::Healthy).await;
    test.settle_and_audit().await;
}

fn set_first_device_faults(test: &TestPool, fault: DeviceFault, is_active: bool) {
    for server in 0..SERVER_COUNT {
        let directory = get_directory(test, server, 0);
        set_device_fault(&test.cluster, server, fault, is_active.then_some(&directory)).unwrap();
    }
}

fn list_incarnations(status: &PoolStatus) -> Vec<impl PartialEq + std::fmt::Debug> {
    status.servers.iter().map(|server| server.incarnation).collect()
}

/// Writes while `fdatasync` hangs on a device of every server, until all of those have failed and a later status `is_expected`.
async fn write_during_hang(test: &TestPool, is_expected: impl Fn(&PoolStatus) -> bool) -> PoolStatus {
    let directories = Vec::from_iter((0..SERVER_COUNT).map(|server| get_directory(test, server, 0)));
    set_first_device_faults(test, DeviceFault::Hung, true);
    // All voters have their logs on the hung devices.
    let (container, hung) = tokio::join!(
        test.pool.create_container("created-during-the-hang", Default::default()),
        write_until(test, |status| directories.iter().all(|directory| is_failed(status, directory)))
    );
    container.unwrap();
    write_until(test, |status| is_expected(status) && status.stripe_count > hung.stripe_count + 10).await
}

/// Ends the faults, and checks that nothing is lost and that no server has restarted since the status `before`.
async fn verify_recovery_from_hang(test: &TestPool, before: &PoolStatus) {
    for fault in [DeviceFault::HungReads, DeviceFault::Hung] {
        set_first_device_faults(test, fault, false);
    }
    let after = test.wait_for_status(|status| status.health == Health::Healthy).await;
    test.settle_and_audit().await;
    assert_eq!(list_incarnations(&after), list_incarnations(before));

    restart_with_targets(test, &[0, 1], &[]);
    test.settle_and_audit().await;
    test.pool.open_container("created-during-the-hang").await.unwrap();
}

#[tokio::test]
async fn writes_continue_and_nothing_is_lost_while_a_device_hangs_on_every_server() {
    let (mut test, _library) = start_with_fault_library(get_options(2)).await;
    write_separate_stripes(&mut test).await;
    let before = test.settle_and_audit().await;
    let stripes = test.list_stripes().await;
    set_first_device_faults(&test, DeviceFault::HungReads, true);
    // The first read of each hung device blocks its reader thread, so rebuild gets no fragment from it.
    let block_readers = join_all(before.servers.iter().map(async |server| {
        for (scope, stripe) in &stripes {
            let Some(index) = stripe.holders.iter().position(|&holder| holder == server.id) else { continue };
            let _ = test.fetch_fragment(*scope, stripe, index as u8).await;
        }
        std::future::pending::<()>().await;
    }));
    tokio::select! {
        _ = block_readers => {}
        _ = write_during_hang(&test, |status| status.has_unreadable_stripes) => {}
    }
    verify_recovery_from_hang(&test, &before).await;
}

/// The devices still serve reads, so rebuild can finish between the detachments on different servers.
#[tokio::test]
async fn nothing_is_lost_while_rebuild_reads_devices_whose_syncs_hang() {
    let start_hung_pool = async || {
        let (test, library) = start_with_fault_library(get_options(2)).await;
        let (before, was_rebuilt) = (test.settle_and_audit().await, Cell::new(false));
        let last = write_during_hang(&test, |status| {
            let is_rebuilt =
                (status.degraded_stripe_count, status.unverified_holder_count, status.unserved_group_count)
                    == (0, 0, 0);
            // One status can miss a report that passes from a holder to a leader meanwhile.
            was_rebuilt.replace(is_rebuilt) && is_rebuilt || status.has_unreadable_stripes
        })
        .await;
        (test, library, before, last)
    };
    let (mut test, mut _library, mut before, last) = start_hung_pool().await;
    if !last.has_unreadable_stripes {
        assert_eq!(list_incarnations(&last), list_incarnations(&before));
        // That status is right only if the other devices have every fragment.
        restart_with_targets(&test, &[1], &[]);
        test.settle_and_audit().await;
        test.pool.open_container("created-during-the-hang").await.unwrap();
        drop(test);
        (test, _library, before, _) = start_hung_pool().await;
    }
    verify_recovery_from_hang(&test, &before).await;
}

#[tokio::test]
async fn a_server_outlives_its_devices_until_the_last() {
    let (mut test, _) = start_filled(get_options(3)).await;
    let _library = FaultLibrary::install(&test.cluster).unwrap();
    restart_with_targets(&test, &[0, 1, 2], &[]);
    let incarnation = test.settle_and_audit().await.servers[0].incarnation;
    let pid = test.cluster.find_pid(0).unwrap().unwrap();
    test.cluster.kill_server(1).unwrap();
    // Each of these has the pool service's files when it fails.
    for directory in [0, 1].map(|target_index| get_directory(&test, 0, target_index)) {
        set_device_fault(&test.cluster, 0, DeviceFault::Failed, Some(&directory)).unwrap();
        test.write_ranges((0..64).map(|index| (index * ARRAY_BYTES / 64, 100_000))).await;
        test.start_servers();
        test.wait_for_status(|status| is_failed(status, &directory)).await;
        test.settle_and_audit().await;
        let status = test.wait_for_status(|status| status.health == Health::Impaired).await;
        assert!(status.problems[0].contains(directory.to_str().unwrap()), "{:?}", status.problems);
        assert_eq!(status.servers[0].incarnation, incarnation);
        let metrics = fetch_metrics(status.servers[0].metrics_address.as_ref().unwrap()).await;
        assert!(metrics.contains(&format!("epochstore_target_failed{{directory={directory:?}}} 1")), "{metrics}");
    }
    assert_eq!(test.cluster.find_pid(0).unwrap(), Some(pid));

    set_device_fault(&test.cluster, 0, DeviceFault::Failed, Some(&get_directory(&test, 0, 2))).unwrap();
    test.overwrite_array().await;
    test.wait_for_status(|status| status.servers_down == 1 && test.cluster.find_pid(0).unwrap().is_none()).await;
    // All three return, each with replicas and a voter of another age.
    set_device_fault(&test.cluster, 0, DeviceFault::Failed, None).unwrap();
    test.start_servers();
    test.settle_and_audit().await;
    test.wait_for_status(|status| status.problems.is_empty() && status.tolerated_failure_count == 2).await;
    assert_eq!([0, 1, 2].map(|index| get_directory(&test, 0, index).join("pool").exists()), [false, false, true]);
}

#[tokio::test]
async fn an_unreadable_device_is_left_unchanged_and_only_its_fragments_are_rebuilt() {
    let (test, before) = start_filled(get_options(3)).await;
    let directory = get_directory(&test, 0, 1);
    test.cluster.stop().unwrap();
    // Opening or reading a directory fails, which says nothing about stored bytes.
    std::fs::create_dir(directory.join("segment-00009999")).unwrap();
    std::fs::write(directory.join("segment-00009999/entry"), "").unwrap();
    let expected_files = read_files(&directory);
    test.start_servers();
    let after = test.settle_and_audit().await;
    assert!(is_failed(&after, &directory), "{after:?}");
    assert!(read_files(&directory) == expected_files, "the failed directory was changed");
    let lost_count = find_device(&before, &directory).unwrap().storage.fragment_count;
    assert!((1..=lost_count).contains(&after.rebuilt_stripe_count), "lost_count={lost_count} {after:?}");
}

#[tokio::test]
async fn nothing_is_lost_while_every_server_lacks_a_device() {
    let (test, _) = start_filled(get_options(3)).await;
    test.cluster.stop().unwrap();
    for server in 0..SERVER_COUNT {
        let directories = [0, 2].map(|index| get_directory(&test, server, index));
        test.cluster.set_server_directories(server, &directories, &[]).unwrap();
        test.cluster.start_server(server).unwrap();
    }
    // Target 1 has the replicas of groups 1 and 4.
    test.wait_for_status(|status| status.unserved_group_count == 2 && status.has_unreadable_stripes).await;
    assert!(test.read_with_timeout(std::time::Duration::from_secs(1)).await.is_err());
    restart_with_targets(&test, &[2, 1, 0], &[]);
    test.settle_and_audit().await;
}

#[tokio::test]
async fn a_drain_moves_everything_to_new_devices() {
    let (test, _) = start_filled(get_options(2)).await;
    restart_with_targets(&test, &[2, 3, 4], &[0, 1]);
    test.verify_contents().await;
    let is_drained = |device: &&DeviceStatus| device.state == DeviceState::Drained { unreadable_fragment_count: 0 };
    test.wait_for_status(|status| {
        status.servers.iter().all(|server| server.devices.iter().filter(is_drained).count() == 2)
    })
    .await;
    restart_with_targets(&test, &[4, 2, 3], &[]);
    test.settle_and_audit().await;
}

#[tokio::test]
async fn a_full_pool_takes_data_again_after_devices_are_added() {
    let (mut test, _) = start_filled(ClusterOptions { capacity_bytes: Some(20 << 20), ..get_options(2) }).await;
    let (payload, mut offset) = (test.create_payload(ARRAY_BYTES / 8), ARRAY_BYTES as u64);
    let is_full = |device: &DeviceStatus| device.storage.full_target_count > 0;
    while !test.pool.get_status().await.unwrap().servers.iter().any(|server| server.devices.iter().all(is_full)) {
        // The last write may be refused.
        let _ = test.array.write_bytes(offset, payload.clone()).await;
        offset += payload.len() as u64;
    }
    restart_with_targets(&test, &[0, 1, 2, 3], &[]);
    test.overwrite_array().await;
    assert_eq!(test.settle_and_audit().await.problems, [""; 0]);
}

#[tokio::test]
async fn servers_refuse_exchanged_devices_also_if_those_name_no_owner() {
    let options = ClusterOptions { server_count: 8, ..get_options(2) };
    let mut test = TestPool::start(options).await;
    test.overwrite_array().await;
    test.settle_and_audit().await;
    test.cluster.stop().unwrap();
    let directories = [0, 4].map(|server| get_directory(&test, server, 1));
    swap_files(&directories[0], &directories[1]);
    for expected_error in ["belongs to the server at", "has the index replicas of one of servers"] {
        test.cluster.start_server(0).unwrap();
        let has_refused = || std::fs::read_to_string(test.cluster.get_log_path(0)).unwrap().contains(expected_error);
        let wait_for_exit = async {
            while !has_refused() || test.cluster.find_pid(0).unwrap().is_some() {
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, wait_for_exit).await.expect(expected_error);
        remove_owner(&directories[0]);
    }
    swap_files(&directories[0], &directories[1]);
    test.start_servers();
    test.settle_and_audit().await;
}

/// Shortens both superblock frames to their length before format 5, and empties the file `owner`.
fn remove_owner(directory: &Path) {
    let mut superblock = std::fs::read(directory.join("superblock")).unwrap();
    for frame in superblock.chunks_mut(4096) {
        frame[12..16].copy_from_slice(&40u32.to_le_bytes());
        let checksum = epochstore_protocol::compute_crc32c(&frame[4..64]);
        frame[..4].copy_from_slice(&checksum.to_le_bytes());
    }
    std::fs::write(directory.join("superblock"), superblock).unwrap();
    std::fs::write(directory.join("owner"), "").unwrap();
}
