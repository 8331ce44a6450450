//! Detection of a hung disk, by the server that owns it.
//!
//! Many servers can share one saturated disk, and an idle peer has no stall to compare with. So a stalled server asks
//! some peers to make a durable write now, and reports itself only if most of those finish far sooner than its own.

use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::timeouts::DISK_STALL_TIMEOUT;
use epochstore_protocol::{Result, ServerInstance};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{Check, FailureKind, REPEAT_DELAY, choose_peers, start_check};
use crate::message::{PeerRequest, call_peer};
use crate::node::{Node, run_with_timeout};

const PEER_COUNT: usize = 5;
/// A peer's disk makes progress if its write and its own stall are this many times shorter than the suspect's stall.
const SLOWDOWN_MIN: u32 = 10;
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(1);
const MEASUREMENT_FILE_NAME: &str = "disk-probe";

pub(super) fn check_stall(node: &Arc<Node>, instance: ServerInstance) {
    node.speed.idle_tick.notify_waiters();
    let stall = (node.options.get_disk_stall)();
    if stall < DISK_STALL_TIMEOUT {
        return;
    }
    start_check(node, Check::Disk, instance, |node, _| async move {
        let (connector, peers) = (node.create_connector(), choose_peers(&node, PEER_COUNT));
        let measure_peer = |peer| call_peer(&connector, peer, &PeerRequest::MeasureDisk, MEASUREMENT_TIMEOUT);
        let results: Vec<Result<Duration>> = join_all(peers.iter().map(String::as_str).map(measure_peer)).await;
        let fast_count = results.iter().flatten().filter(|duration| **duration < stall / SLOWDOWN_MIN).count();
        // If a shared disk has just resumed, the peers are fast, but the local write is about to finish too.
        sleep(REPEAT_DELAY).await;
        let is_still_stalled = (node.options.get_disk_stall)() >= stall;
        (is_still_stalled && fast_count * 2 >= peers.len().max(1)).then_some(FailureKind::DiskHung)
    });
}

/// Returns the longer of the duration of a small durable write and the stall of this server's targets.
pub(crate) async fn measure_disk(node: &Arc<Node>) -> Result<Duration> {
    let start_time = Instant::now();
    let stall = (node.options.get_disk_stall)();
    let _measurement =
        run_with_timeout(MEASUREMENT_TIMEOUT, async { Ok(node.detector.disk_measurement.lock().await) }).await?;
    node.directory.replace_file(MEASUREMENT_FILE_NAME, |_| vec![0]).await?;
    Ok(start_time.elapsed().max(stall))
}
