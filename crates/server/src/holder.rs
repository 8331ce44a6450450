//! Serves the requests that a server gets as a holder of fragments.

use bytes::Bytes;
use epochstore_maintenance::Maintenance;
use epochstore_placement::locate_target;
use epochstore_protocol::{
    CopyId, Error, FragmentId, FragmentRequest, Response, Result, Role, Span, StripeScope, check_generation_limit,
};
use epochstore_storage::{Priority, ReadReceiver, Target};
use epochstore_stripe::{HolderGather, verify_fragment};
use epochstore_transport::Responder;
use smallvec::SmallVec;
use tokio::runtime::Handle;

use crate::data_plane::DataPlane;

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
            FragmentRequest::Store(copy) => self.store_fragment(is_client, scope, copy, payload, responder).await,
            FragmentRequest::Fetch { fragment, ranges } => {
                let maintenance = is_client.then(|| self.maintenance.clone());
                maintenance.iter().for_each(Maintenance::handle_client_read);
                let target = self.get_target(fragment);
                let fetch = Fetch {
                    target: target.clone(),
                    runtime: Handle::current(),
                    maintenance,
                    scope,
                    fragment,
                    ranges: ranges.clone(),
                    responder,
                };
                target.submit_read(scope, fragment, &ranges, fetch);
            }
            FragmentRequest::Gather(request) => match HolderGather::new(request) {
                Ok(gather) => {
                    self.maintenance.handle_client_read();
                    let (target, mut responder) = (self.get_target(gather.get_request().fragment).clone(), responder);
                    tokio::spawn(async move {
                        let request = gather.get_request();
                        responder.reserve_payload(gather.get_stored_range().length as usize).await;
                        match target.read_fragment(scope, request.fragment, &[gather.get_stored_range()]).await {
                            Ok(bytes) if gather.is_verbatim() => responder.send_payload(Response::Done, bytes),
                            Ok(bytes) => responder.send_payload(Response::Done, gather.build_reply(&bytes)),
                            Err(error) => responder.send(Err(error)),
                        }
                    });
                }
                Err(error) => responder.send(Err(error)),
            },
            FragmentRequest::Delete(copies) => {
                // A target ignores the copies that it does not hold.
                self.targets.iter().for_each(|target| target.delete_copies(scope, &copies));
                responder.send(Ok(Response::Done));
            }
            FragmentRequest::FindMissing(mut fragments) => {
                fragments.retain(|&fragment| !self.get_target(fragment).contains_fragment(scope, fragment));
                responder.send(Ok(Response::Fragments(fragments)));
            }
        }
    }

    async fn store_fragment(
        &self,
        is_client: bool,
        scope: StripeScope,
        copy: CopyId,
        bytes: &[u8],
        responder: Responder,
    ) {
        let admission = check_generation_limit("a fragment", copy.generation, self.view.node.get_clock().get_time());
        if let Err(error) = admission.and_then(|()| verify_fragment(copy.fragment, bytes)) {
            return responder.send(Err(error));
        }
        self.maintenance.handle_store(scope, copy, is_client);
        let priority = if is_client { Priority::Client } else { Priority::Maintenance };
        let receipt = Response::Receipt(self.instance);
        let maintenance = self.maintenance.clone();
        let on_durable = move |result: Result<()>| {
            if let Err(Error::NoSpace(_)) = result {
                maintenance.handle_refused_store();
            }
            responder.send(result.map(|()| receipt));
        };
        self.get_target(copy.fragment).store_fragment(scope, copy, bytes, priority, on_durable).await;
    }

    fn get_target(&self, fragment: FragmentId) -> &Target {
        &self.targets[locate_target(fragment.stripe, self.targets.len())]
    }
}

/// A fetch that waits in a target's read queue, without a task and without a reservation for its payload.
struct Fetch {
    target: Target,
    runtime: Handle,
    /// Set for a client's fetch. Background work must yield while a long queue drains, although no request arrives.
    maintenance: Option<Maintenance>,
    scope: StripeScope,
    fragment: FragmentId,
    ranges: SmallVec<[Span; 2]>,
    responder: Responder,
}

impl ReadReceiver for Fetch {
    fn try_reserve_memory(&mut self, byte_count: usize) -> bool {
        self.responder.try_reserve_payload(byte_count)
    }

    fn handle_refusal(mut self, byte_count: usize) {
        self.runtime.clone().spawn(async move {
            self.responder.reserve_payload(byte_count).await;
            let result = self.target.read_fragment(self.scope, self.fragment, &self.ranges).await;
            self.handle_result(result);
        });
    }

    fn handle_result(self, result: Result<Bytes>) {
        self.maintenance.iter().for_each(Maintenance::handle_client_read);
        match result {
            Ok(bytes) => self.responder.send_payload(Response::Done, bytes),
            Err(error) => self.responder.send(Err(error)),
        }
    }
}
