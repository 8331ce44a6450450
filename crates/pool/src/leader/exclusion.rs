//! Decides which reported servers are marked `Down`, and when they are readmitted.

use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::{FailureKind, RESPONSE_TIMEOUT_MIN};
use epochstore_protocol::timeouts::LEADER_TIMEOUT;
use epochstore_protocol::{INDEX_REPLICA_COUNT, Result, ServerId, ServerInstance, ServerState};
use futures::future::join_all;
use tokio::time::sleep;

use super::Leader;
use crate::MembershipChange;
use crate::detector::{
    Report, confirm_failure, examine_link, find_down_address, is_answering_only_late, is_answering_within,
    is_dropping_large_packets, is_reachable_through, is_serving_requests, repeat_pings,
};
use crate::node::{Node, run_with_timeout};

/// A report that has waited for longer is no evidence, and for this long after a refutation its repetitions are ignored.
const REPORT_LIFETIME: Duration = Duration::from_millis(700);

impl Leader {
    /// Confirms `report` in the background, and marks the failed servers `Down`.
    pub(crate) fn handle_report(self: Arc<Self>, node: &Arc<Node>, report: Report) {
        let (Report { reporter, suspect, failure_kind, .. }, delays) = (report, &node.detector.delays);
        let Some(map) = node.view.get_map().filter(|map| map.get_instance(suspect.server) == Some(suspect)) else {
            return;
        };
        if failure_kind == FailureKind::Flapping
            && self.suspects.lock().record_flapping(delays.get_time(), suspect.server)
        {
            tracing::warn!(server = %suspect.server, "a server's link is flapping");
        }
        if [reporter, suspect].iter().any(|&instance| node.view.get_reachable_address(instance).is_none()) {
            return;
        }
        let Some(confirmation) = self.suspects.lock().begin_confirmation(suspect, failure_kind) else { return };
        let unit_confirmation = match failure_kind {
            FailureKind::Silent => {
                self.suspects.lock().begin_unit_confirmation(delays.get_units(&map).get_unit(suspect.server))
            }
            _ => Some(confirmation.clone()),
        };
        let Some(unit_confirmation) = unit_confirmation else { return };
        let node = node.clone();
        tokio::spawn(async move {
            let _confirmation = confirmation;
            let mut failed_servers = self.find_failed_servers(&node, report).await.unwrap_or_default();
            failed_servers.retain(|&failed| node.view.get_reachable_address(failed).is_some());
            // A late server stays slow while it answers, even if its delay exceeds every timeout.
            failed_servers.retain(|failed| {
                let late_slow = self.find_late_slow_server(&node, failed.server);
                !matches!(failure_kind, FailureKind::Silent | FailureKind::Unreachable)
                    || late_slow.is_none_or(|address| !node.detector.is_answering_late(&address))
            });
            if failed_servers.is_empty() {
                drop(unit_confirmation);
                return sleep(REPORT_LIFETIME).await;
            }
            let mark_down = |&failed| self.mark_down(&node, failed, reporter.server, failure_kind);
            join_all(failed_servers.iter().map(mark_down)).await;
            // A late server needs several round trips to learn that it is down, and to report itself.
            for failed in failed_servers.into_iter().filter(|_| failure_kind == FailureKind::Silent) {
                self.clone().handle_late_return(&node, failed);
            }
        });
    }

    /// Returns the address of `server`, if it is slow for lateness.
    pub(crate) fn find_late_slow_server(&self, node: &Node, server: ServerId) -> Option<String> {
        let map = node.view.get_map()?;
        let entry = map.get_server(server).filter(|entry| entry.state == ServerState::Slow)?;
        self.speed_policy.lock().is_held_as_late(&map, server).then(|| entry.address.clone())
    }

    async fn mark_down(&self, node: &Node, failed: ServerInstance, reporter: ServerId, failure_kind: FailureKind) {
        tracing::warn!(server = %failed.server, %reporter, ?failure_kind, "marking a server down");
        self.suspects.lock().record_exclusion(node.detector.delays.get_time(), failed, failure_kind);
        if let Err(error) = self.change_membership(MembershipChange::MarkDown(failed)).await {
            tracing::warn!(server = %failed.server, %error, "cannot mark a server down");
        }
    }

    /// Returns the servers that this leader's own tests find at fault.
    async fn find_failed_servers(&self, node: &Arc<Node>, report: Report) -> Option<Vec<ServerInstance>> {
        let (Report { reporter, suspect, failure_kind, .. }, delays) = (report, &node.detector.delays);
        let arrival_time = delays.get_time();
        // Also keeps a deposed leader, which may be the isolated one, from leaving exclusions in its log.
        run_with_timeout(LEADER_TIMEOUT, self.confirm_leadership()).await.ok()?;
        let address = node.view.get_reachable_address(suspect)?;
        let reporter_address = node.view.get_reachable_address(reporter)?;
        if !self.is_exclusion_allowed(node, suspect.server) {
            return None;
        }
        let choose_end = async |default_end| {
            // A late server's tests of healthy peers fail, as do theirs of it. That is no broken link of the prompt end.
            let is_prompt = |address| is_answering_within(node, address, RESPONSE_TIMEOUT_MIN);
            let (is_reporter_prompt, is_suspect_prompt) =
                tokio::join!(is_prompt(&reporter_address), is_prompt(&address));
            let ends = [reporter, suspect];
            let end = self.suspects.lock().choose_link_end(delays.get_time(), arrival_time, ends, default_end)?;
            Some(if is_reporter_prompt == is_suspect_prompt { end } else { ends[usize::from(is_reporter_prompt)] })
        };
        let is_recent = delays.get_time() < arrival_time + REPORT_LIFETIME;
        let unresponsive_time = if is_recent { report.get_unresponsive_time() } else { Duration::ZERO };
        let failed = match failure_kind {
            FailureKind::Silent | FailureKind::Crashed => {
                return Some(confirm_failure(node, suspect, &address, failure_kind, unresponsive_time).await);
            }
            // The reporter's test was on new connections, so a success elsewhere means a broken link.
            FailureKind::NotServing if is_serving_all_sizes(node, suspect.server, &address).await => {
                (reporter != suspect).then(|| choose_end(None))?.await
            }
            FailureKind::Unreachable => {
                let weaker_index = examine_link(node, [&reporter_address, &address]).await?;
                choose_end(Some([reporter, suspect][weaker_index])).await
            }
            // A full queue also drops packets in bursts. The server is avoided already, and stripes need its fragments.
            FailureKind::Flapping if self.find_late_slow_server(node, suspect.server).is_some() => None,
            FailureKind::NotServing | FailureKind::DiskHung | FailureKind::Flapping => Some(suspect),
            // The voters' monitors test those.
            FailureKind::Late => None,
        };
        Some(vec![failed?])
    }

    fn is_exclusion_allowed(&self, node: &Node, server: ServerId) -> bool {
        let is_allowed = self.machine.read_state(|state| state.can_mark_down(server));
        if !is_allowed && self.suspects.lock().admit_warning(node.detector.delays.get_time()) {
            tracing::warn!("automatic exclusion is paused, because too many servers are down");
        }
        is_allowed
    }

    /// Readmits `instance` as slow, in the background, if it was marked down as silent and is only late.
    pub(crate) fn handle_late_return(self: Arc<Self>, node: &Arc<Node>, instance: ServerInstance) {
        let Some(confirmation) = self.suspects.lock().begin_confirmation(instance, FailureKind::Late) else { return };
        let node = node.clone();
        tokio::spawn(async move {
            let _confirmation = confirmation;
            let Some(address) = find_down_address(&node, instance) else { return };
            if !is_answering_only_late(&node, &address).await || !self.is_late_return_allowed(&node, instance) {
                return;
            }
            tracing::warn!(server = %instance.server, "readmitting a late server as slow");
            self.suspects.lock().record_readmission(node.detector.delays.get_time(), instance);
            self.speed_policy.lock().record_late_arrival(node.detector.delays.get_time(), instance);
            tokio::select! {
                never = repeat_pings(&node, &address) => match never {},
                // After an error, the server repeats its report.
                _ = self.change_membership(MembershipChange::Readmit(instance)) => {}
            }
        });
    }

    /// Returns whether `instance` is down and may return as slow. It must not become an index replica.
    fn is_late_return_allowed(&self, node: &Node, instance: ServerInstance) -> bool {
        let Some(map) = node.view.get_map().filter(|map| !map.is_in_maintenance(instance.server)) else { return false };
        let replica_count = map.servers.iter().filter(|entry| entry.state.is_up() && !entry.state.is_slow()).count();
        replica_count >= INDEX_REPLICA_COUNT
            && find_down_address(node, instance).is_some()
            && self.suspects.lock().is_late_return_allowed(node.detector.delays.get_time(), instance)
    }

    pub(super) async fn readmit_server(&self, node: &Arc<Node>, instance: ServerInstance) -> Result<()> {
        let map = self.get_map()?;
        let entry = map.get_server(instance.server).filter(|entry| entry.state == ServerState::Down);
        let witnesses = self.suspects.lock().get_witnesses(node.detector.delays.get_time(), instance);
        let Some((entry, witnesses)) = entry.zip(witnesses) else { return Ok(()) };
        for witness in witnesses.into_iter().filter_map(|witness| node.view.get_reachable_address(witness)) {
            if !is_reachable_through(node, &witness, &entry.address).await {
                return Ok(());
            }
        }
        let common_timeout = node.detector.delays.get_common_timeout();
        let timeout = self.suspects.lock().choose_readmission_timeout(instance, common_timeout);
        if !is_answering_within(node, &entry.address, timeout).await
            || !is_serving_all_sizes(node, instance.server, &entry.address).await
        {
            return Ok(());
        }
        tracing::info!(server = %instance.server, "readmitting a server");
        self.suspects.lock().record_readmission(node.detector.delays.get_time(), instance);
        self.change_membership(MembershipChange::Readmit(instance)).await
    }
}

async fn is_serving_all_sizes(node: &Node, server: ServerId, address: &str) -> bool {
    is_serving_requests(node, address).await && !is_dropping_large_packets(node, server, address).await
}
