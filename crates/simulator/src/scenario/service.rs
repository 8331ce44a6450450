//! A model of a server's request handler: the check of map versions, the holder, and the way to the pool service.

use std::rc::Rc;

use bytes::Bytes;
use epochstore_protocol::{
    CopyId, Epoch, Error, FragmentRequest, GroupRequest, MAP_WAIT_TIMEOUT, MapVersion, PoolReply, PoolRequest,
    RepairReply, Request, Response, Result, ServerId, ServerInstance, Span, StripeScope, Ticket, UsageLevel,
};
use epochstore_stripe::{HolderGather, verify_fragment};
use epochstore_transport::Reply;
use futures::channel::oneshot;

use super::exhaustion::Resource;
use super::network::build_reset_error;
use super::observer::has_stale_receipt;
use super::process::Process;
use super::server::delete_copies;
use super::world::World;

/// Executes a request of `sender` on `instance`. An `Io` error means that the server's process has ended.
pub(super) async fn handle_request(
    world: &Rc<World>,
    sender: &Process,
    instance: ServerInstance,
    request: Request,
    payload: Bytes,
) -> Result<Reply> {
    let server = instance.server;
    let response = match request {
        Request::Fragment { map_version, scope, request } => {
            admit_request(world, server, map_version)?;
            return handle_fragment_request(world, sender.server.is_none(), instance, scope, request, payload).await;
        }
        Request::Group { map_version, group, request: GroupRequest::FindUnreadable(search) } => {
            admit_request(world, server, map_version)?;
            let mut result = Err(build_reset_error());
            world.call_maintenance(server, |maintenance| result = maintenance.find_unreadable_objects(group, &search));
            Response::Group(result?)
        }
        Request::Group { map_version, group, request } => {
            admit_request(world, server, map_version)?;
            let stale_commit = match &request {
                GroupRequest::Commit(commit) => {
                    has_stale_receipt(commit, &world.get_placement(server)).then_some(commit.id)
                }
                _ => None,
            };
            let result = world.execute_request(server, group, request).await;
            if let Some(id) = stale_commit {
                world.observer.borrow().verify_stale_commit(world, id, &result);
            }
            Response::Group(result?)
        }
        Request::GetMap { known_version, minimum_version } => {
            catch_up(world, server, minimum_version)?;
            build_map_response(world, server, known_version)
        }
        Request::WaitForMap { known_version, timeout } => {
            let deadline = world.get_time() + timeout;
            while catch_up(world, server, MapVersion(0))? <= known_version && world.get_time() < deadline {
                world.sleep_for(MAP_WAIT_TIMEOUT / 20).await;
                world.wait_for_instance(instance).await?;
            }
            build_map_response(world, server, known_version)
        }
        Request::ReportBadFragment { scope, fragment } => {
            world.call_maintenance(server, |maintenance| maintenance.handle_bad_fragment(scope, fragment));
            Response::Done
        }
        Request::ReportInventoryChange { group, holder } => {
            world.call_maintenance(server, |maintenance| maintenance.handle_inventory_change(group, holder));
            Response::Done
        }
        Request::ReportSpacePressure(group) => {
            world.call_maintenance(server, |maintenance| maintenance.handle_space_pressure(group));
            Response::Done
        }
        Request::Pool(request) | Request::PoolUpdate(request, _) => Response::Pool(call_pool(world, server, &request)?),
        request => panic!("the simulator does not serve {request:?}"),
    };
    Ok(Reply { response, payload: Bytes::new() })
}

fn build_map_response(world: &World, server: ServerId, known_version: MapVersion) -> Response {
    let delta = world.get_placement(server).get_map().compute_delta(known_version);
    let cluster = world.get_cluster();
    Response::Map {
        delta,
        host_addresses: Vec::new(),
        clock: Epoch::from_unix_time(cluster.get_pool_time()),
        wall_time: cluster.get_unix_time(),
    }
}

fn call_pool(world: &World, server: ServerId, request: &PoolRequest) -> Result<PoolReply> {
    let mut cluster = world.get_cluster();
    if !cluster.is_pool_available || cluster.get_server(server).is_cut_from_pool {
        return Err(Error::Unavailable("the pool service timed out".into()));
    }
    match request {
        PoolRequest::DrawTicket => {
            Ok(PoolReply::Ticket(Ticket { leadership: (1, 1), sequence: cluster.create_token() }))
        }
        PoolRequest::DrawClientIndexes(_) => Ok(PoolReply::ClientIndex(cluster.create_token() as u32)),
        request => cluster.call_pool(request),
    }
}

pub(super) async fn handle_fragment_request(
    world: &World,
    is_client: bool,
    instance: ServerInstance,
    scope: StripeScope,
    request: FragmentRequest,
    payload: Bytes,
) -> Result<Reply> {
    let holder = instance.server;
    let gather_bytes = |scope, request: epochstore_protocol::GatherRequest| -> Result<Bytes> {
        let stored = world.get_store(holder).get_bytes(scope, request.fragment).cloned();
        let (stored, gather) = (stored.ok_or(Error::FragmentNotFound)?, HolderGather::new(request)?);
        Ok(gather.build_reply(get_span(&stored, gather.get_stored_range())))
    };
    let response = match request {
        FragmentRequest::Store(copy, _) => {
            store_copy(world, is_client, instance, scope, copy, payload).await?;
            // A window of zero allows one fragment at a time.
            let window_bytes = if world.draw_bool(0.2) { 0 } else { 1 << 20 };
            Response::Receipt { holder: instance, window_bytes, target_count: 1 }
        }
        FragmentRequest::Fetch { fragment, ranges } => {
            let stored = world.get_store(holder).get_bytes(scope, fragment).cloned().ok_or(Error::FragmentNotFound)?;
            let parts: Vec<_> = ranges.iter().map(|span| get_span(&stored, *span)).collect();
            let payload = if parts.is_empty() { stored.clone() } else { parts.concat().into() };
            return Ok(Reply { response: Response::Done, payload });
        }
        FragmentRequest::Gather(request) => {
            return Ok(Reply { response: Response::Done, payload: gather_bytes(scope, request)? });
        }
        FragmentRequest::GatherBatch(requests) => {
            let mut payload = Vec::new();
            let results = Vec::from_iter(requests.into_iter().map(|(group, request)| {
                let start = payload.len() as u32;
                payload.extend(gather_bytes(StripeScope { group, ..scope }, request)?);
                Ok(Span::from_bounds(start, payload.len() as u32))
            }));
            return Ok(Reply { response: Response::Gathered(results), payload: payload.into() });
        }
        FragmentRequest::Delete(copies) => {
            delete_copies(world, holder, scope, &copies, "copy deleted by a push");
            Response::Done
        }
        FragmentRequest::Repair(order) => {
            let is_leader = world.get_placement(holder).get_layout(scope.group).get_leader() == Some(holder);
            let (is_copy, (sender, receiver)) = (order.is_copy(), oneshot::channel());
            world.call_maintenance(holder, |maintenance| {
                maintenance.handle_repair_order(scope, order, |reply| _ = sender.send(reply));
            });
            let reply = receiver.await.map_err(|_| build_reset_error())?.expect("a leader's order is valid");
            match reply {
                RepairReply::Busy => world.count_event("repair order refused by a busy server"),
                RepairReply::NotIdle => world.count_event("table: move refused under client load"),
                RepairReply::Deferred => world.count_event("repair order deferred"),
                RepairReply::Executed { receipts: Ok(_), .. } if !is_copy && !is_leader => {
                    world.count_event("fragment decoded by another server than the leader");
                }
                RepairReply::Executed { .. } => {}
            }
            Response::Repair(reply)
        }
        FragmentRequest::RecordDamage(_) => Response::Done,
        FragmentRequest::ScheduleSweep => {
            world.count_event("table: sweep of a vacated substitute");
            world.call_maintenance(holder, |maintenance| maintenance.handle_sweep_request(scope));
            Response::Done
        }
        FragmentRequest::FindMissing(mut fragments) => {
            fragments.retain(|&fragment| world.get_store(holder).get_bytes(scope, fragment).is_none());
            Response::Fragments(fragments)
        }
    };
    Ok(Reply { response, payload: Bytes::new() })
}

fn get_span(bytes: &[u8], span: Span) -> &[u8] {
    &bytes[span.start as usize..span.get_end() as usize]
}

async fn store_copy(
    world: &World,
    is_client: bool,
    instance: ServerInstance,
    scope: StripeScope,
    copy: CopyId,
    bytes: Bytes,
) -> Result<()> {
    let holder = instance.server;
    verify_fragment(copy.fragment, &bytes).expect("no fault damages a fragment");
    world.call_maintenance(holder, |maintenance| maintenance.handle_store(scope, copy));
    if is_client {
        let byte_count = if world.parameters.loaded_servers.contains(&holder) { 16 << 20 } else { bytes.len() };
        world.call_maintenance(holder, |maintenance| maintenance.handle_client_io(byte_count));
    }
    let refusing_level = if is_client { UsageLevel::Exhausted } else { UsageLevel::ReserveExhausted };
    if world.get_store(holder).get_level(Resource::FragmentSpace) >= refusing_level {
        world.call_maintenance(holder, |maintenance| maintenance.handle_refused_store(copy));
        return Err(Error::NoSpace(format!("server {holder} has no {}", Resource::FragmentSpace.get_name())));
    }
    let disk_delay = world.get_cluster().get_server(holder).disk_delay;
    world.sleep_for(disk_delay).await;
    world.wait_for_instance(instance).await?;
    let mut store = world.get_store(holder);
    if store.get_bytes(scope, copy.fragment).is_none() && world.is_copy_referenced(holder, scope, copy) {
        world.count_event("fragment repaired in place");
    }
    if !store.store_copy(scope, copy, bytes, !world.parameters.is_fragment_sync_skipped) {
        world.report_violation(format!("I3: server {holder} received {copy:?} with two payloads"));
    }
    Ok(())
}

/// Refuses a request with an older map than the server's, and catches up before one with a newer map.
pub(super) fn admit_request(world: &World, server: ServerId, map_version: MapVersion) -> Result<()> {
    let current = catch_up(world, server, map_version)?;
    if current == map_version { Ok(()) } else { Err(Error::StaleMap { current }) }
}

/// Returns the server's map version once that is at least `minimum_version`.
fn catch_up(world: &World, id: ServerId, minimum_version: MapVersion) -> Result<MapVersion> {
    let mut cluster = world.get_cluster();
    let get_version = |server: &crate::Server| server.placement.as_ref().map(|placement| placement.get_map().version);
    if get_version(cluster.get_server(id)) < Some(minimum_version) {
        cluster.fetch_map(id);
    }
    let version = get_version(cluster.get_server(id)).filter(|version| *version >= minimum_version);
    version.ok_or_else(|| Error::Unavailable(format!("server {id} cannot fetch map_version={minimum_version}")))
}
