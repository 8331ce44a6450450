//! While a client is refused for lack of space, deletes the uncommitted fragments of dead clients, and determines whether
//! that or retention is about to free space, so that the client should wait.
//!
//! A killed job leaves all its writes in flight on the holders, and its successor may need exactly that space. From a
//! refusal on, the holder records which clients still store. A live client that it takes for dead stores its data again.
//! See `journal/space-of-killed-jobs.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::timeouts::INACTIVITY_TIMEOUT;
use epochstore_protocol::{CopyId, GroupId, GroupReply, GroupRequest};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::context::Context;
use crate::sweep::sweep_new_copies;

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
const LEADER_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// An observation ends this long after the last refusal.
const OBSERVATION_DURATION: Duration = Duration::from_secs(4);
/// Space counts as being reclaimed for this long after the last evidence of it.
const RECLAMATION_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct ClientActivity {
    /// `None` while no store is refused.
    observation: Mutex<Option<Observation>>,
    observation_started: Notify,
}

struct Observation {
    /// The last store or refusal of each client that is not taken for dead.
    request_times: BTreeMap<u64, Instant>,
    refusal_time: Instant,
    reclamation_time: Option<Instant>,
}

impl ClientActivity {
    pub fn record_store(&self, client: u64) {
        if let Some(observation) = &mut *self.observation.lock() {
            observation.request_times.insert(client, Instant::now());
        }
    }

    pub fn record_refusal(&self, client: u64) {
        let (mut observation, now) = (self.observation.lock(), Instant::now());
        let observation = observation.get_or_insert_with(|| {
            self.observation_started.notify_one();
            Observation { request_times: BTreeMap::new(), refusal_time: now, reclamation_time: None }
        });
        observation.refusal_time = now;
        observation.request_times.insert(client, now);
    }

    pub fn record_reclamation(&self) {
        if let Some(observation) = &mut *self.observation.lock() {
            observation.reclamation_time = Some(Instant::now());
        }
    }

    pub fn is_reclaiming_space(&self) -> bool {
        let time = self.observation.lock().as_ref().and_then(|observation| observation.reclamation_time);
        time.is_some_and(|time| time.elapsed() < RECLAMATION_DURATION)
    }

    /// Drops the silent clients. Returns whether the observation continues.
    fn expire_entries(&self) -> bool {
        let mut observation = self.observation.lock();
        observation.take_if(|observation| observation.refusal_time.elapsed() >= OBSERVATION_DURATION);
        let Some(observation) = &mut *observation else { return false };
        observation.request_times.retain(|_, time| time.elapsed() < INACTIVITY_TIMEOUT);
        true
    }

    /// Notes that `client` has an uncommitted copy, and returns whether that is abandoned.
    fn classify_uncommitted_copy(&self, client: u64) -> bool {
        let mut observation = self.observation.lock();
        let observation = observation.as_mut().filter(|observation| !observation.request_times.contains_key(&client));
        observation.map(|observation| observation.reclamation_time = Some(Instant::now())).is_some()
    }
}

pub(crate) async fn run_observations(context: Arc<Context>) {
    loop {
        context.client_activity.observation_started.notified().await;
        tokio::select! {
            biased;
            () = sweep_dead_clients(&context) => {}
            () = poll_leaders(&context) => {}
        }
    }
}

/// Asks the groups of which this server is a regular member whether their retention is behind. It never returns.
async fn poll_leaders(context: &Context) {
    let poll_leader = |group| async move {
        let reply = context.session.call_group(group, GroupRequest::CheckReclamation);
        if let Ok(Ok(GroupReply::IsReclaiming(true))) = timeout(LEADER_POLL_INTERVAL, reply).await {
            context.client_activity.record_reclamation();
        }
    };
    loop {
        let placement = context.session.get_placement();
        let mut groups = Vec::from_iter((0..placement.get_map().parameters.group_count).map(GroupId));
        groups.retain(|&group| placement.get_layout(group).get_regular_members().contains(&context.instance.server));
        tokio::join!(join_all(groups.into_iter().map(poll_leader)), sleep(LEADER_POLL_INTERVAL));
    }
}

/// Returns when the observation has ended.
async fn sweep_dead_clients(context: &Context) {
    let activity = &context.client_activity;
    sleep(INACTIVITY_TIMEOUT).await;
    while activity.expire_entries() {
        // A write that has expired before dates its stripes ahead, where no fence can pass them yet.
        let generation = context.session.get_generation();
        let is_abandoned = |copy: &CopyId| {
            copy.generation <= generation && activity.classify_uncommitted_copy(copy.fragment.stripe.client)
        };
        sweep_new_copies(context, &is_abandoned).await;
        sleep(SWEEP_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_copies_of_silent_clients_make_others_wait() {
        let (activity, [refused, storing, killed, unseen]) = (ClientActivity::default(), [1, 2, 3, 4]);
        activity.record_refusal(killed);
        sleep(INACTIVITY_TIMEOUT).await;
        activity.record_refusal(refused);
        activity.record_store(storing);
        assert!(activity.expire_entries());
        for (client, is_dead) in [(refused, false), (storing, false), (killed, true), (unseen, true)] {
            assert_eq!(
                (activity.classify_uncommitted_copy(client), activity.is_reclaiming_space()),
                (is_dead, is_dead)
            );
        }
        sleep(RECLAMATION_DURATION).await;
        assert!(!activity.is_reclaiming_space());
        sleep(OBSERVATION_DURATION).await;
        assert!(!activity.expire_entries());
    }
}
