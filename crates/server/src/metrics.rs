//! The Prometheus endpoint. Values are read at scrape time, so the data path pays only for counting and timing requests.

mod recorder;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use epochstore_protocol::{
    Catalog, DeviceState, DeviceStatus, GroupStatus, PARITY_COUNT_MAX, PoolMap, ServerId, ServerState, ServerStatus,
    StorageStatus,
};
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use prometheus::{CounterVec, GaugeVec, Opts, Registry, TextEncoder};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

pub(crate) use self::recorder::Recorder;
use crate::service::ServerService;

const SCRAPE_COUNT_MAX: usize = 16;
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Answers `GET /metrics`, one request per connection.
pub(crate) async fn serve_metrics(listener: TcpListener, service: Arc<ServerService>) {
    let permits = Arc::new(Semaphore::new(SCRAPE_COUNT_MAX));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let service = service.clone();
        tokio::spawn(async move {
            let handler = service_fn(|request| {
                std::future::ready(Ok::<_, Infallible>(build_response(request.uri().path(), &service)))
            });
            let connection = http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), handler);
            // A failed scrape concerns only the scraper, which reports it.
            let _ = tokio::time::timeout(SCRAPE_TIMEOUT, connection).await;
            drop(permit);
        });
    }
}

fn build_response(path: &str, service: &ServerService) -> Response<String> {
    let (status, body) = if path == "/metrics" {
        let state = service.get_data_plane().ok().map(|plane| (plane.get_status(), plane.view.get_placement()));
        match encode_metrics(service, state.as_ref().map(|(status, placement)| (status, &**placement.get_map()))) {
            Ok(text) => (StatusCode::OK, text),
            Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()),
        }
    } else {
        (StatusCode::NOT_FOUND, "only /metrics exists\n".to_owned())
    };
    let response = Response::builder().status(status).header(CONTENT_TYPE, prometheus::TEXT_FORMAT).body(body);
    response.expect("the status and the header are constants")
}

fn encode_metrics(service: &ServerService, state: Option<(&ServerStatus, &PoolMap)>) -> prometheus::Result<String> {
    let registry = Registry::new_custom(Some("epochstore".to_owned()), None)?;
    let registered = ("registered", "Whether this process has joined the pool.", f64::from(state.is_some()));
    let pool_time = service.get_data_plane().map(|plane| plane.view.node.get_clock().get_time()).unwrap_or_default();
    let metrics = state.map(|(status, map)| list_metrics(status, map, pool_time)).unwrap_or_default();
    let requests = [
        ("requests_total", "Requests received from clients and servers.", &service.request_count),
        ("pool_service_requests_total", "Requests received for the pool service.", &service.pool_request_count),
    ];
    let requests = requests.map(|(name, help, count)| (name, help, count.load(Ordering::Relaxed) as f64));
    let catalog_help = "Usage of the fullest share of the catalog, if this server leads the pool service.";
    let catalog = ("catalog_usage_ratio", catalog_help, compute_catalog_usage_ratio(service));
    let corrupt_count =
        service.get_data_plane().map_or(0, |plane| plane.corrupt_fragment_count.load(Ordering::Relaxed));
    let corruption =
        ("corrupt_fragments_total", "Fragments on this server that failed verification.", corrupt_count as f64);
    let [dropped_count, dropped_audit_count] = crate::log_queue::get_dropped_counts().map(|count| count as f64);
    let drops = [
        ("dropped_log_records_total", "Ordinary log records that standard error did not accept.", dropped_count),
        ("dropped_audit_records_total", "Audit records that standard error did not accept.", dropped_audit_count),
    ];
    let table = SeriesTable { registry: &registry, label_names: [], rows: vec![([], &())] };
    for (name, help, value) in
        list_memory_metrics().chain(metrics).chain(requests).chain(drops).chain([registered, catalog, corruption])
    {
        table.register_metric(name, help, |()| value)?;
    }
    if let Some((status, _)) = state {
        let catalog = service.get_catalog();
        register_device_metrics(&registry, &status.devices)?;
        register_slow_evidence(&registry, status)?;
        register_container_space(&registry, &status.groups, &catalog)?;
        service.recorder.register_metrics(&registry, &catalog)?;
    }
    TextEncoder::new().encode_to_string(&registry.gather())
}

/// Items of which each gives one series to a metric.
struct SeriesTable<'a, T, const LABEL_COUNT: usize> {
    registry: &'a Registry,
    label_names: [&'a str; LABEL_COUNT],
    /// The values of items with equal labels are added.
    rows: Vec<([&'a str; LABEL_COUNT], &'a T)>,
}

impl<T, const LABEL_COUNT: usize> SeriesTable<'_, T, LABEL_COUNT> {
    /// A `name` that ends in `_total` is a counter.
    fn register_metric(&self, name: &str, help: &str, get_value: impl Fn(&T) -> f64) -> prometheus::Result<()> {
        let options = Opts::new(name, help);
        if name.ends_with("_total") {
            let counters = CounterVec::new(options, &self.label_names)?;
            self.rows.iter().for_each(|(labels, item)| counters.with_label_values(labels).inc_by(get_value(item)));
            self.registry.register(Box::new(counters))
        } else {
            let gauges = GaugeVec::new(options, &self.label_names)?;
            self.rows.iter().for_each(|(labels, item)| gauges.with_label_values(labels).add(get_value(item)));
            self.registry.register(Box::new(gauges))
        }
    }
}

fn register_device_metrics(registry: &Registry, devices: &[DeviceStatus]) -> prometheus::Result<()> {
    let rows = devices.iter().map(|device| ([device.directory.as_str()], device)).collect();
    let table = SeriesTable { registry, label_names: ["directory"], rows };
    table.register_metric("target_failed", "Whether the server runs without this target.", |device| {
        matches!(device.state, DeviceState::Failed { .. }).into()
    })?;
    table.register_metric("target_slow", "Whether this target is slow.", |device| {
        matches!(device.state, DeviceState::Slow(_)).into()
    })?;
    table.register_metric("target_commit_latency_seconds", "Moving average of its group commits.", |device| {
        Duration::from_micros(device.storage.commit_latency_microseconds).as_secs_f64()
    })?;
    let register_count = |name, help, get_count: fn(StorageStatus) -> u64| {
        table.register_metric(name, help, |device| get_count(device.storage) as f64)
    };
    register_count("target_used_bytes", "Bytes of this target's segments in use.", |storage| storage.used_bytes)?;
    register_count("target_available_bytes", "Bytes that it can still use.", |storage| storage.available_bytes)?;
    register_count("target_written_bytes_total", "Bytes written to its device.", |storage| storage.device_write_bytes)?;
    register_count("target_read_bytes_total", "Bytes read from its device.", |storage| storage.device_read_bytes)?;
    register_count("target_reads_total", "Read requests to its device.", |storage| storage.device_read_count)
}

/// The series of the whole server has an empty `directory`.
fn register_slow_evidence(registry: &Registry, status: &ServerStatus) -> prometheus::Result<()> {
    let devices = status.devices.iter().filter_map(|device| match &device.state {
        DeviceState::Slow(evidence) => Some((device.directory.as_str(), evidence)),
        _ => None,
    });
    let subjects = status.slow_evidence.iter().map(|evidence| ("", evidence)).chain(devices);
    let rows = subjects.map(|(directory, evidence)| ([directory, evidence.cause.get_name()], evidence)).collect();
    let table = SeriesTable { registry, label_names: ["directory", "cause"], rows };
    table.register_metric("slow_value", "The measurement that made this server or device slow.", |evidence| {
        evidence.value as f64
    })?;
    table.register_metric("slow_peer_value", "The median of its peers at that time.", |evidence| {
        evidence.peer_value as f64
    })
}

fn register_container_space(registry: &Registry, groups: &[GroupStatus], catalog: &Catalog) -> prometheus::Result<()> {
    let usages = groups.iter().flat_map(|group| &group.containers);
    let rows = usages.filter_map(|usage| Some(([catalog.containers.get(&usage.container)?.name.as_str()], usage)));
    let table = SeriesTable { registry, label_names: ["container"], rows: rows.collect() };
    table.register_metric("container_stored_bytes", "Bytes of its fragments in the served groups.", |usage| {
        usage.stored_bytes as f64
    })?;
    table.register_metric("container_live_bytes", "Payload bytes that the served groups reference.", |usage| {
        usage.live_bytes as f64
    })?;
    table.register_metric("container_index_entries", "Its index entries in the served groups.", |usage| {
        usage.index_entry_count as f64
    })?;
    let rows =
        catalog.quotas.iter().filter_map(|(id, quota)| Some(([catalog.containers.get(id)?.name.as_str()], quota)));
    let table = SeriesTable { registry, label_names: ["container"], rows: rows.collect() };
    table.register_metric("container_quota_bytes", "The bound of its fragments in the whole pool.", |quota| {
        quota.limit_bytes as f64
    })
}

/// Like [`list_metrics`], for the memory of the process. It is empty without `/proc`.
fn list_memory_metrics() -> impl Iterator<Item = (&'static str, &'static str, f64)> {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let fields = [
        ("resident_memory_bytes", "Resident memory of the process.", "VmRSS:"),
        ("resident_memory_peak_bytes", "The highest resident memory since the process started.", "VmHWM:"),
    ];
    fields.into_iter().filter_map(move |(name, help, field)| {
        let kibibytes: f64 = status.split_once(field)?.1.split_whitespace().next()?.parse().ok()?;
        Some((name, help, kibibytes * 1024.0))
    })
}

fn compute_catalog_usage_ratio(service: &ServerService) -> f64 {
    let usages = service.get_data_plane().map(|plane| plane.view.node.list_catalog_usage()).unwrap_or_default();
    usages.iter().map(|usage| usage.used_bytes as f64 / usage.limit_bytes as f64).fold(0.0, f64::max)
}

/// Returns the name, help text and value of each metric.
fn list_metrics(status: &ServerStatus, map: &PoolMap, pool_time: Duration) -> Vec<(&'static str, &'static str, f64)> {
    let ServerStatus { storage, maintenance, groups, .. } = status;
    let sum_groups = |get_value: fn(&GroupStatus) -> u64| groups.iter().map(get_value).sum::<u64>();
    let count_servers = |is_counted: &dyn Fn(ServerId, ServerState) -> bool| {
        map.iter_servers().filter(|(server, entry)| is_counted(*server, entry.state)).count() as u64
    };
    let slow_count = count_servers(&|server, state| state.is_slow() && !map.is_in_maintenance(server));
    let maintained_count = count_servers(&|server, _| map.is_in_maintenance(server));
    let stopped_count = count_servers(&|server, _| map.is_stopped_for_maintenance(server));
    let window = map.get_maintenance_window().filter(|window| !window.is_ending);
    let window_seconds = window.map_or(0, |window| window.end_time.saturating_sub(pool_time).as_secs());
    let deferred_count = sum_groups(|group| group.deferred_stripe_count);
    let entry_count = sum_groups(|group| group.containers.iter().map(|usage| usage.index_entry_count).sum());
    let degraded_count = sum_groups(|group| group.degraded_stripe_count);
    let misplaced_count = sum_groups(|group| group.misplaced_stripe_count);
    let missing_count_max = groups.iter().map(|group| u64::from(group.missing_fragment_count_max)).max().unwrap_or(0);
    let tolerances = groups.iter().flat_map(|group| group.tolerances.values());
    let spare_count_min =
        tolerances.map(|tolerance| tolerance.server_count.into()).fold(PARITY_COUNT_MAX as u64, u64::min);
    let integers = [
        ("map_version", "Version of this server's pool map.", map.version.0),
        ("servers_up", "Servers that are up in this server's map.", count_servers(&|_, state| state.is_up())),
        ("servers_slow", "Servers that are up but slow in this server's map.", slow_count),
        (
            "servers_down",
            "Servers that are down in this server's map.",
            count_servers(&|_, state| state == ServerState::Down),
        ),
        ("maintenance_servers", "Servers in the maintenance window of this server's map.", maintained_count),
        ("maintenance_servers_down", "Those of them that are down.", stopped_count),
        ("maintenance_remaining_seconds", "Time until the maintenance window expires, or 0.", window_seconds),
        ("pool_groups", "Groups in the pool.", u64::from(map.parameters.group_count)),
        ("served_groups", "Groups that this server leads and serves.", groups.len() as u64),
        ("index_entries", "Index entries of the served groups.", entry_count),
        ("index_memory_bytes", "Estimated memory of index replicas and fragment indexes.", status.index_memory_bytes),
        ("index_memory_limit_bytes", "Index memory from which new data is refused.", status.index_memory_limit_bytes),
        ("log_bytes", "Bytes of the images and logs of index replicas.", storage.log_bytes),
        ("full_targets", "Targets that refuse new data for lack of space.", storage.full_target_count.into()),
        ("degraded_stripes", "Stripes of the served groups that lack a fragment.", degraded_count),
        ("deferred_stripes", "Those that lack only servers that are stopped for maintenance.", deferred_count),
        ("misplaced_stripes", "Stripes of the served groups with a fragment to move.", misplaced_count),
        ("missing_fragments_max", "The most fragments that one stripe of the served groups lacks.", missing_count_max),
        ("spare_fragments_min", "The fewest further fragments that one such stripe can lose.", spare_count_min),
        ("fragments", "Stored fragments.", storage.fragment_count),
        ("stored_bytes", "Bytes of stored fragments.", storage.stored_bytes),
        ("used_bytes", "Bytes of segments in use.", storage.used_bytes),
        ("available_bytes", "Bytes that can still be used.", storage.available_bytes),
        ("device_written_bytes_total", "Bytes written to the device.", storage.device_write_bytes),
        ("device_read_bytes_total", "Bytes read from the device.", storage.device_read_bytes),
        ("device_reads_total", "Read requests to the device.", storage.device_read_count),
        ("device_syncs_total", "Calls of fdatasync.", storage.sync_count),
        ("rebuilt_stripes_total", "Stripes that rebuild repaired or moved.", maintenance.rebuilt_stripe_count),
        ("rewritten_bytes_total", "Payload bytes that aggregation rewrote.", maintenance.rewritten_bytes),
        ("scrubbed_bytes_total", "Bytes that the scrub verified.", maintenance.scrubbed_bytes),
        ("scrubs_total", "Scrubs that verified everything.", maintenance.complete_scrub_count),
        ("scrub_age_seconds", "Time since the last complete scrub, or else the start.", maintenance.scrub_age_seconds),
    ];
    let latency = Duration::from_micros(storage.commit_latency_microseconds).as_secs_f64();
    let mut metrics = integers.map(|(name, help, value)| (name, help, value as f64)).to_vec();
    metrics.push(("commit_latency_seconds", "Moving average of the duration of one group commit.", latency));
    let clock_offset = status.clock_offset_seconds as f64;
    metrics.push(("clock_offset_seconds", "This server's wall clock minus the median of the servers.", clock_offset));
    metrics
}
