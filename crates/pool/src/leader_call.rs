//! One request to the pool service's leader, repeated across failures and changes of the leader.

use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::timeouts::{LEADER_TIMEOUT, POOL_REQUEST_TIMEOUT};
use epochstore_protocol::{Backoff, Error, Result, decode, draw_random_id};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use crate::detector;
use crate::message::{LeaderRequest, LeaderResponse, PeerRequest};
use crate::node::Node;
use crate::view::LeaderHint;

/// The delay before a retry at the same leader doubles from the minimum to the maximum.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(20);
pub(crate) const RETRY_DELAY_MAX: Duration = Duration::from_millis(500);

/// Sends `request` until a leader answers it, and applies the update in the response.
pub(crate) async fn call_leader<T: DeserializeOwned>(node: &Arc<Node>, request: LeaderRequest) -> Result<T> {
    let deadline = Instant::now() + POOL_REQUEST_TIMEOUT;
    let mut backoff = Backoff::new(RETRY_DELAY_MIN, RETRY_DELAY_MAX);
    let mut cause = "this server knows no leader: the pool is not formatted, or too few voters are running".to_owned();
    let retry_request = async {
        loop {
            let leader = node.view.wait_for_state(|state| state.leader.clone()).await;
            cause = format!("its last known leader {} does not answer", leader.address);
            let attempt = async {
                match call_once(node, &leader, request.clone()).await {
                    Err(Error::Unavailable(reason)) => cause = reason,
                    Err(error @ Error::Disconnected { .. }) => {
                        cause = error.to_string();
                        detector::suspect_address(node, &leader.address);
                    }
                    result => return Some(result),
                }
                sleep(backoff.take_delay(draw_random_id().unwrap_or_default())).await;
                None
            };
            tokio::select! {
                result = attempt => if let Some(result) = result {
                    return result;
                },
                () = node.view.wait_for_leader_change(&leader) => {}
            }
        }
    };
    let result = tokio::time::timeout_at(deadline, retry_request).await;
    result.map_err(|_| {
        let cause = node.voter.get_voter().and_then(|voter| voter.wait_cause.lock().clone()).unwrap_or(cause);
        Error::Unavailable(format!("no answer from the pool service within {POOL_REQUEST_TIMEOUT:?}: {cause}"))
    })?
}

async fn call_once<T: DeserializeOwned>(node: &Arc<Node>, leader: &LeaderHint, request: LeaderRequest) -> Result<T> {
    let request = PeerRequest::Leader { known: node.view.get_versions(), request };
    // The margin lets the leader's own timeout expire first.
    let timeout = LEADER_TIMEOUT + Duration::from_secs(1);
    let response: LeaderResponse = node.call_server(&leader.address, request, timeout).await?;
    node.view.apply_update(response.update).inspect_err(|error| {
        // This server would otherwise keep serving groups under a map of another history.
        if response.result.is_ok() && matches!(error, Error::Corrupt(_)) {
            node.spawn_critical_task(std::future::ready(Err(error.clone())));
        }
    })?;
    decode(&response.result?)
}
