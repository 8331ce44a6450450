//! Finds the peers that are paused, all at once.
//!
//! A grant that expires finds one paused peer, so a queue of thousands would take minutes. When sampled peers are silent, each
//! connection with outstanding requests probes its peer instead. One that stays silent is *suspended*: it gets no grant and no
//! reply memory until it sends anything.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::Result;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use crate::budget::Budget;
use crate::frame::FrameKind;
use crate::responder::ReplyChannel;
use crate::socket::{count_packets_in_flight, count_received_bytes, count_received_packets};

const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
/// Exceeds the delay of an acknowledgment.
const ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_millis(100);
/// Unread bytes may have closed the receive window, so that no answer can arrive. Such a suspension ends after this long.
const BLOCKED_SUSPENSION_TIMEOUT: Duration = Duration::from_secs(2);
/// The socket is polled after a quarter of the time since the probe, within these bounds.
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(50);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(250);

/// Fails if `reply_budget` needs the `get_stalled_bytes()` that a silent peer holds.
pub(super) async fn watch_liveness(
    channel: &Arc<ReplyChannel>,
    stream: &TcpStream,
    reply_budget: &Budget,
    get_stalled_bytes: impl Fn() -> usize,
) -> Result<Infallible> {
    loop {
        let is_sample = tokio::select! {
            biased;
            () = channel.sample_requested.notified() => true,
            () = channel.link.probe_requested.notified() => false,
        };
        if !is_sample && !channel.has_outstanding_requests() {
            continue;
        }
        let probe_time = Instant::now();
        let is_in_transit =
            || probe_time.elapsed() < reply_budget.get_transit_timeout() && count_packets_in_flight(stream) > 0;
        // A probe of all peers must not count all reply memory as stalled.
        let get_amount =
            || if probe_time.elapsed() < PROBE_TIMEOUT || is_in_transit() { 0 } else { get_stalled_bytes() };
        // Boxed, so that an idle connection does not keep its state.
        Box::pin(reply_budget.wait_for_peer(get_amount, probe_peer(channel, stream, is_sample))).await?;
    }
}

/// The kernel's counter shows the answer even while the connection's reader waits for memory or a disk.
async fn probe_peer(channel: &Arc<ReplyChannel>, stream: &TcpStream, is_sample: bool) -> Result<()> {
    let (packet_count, probe_time) = (count_received_packets(stream), Instant::now());
    if packet_count == 0 {
        // The kernel does not tell.
        return Ok(());
    }
    channel.send_control_frame(FrameKind::Probe, 0, &());
    let mut answer = pin!(async {
        while count_received_packets(stream) == packet_count
            && (probe_time.elapsed() < BLOCKED_SUSPENSION_TIMEOUT || count_received_bytes(stream) == 0)
        {
            sleep((probe_time.elapsed() / 4).clamp(POLL_INTERVAL_MIN, POLL_INTERVAL_MAX)).await;
        }
    });
    // A stall of this thread can end one wait before the probe has left, so only packets in flight after both are lost.
    let mut is_answered = timeout(PROBE_TIMEOUT - ACKNOWLEDGMENT_TIMEOUT, &mut answer).await.is_ok();
    let was_in_flight = is_sample && !is_answered && count_packets_in_flight(stream) > 0;
    is_answered = is_answered
        || timeout(ACKNOWLEDGMENT_TIMEOUT, &mut answer).await.is_ok()
        || count_received_packets(stream) != packet_count;
    if is_sample {
        // The kernel of a paused peer acknowledges the probe. This finds a host whose payloads do not arrive at all.
        let has_loss = was_in_flight && !is_answered && count_packets_in_flight(stream) > 0;
        // Further probes would add to the congestion. They are needed only to free the replies of a host that has failed.
        if !has_loss || channel.has_reserved_replies() {
            channel.link.record_sample(is_answered);
        }
        if has_loss {
            let flow_id = channel.flow_id;
            channel.link.ingress.post_update(move |schedule, now| schedule.record_host_loss(now, flow_id));
        }
    }
    if !is_answered {
        channel.set_suspended(true);
        answer.await;
        channel.set_suspended(false);
        if count_received_packets(stream) != packet_count {
            channel.link.record_late_answer(probe_time.elapsed());
        }
    }
    Ok(())
}
