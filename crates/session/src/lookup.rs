//! Hedged lookups: a read at a fixed epoch also asks the group's backups if its leader is late.
//!
//! A backup answers only if it knows the epoch to be closed, and its result is then the leader's. Errors come from the leader alone.

use std::future::{pending, poll_fn};
use std::task::Poll;
use std::time::Duration;

use epochstore_protocol::{GroupId, GroupReply, GroupRequest, Request, Response, Result, ServerEntry};
use epochstore_transport::{Payload, Reply, get_congestion_factor};
use tokio::time::Instant;

use crate::Session;
use crate::call::Call;

/// A leader is late after this many hedge delays, and this many times the latency of recent lookups.
const LATE_FACTOR: u32 = 4;

impl Session {
    /// Returns the leader's result, or an earlier answer of a backup.
    pub(crate) async fn hedge_lookup(
        &self,
        group: GroupId,
        request: GroupRequest,
        hedge_delay: Duration,
    ) -> Result<GroupReply> {
        let (history, start_time) = (&self.shared.hedge_history, Instant::now());
        let leader_call = self.retry_at_leader(group, request.clone());
        // The call keeps the watchdog ticking. Most lookups end before its first tick.
        let ask_backups = async {
            self.shared.events.notified().await;
            // The first lookups of a restart have no history, and would all dial their backups in a storm of handshakes.
            let delay_min = hedge_delay.saturating_mul(get_congestion_factor());
            let delay = delay_min.max(history.get_lookup_latency()).saturating_mul(LATE_FACTOR);
            Box::pin(self.ask_backups(group, request, start_time, delay)).await
        };
        tokio::select! {
            biased;
            result = leader_call => {
                history.record_lookup_latency(start_time.elapsed());
                result
            }
            reply = ask_backups => Ok(reply),
        }
    }

    /// Asks one backup after `delay`, and another whenever the wait has doubled. Never returns without an answer.
    async fn ask_backups(
        &self,
        group: GroupId,
        request: GroupRequest,
        start_time: Instant,
        mut delay: Duration,
    ) -> GroupReply {
        let (mut calls, mut asked_servers) = (Vec::<Call>::new(), Vec::new());
        loop {
            if start_time.elapsed() >= delay {
                let placement = self.get_placement();
                let map = placement.get_map();
                let backups =
                    placement.find_layout(group).into_iter().flat_map(|layout| layout.replicas.iter().skip(1));
                let candidates = backups.copied().filter(|&server| {
                    !asked_servers.contains(&server) && map.get_server(server).is_some_and(ServerEntry::is_reachable)
                });
                let backup = candidates
                    .min_by_key(|&server| (map.is_slow(server), self.get_unresponsive_time(&placement, server)));
                let request = Request::Group { map_version: map.version, group, request: request.clone() };
                asked_servers.extend(backup);
                calls.extend(
                    backup.and_then(|backup| Call::start(self, &placement, backup, &request, Payload::new()).ok()),
                );
                delay = if backup.is_some() { start_time.elapsed() * 2 } else { Duration::MAX };
            }
            let receive_answer = poll_fn(|context| {
                let mut answer = Poll::Pending;
                calls.retain_mut(|call| match call.poll_reply(self, context) {
                    Poll::Ready(Ok(Reply { response: Response::Group(reply @ GroupReply::Read { .. }), .. })) => {
                        answer = Poll::Ready(reply);
                        false
                    }
                    poll => poll.is_pending(),
                });
                answer
            });
            let wait_for_tick = async {
                if delay == Duration::MAX {
                    return pending().await;
                }
                self.shared.watchdog.request_tick(delay.saturating_sub(start_time.elapsed()));
                self.shared.events.notified().await;
            };
            tokio::select! {
                biased;
                reply = receive_answer => {
                    if let GroupReply::Read { epoch, .. } = &reply {
                        self.observe_epoch(*epoch);
                    }
                    return reply;
                }
                () = wait_for_tick => {}
            }
        }
    }
}
