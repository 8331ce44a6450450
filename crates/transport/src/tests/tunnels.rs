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
