//! What a server's transport needs from the code that handles its requests.

use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{Claims, CredentialId, HistoryStamp, Request, Result, get_unix_time};

use crate::link::Link;
use crate::payload_queue::PayloadQueue;
use crate::responder::Responder;
use crate::unread_payload::UnreadPayload;

/// Handles the requests that passed authentication and authorization.
pub trait Service: Send + Sync + 'static {
    /// Whether the service calls [`Responder::reserve_payload`] or [`Responder::try_reserve_payload`] before it reads
    /// the payload of a fetch. Otherwise the payload is always reserved before [`Self::handle_request`].
    const RESERVES_PAYLOADS: bool = false;

    /// Is called when a request or its announcement arrives, before its payload waits in any queue. An error answers it.
    fn admit_request(&self, _request: &Request) -> impl Future<Output = Result<()>> + Send {
        std::future::ready(Ok(()))
    }

    /// Is called once, before the first request.
    fn attach_link(&self, _link: Arc<Link>) {}

    /// Handles one request. The connection reads no further frame until this returns, which is the backpressure. Long
    /// work keeps `responder` and returns.
    fn handle_request(
        &self,
        claims: &Claims,
        request: Request,
        payload: &[u8],
        responder: Responder,
    ) -> impl Future<Output = ()> + Send;

    /// Like [`Self::handle_request`], for a large payload that its queue has admitted and that is still in the kernel.
    fn handle_unread_request(
        &self,
        claims: &Claims,
        request: Request,
        payload: &mut UnreadPayload<'_>,
        responder: Responder,
    ) -> impl Future<Output = ()> + Send {
        async move {
            let mut bytes = vec![0; payload.get_length()];
            match payload.read_into(&mut bytes) {
                Ok(()) => self.handle_request(claims, request, &bytes, responder).await,
                Err(error) => responder.send(Err(error)),
            }
        }
    }

    /// Returns the queue of the destination of a client's payload. `request` is not verified or authorized yet.
    fn get_payload_queue(&self, _request: &Request) -> Option<&PayloadQueue> {
        None
    }

    /// Returns the time since 1970 by which credentials expire, or `None` while it is unknown.
    fn get_wall_time(&self) -> Option<Duration> {
        Some(get_unix_time())
    }

    /// Returns the address under which peers reach this server, if address translation may lie between them.
    fn get_advertised_address(&self) -> Option<&str> {
        None
    }

    /// Returns whether the pool map has a reachable server at `address`. A client may open a tunnel only to such a server.
    fn is_reachable_server(&self, _address: &str) -> bool {
        false
    }

    /// Fails until [`Self::is_revoked`] knows every revocation from before this process started.
    fn check_readiness(&self) -> Result<()> {
        Ok(())
    }

    /// Returns the stamp that a client presents in its later handshakes. Fails unless the pool continues the `known` one.
    fn continue_history(&self, _known: Option<HistoryStamp>) -> Result<Option<HistoryStamp>> {
        Ok(None)
    }

    /// Returns a future that completes at the next accepted loss. Clients' connections then end, so they get a new stamp.
    fn wait_for_accepted_loss(&self) -> impl Future<Output = ()> + Send {
        std::future::pending()
    }

    /// Fails unless the pool has registered a client's credential with exactly these `claims` and this `issuer`.
    fn verify_registration(
        &self,
        _claims: &Claims,
        _issuer: Option<CredentialId>,
    ) -> impl Future<Output = Result<()>> + Send {
        std::future::ready(Ok(()))
    }

    /// Returns false if the catalog of this server lacks the credential. Unlike [`Self::verify_registration`], it sends nothing.
    fn may_be_registered(&self, _claims: &Claims, _issuer: Option<CredentialId>) -> bool {
        true
    }

    /// Fails if a later call of [`Self::is_revoked`] could miss a revocation that has been reported as complete.
    fn check_access_lease(&self) -> Result<()> {
        Ok(())
    }

    /// Returns whether `credential` was revoked. It is called for every request from a client.
    fn is_revoked(&self, credential: CredentialId) -> bool;
}
