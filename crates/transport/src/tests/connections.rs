//! Delivery, ordering, cancellation and failure of requests.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_requests_of_all_sizes_get_their_own_replies() {
    let (server, mut random) = (TestServer::start_new_pool(), StdRng::seed_from_u64(3));
    let mut source = vec![0; 2 * PAYLOAD_BYTES_MAX];
    random.fill(&mut source[..]);
    let (source, connector) = (Bytes::from(source), Connector::new(server.credential.clone()));
    let mut requests = Vec::new();
    for _ in 0..2000 {
        let (start, exponent) = (random.random_range(0..PAYLOAD_BYTES_MAX), random.random_range(0..=20));
        let expected = source.slice(start..start + random.random_range(0..=1 << exponent));
        let part_bytes = 1 + expected.len() / [1, 3, 1500][random.random_range(0..3)];
        let payload = expected.chunks(part_bytes).map(|part| expected.slice_ref(part)).collect();
        requests.push((connector.send_request(&server.address, &create_store(), payload), expected));
    }
    let message = Bytes::from(source.repeat(15));
    let reply = server.send_request(&connector, &Request::PoolPeer(message.clone()), &[]).await.unwrap();
    assert!(reply.response == Response::PoolPeer(message));
    for (reply, expected) in requests {
        assert!(limit_time(reply).await.unwrap().payload == expected);
    }
}

#[tokio::test]
async fn control_frames_keep_their_order_and_overtake_payloads_and_cancelled_ones_are_not_sent() {
    let server = TestServer::start_new_pool();
    let connector = Connector::new(server.credential.clone());
    let store = connector.send_request(&server.address, &create_store(), create_payload(b"bulk"));
    drop(connector.send_request(&server.address, &Request::GetStatus, Payload::new()));
    drop(connector.send_request(&server.address, &Request::GetStatus, create_payload(b"bulk")));
    let mut expected: Vec<_> = (0..1000).map(create_fetch).collect();
    expected.iter().for_each(|request| connector.send_notification(&server.address, request));
    limit_time(store).await.unwrap();
    expected.push(create_store());
    assert!(*server.service.requests.lock() == expected);
    assert_eq!(connector.get_unresponsive_time(&server.address), None);
}

#[tokio::test]
async fn oversized_frames_fail_alone() {
    let server = TestServer::start_new_pool();
    let connector = Connector::new(server.derive_administrator());
    let result = server.send_request(&connector, &create_store(), &vec![0; PAYLOAD_BYTES_MAX + 1]).await;
    assert!(matches!(result, Err(Error::InvalidArgument(_))));
    let result = server.send_request(&connector, &create_fetch(PAYLOAD_BYTES_MAX as u32 + 1), &[]).await;
    assert_eq!(result.unwrap_err(), Error::ResultTooLarge);
    server.send_request(&connector, &create_store(), b"x").await.unwrap();
}

#[tokio::test]
async fn failures_say_whether_the_request_was_sent_and_the_next_request_reconnects() {
    let server = TestServer::start_new_pool();
    let connector = Connector::new(server.derive_administrator());
    let send_held_request = || connector.send_request(&server.address, &Request::Scrub, create_payload(b"hold"));
    let (dropped, held) = (send_held_request(), send_held_request());
    wait_until(|| server.service.responders.lock().len() == 2).await;
    server.service.responders.lock().remove(0);
    assert!(matches!(limit_time(dropped).await, Err(Error::Unavailable(_))));
    server.task.abort();
    assert!(matches!(limit_time(held).await, Err(Error::Disconnected { was_sent: true, .. })));
    assert!(matches!(limit_time(send_held_request()).await, Err(Error::Disconnected { was_sent: false, .. })));
    let restarted = TestServer::start_at(&server.address, server.credential.clone());
    restarted.send_request(&connector, &create_store(), b"x").await.unwrap();
}

#[tokio::test]
async fn silent_host_delays_only_its_own_requests() {
    let server = TestServer::start_new_pool();
    let silent_listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let silent_address = silent_listener.local_addr().unwrap().to_string();
    let connector = Connector::new(server.derive_administrator());
    let unanswered = connector.send_request(&silent_address, &create_store(), create_payload(b"x"));
    server.send_request(&connector, &create_store(), b"x").await.unwrap();
    wait_until(|| connector.get_unresponsive_time(&silent_address).unwrap() > Duration::from_millis(20)).await;
    connector.close_connection(&silent_address);
    assert!(matches!(unanswered.await, Err(Error::Disconnected { was_sent: false, .. })));
}

#[test]
fn runtime_shutdown_fails_requests() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (server, connector) = runtime.block_on(async {
        let server = TestServer::start_new_pool();
        let connector = Connector::new(server.derive_administrator());
        (server, connector)
    });
    let send_request = || connector.send_request(&server.address, &Request::GetStatus, Payload::new());
    let earlier = send_request();
    drop(runtime);
    for reply in [earlier, send_request()] {
        assert!(matches!(futures::executor::block_on(reply), Err(Error::Disconnected { .. })));
    }
}

#[tokio::test]
async fn a_silent_connection_sends_probes_once_a_progress_report_is_overdue() {
    let (credential, listener) = (Credential::generate_pool(), bind_listener("127.0.0.1:0".parse().unwrap()).unwrap());
    let connector = Connector::new(credential.derive(Role::Administrator, None).unwrap());
    let address = listener.local_addr().unwrap().to_string();
    let _reply = connector.send_request(&address, &create_fetch(1), Payload::new());
    let mut stream = limit_time(listener.accept()).await.unwrap().0;
    let endpoint = crate::handshake::Endpoint::new(&stream, None, std::time::Instant::now()).unwrap();
    let (signing_key, service) = (credential.secret.derive_signing_key(), TestService::default());
    let handshake = crate::handshake::authenticate_client(&mut stream, &credential, &signing_key, endpoint, &service);
    limit_time(handshake).await.unwrap();
    read_message::<Request>(&mut stream, FrameKind::Request).await;
    let repeat_checks = async {
        loop {
            connector.check_silence(&address);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let receive_probes = async {
        for _ in 0..2 {
            read_message::<()>(&mut stream, FrameKind::Probe).await;
            let silence = connector.get_unresponsive_time(&address).unwrap();
            assert!(silence >= timeouts::PROGRESS_INTERVAL_MAX || !crate::socket::is_backoff_bounded(), "{silence:?}");
        }
    };
    tokio::select! {
        () = repeat_checks => {}
        () = receive_probes => {}
    }
}
