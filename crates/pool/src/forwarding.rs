//! Routes each pool request: to this server, to the leader, or, if all ranks or all groups send it at once, through
//! `relay`.

use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::timeouts::{DISK_STALL_TIMEOUT, POOL_REQUEST_TIMEOUT};
use epochstore_protocol::{
    ContainerId, CredentialListing, Epoch, Error, MapVersion, NAME_BYTES_MAX, PoolMap, PoolReply, PoolRequest,
    PoolTimes, Result, UpdateAttempt,
};
use tokio::time::{sleep, timeout};

use crate::access_lease::renew_with_request;
use crate::leader::HorizonLimits;
use crate::leader_call::{RETRY_DELAY_MAX, call_leader};
use crate::message::LeaderRequest;
use crate::node::{Node, run_with_timeout};
use crate::raft::recover_service;
use crate::registration::store_changes;
use crate::relay::{MergeableRequest, PARENT_TIMEOUT, merge_request};
use crate::state::{VersionedCatalog, validate_label, validate_name};
use crate::{Caller, PoolState, Sender, detector, format};

/// How long a missing map may take to arrive from other servers before the leader is asked.
const MAP_FETCH_DELAY: Duration = Duration::from_millis(20);
const MAP_FETCH_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) async fn execute_request(
    node: &Arc<Node>,
    sender: Sender,
    request: PoolRequest,
    attempt: Option<UpdateAttempt>,
) -> Result<PoolReply> {
    // A name of any length would otherwise be stored in the log of every voter.
    match &request {
        PoolRequest::CreateContainer { name, .. } | PoolRequest::RenameContainer(_, name) => {
            validate_name("container", name)?
        }
        PoolRequest::RegisterCredential { label, .. } => validate_label(label)?,
        PoolRequest::RecordSnapshot { name, .. }
        | PoolRequest::RenewSnapshot { name, .. }
        | PoolRequest::DeleteSnapshot { name, .. }
            if name.len() > NAME_BYTES_MAX =>
        {
            validate_name("snapshot", name)?
        }
        _ => {}
    }
    let caller = sender.caller;
    match request {
        PoolRequest::Format { servers, group_count } => format::format_pool(node, sender, servers, group_count).await,
        PoolRequest::Recover { ref lost_servers, is_loss_accepted, ref retained_credentials } => {
            let records = recover_service(node, lost_servers, is_loss_accepted, retained_credentials).await?;
            // A recovery is no request in the log, so the server that has coordinated it writes the record.
            let record = PoolState::new(node.options.credential.claims.pool).describe_request(sender, &request);
            let time = node.timekeeper.clock.estimate_wall_time().unwrap_or_else(epochstore_protocol::get_unix_time);
            record.expect("a recovery has a record").write_to_log(None, time.as_secs());
            Ok(PoolReply::Credentials(CredentialListing { records, revoked: Default::default() }))
        }
        PoolRequest::ReportUnreachable { instance, is_refused } => {
            detector::handle_report(node, instance, is_refused);
            Ok(PoolReply::Done)
        }
        PoolRequest::OpenContainer(name) => read_catalog(node, caller, |catalog| catalog.open_container(&name)).await,
        PoolRequest::GetContainer(container) => {
            read_catalog(node, caller, |catalog| catalog.get_container(container)).await
        }
        PoolRequest::GetTimes => {
            let reading = node.timekeeper.clock.update_clock(|clock, now| clock.get_reading(now));
            let times = reading.pool_time.zip(reading.median_wall_time);
            let (pool_time, wall_time) =
                times.ok_or_else(|| Error::Unavailable("the server has no pool time yet".into()))?;
            Ok(PoolReply::Times(PoolTimes { pool_time, wall_time }))
        }
        PoolRequest::StoreCatalog => {
            synchronize_catalog(node).await?;
            run_with_timeout(DISK_STALL_TIMEOUT, store_changes(node)).await.map(|()| PoolReply::Done)
        }
        PoolRequest::ListContainers => read_catalog(node, caller, |catalog| Ok(catalog.list_containers())).await,
        PoolRequest::AdvanceHorizon { container, limit, is_urgent } => {
            advance_horizon(node, container, limit, is_urgent).await
        }
        PoolRequest::DrawTicket => {
            run_merged(node, MergeableRequest::DrawTicket).await.map(|_| PoolReply::Ticket(node.relay.get_ticket()))
        }
        PoolRequest::DrawClientIndexes(count) => {
            run_merged(node, MergeableRequest::DrawClientIndexes(count)).await.map(PoolReply::ClientIndex)
        }
        request => match attempt {
            Some(attempt) => call_leader(node, LeaderRequest::ExecuteAttempt(sender, request, attempt)).await,
            None => call_leader(node, LeaderRequest::Execute(sender, request)).await,
        },
    }
}

/// Returns once this server's catalog has every change that was committed before the call.
pub(crate) async fn synchronize_catalog(node: &Arc<Node>) -> Result<()> {
    renew_with_request(node, run_merged(node, MergeableRequest::Synchronize)).await.map(drop)
}

async fn run_merged(node: &Arc<Node>, request: MergeableRequest) -> Result<u32> {
    let round = merge_request(node, request);
    // The margin lets a round's more specific error arrive first.
    run_with_timeout(PARENT_TIMEOUT + POOL_REQUEST_TIMEOUT + RETRY_DELAY_MAX, round).await
}

async fn read_catalog(
    node: &Arc<Node>,
    caller: Caller,
    read: impl FnOnce(&VersionedCatalog) -> Result<PoolReply>,
) -> Result<PoolReply> {
    synchronize_catalog(node).await?;
    let catalog = &node.view.get_state().publication.catalog;
    caller.verify_not_revoked(catalog.get_catalog())?;
    read(catalog)
}

async fn advance_horizon(node: &Arc<Node>, container: ContainerId, limit: Epoch, is_urgent: bool) -> Result<PoolReply> {
    let get_record = || node.view.get_state().publication.catalog.get_record(container).cloned();
    if !get_record().is_ok_and(|record| record.retention.horizon >= limit) {
        let mut limits = HorizonLimits::default();
        limits.add_limit(container, limit, is_urgent);
        run_with_timeout(POOL_REQUEST_TIMEOUT, merge_request(node, MergeableRequest::AdvanceHorizons(limits))).await?;
    }
    match get_record() {
        Ok(record) => Ok(PoolReply::Container(record)),
        // Only a linearizable read may say that the container does not exist.
        Err(_) => read_catalog(node, Caller::SERVER, |catalog| catalog.get_container(container)).await,
    }
}

pub(crate) async fn fetch_map(node: &Arc<Node>, version: MapVersion) -> Result<Arc<PoolMap>> {
    let arrival = node.view.wait_for_state(|state| {
        state.publication.map.clone().filter(|map| state.instance.is_some() && map.version >= version)
    });
    let fetch = async {
        sleep(MAP_FETCH_DELAY).await;
        // The old map may name a failed relay. After an error, the map can still arrive from another server.
        let owned_node = node.clone();
        let run_round = |()| async move { call_leader(&owned_node, LeaderRequest::Synchronize).await };
        let _ = node.map_fetches.join_round(|()| (), run_round).await;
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
