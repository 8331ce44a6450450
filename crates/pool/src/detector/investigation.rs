//! The tests of one suspect.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use epochstore_membership::{ANSWER_DELAY_MAX, RESPONSE_TIMEOUT_MIN};
use epochstore_protocol::{Backoff, Result, ServerId, ServerInstance, draw_random_id};
use epochstore_transport::{is_connection_refused, refresh_address};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::delays::Delays;
use super::{FailureKind, choose_peers, find_instance};
use crate::datagram::Probe;
use crate::message::{PeerRequest, call_peer};
use crate::node::Node;

/// The count of servers that relay indirect pings.
const RELAY_COUNT: usize = 3;
/// Indirect pings accompany one in this many direct ones.
const PING_COUNT_PER_RELAY_ROUND: u32 = 3;
/// With fewer answers from the relays themselves, it is this server that is cut off, and it reports nobody. With fewer
/// answers through them, the suspect may be slow instead of `Unreachable`.
const RELAY_ANSWER_COUNT_MIN: u32 = 4;
/// The delay between TCP connects doubles from the minimum to the maximum. A killed process closes its connections
/// and its listener one by one, so the first connect after a reset can still succeed.
const CONNECT_DELAY_MIN: Duration = Duration::from_millis(10);
const CONNECT_DELAY_MAX: Duration = Duration::from_secs(1);
/// A service check starts this many requests, each on a new connection, so that a few lost packets cannot fail it.
const SERVICE_ATTEMPT_COUNT: u32 = 4;
/// The count of servers that both ends of a broken link are asked to ping.
const LINK_PEER_COUNT: usize = 16;

/// Calls `send_pings` with the index of each ping interval until `probe` is answered. Returns for how long this thread
/// has waited, without the time in which it did not run.
pub(super) async fn ping_until_answered(
    node: &Node,
    server: Option<ServerId>,
    probe: &Probe<'_>,
    mut send_pings: impl FnMut(u32),
) -> Duration {
    let mut unresponsive_time = Duration::ZERO;
    for interval_index in 0.. {
        send_pings(interval_index);
        let (start_time, interval) = (Instant::now(), node.detector.delays.get_ping_interval(server));
        let result = timeout(interval, probe.wait_for_acknowledgment()).await;
        unresponsive_time += start_time.elapsed().min(interval);
        if result.is_ok() {
            break;
        }
    }
    unresponsive_time
}

/// Notes that `server` was alive after `unresponsive_time`. The log shows how close a healthy server came to its timeout.
pub(super) fn record_answer(node: &Node, server: ServerId, unresponsive_time: Duration) {
    let timeout = node.detector.delays.get_response_timeout(Some(server));
    if unresponsive_time >= timeout * 2 / 3 {
        tracing::info!(%server, ?unresponsive_time, ?timeout, "a server answered pings late");
    }
    node.detector.delays.record_answer_delay(server, unresponsive_time);
}

/// Tests a server that has left a ping unanswered for `prior_unresponsive_time`, and sends the failure kind. It then still listens for
/// answers, because a delay above the timeout would otherwise never be measured.
pub(super) async fn investigate_server(
    node: Arc<Node>,
    suspect: ServerInstance,
    address: String,
    prior_unresponsive_time: Duration,
    finding_sender: oneshot::Sender<Option<FailureKind>>,
) {
    let (direct, start_time) = (Probe::new(&node), Instant::now());
    let (finding, late_server) =
        examine_server(&node, suspect.server, &address, prior_unresponsive_time, &direct).await;
    // The receiver is gone only while the node stops.
    let _ = finding_sender.send(finding);
    if direct.get_acknowledgment_count() == 0
        && timeout(ANSWER_DELAY_MAX, direct.wait_for_acknowledgment()).await.is_ok()
        // A later answer, or one from an excluded server, is the end of a pause.
        && start_time.elapsed() <= ANSWER_DELAY_MAX
        && node.view.get_reachable_address(suspect).is_some()
    {
        record_answer(&node, late_server, start_time.elapsed());
    }
}

/// Returns `None` as soon as the server answers a ping of `direct`. Also returns the server that causes the delay: this
/// one, if the relays are late too.
async fn examine_server(
    node: &Arc<Node>,
    server: ServerId,
    address: &str,
    prior_unresponsive_time: Duration,
    direct: &Probe<'_>,
) -> (Option<FailureKind>, ServerId) {
    let mut relays = choose_peers(node, RELAY_COUNT + 1);
    relays.retain(|relay| relay != address);
    relays.truncate(RELAY_COUNT);
    let [indirect, control] = std::array::from_fn(|_| Probe::new(node));
    let control_count = AtomicU32::new(0);
    let find_late_server = || {
        let are_relays_late = 2 * control.get_acknowledgment_count() < control_count.load(Ordering::Relaxed);
        node.view.get_instance().filter(|_| are_relays_late).map_or(server, |instance| instance.server)
    };
    let answer = ping_until_answered(node, Some(server), direct, |interval_index| {
        direct.send_ping(address);
        if (interval_index + 1).is_multiple_of(PING_COUNT_PER_RELAY_ROUND) {
            relays.iter().for_each(|relay| indirect.send_indirect_ping(relay, address));
            relays.iter().for_each(|relay| control.send_ping(relay));
            control_count.fetch_add(relays.len() as u32, Ordering::Relaxed);
        }
    });
    let refusal = async {
        // Most late probes are in a queue, to which a connect would only add.
        if !prior_unresponsive_time.is_zero() {
            sleep(RESPONSE_TIMEOUT_MIN / 3).await;
        }
        wait_for_refusal(address).await;
    };
    let deadline = async {
        let delays = &node.detector.delays;
        delays.wait_for_timeout(Some(server), |timeout| timeout.saturating_sub(prior_unresponsive_time)).await;
        // The server is alive, and the direct path may only be congested.
        if indirect.get_acknowledgment_count() > 0 {
            delays.wait_for_timeout(Some(server), |timeout| timeout * 3 / 2).await;
        }
    };
    tokio::select! {
        biased;
        unresponsive_time = answer => {
            record_answer(node, find_late_server(), prior_unresponsive_time + unresponsive_time);
            return (None, server);
        }
        () = deadline => {}
        () = refusal => return (Some(FailureKind::Crashed), server),
    }
    let finding = match indirect.get_acknowledgment_count() {
        0 => (relays.is_empty() || control.get_acknowledgment_count() >= RELAY_ANSWER_COUNT_MIN)
            .then_some(FailureKind::Silent),
        answer_count => (answer_count >= RELAY_ANSWER_COUNT_MIN).then_some(FailureKind::Unreachable),
    };
    (finding, find_late_server())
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
    let probe = &Probe::new(node);
    tokio::select! {
        biased;
        _ = ping_until_answered(node, None, probe, move |_| send_ping(probe)) => true,
        () = node.detector.delays.wait_for_timeout(None, |timeout| timeout * 2) => false,
    }
}

pub(crate) async fn is_answering_pings(node: &Arc<Node>, address: &str) -> bool {
    is_ping_answered(node, |probe| probe.send_ping(address)).await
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
                delays.record_answer_delay(ServerId(server), ANSWER_DELAY_MAX);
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
