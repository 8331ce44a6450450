//! The socket and the timer of this server's `OutageMonitor`.

use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::{OutageMessage, OutageOutput};
use epochstore_protocol::Result;
use tokio::time::sleep;

use super::reports::send_flapping_report;
use crate::datagram::{Body, send_datagram};
use crate::node::Node;

/// The delay of a round while the socket is congested.
const CONGESTION_DELAY: Duration = Duration::from_millis(100);

pub(crate) async fn monitor_outages(node: Arc<Node>) -> Result<()> {
    loop {
        match run_round(&node) {
            Some(interval) => sleep(interval).await,
            None => node.detector.outage_wakeup.notified().await,
        }
    }
}

/// Returns the time until the next round, if one is needed.
fn run_round(node: &Arc<Node>) -> Option<Duration> {
    if node.socket.is_congested() {
        return Some(CONGESTION_DELAY);
    }
    let (map, instance, delays) = (node.view.get_map()?, node.view.get_instance()?, &node.detector.delays);
    let (units, rng) = (delays.get_units(&map), &mut rand::rng());
    let OutageOutput { messages, is_report_due, interval } =
        node.detector.outages.lock().poll_round(delays.get_time(), &map, &units, instance.server, rng)?;
    for (peer, message) in messages {
        send_datagram(node, &map.get_server(peer)?.address, Body::Outage(message));
    }
    if is_report_due {
        send_flapping_report(node, instance);
    }
    Some(interval)
}

pub(super) fn record_late_probe(node: &Node) {
    node.detector.outages.lock().record_late_probe();
    node.detector.outage_wakeup.notify_one();
}

pub(crate) fn handle_outage_message(node: &Arc<Node>, sender: &str, message: OutageMessage) {
    let reply = node.detector.outages.lock().handle_message(node.detector.delays.get_time(), message);
    if let Some(reply) = reply {
        send_datagram(node, sender, Body::Outage(reply));
        node.detector.outage_wakeup.notify_one();
    }
}
