//! The socket and the timer of an `Investigation` or a `Confirmation`.

use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::{ProbeContext, ProbeStep, SUSPECT_PROBE_INDEX};
use epochstore_protocol::PoolMap;
use tokio::time::{sleep, timeout};

use crate::datagram::{Probe, send_ping};
use crate::node::Node;

/// The probes of one state machine, by their index.
pub(super) struct ProbeSet<'a> {
    node: &'a Arc<Node>,
    map: &'a PoolMap,
    probes: Vec<Probe<'a>>,
}

impl<'a> ProbeSet<'a> {
    pub fn new(node: &'a Arc<Node>, map: &'a PoolMap) -> Self {
        Self { node, map, probes: vec![Probe::new(node)] }
    }

    pub fn get_suspect_probe(&self) -> &Probe<'a> {
        &self.probes[SUSPECT_PROBE_INDEX]
    }

    /// Calls `poll_step`, and sends its pings.
    pub fn run_step<T>(&mut self, poll_step: impl FnOnce(&mut ProbeContext) -> ProbeStep<T>) -> ProbeStep<T> {
        let acknowledgment_counts = &Vec::from_iter(self.probes.iter().map(Probe::get_acknowledgment_count));
        let (step, pings) = self.node.detector.delays.update_table(|now, delays| {
            let mut context = ProbeContext { now, delays, acknowledgment_counts, pings: Vec::new() };
            (poll_step(&mut context), context.pings)
        });
        for ping in pings {
            self.probes.resize_with(self.probes.len().max(ping.probe_index + 1), || Probe::new(self.node));
            send_ping(self.node, self.map, self.probes[ping.probe_index].get_nonce(), ping);
        }
        step
    }

    /// Waits for `duration`, or for the suspect's first acknowledgment.
    pub async fn wait_for_next_step(&self, duration: Duration) {
        match self.get_suspect_probe().get_acknowledgment_count() {
            0 => _ = timeout(duration, self.get_suspect_probe().wait_for_acknowledgment()).await,
            _ => sleep(duration).await,
        }
    }
}
