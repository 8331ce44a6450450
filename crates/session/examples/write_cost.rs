//! Measures the client's processor time per GiB written, against servers that acknowledge and discard everything.
//!
//! Usage: `write_cost [NAME=VALUE]...`, with the names in [`DEFAULTS`]. One thread runs all ranks, and the result is
//! that thread's user and system time, socket copies included.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochstore_placement::choose_group_count;
use epochstore_protocol::*;
use epochstore_session::{Session, SessionOptions, Write, WriteOperation};
use epochstore_transport::{Credential, PoolFile, Responder, Service, bind_listener, raise_open_file_limit, serve};
use rustix::time::{ClockId, clock_gettime};

const DEFAULTS: [(&str, u64); 9] = [
    ("servers", 36),
    ("ranks", 1000),
    ("piece_bytes", 65_544),
    ("total_mib", 4096),
    // The servers acknowledge fragments in batches at this mean interval, like a group commit.
    ("sync_ms", 10),
    ("source_mib", 256),
    ("in_flight_mib", 64),
    ("pack_kib", 1024),
    ("fragment_min_kib", 4),
];

static FRAGMENT_COUNT: AtomicU64 = AtomicU64::new(0);

fn mix_bits(value: u64) -> u64 {
    value.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24
}

struct DiscardingServer {
    map: Arc<PoolMap>,
    server: ServerId,
    unsynced: parking_lot::Mutex<Vec<Responder>>,
}

impl DiscardingServer {
    async fn acknowledge_fragments(self: Arc<Self>, interval: Duration) {
        let receipt = ServerInstance { server: self.server, incarnation: Incarnation(1) };
        // Real servers do not flush in step, so each interval is from half to one and a half times the mean.
        for flush_index in u64::from(self.server.0) << 32.. {
            tokio::time::sleep(interval * (50 + (mix_bits(flush_index) % 100) as u32) / 100).await;
            let responders = std::mem::take(&mut *self.unsynced.lock());
            FRAGMENT_COUNT.fetch_add(responders.len() as u64, Ordering::Relaxed);
            responders.into_iter().for_each(|responder| {
                responder.send(Ok(Response::Receipt { holder: receipt, window_bytes: u32::MAX, target_count: 1 }))
            });
        }
    }
}

impl Service for DiscardingServer {
    async fn handle_request(&self, _: &Claims, request: Request, _: &[u8], responder: Responder) {
        match request {
            Request::Fragment { .. } => self.unsynced.lock().push(responder),
            Request::GetMap { known_version, .. } | Request::WaitForMap { known_version, .. } => {
                responder.send(Ok(Response::Map {
                    host_addresses: Vec::new(),
                    delta: self.map.compute_delta(known_version),
                    clock: Epoch(1),
                    wall_time: Default::default(),
                }));
            }
            _ => responder.send(Ok(Response::Group(GroupReply::Epoch(Epoch(1))))),
        }
    }

    fn is_revoked(&self, _: CredentialId) -> bool {
        false
    }
}

fn start_servers(server_count: u32, sync_interval: Duration) -> Result<PoolFile> {
    let credential = Credential::generate_pool();
    let listeners = (0..server_count).map(|_| bind_listener(([127, 0, 0, 1], 0).into())).collect::<Result<Vec<_>>>()?;
    let addresses: Vec<_> =
        listeners.iter().flat_map(|listener| listener.local_addr()).map(|a| a.to_string()).collect();
    let make_entry = |address: &String| ServerEntry {
        address: address.clone(),
        fault_domain: String::new(),
        state: ServerState::Up,
        incarnation: Incarnation(1),
        changed_version: MapVersion(1),
    };
    let group_count = choose_group_count(addresses.len());
    let parameters = PoolParameters { pool: credential.claims.pool, group_count, initial_server_count: server_count };
    let map = Arc::new(PoolMap {
        parameters,
        version: MapVersion(1),
        servers: addresses.iter().map(make_entry).collect(),
        table: None,
    });
    for (server, listener) in (0..).map(ServerId).zip(listeners) {
        let service = Arc::new(DiscardingServer { map: map.clone(), server, unsynced: Default::default() });
        tokio::spawn(service.clone().acknowledge_fragments(sync_interval));
        tokio::spawn(serve(listener, credential.clone(), service));
    }
    Ok(PoolFile { servers: addresses, credential: credential.derive(Role::Administrator, None)? })
}

/// Writes `pieces` in order, each to a pseudo-random chunk and from a pseudo-random offset of `source`.
async fn run_rank(session: Session, source: Bytes, piece_bytes: usize, pieces: std::ops::Range<u64>) -> Result<()> {
    for piece in pieces {
        let random = mix_bits(piece);
        let offset = (random as usize % (source.len() - piece_bytes)) & !7;
        let region = ChunkRegion { chunk: random, bounds: ChunkBox::from_byte_range(0, piece_bytes as u32) };
        let extents = vec![(region, source.slice(offset..offset + piece_bytes))];
        let operations = vec![WriteOperation::Extents { object: ObjectId(1), validated_epoch: Epoch::ZERO, extents }];
        session
            .write(Write {
                container: ContainerId(1),
                redundancy: Redundancy::default(),
                fence_token: None,
                is_idempotent: false,
                operations,
            })
            .await?;
    }
    Ok(())
}

async fn measure_writes(pool_file: PoolFile, parameters: &BTreeMap<&str, u64>) -> Result<()> {
    let options = SessionOptions {
        in_flight_bytes_max: (parameters["in_flight_mib"] << 20) as usize,
        pack_bytes_max: (parameters["pack_kib"] << 10) as u32,
        fragment_bytes_min: (parameters["fragment_min_kib"] << 10) as u32,
        ..SessionOptions::default()
    };
    let session = Session::connect(pool_file, options).await?;
    let source = Bytes::from(vec![1; (parameters["source_mib"] << 20) as usize]);
    let (rank_count, piece_bytes) = (parameters["ranks"], parameters["piece_bytes"]);
    let pieces_per_rank = ((parameters["total_mib"] << 20) / piece_bytes).div_ceil(rank_count);
    let get_thread_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();

    let (start_time, start_thread_time) = (Instant::now(), get_thread_time());
    let mut ranks = tokio::task::JoinSet::new();
    for rank in 0..rank_count {
        let pieces = rank * pieces_per_rank..(rank + 1) * pieces_per_rank;
        ranks.spawn(run_rank(session.clone(), source.clone(), piece_bytes as usize, pieces));
    }
    ranks.join_all().await.into_iter().collect::<Result<()>>()?;
    let piece_count = (rank_count * pieces_per_rank) as f64;
    let gibibytes = piece_count * piece_bytes as f64 / f64::from(1 << 30);
    println!(
        "{:.3} CPU s/GiB, {:.2} GiB/s, {:.1} fragments per piece",
        (get_thread_time() - start_thread_time).as_secs_f64() / gibibytes,
        gibibytes / start_time.elapsed().as_secs_f64(),
        FRAGMENT_COUNT.load(Ordering::Relaxed) as f64 / piece_count
    );
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut parameters = BTreeMap::from(DEFAULTS);
    for argument in std::env::args().skip(1) {
        let usage = || format!("expected NAME=VALUE with a name from {DEFAULTS:?}, got {argument:?}");
        let (name, value) = argument.split_once('=').ok_or_else(usage)?;
        *parameters.get_mut(name).ok_or_else(usage)? = value.parse()?;
    }
    raise_open_file_limit();
    let server_runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let sync_interval = Duration::from_millis(parameters["sync_ms"]);
    let pool_file = server_runtime.block_on(async { start_servers(parameters["servers"] as u32, sync_interval) })?;
    let client_runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(client_runtime.block_on(measure_writes(pool_file, &parameters))?)
}
