//! Connections that wait for the destination of their payloads.

use tokio::sync::Semaphore;

use super::*;
use crate::{PayloadQueue, ReplyFuture};

static PAYLOAD: [u8; 512 << 10] = [0; _];

/// Has one destination per fragment index. Each takes a payload only for a permit from the test.
struct QueuedService {
    queues: [PayloadQueue; 2],
    capacities: [Semaphore; 2],
}

impl Service for QueuedService {
    async fn handle_request(&self, _: &Claims, request: Request, payload: &[u8], responder: Responder) {
        assert_eq!(payload.len(), PAYLOAD.len());
        self.capacities[get_destination(&request)].acquire().await.unwrap().forget();
        responder.send(Ok(Response::Done));
    }

    fn get_payload_queue(&self, request: &Request) -> Option<&PayloadQueue> {
        Some(&self.queues[get_destination(request)])
    }

    fn is_revoked(&self, _: CredentialId) -> bool {
        false
    }
}

fn get_destination(request: &Request) -> usize {
    let Request::Fragment { request: FragmentRequest::Store(copy, _), .. } = request else { panic!("{request:?}") };
    copy.fragment.index.into()
}

struct Fixture {
    server: TestServer,
    service: Arc<QueuedService>,
}

impl Fixture {
    fn start() -> Self {
        let (credential, listener) = (Credential::generate_pool(), bind_listener(([127, 0, 0, 1], 0).into()).unwrap());
        let address = listener.local_addr().unwrap().to_string();
        let service =
            Arc::new(QueuedService { queues: [1; 2].map(PayloadQueue::new), capacities: [0; 2].map(Semaphore::new) });
        let task = tokio::spawn(serve(listener, credential.clone(), service.clone()));
        Self { server: TestServer { address, credential, service: Arc::default(), task }, service }
    }

    fn send_from_new_client(&self, index: u8) -> (Connector, ReplyFuture) {
        let copy = CopyId { fragment: FragmentId { stripe: STRIPE, index }, generation: STRIPE.generation };
        let (request, payload) =
            (create_fragment_request(FragmentRequest::Store(copy, 0)), Bytes::from_static(&PAYLOAD));
        let connector = Connector::new(self.server.derive_administrator());
        let reply = connector.send_request(&self.server.address, &request, Payload::from_iter([payload]));
        (connector, reply)
    }
}

#[tokio::test]
async fn a_full_destination_delays_no_other_although_its_payloads_exceed_the_receive_budget() {
    let fixture = Fixture::start();
    let (connectors, blocked): (Vec<_>, Vec<_>) = (0..300).map(|_| fixture.send_from_new_client(0)).unzip();
    for connector in &connectors {
        limit_time(connector.wait_until_sent(&fixture.server.address)).await;
    }
    fixture.service.capacities[1].add_permits(1);
    limit_time(fixture.send_from_new_client(1).1).await.unwrap();
    fixture.service.capacities[0].add_permits(blocked.len());
    limit_time(futures::future::try_join_all(blocked)).await.unwrap();
}

#[tokio::test]
async fn clients_that_pause_inside_a_payload_hold_no_permit() {
    let fixture = Fixture::start();
    fixture.service.capacities[0].add_permits(100);
    let frame = encode_frame(FrameKind::Request, &create_store(), &PAYLOAD);
    let mut paused = Vec::new();
    for (prefix, suffix) in [40, 1000, 100_000, frame.len() - 1].map(|length| frame.split_at(length)) {
        let mut stream = fixture.server.open_authenticated_stream().await;
        limit_time(stream.write_all(prefix)).await.unwrap();
        limit_time(fixture.send_from_new_client(0).1).await.unwrap();
        paused.push((stream, suffix));
    }
    for (stream, suffix) in &mut paused {
        limit_time(stream.write_all(suffix)).await.unwrap();
    }
    wait_until(|| fixture.service.capacities[0].available_permits() == 100 - 2 * paused.len()).await;
}

#[tokio::test]
async fn progress_is_reported_only_in_a_queue_that_advances() {
    let fixture = Fixture::start();
    let [hung, advancing] = [0, 1].map(|index| Vec::from_iter((0..20).map(|_| fixture.send_from_new_client(index))));
    let has_report = |clients: &[(Connector, _)]| clients.iter().any(|(connector, _)| connector.take_progress_report());
    limit_time(async {
        while !has_report(&advancing) {
            fixture.service.capacities[1].add_permits(1);
            tokio::time::sleep(Duration::from_millis(600)).await;
        }
    })
    .await;
    assert!(!has_report(&hung));
}

#[tokio::test]
async fn the_payload_of_a_refused_request_is_skipped() {
    let fixture = Fixture::start();
    let connector = Connector::new(fixture.server.credential.derive(Role::ReadOnly(CONTAINER), None).unwrap());
    for _ in 0..5 {
        let reply = fixture.server.send_request(&connector, &create_store(), &PAYLOAD[..40_000]).await;
        assert!(matches!(reply, Err(Error::PermissionDenied(_))), "{reply:?}");
    }
}
