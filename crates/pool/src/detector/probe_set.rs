//! The socket and the timer of an `Investigation` or a `Confirmation`.

use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::{Ping, ProbeContext, ProbeStep, SUSPECT_PROBE_INDEX};
use epochstore_protocol::{PoolMap, ServerId};
use tokio::time::{sleep, timeout};

use crate::datagram::Probe;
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
        for Ping { probe_index, target, relay } in pings {
            self.probes.resize_with(self.probes.len().max(probe_index + 1), || Probe::new(self.node));
            let get_address = |server: ServerId| &self.map.servers[server.0 as usize].address;
            match relay {
                Some(relay) => self.probes[probe_index].send_indirect_ping(get_address(relay), get_address(target)),
                None => self.probes[probe_index].send_ping(get_address(target)),
            }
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
