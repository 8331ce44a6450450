//! Decides when a slow server or device has recovered. It gets no new fragments, so only a probing load can show that.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_membership::speed::{FIRST_DELAY_MIN, SAMPLE_INTERVALS, compute_rate, is_recovered};
use epochstore_protocol::{Backoff, Error, Result, SlowCause, SlowEvidence};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::{SpeedMessage, SpeedSource, choose_fast_peers};
use crate::datagram::{Body, send_to_all};
use crate::message::{PeerRequest, call_peer, encode_reply};
use crate::node::Node;

/// The delay between tests doubles from `FIRST_DELAY_MIN` to this.
const TEST_DELAY_MAX: Duration = Duration::from_secs(16);
/// A test waits until the pool is not busy in this many consecutive samples, or for the timeout.
const IDLE_SAMPLE_COUNT: u32 = 8;
const BUSY_POOL_TIMEOUT: Duration = Duration::from_secs(180);
/// A probing load lasts twice this long. The first half exhausts caches and token buckets, and the second is measured.
const MEASUREMENT_DURATION: Duration = Duration::from_millis(400);
const LOAD_TIMEOUT: Duration = Duration::from_secs(3);
const LOADING_PEER_COUNT: usize = 8;
const TRANSFER_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LoadRequest {
    /// Runs a probing load on the receiver, unless it is busy. Answered by its value, a `u64`.
    Measure(SlowCause),
    /// Answered by `Bytes`, which are padding if the request has none.
    Transfer(Bytes),
}

pub(super) async fn wait_for_recovery(
    node: &Arc<Node>,
    device_index: Option<usize>,
    evidence: SlowEvidence,
    first_delay: Duration,
) {
    sleep(FIRST_DELAY_MIN).await;
    // Evidence that the leader has not accepted must not wait, and be accepted when it is out of date.
    if !is_awaiting_leader(node) {
        sleep(first_delay - FIRST_DELAY_MIN).await;
    }
    let mut backoff = Backoff::new(FIRST_DELAY_MIN, TEST_DELAY_MAX);
    loop {
        let delay = backoff.take_mean_delay();
        if is_awaiting_leader(node) && node.speed.state.lock().is_pool_congested() {
            return;
        }
        let _ = timeout(BUSY_POOL_TIMEOUT, wait_for_idle_pool(node)).await;
        match test_recovery(node, device_index.unwrap_or(0), evidence, delay == TEST_DELAY_MAX).await {
            Ok(true) => return,
            Ok(false) => sleep(delay).await,
            // Without a probing load, the next real one decides, and a recurrence doubles `first_delay`.
            Err(error) => return tracing::warn!(%error, "cannot run a probing load"),
        }
    }
}

/// One slow device of several needs no change of the map.
fn is_awaiting_leader(node: &Node) -> bool {
    node.speed.get_evidence(None).is_some() && !is_marked_slow(node)
}

pub(super) fn is_marked_slow(node: &Node) -> bool {
    node.view.get_map().zip(node.view.get_instance()).is_some_and(|(map, instance)| map.is_slow(instance.server))
}

/// A return costs two changes of the map, and a recurrence a third. Doing without one server costs a job less.
async fn wait_for_idle_pool(node: &Node) {
    let mut idle_count = 0;
    while idle_count < IDLE_SAMPLE_COUNT && is_marked_slow(node) {
        node.speed.extend_activity();
        sleep(SAMPLE_INTERVALS[0]).await;
        idle_count = if node.speed.state.lock().is_pool_busy() { 0 } else { idle_count + 1 };
    }
}

async fn test_recovery(
    node: &Arc<Node>,
    device_index: usize,
    evidence: SlowEvidence,
    is_overdue: bool,
) -> Result<bool> {
    let (monitor, cause) = (&node.speed, evidence.cause);
    if matches!(cause, SlowCause::PacketLoss | SlowCause::ResponseDelay) {
        let duration = monitor.state.lock().begin_loss_test(monitor.get_time());
        sleep(duration).await;
        let current = monitor.state.lock().measure_probes(monitor.get_time(), cause);
        return Ok(current.is_some_and(|current| is_recovered(cause, current.value, current.peer_value)));
    }
    let value = measure_under_load(node, device_index, cause).await?;
    tracing::info!(?cause, value, evidence.peer_value, "ran a probing load");
    if is_recovered(cause, value, evidence.peer_value) {
        return Ok(true);
    }
    // The peers' value may be out of date, or beyond what a probing load reaches. The same load on a peer shows that.
    let Some((_, peer)) = choose_fast_peers(node, usize::from(is_overdue)).pop() else { return Ok(false) };
    let peer_value = node.call_server(&peer, PeerRequest::Load(LoadRequest::Measure(cause)), LOAD_TIMEOUT).await;
    Ok(peer_value.is_ok_and(|peer_value| is_recovered(cause, value, peer_value)))
}

/// Returns a rate or the commit latency under a probing load. A rate includes the clients' traffic.
async fn measure_under_load(node: &Arc<Node>, device_index: usize, cause: SlowCause) -> Result<u64> {
    let source =
        node.speed.source.get().ok_or_else(|| Error::Unavailable("the server has no data plane yet".into()))?;
    let _exclusive = node.speed.probing_lock.lock().await;
    if !matches!(cause, SlowCause::ReceiveRate | SlowCause::SendRate) {
        // The runtime's few blocking threads are for the pool service's files.
        let (source, (sender, receiver)) = (source.clone(), oneshot::channel());
        let thread = std::thread::Builder::new().name("probing-load".into());
        let _ = thread.spawn(move || sender.send(measure_device(&*source, device_index, cause)));
        return receiver.await.map_err(|_| Error::Io("cannot start the thread of a probing load".into()))?;
    }
    let is_upload = cause == SlowCause::ReceiveRate;
    let count_bytes = || {
        let counters = source.get_counters();
        *node.speed.state.lock().get_probing_bytes(is_upload)
            + if is_upload { counters.received } else { counters.sent }.byte_count
    };
    request_link_load(node, cause);
    sleep(MEASUREMENT_DURATION).await;
    let (start_time, start_bytes) = (Instant::now(), count_bytes());
    sleep(MEASUREMENT_DURATION).await;
    Ok(compute_rate(count_bytes() - start_bytes, start_time.elapsed()))
}

/// Has peers load this server's link in the direction of `cause`. They connect to it, as its clients do.
pub(super) fn request_link_load(node: &Arc<Node>, cause: SlowCause) {
    let request = Body::Speed(SpeedMessage::LoadLink { is_upload: cause == SlowCause::ReceiveRate });
    send_to_all(node, choose_fast_peers(node, LOADING_PEER_COUNT).iter().map(|(_, peer)| peer.as_str()), request);
}

pub(super) async fn load_link(node: Arc<Node>, address: String, is_upload: bool) {
    let Ok(_exclusive) = node.speed.probing_lock.try_lock() else { return };
    let (connector, request) =
        (node.create_connector(), PeerRequest::Load(LoadRequest::Transfer(make_padding(is_upload))));
    let transfer_repeatedly =
        async { while call_peer::<Bytes>(&connector, &address, &request, LOAD_TIMEOUT).await.is_ok() {} };
    let _ = timeout(2 * MEASUREMENT_DURATION, transfer_repeatedly).await;
}

fn make_padding(is_padded: bool) -> Bytes {
    vec![0; if is_padded { TRANSFER_BYTES } else { 0 }].into()
}

/// Measures from the end of one operation to the end of another, so that none counts in part.
fn measure_device(source: &dyn SpeedSource, device_index: usize, cause: SlowCause) -> Result<u64> {
    let load_time = std::time::Instant::now();
    let (mut start, mut probing_bytes, mut operation_count, mut value) = (None, 0, 0, 0);
    source.run_probing_load(device_index, cause, &mut |byte_count| {
        probing_bytes += byte_count as u64;
        let (now, device) = (load_time.elapsed(), source.get_counters().devices[device_index]);
        let total_bytes = probing_bytes + device.writes.byte_count + device.reads.byte_count;
        let Some((start_time, start_bytes)) = start else {
            start = (now >= MEASUREMENT_DURATION).then_some((now, total_bytes));
            return true;
        };
        operation_count += 1;
        value = match cause {
            SlowCause::CommitLatency => (now - start_time).as_micros() as u64 / operation_count,
            _ => compute_rate(total_bytes - start_bytes, now - start_time),
        };
        now - start_time < MEASUREMENT_DURATION
    })?;
    Ok(value)
}

pub(crate) async fn handle_load_request(node: &Arc<Node>, request: LoadRequest) -> Result<Bytes> {
    Ok(match request {
        LoadRequest::Measure(_) if node.speed.state.lock().get_summary().is_saturated() => {
            return Err(Error::Unavailable(format!("server {} is too busy for a probing load", node.get_address())));
        }
        LoadRequest::Measure(cause) => encode_reply(&measure_under_load(node, 0, cause).await?),
        LoadRequest::Transfer(padding) => {
            *node.speed.state.lock().get_probing_bytes(!padding.is_empty()) += TRANSFER_BYTES as u64;
            encode_reply(&make_padding(padding.is_empty()))
        }
    })
}
