//! The series that the data path updates: latencies, and each container's traffic.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochstore_protocol::{Catalog, ContainerId, FragmentRequest, GroupRequest, Request};
use epochstore_transport::{ReplyObserver, Responder};
use foldhash::HashMap;
use parking_lot::RwLock;
use prometheus::{Histogram, HistogramOpts, HistogramVec, Registry};
use tokio::sync::watch;

use super::SeriesTable;
use crate::devices::Device;

const LATENCY_BUCKET_SECONDS: [f64; 12] = [1e-4, 3e-4, 1e-3, 3e-3, 0.01, 0.03, 0.1, 0.3, 1.0, 3.0, 10.0, 30.0];

/// The value of the label `operation`, and the container if the request names one.
type SeriesKey = (&'static str, Option<ContainerId>);

/// The requests of one [`SeriesKey`].
struct RequestSeries {
    /// Shared by all containers.
    latencies: Histogram,
    request_count: AtomicU64,
    microseconds: AtomicU64,
    payload_bytes: AtomicU64,
}

impl ReplyObserver for RequestSeries {
    fn record_reply(&self, latency: Duration, payload_bytes: usize) {
        self.latencies.observe(latency.as_secs_f64());
        self.request_count.fetch_add(1, Relaxed);
        self.microseconds.fetch_add(latency.as_micros() as u64, Relaxed);
        self.payload_bytes.fetch_add(payload_bytes as u64, Relaxed);
    }
}

pub(crate) struct Recorder {
    catalogs: watch::Receiver<Arc<Catalog>>,
    request_latencies: HistogramVec,
    commit_latencies: HistogramVec,
    /// Has only containers that were in the catalog.
    series: RwLock<HashMap<SeriesKey, Arc<RequestSeries>>>,
}

impl Recorder {
    pub(crate) fn new(catalogs: watch::Receiver<Arc<Catalog>>) -> Self {
        let create_histograms = |name: &str, help: &str, label| {
            let options = HistogramOpts::new(name, help).buckets(LATENCY_BUCKET_SECONDS.into());
            HistogramVec::new(options, &[label]).expect("the names are valid")
        };
        let request_help = "Time from the arrival of a client's request until its reply is queued.";
        let commit_help = "Time that this target takes to write and sync one batch.";
        Self {
            catalogs,
            request_latencies: create_histograms("request_duration_seconds", request_help, "operation"),
            commit_latencies: create_histograms("target_commit_duration_seconds", commit_help, "directory"),
            series: RwLock::default(),
        }
    }

    pub(crate) fn observe_device(&self, device: &Device) {
        let latencies = self.commit_latencies.with_label_values(&[device.directory.display().to_string()]);
        device.target.observe_commits(move |duration| latencies.observe(duration.as_secs_f64()));
    }

    /// Counts the payload of a client's `request`, and has `responder` record the reply.
    pub(crate) fn observe_request(&self, request: &Request, payload_bytes: usize, responder: &mut Responder) {
        let Some(key) = classify_request(request) else { return };
        let series = self.get_series(key);
        series.payload_bytes.fetch_add(payload_bytes as u64, Relaxed);
        responder.observer = Some(series);
    }

    fn get_series(&self, key @ (operation, container): SeriesKey) -> Arc<RequestSeries> {
        if let Some(series) = self.series.read().get(&key) {
            return series.clone();
        }
        let catalog = self.catalogs.borrow().clone();
        let mut table = self.series.write();
        // Pruning only before the table grows takes constant time per insertion.
        if table.len() == table.capacity() {
            table.retain(|(_, container), _| !container.is_some_and(|id| catalog.is_deleted(id)));
        }
        let entry = table.entry((operation, container.filter(|id| catalog.containers.contains_key(id))));
        let create_series = || {
            let (request_count, microseconds, payload_bytes) = Default::default();
            let latencies = self.request_latencies.with_label_values(&[operation]);
            Arc::new(RequestSeries { latencies, request_count, microseconds, payload_bytes })
        };
        entry.or_insert_with(create_series).clone()
    }

    pub(super) fn register_metrics(&self, registry: &Registry, catalog: &Catalog) -> prometheus::Result<()> {
        registry.register(Box::new(self.request_latencies.clone()))?;
        registry.register(Box::new(self.commit_latencies.clone()))?;
        let table = self.series.read().clone();
        let rows = table.iter().filter_map(|(&(operation, container), series)| {
            Some(([catalog.containers.get(&container?)?.name.as_str(), operation], &**series))
        });
        let table = SeriesTable { registry, label_names: ["container", "operation"], rows: rows.collect() };
        table.register_metric("container_requests_total", "Answered requests of clients.", |series| {
            series.request_count.load(Relaxed) as f64
        })?;
        table.register_metric(
            "container_request_seconds_total",
            "Sum of the durations of those requests.",
            |series| Duration::from_micros(series.microseconds.load(Relaxed)).as_secs_f64(),
        )?;
        table.register_metric("container_payload_bytes_total", "Fragment bytes from and to clients.", |series| {
            series.payload_bytes.load(Relaxed) as f64
        })
    }
}

fn classify_request(request: &Request) -> Option<SeriesKey> {
    Some(match request {
        Request::Fragment { scope, request: FragmentRequest::Store(_, _), .. } => ("store", Some(scope.container)),
        Request::Fragment { scope, .. } => ("fetch", Some(scope.container)),
        Request::Group { request: GroupRequest::Commit(commit), .. } => ("commit", Some(commit.container)),
        Request::Group { request: GroupRequest::Read { container, .. }, .. } => ("lookup", Some(*container)),
        Request::Pool(_) | Request::PoolUpdate(..) => ("pool_service", None),
        _ => return None,
    })
}
