//! How often a client repeats refused connects.

use tokio::time::{sleep, timeout};

use super::*;

const MAPPED_SERVER_COUNT: usize = 512;

/// Returns the count of connects in 3 s of retries at `address_count` addresses, whose servers have not joined the pool.
async fn count_connects(address_count: usize) -> usize {
    let credential = Credential::generate_pool();
    let servers = Vec::from_iter((0..address_count).map(|_| TestServer::start_at("127.0.0.1:0", credential.clone())));
    servers.iter().for_each(|server| *server.service.refusal_count.lock() = Some(0));
    let addresses = Vec::from_iter(servers.iter().map(|server| server.address.clone()));
    let create_entry = |address: &String| ServerEntry {
        address: address.clone(),
        fault_domain: String::new(),
        state: ServerState::Up,
        incarnation: Incarnation(1),
        changed_version: MapVersion(1),
    };
    let parameters = PoolParameters { pool: credential.claims.pool, group_count: 1, initial_server_count: 1 };
    let entries = addresses.iter().cycle().take(MAPPED_SERVER_COUNT).map(create_entry).collect();
    let connector = Connector::for_any_server(servers[0].derive_administrator());
    connector.set_tunnel_map(Arc::new(PoolMap { servers: entries, ..PoolMap::new(parameters) }));
    let repeat_requests = async || {
        for address in addresses.iter().cycle() {
            let Err(error) = connector.send_request(address, &create_fetch(1), Payload::new()).await else { return };
            assert_contains(error, "has not joined");
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(3), repeat_requests()).await.unwrap_err();
    let refused_count = servers.iter().filter_map(|server| server.service.refusal_count.lock().take()).sum();
    limit_time(repeat_requests()).await;
    assert!(!connector.is_in_outage());
    refused_count
}

#[tokio::test]
async fn refused_connects_become_rare_at_one_address_and_at_many_and_end_with_the_outage() {
    let counts = tokio::join!(count_connects(1), count_connects(100));
    assert!(matches!(counts, (1..=45, 1..=45)), "{counts:?}");
}
