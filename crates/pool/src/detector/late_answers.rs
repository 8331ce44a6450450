//! Keeps a server in the pool, as slow, for as long as its answers arrive, however late they are.
//!
//! A delay that starts suddenly looks like silence, so its server is marked down, and cannot pass the tests of a readmission.
//! The leader therefore measures its lateness after the exclusion, and whenever the server reports it. See `journal/late-servers.md`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::{FailureKind, RESPONSE_TIMEOUT_MIN};
use epochstore_protocol::timeouts::{ACCESS_LEASE_DURATION, HEALTHY_DISK_STALL_MAX};
use epochstore_protocol::{Result, ServerInstance, ServerState};
use tokio::time::{Instant, sleep, timeout};

use super::{LATE_ANSWER_LIFETIME, Report};
use crate::datagram::{Body, Priority, Probe, send_with_priority};
use crate::node::Node;
use crate::view::ViewState;

const INTERVAL: Duration = Duration::from_secs(1);

pub(super) async fn keep_late_servers(node: Arc<Node>) -> Result<()> {
    loop {
        let has_work = |state: &ViewState| {
            let (map, own_address) = (state.publication.map.as_ref()?, node.get_address());
            let is_leader = state.leader.as_ref()?.address == own_address;
            let is_down = map.get_server(state.instance?.server)?.state == ServerState::Down;
            (is_down || is_leader && map.servers.iter().any(|entry| entry.state == ServerState::Slow)).then_some(())
        };
        node.view.wait_for_state(has_work).await;
        ping_late_servers(&node);
        sleep(INTERVAL).await;
        report_own_lateness(&node);
    }
}

/// Their answers refute the reports of their silence.
fn ping_late_servers(node: &Arc<Node>) -> Option<()> {
    let leader = node.voter.get_voter()?.get_leader()?;
    let servers = node.view.get_map()?.iter_servers().map(|(server, _)| server).collect::<Vec<_>>();
    let probe = Probe::new(node);
    servers
        .into_iter()
        .filter_map(|server| leader.find_late_slow_server(node, server))
        .for_each(|it| probe.send_ping(&it));
    Some(())
}

fn report_own_lateness(node: &Arc<Node>) -> Option<()> {
    let (instance, leader) = node.view.get_instance().zip(node.view.get_leader())?;
    find_down_address(node, instance)?;
    // Its link never counts as stable, because some rounds of probes are always unanswered.
    if (node.options.get_disk_stall)() < HEALTHY_DISK_STALL_MAX {
        let report = Report {
            reporter: instance,
            suspect: instance,
            failure_kind: FailureKind::Late,
            unresponsive_milliseconds: 0,
        };
        send_with_priority(node, [&*leader.address], Body::Report(report), Priority::Reserved);
    }
    Some(())
}

pub(crate) fn receive_own_report(node: &Arc<Node>, instance: ServerInstance) {
    if let Some(leader) = node.voter.get_voter().and_then(|voter| voter.get_leader()) {
        leader.handle_late_return(node, instance);
    }
}

pub(crate) fn find_down_address(node: &Node, instance: ServerInstance) -> Option<String> {
    let map = node.view.get_map().filter(|map| map.get_instance(instance.server) == Some(instance))?;
    map.get_server(instance.server).filter(|entry| entry.state == ServerState::Down).map(|entry| entry.address.clone())
}

/// Returns whether the server at `address` keeps answering pings, and none of them promptly.
pub(crate) async fn is_answering_only_late(node: &Arc<Node>, address: &str) -> bool {
    let (start_time, mut silence_time) = (Instant::now(), Instant::now());
    // One answer does not last that long. With a longer round trip, the server would have no access lease.
    while silence_time.elapsed() <= LATE_ANSWER_LIFETIME + RESPONSE_TIMEOUT_MIN {
        let probe = Probe::new(node);
        probe.send_ping(address);
        let is_prompt = timeout(RESPONSE_TIMEOUT_MIN, probe.wait_for_acknowledgment()).await.is_ok();
        if !node.detector.is_answering_late(address) {
            silence_time = Instant::now();
        }
        if is_prompt || silence_time > start_time + ACCESS_LEASE_DURATION {
            return false;
        }
    }
    true
}

/// Leaves no gap in the late answers from `address`.
pub(crate) async fn repeat_pings(node: &Arc<Node>, address: &str) -> Infallible {
    loop {
        Probe::new(node).send_ping(address);
        sleep(INTERVAL).await;
    }
}
