//! What a proxy passes on, and for whom.

use super::*;

#[tokio::test]
async fn tunnel_needs_a_valid_credential_and_a_server_of_the_map_and_adds_no_rights() {
    let proxy = TestServer::start_new_pool();
    let server = TestServer::start_at("127.0.0.1:0", proxy.credential.clone());
    server.service.advertised_address.set(server.address.clone()).unwrap();
    let reader = proxy.credential.derive(Role::ReadOnly(CONTAINER), None).unwrap();
    let open_tunnel = async || {
        let mut stream = TcpStream::connect(&proxy.address).await.unwrap();
        let first = Destination { tunnel_address: Some(&server.address), ..Destination::new(&proxy.address) };
        // The age of the connection is not under test.
        let connect_time = std::time::Instant::now() + Duration::from_secs(3600);
        for destination in [first, Destination::new(&server.address)] {
            limit_time(authenticate_server(&mut stream, &reader, destination, connect_time, None)).await?;
        }
        Result::Ok(stream)
    };
    let _: Error = open_tunnel().await.unwrap_err();

    proxy.service.reachable_address.set(server.address.clone()).unwrap();
    let mut stream = open_tunnel().await.unwrap();
    for (request, is_allowed) in [(create_fetch(1), true), (create_store(), false)] {
        stream.write_all(&encode_frame(FrameKind::Request, &request, &[])).await.unwrap();
        assert_eq!(read_message::<Result<Response>>(&mut stream, FrameKind::Reply).await.is_ok(), is_allowed);
    }
    assert_eq!([&proxy, &server].map(|server| server.service.requests.lock().len()), [0, 1]);

    proxy.service.revoked_credentials.lock().insert(reader.claims.id);
    open_tunnel().await.unwrap_err();
}

/// Sends requests to `address` for 6 s, while the map lists it beside a proxy. Returns the count of the tunnel attempts.
async fn count_tunnel_attempts(address: String, state: ServerState) -> usize {
    let proxy = TestServer::start_new_pool();
    proxy.service.reachable_address.set(address.clone()).unwrap();
    let create_entry = |(address, state): (&String, _)| ServerEntry {
        address: address.clone(),
        fault_domain: String::new(),
        state,
        incarnation: Incarnation(1),
        changed_version: MapVersion(1),
    };
    let parameters = PoolParameters { pool: proxy.credential.claims.pool, group_count: 1, initial_server_count: 2 };
    let servers = [(&address, state), (&proxy.address, ServerState::Up)].map(create_entry).into();
    let connector = Connector::new(proxy.derive_administrator());
    connector.set_tunnel_map(Arc::new(PoolMap { servers, ..PoolMap::new(parameters) }));
    let repeat_request = async {
        while connector.send_request(&address, &create_fetch(1), Payload::new()).await.is_err() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(6), repeat_request).await.unwrap_err();
    *proxy.service.tunnel_count.lock()
}

#[tokio::test]
async fn a_slow_server_gets_no_early_tunnel_and_one_that_refuses_its_proxy_gets_few() {
    let late_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let closed_socket = tokio::net::TcpSocket::new_v4().unwrap();
    closed_socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let counts = tokio::join!(
        count_tunnel_attempts(late_listener.local_addr().unwrap().to_string(), ServerState::Slow),
        count_tunnel_attempts(closed_socket.local_addr().unwrap().to_string(), ServerState::Up)
    );
    assert!(matches!(counts, (0, 0..=3)), "{counts:?}");
}
