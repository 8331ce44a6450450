//! Peers that stop in the middle of a frame or stop reading.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::*;

async fn open_partial_frame(server: &TestServer, prefix: &[u8]) -> TcpStream {
    let mut stream = server.open_authenticated_stream().await;
    stream.write_all(prefix).await.unwrap();
    stream
}

#[tokio::test]
async fn paused_clients_beyond_the_budget_delay_nobody_and_can_resume() {
    let server = TestServer::start_new_pool();
    let payload = vec![9; PAYLOAD_BYTES_MAX];
    let frame = encode_frame(FrameKind::Request, &create_store(), &payload);
    let (prefix, suffix) = frame.split_at(1000);
    let mut streams = Vec::new();
    for _ in 0..300 {
        streams.push(open_partial_frame(&server, prefix).await);
    }
    server.assert_serving().await;
    // No connection was closed, so the served client did not wait for an eviction.
    for mut stream in streams.into_iter().rev().step_by(13) {
        limit_time(stream.write_all(suffix)).await.unwrap();
        assert_eq!(read_message::<Result<Response>>(&mut stream, FrameKind::Reply).await, Ok(Response::Done));
    }
}

#[tokio::test]
async fn longest_stalled_partial_frame_is_closed() {
    let server = TestServer::start_new_pool();
    let frame = encode_frame(FrameKind::Request, &Request::PoolPeer(vec![0; 30 << 20].into()), &[]);
    // The whole frame is charged only when more than one batch of it has arrived.
    let (prefix, suffix) = frame.split_at(300 << 10);
    let mut streams = Vec::new();
    for _ in 0..3 {
        streams.push(open_partial_frame(&server, prefix).await);
        server.assert_serving().await;
    }
    assert_contains(read_message::<Error>(&mut streams[0], FrameKind::Refusal).await, "partial frames");
    streams[1].write_all(suffix).await.unwrap();
    let reply: Result<Response> = read_message(&mut streams[1], FrameKind::Reply).await;
    assert!(matches!(reply, Err(Error::PermissionDenied(_))));
}

#[tokio::test]
async fn clients_that_stop_reading_are_bounded_and_closed() {
    const CLIENT_COUNT: usize = 12;
    const REQUEST_COUNT: usize = 200;
    let server = TestServer::start_new_pool();
    let requests = encode_frame(FrameKind::Request, &create_fetch(1 << 20), &[]).repeat(REQUEST_COUNT);
    let mut streams = Vec::new();
    for _ in 0..CLIENT_COUNT {
        streams.push(open_partial_frame(&server, &requests).await);
    }
    server.assert_serving().await;
    assert!(server.service.requests.lock().len() < CLIENT_COUNT * REQUEST_COUNT / 4);
    // The server resets a closed connection when it receives more bytes.
    wait_until(|| streams.iter().any(|stream| stream.try_write(&[0]).is_err())).await;
    server.assert_serving().await;
}

/// Requests 16 MiB from the address of `host_index`, whose kernel then drops all packets.
async fn start_lossy_reader(server: &TestServer, host_index: u8) -> TcpStream {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 1, host_index], 0).into()).unwrap();
    let mut stream = socket.connect(server.address.parse().unwrap()).await.unwrap();
    let (credential, destination) = (server.derive_administrator(), Destination::new(&server.address));
    authenticate_server(&mut stream, &credential, destination, std::time::Instant::now(), None).await.unwrap();
    let drop_packet = socket2::SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    socket2::SockRef::from(&stream).attach_filter(&[drop_packet]).unwrap();
    let encode_fetch = |request_id| {
        let frame = EncodedFrame::new(FrameKind::Request, request_id, &create_fetch(1 << 20), Payload::new()).unwrap();
        frame.iter_parts().collect::<Vec<_>>().concat()
    };
    stream.write_all(&Vec::from_iter((1..=LOSSY_FETCH_COUNT).flat_map(encode_fetch))).await.unwrap();
    stream
}

const LOSSY_FETCH_COUNT: u64 = 16;

/// Ends the loss after `duration`, and returns whether all replies then arrive.
async fn finish_lossy_reader(mut stream: TcpStream, duration: Duration) -> std::io::Result<()> {
    tokio::time::sleep(duration).await;
    socket2::SockRef::from(&stream).detach_filter().unwrap();
    let mut reply_count = 0;
    while reply_count < LOSSY_FETCH_COUNT {
        let mut header = [0; HEADER_BYTES];
        limit_time(stream.read_exact(&mut header)).await?;
        let header = Header::parse_bytes(&header).unwrap();
        limit_time(stream.read_exact(&mut vec![0; header.get_frame_bytes() - HEADER_BYTES])).await?;
        reply_count += u64::from(header.kind == FrameKind::Reply);
        if header.kind == FrameKind::Probe {
            stream.write_all(&encode_frame(FrameKind::Probe, &(), &[])).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_lossy_network_closes_no_connection_but_a_failed_host_does() {
    const HOST_COUNT: u8 = 12;
    let server = TestServer::start_new_pool();
    // One reader holds too little memory for an eviction, and shows how long an outage may last.
    finish_lossy_reader(start_lossy_reader(&server, 1).await, Duration::from_secs(3)).await.unwrap();
    for (duration, is_closed) in [(Duration::from_millis(2500), false), (timeouts::RECONNECT_TIMEOUT * 5 / 4, true)] {
        let run_reader =
            async |host_index| finish_lossy_reader(start_lossy_reader(&server, host_index).await, duration).await;
        let results = futures::future::join_all((1..=HOST_COUNT).map(run_reader)).await;
        assert_eq!(results.iter().any(std::io::Result::is_err), is_closed, "duration={duration:?}: {results:?}");
    }
}

#[tokio::test]
async fn a_server_resets_a_connection_that_its_peer_has_closed() {
    let mut stream = TestServer::start_new_pool().open_authenticated_stream().await;
    stream.shutdown().await.unwrap();
    let error = limit_time(stream.read(&mut [0])).await.unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn outstanding_requests_are_bounded_by_backpressure() {
    const WINDOW_REQUEST_COUNT: usize = 16_384;
    let server = TestServer::start_new_pool();
    let connector = Connector::new(server.derive_administrator());
    let send_held_request = |_| connector.send_request(&server.address, &Request::Scrub, create_payload(b"hold"));
    let replies: Vec<_> = (0..WINDOW_REQUEST_COUNT + 100).map(send_held_request).collect();
    for expected_count in [WINDOW_REQUEST_COUNT, 100] {
        wait_until(|| server.service.responders.lock().len() >= expected_count).await;
        server.assert_serving().await;
        let responders = std::mem::take(&mut *server.service.responders.lock());
        assert_eq!(responders.len(), expected_count);
        responders.into_iter().for_each(|responder| responder.send(Ok(Response::Done)));
    }
    limit_time(futures::future::try_join_all(replies)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn incomplete_handshake_times_out() {
    let server = TestServer::start_new_pool();
    let mut stream = TcpStream::connect(&server.address).await.unwrap();
    stream.write_all(b"EPST").await.unwrap();
    assert!(!matches!(stream.read(&mut [0]).await, Ok(1)));
}

/// Never finishes handling a client's payload, as a full disk queue would.
struct BlockedService(AtomicUsize);

impl Service for BlockedService {
    async fn handle_request(&self, claims: &Claims, _: Request, payload: &[u8], responder: Responder) {
        if claims.role != Role::Server && !payload.is_empty() {
            self.0.fetch_add(payload.len(), Ordering::Relaxed);
            std::future::pending::<()>().await;
        }
        responder.send(Ok(Response::Done));
    }

    fn is_revoked(&self, _: CredentialId) -> bool {
        false
    }
}

#[tokio::test]
async fn full_client_budget_blocks_neither_servers_nor_small_requests() {
    const BUDGET_BYTES: usize = 128 << 20;
    let (credential, service) = (Credential::generate_pool(), Arc::new(BlockedService(0.into())));
    let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(serve(listener, credential.clone(), service.clone()));
    let administrator = credential.derive(Role::Administrator, None).unwrap();
    let payload = create_payload(&vec![1; PAYLOAD_BYTES_MAX]);
    let send_store = |credential: &Credential| {
        Connector::new(credential.clone()).send_request(&address, &create_store(), payload.clone())
    };
    let _blocked: Vec<_> = (0..140).map(|_| send_store(&administrator)).collect();
    wait_until(|| service.0.load(Ordering::Relaxed) >= BUDGET_BYTES - PAYLOAD_BYTES_MAX).await;

    limit_time(send_store(&credential)).await.unwrap();
    limit_time(Connector::new(administrator).send_request(&address, &Request::GetStatus, Payload::new()))
        .await
        .unwrap();
    assert!(service.0.load(Ordering::Relaxed) <= BUDGET_BYTES);
}

#[tokio::test]
async fn clients_that_stop_reading_cannot_take_the_whole_reply_budget() {
    // With a full window each, these clients would need 640 MiB.
    const CLIENT_COUNT: usize = 40;
    const FETCH_BYTES: u32 = 256 << 10;
    let server = TestServer::start_new_pool();
    let requests = encode_frame(FrameKind::Request, &create_fetch(FETCH_BYTES), &[]).repeat(200);
    let mut streams = Vec::new();
    for _ in 0..CLIENT_COUNT {
        streams.push(open_partial_frame(&server, &requests).await);
    }
    server.assert_serving().await;
    // Evictions would have let the last clients take full windows too.
    let fetched_bytes = server.service.requests.lock().len() * FETCH_BYTES as usize;
    assert!((128 << 20..256 << 20).contains(&fetched_bytes), "fetched_bytes={fetched_bytes}");
}

/// Keeps the responder of every request, with its payload unreserved.
#[derive(Default)]
struct DeferringService(Mutex<Vec<Responder>>);

impl Service for DeferringService {
    const RESERVES_PAYLOADS: bool = true;

    async fn handle_request(&self, _: &Claims, _: Request, _: &[u8], responder: Responder) {
        self.0.lock().push(responder);
    }

    fn is_revoked(&self, _: CredentialId) -> bool {
        false
    }
}

/// Also returns the address and a client's credential.
fn start_deferring_service() -> (Arc<DeferringService>, String, Credential) {
    let (credential, service) = (Credential::generate_pool(), Arc::new(DeferringService::default()));
    let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(serve(listener, credential.clone(), service.clone()));
    (service, address, credential.derive(Role::Administrator, None).unwrap())
}

#[tokio::test]
async fn a_small_reader_overtakes_large_ones_that_wait_for_the_reply_budget() {
    const READER_COUNT: usize = 260;
    let (service, address, administrator) = start_deferring_service();
    let send_fetch = |_| Connector::new(administrator.clone()).send_request(&address, &create_fetch(1), Payload::new());
    let _replies = Vec::from_iter((0..READER_COUNT).map(send_fetch));
    wait_until(|| service.0.lock().len() == READER_COUNT).await;
    let mut responders = std::mem::take(&mut *service.0.lock());
    let (small, large) = responders.split_first_mut().unwrap();
    let reservations = futures::future::join_all(large.iter_mut().map(|responder| responder.reserve_payload(1 << 20)));
    tokio::select! {
        biased;
        _ = tokio::task::unconstrained(reservations) => panic!("the large readers must exhaust the budget"),
        () = limit_time(small.reserve_payload(32 << 10)) => {}
    }
}

#[tokio::test]
async fn deferred_fetches_queue_beyond_the_reply_budget_but_reserve_only_a_window() {
    const FETCH_BYTES: usize = 1 << 20;
    const FETCH_COUNT: usize = 300;
    const WINDOW_FETCH_COUNT: usize = 16;
    let (service, address, administrator) = start_deferring_service();
    let connector = Connector::new(administrator);
    let send_fetch = |_| connector.send_request(&address, &create_fetch(FETCH_BYTES as u32), Payload::new());
    let replies: Vec<_> = (0..FETCH_COUNT).map(send_fetch).collect();
    wait_until(|| service.0.lock().len() == FETCH_COUNT).await;

    let mut responders = std::mem::take(&mut *service.0.lock());
    let reservations = responders.iter_mut().map(|responder| responder.try_reserve_payload(FETCH_BYTES));
    assert_eq!(reservations.filter(|is_reserved| *is_reserved).count(), WINDOW_FETCH_COUNT);
    // The responders without a reservation start to wait before the others release theirs.
    let sends = responders.into_iter().rev().map(async |mut responder| {
        responder.reserve_payload(FETCH_BYTES).await;
        responder.send_payload(Response::Done, Bytes::from_static(b"payload"));
    });
    limit_time(futures::future::join_all(sends)).await;
    limit_time(futures::future::try_join_all(replies)).await.unwrap();
}

#[tokio::test]
async fn cancelled_requests_release_their_payloads_while_the_server_is_paused() {
    let server = TestServer::start_new_pool();
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (proxy_address, server_address) = (proxy.local_addr().unwrap().to_string(), server.address.clone());
    let connector = Connector::new(server.derive_administrator());
    server.service.advertised_address.set(proxy_address.clone()).unwrap();
    // The proxy forwards bytes only while this future is polled.
    let mut forwarding = Box::pin(async {
        loop {
            let mut client = proxy.accept().await.unwrap().0;
            let result =
                tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(&server_address).await.unwrap())
                    .await;
            if !server.service.requests.lock().is_empty() {
                break result;
            }
        }
    });
    // Through a proxy, a handshake succeeds once the server has listened for longer than the handshake takes.
    let connect =
        async { while connector.send_request(&proxy_address, &create_fetch(1), Payload::new()).await.is_err() {} };
    tokio::select! {
        result = &mut forwarding => panic!("the connection ended: {result:?}"),
        () = limit_time(connect) => {}
    }
    let mut store_through_proxy = async || {
        tokio::select! {
            result = &mut forwarding => panic!("the connection ended: {result:?}"),
            reply = limit_time(connector.send_request(&proxy_address, &create_store(), create_payload(b"data"))) => {
                assert_eq!(reply.unwrap().payload, "data");
            }
        }
    };
    store_through_proxy().await;

    let buffer: Arc<[u8]> = vec![7; PAYLOAD_BYTES_MAX].into();
    let payload = Payload::from_iter([Bytes::from_owner(buffer.clone())]);
    let replies =
        Vec::from_iter((0..256).map(|_| connector.send_request(&proxy_address, &create_store(), payload.clone())));
    wait_until(|| connector.get_unresponsive_time(&proxy_address) > Some(Duration::from_millis(100))).await;
    drop((replies, payload));
    wait_until(|| Arc::strong_count(&buffer) == 1).await;
    store_through_proxy().await;
}
