//! How often a client repeats refused connects.

use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use super::*;

const MAPPED_SERVER_COUNT: usize = 512;

/// Forwards each connection to `server`, and counts it.
async fn start_counting_proxy(server: &TestServer, connect_count: &Arc<AtomicUsize>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, target) = (listener.local_addr().unwrap().to_string(), server.address.clone());
    let connect_count = connect_count.clone();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            connect_count.fetch_add(1, Ordering::Relaxed);
            let mut target_stream = TcpStream::connect(&target).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut stream, &mut target_stream).await });
        }
    });
    address
}

/// Returns the count of connects in 3 s of retries at `address_count` addresses, whose server has not joined the pool.
async fn count_connects(address_count: usize) -> usize {
    let (server, connect_count) = (TestServer::start_new_pool(), Arc::default());
    *server.service.is_starting.lock() = true;
    let mut addresses = Vec::new();
    for _ in 0..address_count {
        addresses.push(start_counting_proxy(&server, &connect_count).await);
    }
    // A slow server carries no tunnel.
    let create_entry = |address: &String| ServerEntry {
        address: address.clone(),
        fault_domain: String::new(),
        state: ServerState::Slow,
        incarnation: Incarnation(1),
        changed_version: MapVersion(1),
    };
    let parameters = PoolParameters { pool: server.credential.claims.pool, group_count: 1, initial_server_count: 1 };
    let servers = addresses.iter().cycle().take(MAPPED_SERVER_COUNT).map(create_entry).collect();
    let connector = Connector::for_any_server(server.derive_administrator());
    connector.set_tunnel_map(Arc::new(PoolMap { servers, ..PoolMap::new(parameters) }));
    let repeat_requests = async || {
        for address in addresses.iter().cycle() {
            let Err(error) = connector.send_request(address, &create_fetch(1), Payload::new()).await else { return };
            assert_contains(error, "has not joined");
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(3), repeat_requests()).await.unwrap_err();
    let refused_count = connect_count.load(Ordering::Relaxed);
    *server.service.is_starting.lock() = false;
    limit_time(repeat_requests()).await;
    assert!(!connector.is_in_outage());
    refused_count
}

#[tokio::test]
async fn refused_connects_become_rare_at_one_address_and_at_many_and_end_with_the_outage() {
    let counts = tokio::join!(count_connects(1), count_connects(100));
    assert!(matches!(counts, (1..=45, 1..=45)), "{counts:?}");
}
