//! The pings, connects and requests that test one suspect.

use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::{ANSWER_DELAY_MAX, Investigation, ProbeStep, RESPONSE_TIMEOUT_MIN};
use epochstore_protocol::{Backoff, Result, ServerId, ServerInstance, draw_random_id};
use epochstore_transport::{is_connection_refused, refresh_address};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::delays::Delays;
use super::probe_set::ProbeSet;
use super::reports::send_late_report;
use super::{FailureKind, choose_peers, find_instance};
use crate::datagram::Probe;
use crate::message::{PeerRequest, call_peer};
use crate::node::Node;

/// The delay between TCP connects doubles from the minimum to the maximum. A killed process closes its connections
/// and its listener one by one, so the first connect after a reset can still succeed.
const CONNECT_DELAY_MIN: Duration = Duration::from_millis(10);
const CONNECT_DELAY_MAX: Duration = Duration::from_secs(1);
/// A service check starts this many requests, each on a new connection, so that a few lost packets cannot fail it.
const SERVICE_ATTEMPT_COUNT: u32 = 4;
/// The count of servers that both ends of a broken link are asked to ping.
const LINK_PEER_COUNT: usize = 16;
const PROMPTNESS_PING_COUNT: u32 = 10;

/// Tests a server that has left a ping unanswered for `prior_unresponsive_time`, and sends the failure kind. It then still
/// listens for a late answer.
pub(super) async fn investigate_server(
    node: Arc<Node>,
    suspect: ServerInstance,
    address: String,
    prior_unresponsive_time: Duration,
    finding_sender: oneshot::Sender<Option<FailureKind>>,
) {
    let Some((map, instance)) = node.view.get_map().zip(node.view.get_instance()) else { return };
    let (delays, mut probes) = (&node.detector.delays, ProbeSet::new(&node, &map));
    let (now, own_server) = (delays.get_time(), instance.server);
    let mut investigation =
        Investigation::new(now, &map, own_server, suspect.server, prior_unresponsive_time, &mut rand::rng());
    let run_investigation = async {
        loop {
            let step = probes.run_step(|context| investigation.poll_step(context));
            if investigation.take_late_report() {
                send_late_report(&node, instance, suspect);
            }
            match step {
                ProbeStep::Wait(duration) => probes.wait_for_next_step(duration).await,
                ProbeStep::Done(finding) => return finding,
            }
        }
    };
    let refusal = async {
        // Most late probes are in a queue, to which a connect would only add.
        if !prior_unresponsive_time.is_zero() {
            sleep(RESPONSE_TIMEOUT_MIN / 3).await;
        }
        wait_for_refusal(&address).await;
    };
    let finding = tokio::select! {
        biased;
        finding = run_investigation => finding,
        () = refusal => Some(FailureKind::Crashed),
    };
    // The receiver is gone only while the node stops.
    let _ = finding_sender.send(finding);
    let probe = probes.get_suspect_probe();
    if probe.get_acknowledgment_count() == 0
        && timeout(ANSWER_DELAY_MAX, probe.wait_for_acknowledgment()).await.is_ok()
        && node.view.get_reachable_address(suspect).is_some()
    {
        delays.update_table(|now, table| investigation.record_late_answer(now, table));
    }
}

pub(super) async fn wait_for_refusal(address: &str) {
    let mut backoff = Backoff::new(CONNECT_DELAY_MIN, CONNECT_DELAY_MAX);
    loop {
        // The server may be silent because its name now has another IP address.
        refresh_address(address);
        if timeout(CONNECT_DELAY_MAX, is_connection_refused(address)).await == Ok(true) {
            return;
        }
        sleep(backoff.take_delay(draw_random_id().unwrap_or_default())).await;
    }
}

/// Returns whether the map's instance of the server answers a request on a new connection.
pub(crate) async fn is_serving_requests(node: &Node, address: &str) -> bool {
    let Some(instance) = find_instance(node, address) else { return false };
    let request = PeerRequest::PingInstance(instance);
    let send_request = async || call_peer::<()>(&node.create_connector(), address, &request, Duration::MAX).await;
    is_any_attempt_answered(&node.detector.delays, Some(instance.server), send_request).await
}

/// The attempts are two response timeouts of `server` apart, and none is abandoned before the last.
async fn is_any_attempt_answered<Attempt: Future<Output = Result<()>>>(
    delays: &Delays,
    server: Option<ServerId>,
    send_request: impl Fn() -> Attempt,
) -> bool {
    let mut attempts = FuturesUnordered::new();
    for _ in 0..SERVICE_ATTEMPT_COUNT {
        attempts.push(send_request());
        tokio::select! {
            biased;
            true = attempts.by_ref().any(|result| std::future::ready(result.is_ok())) => return true,
            () = delays.wait_for_timeout(server, |timeout| timeout * 2) => {}
        }
    }
    false
}

/// Returns whether any of the pings that `send_ping` sends during two response timeouts is answered.
async fn is_ping_answered(node: &Arc<Node>, send_ping: impl Fn(&Probe<'_>)) -> bool {
    let probe = Probe::new(node);
    let send_pings = async move {
        loop {
            send_ping(&probe);
            if timeout(node.detector.delays.get_ping_interval(None), probe.wait_for_acknowledgment()).await.is_ok() {
                return;
            }
        }
    };
    tokio::select! {
        biased;
        () = send_pings => true,
        () = node.detector.delays.wait_for_timeout(None, |timeout| timeout * 2) => false,
    }
}

pub(crate) async fn is_answering_pings(node: &Arc<Node>, address: &str) -> bool {
    is_ping_answered(node, |probe| probe.send_ping(address)).await
}

/// Returns whether a ping is answered within `duration`, which no delay extends.
pub(crate) async fn is_answering_within(node: &Arc<Node>, address: &str, duration: Duration) -> bool {
    let probe = Probe::new(node);
    for _ in 0..PROMPTNESS_PING_COUNT {
        probe.send_ping(address);
        if timeout(duration / PROMPTNESS_PING_COUNT, probe.wait_for_acknowledgment()).await.is_ok() {
            return true;
        }
    }
    false
}

/// Returns whether `relay` and `target` can exchange datagrams.
pub(crate) async fn is_reachable_through(node: &Arc<Node>, relay: &str, target: &str) -> bool {
    is_ping_answered(node, |probe| probe.send_indirect_ping(relay, target)).await
}

/// Returns the index of the end that reaches fewer other servers, or `None` if the ends reach each other after all.
pub(crate) async fn examine_link(node: &Arc<Node>, ends: [&str; 2]) -> Option<usize> {
    let mut peers = choose_peers(node, LINK_PEER_COUNT);
    peers.retain(|peer| !ends.contains(&peer.as_str()));
    let count_reached_peers = async |end| {
        let results = join_all(peers.iter().map(|peer| is_reachable_through(node, end, peer))).await;
        results.into_iter().filter(|is_reachable| *is_reachable).count()
    };
    let (is_link_intact, first_count, second_count) = tokio::join!(
        is_reachable_through(node, ends[0], ends[1]),
        count_reached_peers(ends[0]),
        count_reached_peers(ends[1])
    );
    // Without any answer, this server may be the one that is cut off.
    (!is_link_intact && first_count + second_count > 0).then_some(usize::from(second_count <= first_count))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn service_check_waits_longer_only_if_its_suspect_or_the_pool_is_late() {
        for (late_servers, expected) in [(&[][..], false), (&[1, 2], false), (&[0], true), (&[1, 2, 3], true)] {
            let delays = Delays::default();
            for &server in late_servers {
                delays.update_table(|now, table| {
                    table.record_answer_delay(now, ServerId(9), ServerId(server), ANSWER_DELAY_MAX)
                });
            }
            let send_request = async || {
                sleep(RESPONSE_TIMEOUT_MIN * 20).await;
                Ok(())
            };
            let is_answered = is_any_attempt_answered(&delays, Some(ServerId(0)), send_request).await;
            assert_eq!(is_answered, expected, "late_servers={late_servers:?}");
        }
    }
}
