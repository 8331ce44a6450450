//! Protocol-level tests against a real listener on loopback, and their shared fixture.

mod authentication;
mod connections;
mod grants;
mod offers;
mod parsing;
mod payload_queues;
mod read_backlogs;
mod redials;
mod roles;
mod stalls;
mod tunnels;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::*;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;

use crate::frame::{EncodedFrame, FrameKind, HEADER_BYTES, Header};
use crate::handshake::{Destination, authenticate_server};
use crate::{Connector, Credential, Payload, Reply, Responder, Service, bind_listener, serve};

const TEST_TIMEOUT: Duration = Duration::from_secs(15);
const CONTAINER: ContainerId = ContainerId(1);
const STRIPE: StripeId = StripeId { generation: Generation(5), client: 6, sequence: 7 };
const FRAGMENT: FragmentId = FragmentId { stripe: STRIPE, index: 0 };
const SCOPE: StripeScope = StripeScope { container: CONTAINER, group: GroupId(0) };
const HELD_FETCH_BYTES: u32 = 54_321;

/// Echoes a store's payload, answers a fetch with zeros, and keeps the responder of a scrub or of a fetch of [`HELD_FETCH_BYTES`].
#[derive(Default)]
struct TestService {
    advertised_address: std::sync::OnceLock<String>,
    reachable_address: std::sync::OnceLock<String>,
    tunnel_count: Mutex<usize>,
    /// While this is set, clients' handshakes are refused and counted.
    refusal_count: Mutex<Option<usize>>,
    link: std::sync::OnceLock<Arc<crate::Link>>,
    requests: Mutex<Vec<Request>>,
    responders: Mutex<Vec<Responder>>,
    revoked_credentials: Mutex<BTreeSet<CredentialId>>,
}

impl Service for TestService {
    async fn handle_request(&self, _: &Claims, request: Request, payload: &[u8], responder: Responder) {
        static ZEROS: [u8; 2 * PAYLOAD_BYTES_MAX] = [0; 2 * PAYLOAD_BYTES_MAX];
        self.requests.lock().push(request.clone());
        match request {
            Request::Fragment { request: FragmentRequest::Fetch { ranges, .. }, .. } => {
                if ranges[0].length == HELD_FETCH_BYTES {
                    return self.responders.lock().push(responder);
                }
                responder.send_payload(Response::Done, Bytes::from_static(&ZEROS[..ranges[0].length as usize]));
            }
            Request::Pool(PoolRequest::OpenContainer(name)) => {
                let (id, options, retention) = (ContainerId(name.parse().unwrap()), <_>::default(), <_>::default());
                let record = ContainerRecord { id, name, options, snapshots: Vec::new(), retention };
                responder.send(Ok(Response::Pool(PoolReply::Container(Arc::new(record)))));
            }
            Request::PoolPeer(message) => responder.send(Ok(Response::PoolPeer(message))),
            Request::Scrub if !payload.is_empty() => self.responders.lock().push(responder),
            _ => responder.send_payload(Response::Done, Bytes::copy_from_slice(payload)),
        }
    }

    async fn admit_request(&self, request: &Request) -> Result<()> {
        match request {
            Request::Fragment { map_version: MapVersion(0), .. } => Err(Error::StaleMap { current: MapVersion(1) }),
            _ => Ok(()),
        }
    }

    fn attach_link(&self, link: Arc<crate::Link>) {
        assert!(self.link.set(link).is_ok());
    }

    fn get_advertised_address(&self) -> Option<&str> {
        self.advertised_address.get().map(String::as_str)
    }

    fn is_reachable_server(&self, address: &str) -> bool {
        *self.tunnel_count.lock() += 1;
        self.reachable_address.get().is_some_and(|reachable| reachable == address)
    }

    fn continue_history(&self, _: Option<HistoryStamp>) -> Result<Option<HistoryStamp>> {
        let Some(count) = &mut *self.refusal_count.lock() else { return Ok(None) };
        *count += 1;
        Err(Error::Unavailable("the server has not joined the pool".into()))
    }

    fn is_revoked(&self, credential: CredentialId) -> bool {
        self.revoked_credentials.lock().contains(&credential)
    }
}

struct TestServer {
    address: String,
    credential: Credential,
    service: Arc<TestService>,
    task: JoinHandle<()>,
}

impl TestServer {
    fn start_new_pool() -> Self {
        Self::start_at("127.0.0.1:0", Credential::generate_pool())
    }

    fn start_at(address: &str, credential: Credential) -> Self {
        let listener = bind_listener(address.parse().unwrap()).unwrap();
        let (address, service) = (listener.local_addr().unwrap().to_string(), Arc::new(TestService::default()));
        Self { address, task: tokio::spawn(serve(listener, credential.clone(), service.clone())), credential, service }
    }

    fn derive_administrator(&self) -> Credential {
        self.credential.derive(Role::Administrator, None).unwrap()
    }

    async fn send_request(&self, connector: &Connector, request: &Request, payload: &[u8]) -> Result<Reply> {
        limit_time(connector.send_request(&self.address, request, create_payload(payload))).await
    }

    async fn open_authenticated_stream(&self) -> TcpStream {
        let mut stream = TcpStream::connect(&self.address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        authenticate_server(
            &mut stream,
            &self.derive_administrator(),
            Destination::new(&self.address),
            std::time::Instant::now(),
            None,
        )
        .await
        .unwrap();
        stream
    }

    /// Checks that a new client can store a fragment and fetch one.
    async fn assert_serving(&self) {
        let (connector, payload) = (Connector::new(self.derive_administrator()), vec![7; 256 << 10]);
        assert!(self.send_request(&connector, &create_store(), &payload).await.unwrap().payload == payload);
        assert_eq!(self.send_request(&connector, &create_fetch(70_000), &[]).await.unwrap().payload.len(), 70_000);
    }
}

fn create_payload(bytes: &[u8]) -> Payload {
    (!bytes.is_empty()).then(|| Bytes::copy_from_slice(bytes)).into_iter().collect()
}

fn create_fragment_request(request: FragmentRequest) -> Request {
    Request::Fragment { map_version: MapVersion(1), scope: SCOPE, request }
}

fn create_store() -> Request {
    create_fragment_request(FragmentRequest::Store(CopyId { fragment: FRAGMENT, generation: STRIPE.generation }, 0))
}

fn create_fetch(length: u32) -> Request {
    let ranges = [Span { start: 0, length }].into_iter().collect();
    create_fragment_request(FragmentRequest::Fetch { fragment: FRAGMENT, ranges })
}

fn encode_frame(kind: FrameKind, message: &impl serde::Serialize, payload: &[u8]) -> Vec<u8> {
    EncodedFrame::new(kind, 1, message, create_payload(payload)).unwrap().iter_parts().collect::<Vec<_>>().concat()
}

async fn read_message<T: serde::de::DeserializeOwned>(stream: &mut TcpStream, expected_kind: FrameKind) -> T {
    let header = loop {
        let mut header = [0; HEADER_BYTES];
        limit_time(stream.read_exact(&mut header)).await.unwrap();
        let header = Header::parse_bytes(&header).unwrap();
        // These reports depend only on how long the server has waited.
        if matches!(header.kind, FrameKind::ReadBacklog | FrameKind::Progress | FrameKind::Congestion) {
            stream.read_exact(&mut vec![0; header.message_bytes]).await.unwrap();
            continue;
        }
        if header.kind != FrameKind::Probe || expected_kind == FrameKind::Probe {
            break header;
        }
        stream.write_all(&encode_frame(FrameKind::Probe, &(), &[])).await.unwrap();
    };
    assert_eq!(header.kind, expected_kind);
    let mut body = vec![0; header.get_frame_bytes() - HEADER_BYTES];
    stream.read_exact(&mut body).await.unwrap();
    decode(header.parse_body(&body).unwrap().message).unwrap()
}

async fn limit_time<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TEST_TIMEOUT, future).await.expect("the operation exceeded TEST_TIMEOUT")
}

async fn wait_until(condition: impl Fn() -> bool) {
    limit_time(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    })
    .await;
}

#[track_caller]
fn assert_contains(error: impl std::fmt::Display, expected: &str) {
    assert!(error.to_string().contains(expected), "expected {expected:?} in: {error}");
}
