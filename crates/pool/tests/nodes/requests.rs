//! Formatting, registration, requests and dissemination in a healthy pool.

use std::sync::atomic::Ordering;
use std::time::Duration;

use epochstore_pool::PoolNode;
use epochstore_pool::Sender;
use epochstore_protocol::{
    Epoch, Error, Incarnation, MapVersion, NewServer, PoolReply, PoolRequest, ServerId, ServerState, Ticket,
    UpdateAttempt,
};
use futures::future::join_all;

use crate::cluster::{Cluster, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn format_needs_every_server_and_cannot_bootstrap_a_second_pool() {
    let mut cluster = Cluster::start_unformatted(8);
    cluster.kill_servers([7]).await;
    assert!(matches!(cluster.get_node(0).execute_request(cluster.make_format()).await, Err(Error::Unavailable(_))));
    cluster.start_server(7);
    assert_eq!(cluster.execute(0, cluster.make_format()).await, Ok(PoolReply::Done));
    cluster.wait_for_registrations().await;
    let voters = cluster.list_voters().await;
    assert!((0..8).all(|index| cluster.has_raft_state(index) == voters.contains(&index)));
    cluster.create_container("storm").await;

    // The first voter loses its disk, and receives the same request again.
    let first_voter = voters[0];
    cluster.kill_servers([first_voter]).await;
    cluster.replace_disk(first_voter, None);
    cluster.start_server(first_voter);
    assert_eq!(cluster.execute(first_voter, cluster.make_format()).await, Ok(PoolReply::Done));
    assert_eq!(cluster.get_instance(first_voter).await.incarnation, Incarnation(2));
    assert_eq!(cluster.list_container_names().await, ["storm"]);
    cluster.add_server();
    assert!(matches!(cluster.execute(8, cluster.make_format()).await, Err(Error::AlreadyExists(_))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn format_succeeds_after_the_servers_of_a_pool_were_erased_in_turn() {
    let mut cluster = Cluster::start(5).await;
    cluster.kill_servers(0..4).await;
    for index in 0..4 {
        cluster.replace_disk(index, None);
        cluster.start_server(index);
    }
    // The last server of the old pool tells the erased ones its leader.
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.kill_servers([4]).await;
    cluster.replace_disk(4, None);
    cluster.start_server(4);
    assert_eq!(cluster.execute(0, cluster.make_format()).await, Ok(PoolReply::Done));
    cluster.wait_for_registrations().await;
    cluster.create_container("storm").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn catalog_changes_reach_every_server() {
    let cluster = Cluster::start(20).await;
    let container = cluster.create_container("storm").await.id;
    let lookups = (0..200).map(|index| cluster.execute(index % 20, PoolRequest::OpenContainer("storm".into())));
    assert!(join_all(lookups).await.iter().all(|reply| matches!(reply, Ok(PoolReply::Container(_)))));

    // From the second snapshot on, the record is too large for a datagram.
    for count in 1..=3 {
        let (name, epoch) = (format!("{count:01000}"), Epoch(count));
        let request = PoolRequest::RecordSnapshot { token: count, container, name, epoch, lifetime: None };
        cluster.execute(3, request).await.unwrap();
        let has_pin = |index| {
            cluster.get_node(index).watch_catalog().borrow().containers[&container].retention.pins.contains(&epoch)
        };
        assert!(has_pin(3));
        wait_until("all servers have the pin", || (0..20).all(has_pin)).await;
    }

    cluster.execute(4, PoolRequest::DeleteContainer(container)).await.unwrap();
    assert!(matches!(cluster.execute(5, PoolRequest::GetContainer(container)).await, Err(Error::NotFound(_))));
    assert!(matches!(cluster.get_node(5).wait_for_map(MapVersion(99)).await, Err(Error::Unavailable(_))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lookups_are_current_and_bypass_failed_relays() {
    let mut cluster = Cluster::start(30).await;
    let voters = cluster.list_voters().await;
    // The two servers after the leader are relays with eight children each.
    let [hung, killed] = [1, 2].map(|rank| (voters[0] + rank) % 30);
    for round in 0..6 {
        match round {
            2 => cluster.get_faults(hung).is_ignoring_requests.store(true, Ordering::Relaxed),
            4 => cluster.kill_servers([killed]).await,
            _ => {}
        }
        let name = format!("storm-{round}");
        let expected = Ok(PoolReply::Container(cluster.create_container(&name).await));
        let open = |index| cluster.get_node(index).execute_request(PoolRequest::OpenContainer(name.clone()));
        for reply in join_all(cluster.list_running().into_iter().map(open)).await {
            assert_eq!(reply, expected, "round={round}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tickets_ascend_while_a_relay_hangs_and_after_it_resumes() {
    const SERVER_COUNT: usize = 44;
    let cluster = Cluster::start(SERVER_COUNT).await;
    let relay = (cluster.list_voters().await[0] + 1) % SERVER_COUNT;
    let mut highest_ticket = Ticket::default();
    for round in 0..12 {
        cluster.get_faults(relay).is_ignoring_requests.store((2..8).contains(&round), Ordering::Relaxed);
        let draws = (0..SERVER_COUNT).map(|index| cluster.get_node(index).execute_request(PoolRequest::DrawTicket));
        let earlier_ticket = highest_ticket;
        for reply in join_all(draws).await {
            let Ok(PoolReply::Ticket(ticket)) = reply else { panic!("round={round} reply={reply:?}") };
            assert!(ticket > earlier_ticket, "round={round} ticket={ticket:?} earlier_ticket={earlier_ticket:?}");
            highest_ticket = highest_ticket.max(ticket);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn horizon_advances_are_merged_and_snapshots_expire() {
    let cluster = Cluster::start(20).await;
    let container = cluster.create_container("storm").await.id;
    let lifetime = Some(Duration::from_millis(300));
    let request = PoolRequest::RecordSnapshot { token: 1, container, name: "reader".into(), epoch: Epoch(1), lifetime };
    cluster.execute(0, request).await.unwrap();
    let advances = (1..=600).map(|limit| {
        cluster.execute(
            limit % 20,
            PoolRequest::AdvanceHorizon { container, limit: Epoch(limit as u64), is_urgent: false },
        )
    });
    for (limit, reply) in (1..).zip(join_all(advances).await) {
        assert!(matches!(reply, Ok(PoolReply::Container(record)) if record.retention.horizon >= Epoch(limit)));
    }
    let catalog = cluster.get_node(0).watch_catalog();
    wait_until("the snapshot expires", || catalog.borrow().containers[&container].snapshots.is_empty()).await;
    assert!(catalog.borrow().version.0 < 60, "600 advances made {} versions", catalog.borrow().version);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn extension_drain_and_reintegration_change_the_map() {
    let mut cluster = Cluster::start(5).await;
    let leader = cluster.list_voters().await[0];
    let drain = PoolRequest::Drain(vec![ServerId(leader as u32)]);
    assert!(matches!(cluster.execute(0, drain.clone()).await, Err(Error::InvalidArgument(_))));
    let server = cluster.add_server();
    cluster.execute(0, PoolRequest::Extend(vec![server])).await.unwrap();
    cluster.wait_for_registrations().await;

    cluster.execute(0, drain).await.unwrap();
    cluster.wait_for_voters(&[leader]).await;
    wait_until("the replaced voter deletes its state", || !cluster.has_raft_state(leader)).await;
    cluster.execute(0, PoolRequest::Exclude(vec![ServerId(leader as u32)])).await.unwrap();
    cluster.kill_servers([leader]).await;
    cluster.start_server(leader);
    cluster.wait_for_registrations().await;
    assert_eq!(cluster.get_map(0).servers[leader].state, ServerState::Excluded);
    cluster.execute(0, PoolRequest::Reintegrate(vec![ServerId(leader as u32)])).await.unwrap();
    cluster.wait_for_state(leader, ServerState::Up).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn directory_of_another_server_is_refused() {
    let mut cluster = Cluster::start(5).await;
    cluster.kill_servers([1, 2]).await;
    cluster.replace_disk(1, Some(&cluster.save_disk(2)));
    let error = PoolNode::start(cluster.make_options(1, Default::default())).err().unwrap();
    assert!(error.to_string().contains("belongs to server 2"), "{error}");
    // The same files in a data directory that they were not written in are only damage.
    PoolNode::start(epochstore_pool::PoolNodeOptions {
        directory_id: 1,
        ..cluster.make_options(1, Default::default())
    })
    .unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_moved_directory_supersedes_the_previous_one_only_with_the_log() {
    let mut cluster = Cluster::start(5).await;
    cluster.wait_for_voters(&[]).await;
    let (destination, map_version) = (tempfile::tempdir().unwrap(), cluster.get_map(0).version);
    let old = cluster.make_options(0, Default::default());
    let mut new = cluster.make_options(0, Default::default());
    new.directory = destination.path().join("pool");
    wait_until("the map is stored", || {
        old.read_file_version().unwrap().is_some_and(|(version, ..)| version == map_version)
    })
    .await;
    cluster.get_node(0).move_files(new.directory.clone(), 0).await.unwrap();
    let log_path = new.directory.join("raft-log");
    wait_until("the log has moved", || log_path.exists()).await;
    cluster.kill_servers([0]).await;
    assert!(new.read_file_version().unwrap() > old.read_file_version().unwrap());
    std::fs::remove_file(log_path).unwrap();
    assert!(new.read_file_version().unwrap() < old.read_file_version().unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_attempt_does_not_undo_a_later_update() {
    let cluster = Cluster::start(5).await;
    let (container, node) = (cluster.create_container("storm").await.id, cluster.get_node(0));
    let set_quota = |limit_bytes, call, index| {
        let request = PoolRequest::SetQuota { container, limit_bytes: Some(limit_bytes) };
        node.execute_request_as(Sender::SERVER, request, Some(UpdateAttempt { call, index, ticket: None }))
    };
    set_quota(10, 1, 1).await.unwrap();
    set_quota(20, 2, 0).await.unwrap();
    assert!(matches!(set_quota(10, 1, 0).await, Err(Error::ConditionFailed(_))));
    assert_eq!(node.watch_catalog().borrow().quotas[&container].limit_bytes, 20);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_update_does_not_undo_a_later_call() {
    let cluster = Cluster::start(6).await;
    let (container, node) = (cluster.create_container("storm").await.id, cluster.get_node(0));
    let draw_attempt = async || {
        let Ok(PoolReply::Ticket(ticket)) = node.execute_request(PoolRequest::DrawTicket).await else { panic!() };
        Some(UpdateAttempt { call: ticket.sequence, index: 0, ticket: Some(ticket) })
    };
    let set_quota = |limit_bytes| PoolRequest::SetQuota { container, limit_bytes };
    let rename_container = |name: &str| PoolRequest::RenameContainer(container, name.into());
    let creation = PoolRequest::CreateContainer { token: 7, name: "gale".into(), options: Default::default() };
    for (late_request, later_request) in [
        (set_quota(Some(10)), set_quota(None)),
        (PoolRequest::Drain(vec![ServerId(5)]), PoolRequest::Reintegrate(vec![ServerId(5)])),
        (rename_container("calm"), rename_container("gale")),
        (creation, PoolRequest::DeleteContainer(container)),
    ] {
        let late_attempt = draw_attempt().await;
        node.execute_request_as(Sender::SERVER, later_request, draw_attempt().await).await.unwrap();
        let result = node.execute_request_as(Sender::SERVER, late_request.clone(), late_attempt).await;
        assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "{late_request:?} has returned {result:?}");
    }
    assert_eq!(node.execute_request(PoolRequest::ListContainers).await, Ok(PoolReply::Containers(Vec::new())));
    assert_eq!(cluster.get_map(0).servers[5].state, ServerState::Up);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_attempt_of_a_refused_extension_adds_no_server() {
    let cluster = Cluster::start(5).await;
    let make_server = |port| NewServer { address: format!("127.0.0.1:{port}"), fault_domain: "rack".into() };
    let extend_pool = |ports: &[u16], call, index| {
        let request = PoolRequest::Extend(ports.iter().copied().map(make_server).collect());
        cluster.get_node(0).execute_request_as(
            Sender::SERVER,
            request,
            Some(UpdateAttempt { call, index, ticket: None }),
        )
    };
    let sockets = [(); 3].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let ports = sockets.each_ref().map(|socket| socket.local_addr().unwrap().port());
    extend_pool(&ports[..2], 1, 0).await.unwrap();
    assert!(matches!(extend_pool(&ports[2..], 2, 1).await, Err(Error::InvalidArgument(_))));
    cluster.execute(0, PoolRequest::Exclude(vec![ServerId(5)])).await.unwrap();
    assert!(matches!(extend_pool(&ports[2..], 2, 0).await, Err(Error::ConditionFailed(_))));
    assert_eq!(cluster.get_map(0).servers.len(), 7);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn exclusion_returns_after_the_replacement_of_its_voters() {
    let cluster = Cluster::start(7).await;
    let removed = cluster.wait_for_voters(&[]).await[..2].to_vec();
    let servers = removed.iter().map(|&index| ServerId(index as u32)).collect();
    cluster.execute(0, PoolRequest::Exclude(servers)).await.unwrap();
    let voters = cluster.list_voters().await;
    assert!(voters.iter().all(|voter| !removed.contains(voter)), "voters={voters:?}, removed={removed:?}");
}
