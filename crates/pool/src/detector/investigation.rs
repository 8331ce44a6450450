//! The tests of one suspect.
//!
//! Overload is not failure. Time in which this thread did not run is not counted as the suspect's silence, and every
//! timeout grows with this thread's recent scheduling delay, on the assumption that the suspect is as busy.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{Backoff, Result, draw_random_id};
use epochstore_transport::resolve_address;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::{Detector, Finding, choose_peers, compute_decay_factor};
use crate::datagram::Probe;
use crate::message::{PeerRequest, call_peer};
use crate::node::Node;

const PING_INTERVAL: Duration = Duration::from_millis(100);
/// The suspect is `Unreachable`, and not just slow, once indirect pings were answered in this many intervals.
const INDIRECT_SUCCESS_COUNT_MIN: u32 = 4;
/// With fewer answers from the relays themselves, it is this server that is cut off, and it reports nobody.
const RELAY_ANSWER_COUNT_MIN: u32 = 4;
/// The delay between TCP connects doubles from the minimum to the maximum. A killed process closes its connections
/// and its listener one by one, so the first connect after a reset can still succeed.
const CONNECT_DELAY_MIN: Duration = Duration::from_millis(10);
const CONNECT_DELAY_MAX: Duration = Duration::from_millis(500);
/// How long a request may wait behind bulk work in the suspect's data thread.
const SERVICE_TIMEOUT: Duration = Duration::from_secs(4);
const RELAY_ATTEMPT_COUNT: u32 = 3;
/// The count of servers that both ends of a broken link are asked to ping.
const LINK_PEER_COUNT: usize = 16;
/// A later answer is logged, which shows how close a healthy server came to its timeout.
const SLOW_ANSWER_DURATION_MIN: Duration = Duration::from_millis(300);

/// Each timeout is multiplied by one plus the peak scheduling delay divided by this.
const DELAY_PER_DOUBLING: Duration = Duration::from_millis(300);
/// A longer delay means that this process was paused, which says nothing about its peers.
const DELAY_MAX: Duration = Duration::from_secs(1);
const DELAY_HALF_LIFE: Duration = Duration::from_secs(3);

/// The decaying peak of how late this thread's timers fire.
#[derive(Default)]
pub(super) struct SchedulingDelay {
    peak: Mutex<Option<(Duration, Instant)>>,
}

impl SchedulingDelay {
    pub async fn sleep_and_measure(&self, duration: Duration) {
        self.measure_sleep(duration, sleep(duration)).await;
    }

    /// Awaits `timer`, which is to end after `duration`, and records how late it ends.
    pub(super) async fn measure_sleep<T>(&self, duration: Duration, timer: impl Future<Output = T>) -> T {
        let deadline = Instant::now() + duration;
        let output = timer.await;
        self.record_delay(Instant::now(), deadline.elapsed());
        output
    }

    fn record_delay(&self, now: Instant, delay: Duration) {
        let peak = self.get_peak(now).max(delay.min(DELAY_MAX));
        *self.peak.lock() = Some((peak, now));
    }

    fn get_peak(&self, now: Instant) -> Duration {
        let decay = |(peak, time): (Duration, Instant)| peak.mul_f64(compute_decay_factor(now - time, DELAY_HALF_LIFE));
        self.peak.lock().map_or(Duration::ZERO, decay)
    }

    fn scale_timeout(&self, now: Instant, timeout: Duration) -> Duration {
        timeout.mul_f64(1.0 + self.get_peak(now).div_duration_f64(DELAY_PER_DOUBLING))
    }
}

impl Detector {
    /// Calls `start_interval` every `PING_INTERVAL`, until this thread has run for the scaled `timeout`, rounded to
    /// the nearest interval. In a saturated network it skips intervals, so that the count of calls at most doubles.
    async fn wait_for_timeout(&self, timeout: Duration, mut start_interval: impl FnMut(u32)) {
        for interval_index in 0.. {
            let slowdown = self.get_slowdown();
            let scaled_timeout = self.scheduling_delay.scale_timeout(Instant::now(), timeout).max(timeout * slowdown);
            if PING_INTERVAL * interval_index + PING_INTERVAL / 2 >= scaled_timeout {
                break;
            }
            if interval_index % slowdown.div_ceil(2) == 0 {
                start_interval(interval_index);
            }
            self.scheduling_delay.sleep_and_measure(PING_INTERVAL).await;
        }
    }
}

/// Returns `None` as soon as the server answers a direct ping.
pub(crate) async fn examine_server(
    node: &Arc<Node>,
    address: &str,
    silence_timeout: Duration,
    relays: &[String],
) -> Option<Finding> {
    let start_time = Instant::now();
    let [direct, indirect, control] = std::array::from_fn(|_| Probe::new(node));
    let (mut acknowledgment_count, mut indirect_success_count) = (0, 0);
    let silence = node.detector.wait_for_timeout(silence_timeout, |interval_index| {
        direct.send_ping(address);
        if interval_index > 0 {
            relays.iter().for_each(|relay| indirect.send_indirect_ping(relay, address));
            relays.iter().for_each(|relay| control.send_ping(relay));
        }
        let previous_count = std::mem::replace(&mut acknowledgment_count, indirect.get_acknowledgment_count());
        indirect_success_count += u32::from(acknowledgment_count > previous_count);
    });
    tokio::select! {
        biased;
        () = direct.wait_for_acknowledgment() => {
            let (silence, peak_delay) = (start_time.elapsed(), node.detector.scheduling_delay.get_peak(Instant::now()));
            if silence >= SLOW_ANSWER_DURATION_MIN {
                node.detector.congestion.record_late_answer(Instant::now());
                tracing::info!(address, ?silence, ?peak_delay, "a server answered pings late");
            }
            return None;
        }
        () = silence => {}
        () = wait_for_refusal(address, node.detector.get_slowdown()) => return Some(Finding::Crashed),
    }
    match indirect.get_acknowledgment_count() {
        0 => (relays.is_empty() || control.get_acknowledgment_count() >= RELAY_ANSWER_COUNT_MIN)
            .then_some(Finding::Silent),
        _ => (indirect_success_count >= INDIRECT_SUCCESS_COUNT_MIN).then_some(Finding::Unreachable),
    }
}

async fn wait_for_refusal(address: &str, slowdown: u32) {
    let mut backoff = Backoff::new(CONNECT_DELAY_MIN * slowdown.pow(2), CONNECT_DELAY_MAX * slowdown);
    loop {
        let connect = async { TcpStream::connect(&resolve_address(address).await?[..]).await };
        if let Ok(Err(error)) = timeout(CONNECT_DELAY_MAX * slowdown, connect).await
            && error.kind() == ErrorKind::ConnectionRefused
        {
            return;
        }
        sleep(backoff.take_delay(draw_random_id().unwrap_or_default())).await;
    }
}

/// Returns whether the server answers a request on a new connection. Many clients can delay one attempt.
pub(crate) async fn is_serving_requests(node: &Node, address: &str) -> bool {
    let mut attempt_count = 0;
    while !try_request(node, address).await {
        attempt_count += 1;
        if attempt_count >= node.detector.congestion.get_load_factor().get_value().div_ceil(2) {
            return false;
        }
    }
    true
}

async fn try_request(node: &Node, address: &str) -> bool {
    let connector = node.create_connector();
    let ping = call_peer(&connector, address, &PeerRequest::Ping, Duration::MAX);
    tokio::select! {
        biased;
        result = ping => Result::<()>::is_ok(&result),
        () = node.detector.wait_for_timeout(SERVICE_TIMEOUT, |_| ()) => false,
    }
}

/// Returns whether `relay` and `target` can exchange datagrams.
pub(crate) async fn is_reachable_through(node: &Arc<Node>, relay: &str, target: &str) -> bool {
    let probe = Probe::new(node);
    let send_ping = |_| probe.send_indirect_ping(relay, target);
    tokio::select! {
        biased;
        () = probe.wait_for_acknowledgment() => true,
        () = node.detector.wait_for_timeout(PING_INTERVAL * RELAY_ATTEMPT_COUNT, send_ping) => false,
    }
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
    (!is_link_intact).then_some(usize::from(second_count <= first_count))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_grows_with_the_scheduling_delay_and_decays() {
        let (delay, now, base) = (SchedulingDelay::default(), Instant::now(), Duration::from_secs(1));
        assert_eq!(delay.scale_timeout(now, base), base);
        delay.record_delay(now, DELAY_PER_DOUBLING * 2);
        delay.record_delay(now, Duration::ZERO);
        assert_eq!(delay.scale_timeout(now, base), base * 3);
        assert_eq!(delay.scale_timeout(now + DELAY_HALF_LIFE, base), base * 2);
    }
}
