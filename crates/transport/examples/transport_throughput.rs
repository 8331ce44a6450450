//! Measures the transport alone on loopback: one client thread against server threads that do no work.
//!
//! Usage: `transport_throughput store|fetch FRAGMENT_BYTES SERVER_COUNT REQUESTS_IN_FLIGHT`

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochstore_protocol::*;
use epochstore_transport::{Connector, Credential, Payload, Responder, Service, bind_listener, serve};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};

const RUN_DURATION: Duration = Duration::from_secs(1);
/// Larger than the CPU caches, so that payloads come from memory.
const SOURCE_BYTES: usize = 512 << 20;
const GIB: f64 = (1 << 30) as f64;

struct NullService(Bytes);

impl Service for NullService {
    async fn handle_request(&self, _: &Claims, request: Request, _: &[u8], responder: Responder) {
        match request {
            Request::Fragment { request: FragmentRequest::Fetch { ranges, .. }, .. } => {
                responder.send_payload(
                    Response::Done,
                    self.0.slice(ranges[0].start as usize..).split_to(ranges[0].length as usize),
                );
            }
            _ => responder.send(Ok(Response::Done)),
        }
    }

    fn is_revoked(&self, _: CredentialId) -> bool {
        false
    }
}

fn create_runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().expect("cannot create a runtime")
}

fn start_server(credential: Credential, source: Bytes) -> String {
    let runtime = create_runtime();
    let listener = runtime.block_on(async { bind_listener(([127, 0, 0, 1], 0).into()) }).expect("cannot listen");
    let address = listener.local_addr().expect("a bound listener has an address").to_string();
    std::thread::spawn(move || runtime.block_on(serve(listener, credential, Arc::new(NullService(source)))));
    address
}

fn create_request(is_store: bool, source: &Bytes, start: usize, length: usize) -> (Request, Payload) {
    let generation = Generation(1_800_000_000);
    let fragment = FragmentId { stripe: StripeId { generation, client: 1, sequence: start as u32 }, index: 0 };
    let ranges = [Span { start: start as u32, length: length as u32 }].into_iter().collect();
    let (request, payload) = match is_store {
        true => (FragmentRequest::Store(CopyId { fragment, generation }, 0), Some(source.slice(start..start + length))),
        false => (FragmentRequest::Fetch { fragment, ranges }, None),
    };
    let scope = StripeScope { container: ContainerId(1), group: GroupId(0) };
    (Request::Fragment { map_version: MapVersion(1), scope, request }, payload.into_iter().collect())
}

fn get_cpu_seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let numbers: Vec<usize> = arguments.iter().skip(1).filter_map(|text| text.parse().ok()).collect();
    let [fragment_bytes @ 1..=PAYLOAD_BYTES_MAX, server_count @ 1..=SERVER_COUNT_MAX, request_count] = numbers[..]
    else {
        eprintln!("usage: transport_throughput store|fetch FRAGMENT_BYTES SERVER_COUNT REQUESTS_IN_FLIGHT");
        std::process::exit(2);
    };
    let is_store = arguments[0] == "store";
    let (root, source) = (Credential::generate_pool(), Bytes::from(vec![1; SOURCE_BYTES]));
    let addresses: Arc<[String]> = (0..server_count).map(|_| start_server(root.clone(), source.clone())).collect();
    let credential = root.derive(Role::ReadWrite(ContainerId(1)), Some(u64::MAX)).expect("the root derives any role");
    let get_cpu_times = || [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime].map(get_cpu_seconds);
    let (start_time, start_cpu_times) = (Instant::now(), get_cpu_times());
    let fragment_count: usize = create_runtime().block_on(async {
        let connector = Connector::new(credential);
        let mut ranks = tokio::task::JoinSet::new();
        for rank in 0..request_count {
            let (connector, addresses, source) = (connector.clone(), addresses.clone(), source.clone());
            ranks.spawn(async move {
                let mut count = 0;
                while start_time.elapsed() < RUN_DURATION {
                    let start = (count * request_count + rank) * fragment_bytes % (SOURCE_BYTES - fragment_bytes);
                    let (request, payload) = create_request(is_store, &source, start, fragment_bytes);
                    let address = &addresses[(rank + count) % server_count];
                    connector.send_request(address, &request, payload).await.expect("the request failed");
                    count += 1;
                }
                count
            });
        }
        ranks.join_all().await.into_iter().sum()
    });
    let (seconds, cpu_times) = (start_time.elapsed().as_secs_f64(), get_cpu_times());
    let gib = (fragment_count * fragment_bytes) as f64 / GIB;
    let [total, client] = [0, 1].map(|index| (cpu_times[index] - start_cpu_times[index]) / gib);
    println!(
        "{}: {:.2} GiB/s, {:.0} fragments/s, CPU s/GiB: client {client:.3}, servers {:.3}",
        arguments.join(" "),
        gib / seconds,
        fragment_count as f64 / seconds,
        total - client
    );
}
