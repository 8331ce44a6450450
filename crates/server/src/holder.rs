//! Serves the requests that a server gets as a holder of fragments.

use epochstore_placement::locate_target;
use epochstore_protocol::{CopyId, FragmentId, FragmentRequest, Response, Role, StripeScope};
use epochstore_storage::{Priority, Target};
use epochstore_stripe::verify_fragment;
use epochstore_transport::Responder;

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
                if is_client {
                    self.maintenance.handle_client_read();
                }
                let target = self.get_target(fragment).clone();
                tokio::spawn(async move {
                    match target.read_fragment(scope, fragment, &ranges).await {
                        Ok(bytes) => responder.send_payload(Response::Done, bytes),
                        Err(error) => responder.send(Err(error)),
                    }
                });
            }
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
        if let Err(error) = verify_fragment(copy.fragment, bytes) {
            return responder.send(Err(error));
        }
        self.maintenance.handle_store(scope, copy, is_client);
        let priority = if is_client { Priority::Client } else { Priority::Maintenance };
        let receipt = Response::Receipt(self.instance);
        let on_durable = move |result: epochstore_protocol::Result<()>| responder.send(result.map(|()| receipt));
        self.get_target(copy.fragment).store_fragment(scope, copy, bytes, priority, on_durable).await;
    }

    fn get_target(&self, fragment: FragmentId) -> &Target {
        &self.targets[locate_target(fragment.stripe, self.targets.len())]
    }
}
