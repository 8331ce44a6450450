//! One payload that is offered to several servers.

use futures::future::join_all;

use super::*;
use crate::PayloadOffer;

static PAYLOAD: [u8; 256 << 10] = [5; _];

fn start_servers() -> ([TestServer; 3], Connector) {
    let credential = Credential::generate_pool();
    let servers = [(); 3].map(|()| TestServer::start_at("127.0.0.1:0", credential.clone()));
    let connector = Connector::new(servers[0].derive_administrator());
    (servers, connector)
}

/// The first round needs grants, and the later ones have standing windows.
#[tokio::test]
async fn only_one_server_receives_an_offered_payload() {
    let (servers, connector) = start_servers();
    for round_count in 1..=4 {
        let offer = PayloadOffer::default();
        let send_offer = |server: &TestServer| {
            connector.send_offer(&server.address, &create_store(), create_payload(&PAYLOAD), Some(offer.clone()))
        };
        let replies = limit_time(join_all(servers.iter().map(send_offer))).await;
        assert_eq!(replies.iter().filter(|reply| matches!(reply, Err(Error::Aborted))).count(), 2, "{replies:?}");
        assert_eq!(servers.iter().map(|server| server.service.requests.lock().len()).sum::<usize>(), round_count);
        assert!(offer.get_times().is_some_and(|times| times.reply_time > times.send_time));
    }
    for server in &servers {
        wait_until(|| server.service.link.get().unwrap().get_ingress_counters().waiting_bytes == 0).await;
        assert_eq!(connector.get_unresponsive_time(&server.address), None);
    }
}

#[tokio::test]
async fn a_cancelled_sender_leaves_the_payload_to_another_request() {
    let (servers, connector) = start_servers();
    let offer = PayloadOffer::default();
    let send_offer = |server: &TestServer, request| {
        connector.send_offer(&server.address, &request, create_payload(&PAYLOAD), Some(offer.clone()))
    };
    let unanswered = send_offer(&servers[0], Request::Scrub);
    wait_until(|| !servers[0].service.responders.lock().is_empty()).await;
    assert!(matches!(limit_time(send_offer(&servers[1], create_store())).await, Err(Error::Aborted)));
    drop(unanswered);
    assert!(limit_time(send_offer(&servers[2], create_store())).await.unwrap().payload == PAYLOAD[..]);
}

/// A relay stops reading inside the first payload.
#[tokio::test]
async fn a_connection_with_only_cancelled_payloads_is_reset() {
    let (server, listener) =
        (TestServer::start_new_pool(), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = listener.local_addr().unwrap().to_string();
    server.assert_serving().await;
    server.service.advertised_address.set(address.clone()).unwrap();
    let (connector, payload) = (Connector::new(server.derive_administrator()), vec![1; PAYLOAD_BYTES_MAX]);
    let send_offer = || connector.send_offer(&address, &create_store(), create_payload(&payload), Some(<_>::default()));
    let (first, mut second, mut client_reader, _server_writer) = loop {
        let (first, second) = (send_offer(), send_offer());
        let (mut client_reader, mut client_writer) = limit_time(listener.accept()).await.unwrap().0.into_split();
        let (mut server_reader, mut server_writer) = TcpStream::connect(&server.address).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut server_reader, &mut client_writer).await });
        let result = limit_time(tokio::io::copy(&mut (&mut client_reader).take(32 << 10), &mut server_writer)).await;
        if result.is_ok_and(|byte_count| byte_count == 32 << 10) {
            break (first, second, client_reader, server_writer);
        }
        // Through a relay, a handshake succeeds once the server has listened for longer than the handshake takes.
        assert_contains(limit_time(first).await.unwrap_err(), "is relayed");
    };
    drop(first);
    tokio::time::timeout(Duration::from_millis(100), &mut second).await.expect_err("the connection is still needed");
    drop(second);
    wait_until(|| connector.get_unresponsive_time(&address).is_none()).await;
    let result = limit_time(tokio::io::copy(&mut client_reader, &mut tokio::io::sink())).await;
    assert!(!result.is_ok_and(|byte_count| byte_count as usize >= PAYLOAD_BYTES_MAX / 2));
}

/// The listener accepts, and never answers.
#[tokio::test]
async fn a_late_handshake_is_reset_once_its_request_is_cancelled() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let connector = Connector::new(Credential::generate_pool().derive(Role::Administrator, None).unwrap());
    let address = listener.local_addr().unwrap().to_string();
    let reply = connector.send_offer(&address, &create_store(), create_payload(&PAYLOAD), Some(<_>::default()));
    let mut stream = listener.accept().await.unwrap().0;
    drop(reply);
    let error = limit_time(stream.read_to_end(&mut Vec::new())).await.unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
}
