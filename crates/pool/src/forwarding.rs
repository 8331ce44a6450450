//! Passes requests to the pool service's leader. Requests that all ranks or all groups send at once are merged on their
//! way; see `relay`.

use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{ContainerId, Epoch, Error, MapVersion, PoolMap, PoolReply, PoolRequest, Result, decode};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use crate::leader::HorizonLimits;
use crate::message::{LeaderRequest, LeaderResponse, PeerRequest};
use crate::node::{LEADER_TIMEOUT, Node, run_with_timeout};
use crate::relay::{MergeableRequest, PARENT_TIMEOUT, merge_request};
use crate::state::VersionedCatalog;
use crate::view::LeaderHint;
use crate::{detector, format};

/// Upper bound of the time that one request takes, retries included.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
/// The delay before a retry at the same leader doubles from the minimum to the maximum.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(20);
const RETRY_DELAY_MAX: Duration = Duration::from_millis(500);
/// How long a missing map may take to arrive from other servers before the leader is asked.
const MAP_FETCH_DELAY: Duration = Duration::from_millis(20);
const MAP_FETCH_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) async fn execute_request(node: &Arc<Node>, request: PoolRequest) -> Result<PoolReply> {
    match request {
        PoolRequest::Format { servers, group_count } => format::format_pool(node, servers, group_count).await,
        PoolRequest::ReportUnreachable { instance, is_refused } => {
            detector::handle_report(node, instance, is_refused);
            Ok(PoolReply::Done)
        }
        PoolRequest::OpenContainer(name) => read_catalog(node, |catalog| catalog.open_container(&name)).await,
        PoolRequest::GetContainer(container) => read_catalog(node, |catalog| catalog.get_container(container)).await,
        PoolRequest::ListContainers => read_catalog(node, |catalog| Ok(catalog.list_containers())).await,
        PoolRequest::AdvanceHorizon { container, limit, is_urgent } => {
            advance_horizon(node, container, limit, is_urgent).await
        }
        request => call_leader(node, LeaderRequest::Execute(request)).await,
    }
}

/// Sends `request` until a leader answers it, and applies the update in the response.
pub(crate) async fn call_leader<T: DeserializeOwned>(node: &Arc<Node>, request: LeaderRequest) -> Result<T> {
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    let mut retry_delay = RETRY_DELAY_MIN;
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
                sleep(retry_delay).await;
                retry_delay = RETRY_DELAY_MAX.min(retry_delay * 2);
                None
            };
            let leader_change = node.view.wait_for_state(|state| {
                state.leader.as_ref().is_some_and(|current| current.leadership != leader.leadership).then_some(())
            });
            tokio::select! {
                result = attempt => if let Some(result) = result {
                    return result;
                },
                () = leader_change => {}
            }
        }
    };
    let result = tokio::time::timeout_at(deadline, retry_request).await;
    result.map_err(|_| {
        Error::Unavailable(format!("no answer from the pool service within {REQUEST_TIMEOUT:?}: {cause}"))
    })?
}

async fn call_once<T: DeserializeOwned>(node: &Arc<Node>, leader: &LeaderHint, request: LeaderRequest) -> Result<T> {
    let request = PeerRequest::Leader { known: node.view.get_versions(), request };
    // The margin lets the leader's own timeout expire first.
    let timeout = LEADER_TIMEOUT + Duration::from_secs(1);
    let response: LeaderResponse = node.call_server(&leader.address, request, timeout).await?;
    node.view.apply_update(response.update)?;
    decode(&response.result?)
}

/// Makes the view include every change that completed before this call.
async fn synchronize_view(node: &Arc<Node>) -> Result<()> {
    let round = merge_request(node, MergeableRequest::Synchronize);
    // The margin lets a round's more specific error arrive first.
    run_with_timeout(PARENT_TIMEOUT + REQUEST_TIMEOUT + RETRY_DELAY_MAX, round).await
}

async fn read_catalog(
    node: &Arc<Node>,
    read: impl FnOnce(&VersionedCatalog) -> Result<PoolReply>,
) -> Result<PoolReply> {
    synchronize_view(node).await?;
    read(&node.view.get_state().publication.catalog)
}

async fn advance_horizon(node: &Arc<Node>, container: ContainerId, limit: Epoch, is_urgent: bool) -> Result<PoolReply> {
    let get_record = || node.view.get_state().publication.catalog.get_record(container).cloned();
    if !get_record().is_ok_and(|record| record.retention.horizon >= limit) {
        let mut limits = HorizonLimits::default();
        limits.add_limit(container, limit, is_urgent);
        run_with_timeout(REQUEST_TIMEOUT, merge_request(node, MergeableRequest::AdvanceHorizons(limits))).await?;
    }
    match get_record() {
        Ok(record) => Ok(PoolReply::Container(record)),
        // Only a linearizable read may say that the container does not exist.
        Err(_) => read_catalog(node, |catalog| catalog.get_container(container)).await,
    }
}

pub(crate) async fn fetch_map(node: &Arc<Node>, version: MapVersion) -> Result<Arc<PoolMap>> {
    let arrival = node.view.wait_for_state(|state| {
        state.publication.map.clone().filter(|map| state.instance.is_some() && map.version >= version)
    });
    let fetch = async {
        sleep(MAP_FETCH_DELAY).await;
        // The old map may name a failed relay. After an error, the map can still arrive from another server.
        let _ = node.map_fetches.join_round(|()| (), |()| call_leader(node, LeaderRequest::Synchronize)).await;
        std::future::pending::<()>().await
    };
    tokio::select! {
        biased;
        map = arrival => Ok(map),
        Err(_) = timeout(MAP_FETCH_TIMEOUT, fetch) => Err(Error::Unavailable(match node.view.get_instance() {
            None => format!("server {} is not registered in a pool yet", node.get_address()),
            Some(_) => format!(
                "server {} has map_version={} and cannot get map_version={version}",
                node.get_address(),
                node.view.get_versions().map
            ),
        })),
    }
}
