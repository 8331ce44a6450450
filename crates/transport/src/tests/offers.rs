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
