//! How a session that waits for long learns of new maps.

use std::time::Duration;

use epochstore_protocol::{GroupId, GroupRequest, MAP_WAIT_TIMEOUT, MapVersion, Request, ServerEntry, ServerId};
use epochstore_session::{Session, SessionOptions};
use epochstore_transport::{Connector, PoolFile};

use crate::mock_pool::*;

const DOMAIN_COUNT: u32 = 4;

/// Returns a pool in which no server is marked down unless a test does it, and a session whose contact is server 0.
async fn start_pool() -> (MockPool, Session) {
    let pool = MockPool::start(20);
    pool.lock_state().is_detection_enabled = false;
    for server in 0..20 {
        let set_domain = |entry: &mut ServerEntry| entry.fault_domain = format!("{}", server % DOMAIN_COUNT);
        pool.lock_state().change_server(ServerId(server), set_domain);
    }
    let pool_file = PoolFile { servers: vec![pool.pool_file.servers[0].clone(); 20], ..pool.pool_file.clone() };
    let session = Session::connect(pool_file, SessionOptions::default()).await.unwrap();
    (pool, session)
}

#[tokio::test]
async fn a_long_poll_has_a_backup_that_delivers_the_map_after_the_failure_of_the_contacts_domain() {
    let (pool, session) = start_pool().await;
    pool.lock_state().held_receipts = Some(Vec::new());
    let fail_contact = async {
        // A late reply can make another server the contact. It has the first poll after a backup's.
        let is_long = |&(_, timeout): &(ServerId, Duration)| timeout > MAP_WAIT_TIMEOUT;
        pool.wait_until(|state| state.map_polls.iter().filter(|poll| is_long(poll)).count() >= 2).await;
        let polls = Vec::from_iter(pool.lock_state().map_polls.iter().copied().filter(is_long));
        let (backup, contact) = (polls[polls.len() - 2].0, polls[polls.len() - 1].0);
        assert_ne!(backup.0 % DOMAIN_COUNT, contact.0 % DOMAIN_COUNT);
        pool.lock_state().are_map_fetches_held = true;
        let failed_servers = (contact.0 % DOMAIN_COUNT..20).step_by(DOMAIN_COUNT as usize).map(ServerId);
        failed_servers.clone().for_each(|server| pool.pause_server(server));
        failed_servers.for_each(|server| pool.lock_state().mark_down(server));
        let version = pool.lock_state().placement.get_map().version;
        pool.wait_until(|_| session.get_placement().get_map().version == version).await;
        pool.lock_state().are_map_fetches_held = false;
        pool.lock_state().release_receipts();
    };
    let data = make_data(1, 1 << 20);
    let (epoch, ()) = tokio::join!(write_chunk(&session, 0, &data), fail_contact);
    assert_eq!(pool.read_write(&session, epoch.unwrap()).await, data);
}

#[tokio::test]
async fn the_answers_to_backup_polls_do_not_hide_that_a_server_holds_a_request() {
    let (pool, session) = start_pool().await;
    let find_leader = |group| pool.lock_state().placement.get_layout(GroupId(group)).replicas[0];
    let group = (0..GROUP_COUNT).find(|&group| find_leader(group).0 % DOMAIN_COUNT != 0).unwrap();
    let (leader, map) = (find_leader(group), session.get_placement().get_map().clone());
    pool.lock_state().minority = Some((vec![leader], map));
    let connector = Connector::new(pool.pool_file.credential.clone());
    let address = &pool.pool_file.servers[leader.0 as usize];
    let send_request = |request| connector.send_request(address, &request, Default::default());
    let (map_version, request) = (session.get_placement().get_map().version, GroupRequest::GetLastEpoch);
    let timeout = Duration::from_millis(100);
    let poll = Request::WaitForMap { known_version: MapVersion(u64::MAX), timeout };
    let reply = send_request(poll.clone());
    assert_eq!(connector.get_unresponsive_time(address), None);
    reply.await.unwrap();
    let _held = send_request(Request::Group { map_version, group: GroupId(group), request });
    send_request(poll).await.unwrap();
    assert!(connector.get_unresponsive_time(address) >= Some(timeout));
    assert!(connector.get_receive_age(address) < connector.get_unresponsive_time(address));
}
