//! Serves the requests that a server gets as a holder of fragments.

use std::sync::atomic::Ordering;

use epochstore_protocol::{
    CopyId, Error, FragmentId, FragmentRequest, Response, Result, Role, StripeScope, check_generation_limit,
};
use epochstore_storage::Priority;
use epochstore_stripe::{HolderGather, compute_verified_crc, verify_fragment};
use epochstore_transport::{PayloadQueue, Responder, UnreadPayload};

use crate::data_plane::DataPlane;
use crate::holder_reads::{Fetch, Gather, ReadContext};

/// Where the bytes of a fragment to store are.
pub(crate) enum FragmentBytes<'a, 'b> {
    Received(&'a [u8]),
    Unread(&'a mut UnreadPayload<'b>),
}

impl DataPlane {
    /// Returns once `payload` is no longer needed. The reply follows when the disk has done its part.
    pub(crate) async fn handle_fragment_request(
        &self,
        role: Role,
        scope: StripeScope,
        request: FragmentRequest,
        payload: &[u8],
        responder: Responder,
    ) {
        let is_client = role != Role::Server;
        match request {
            FragmentRequest::Store(copy, _) => {
                self.store_fragment(is_client, scope, copy, FragmentBytes::Received(payload), responder).await
            }
            FragmentRequest::Fetch { fragment, ranges } => {
                Fetch {
                    context: self.begin_read(is_client, scope, fragment, responder),
                    fragment,
                    ranges,
                    was_refused: false,
                }
                .submit_read();
            }
            FragmentRequest::Gather(request) => match HolderGather::new(request) {
                Ok(gather) => {
                    let context = self.begin_read(is_client, scope, gather.get_request().fragment, responder);
                    Gather { context, gather }.submit_read().await;
                }
                Err(error) => responder.send(Err(error)),
            },
            FragmentRequest::GatherBatch(requests) => {
                self.submit_gather_batch(is_client, scope.container, requests, responder).await;
            }
            FragmentRequest::Delete(copies) => {
                // A target ignores the copies that it does not hold.
                self.selector.get_targets().iter().for_each(|target| target.delete_copies(scope, &copies));
                self.maintenance.handle_deleted_copies();
                responder.send(Ok(Response::Done));
            }
            FragmentRequest::ScheduleSweep => {
                self.maintenance.handle_sweep_request(scope);
                responder.send(Ok(Response::Done));
            }
            FragmentRequest::Repair(order) => {
                self.maintenance.handle_repair_order(scope, order, |reply| responder.send(reply.map(Response::Repair)));
            }
            FragmentRequest::RecordDamage(fragment) => {
                if !self.view.node.watch_catalog().borrow().is_deleted(scope.container) {
                    self.corrupt_fragment_count.fetch_add(1, Ordering::Relaxed);
                }
                let target = self.selector.find_target(scope, fragment).clone();
                tokio::spawn(async move {
                    responder.send(target.record_damage(scope, fragment).await.map(|()| Response::Done));
                });
            }
            FragmentRequest::FindMissing(mut fragments) => {
                fragments.retain(|&fragment| {
                    !self.selector.find_target(scope, fragment).contains_intact_fragment(scope, fragment)
                });
                responder.send(Ok(Response::Fragments(fragments)));
            }
        }
    }

    pub(crate) async fn store_fragment(
        &self,
        is_client: bool,
        scope: StripeScope,
        copy: CopyId,
        bytes: FragmentBytes<'_, '_>,
        responder: Responder,
    ) {
        let admission = check_generation_limit("a fragment", copy.generation, self.view.node.get_clock().get_time());
        // A rewrite frees space, and has a new stripe.
        let is_repair = !is_client && copy.generation != copy.fragment.stripe.generation;
        if let Err(error) = admission.and_then(|()| if is_repair { self.devices.check_repair_space() } else { Ok(()) })
        {
            return responder.send(Err(error));
        }
        self.maintenance.handle_store(scope, copy);
        if is_client {
            self.maintenance.handle_client_io(match &bytes {
                FragmentBytes::Received(bytes) => bytes.len(),
                FragmentBytes::Unread(payload) => payload.get_length(),
            });
        }
        let priority = if is_client { Priority::Client } else { Priority::Maintenance };
        let (holder, maintenance, grants) = (self.instance, self.maintenance.clone(), self.grants.clone());
        let target_count = self.targets.len() as u16;
        let on_durable = move |mut result: Result<()>| {
            if let Err(Error::NoSpace(message) | Error::ReclaimingSpace(message)) = &mut result {
                maintenance.handle_refused_store(copy);
                if is_client && maintenance.is_reclaiming_space() {
                    result = Err(Error::ReclaimingSpace(std::mem::take(message)));
                }
            }
            let window_bytes = grants.lock().get_window_bytes(responder.get_wait_duration());
            responder.send(result.map(|()| Response::Receipt { holder, window_bytes, target_count }));
        };
        let target = if is_client {
            &self.targets[self.selector.choose_index(copy.fragment.stripe)]
        } else {
            self.selector.choose_repair_target(scope, copy.fragment)
        };
        match bytes {
            FragmentBytes::Received(bytes) => match verify_fragment(copy.fragment, bytes) {
                Ok(_) => target.store_fragment(scope, copy, bytes, priority, on_durable).await,
                Err(error) => on_durable(Err(error)),
            },
            FragmentBytes::Unread(payload) => {
                let length = payload.get_length();
                let fill = |output: &mut [u8]| {
                    payload.read_into(output)?;
                    compute_verified_crc(copy.fragment, output)
                };
                target.fill_fragment(scope, copy, length, priority, fill, on_durable).await;
            }
        }
    }

    fn begin_read(
        &self,
        is_client: bool,
        scope: StripeScope,
        fragment: FragmentId,
        responder: Responder,
    ) -> ReadContext {
        let target = if is_client {
            self.selector.find_client_target(scope, fragment)
        } else {
            self.selector.find_target(scope, fragment).clone()
        };
        ReadContext::new(target, is_client.then(|| self.maintenance.clone()), scope, responder)
    }

    pub(crate) fn get_payload_queue(&self, fragment: FragmentId) -> &PayloadQueue {
        &self.payload_queues[self.selector.choose_index(fragment.stripe)]
    }
}
