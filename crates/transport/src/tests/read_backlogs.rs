//! A server's reports of its read backlog, and the cancellation of queued reads.

use super::*;

#[tokio::test]
async fn a_reader_learns_the_backlog_of_all_clients_and_its_end() {
    let server = TestServer::start_new_pool();
    let [reader, other] = [(); 2].map(|()| Connector::new(server.derive_administrator()));
    let request = create_fetch(HELD_FETCH_BYTES);
    let held = Vec::from_iter((0..100).map(|_| other.send_request(&server.address, &request, Payload::new())));
    wait_until(|| server.service.responders.lock().len() == held.len()).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    // The first reply gives the server a rate: at most a tenth of the held bytes per second.
    for _ in 0..2 {
        server.send_request(&reader, &create_fetch(HELD_FETCH_BYTES - 1), &[]).await.unwrap();
    }
    let backlog = reader.get_read_backlog(&server.address).get_remainder();
    assert!(backlog > Duration::from_secs(5), "backlog={backlog:?}");

    assert!(!server.service.responders.lock().iter().any(Responder::is_cancelled));
    drop(held);
    wait_until(|| server.service.responders.lock().iter().all(Responder::is_cancelled)).await;
    server.service.responders.lock().clear();
    server.send_request(&reader, &create_fetch(10), &[]).await.unwrap();
    assert!(reader.get_read_backlog(&server.address).get_remainder() < backlog / 4);
}
