//! Ends the connections of credentials that are revoked, expired or not registered, so that they hold no resources.

use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{Error, Result, Role, encode};
use foldhash::HashMap;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::Service;
use crate::credential::Identity;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Between these checks, admitted requests get their replies, and a new registration can arrive.
const FAILED_CHECK_COUNT_MAX: u8 = 2;

/// The count of consecutive failed checks of one credential. The connection that holds the lock makes them.
type FailedCheckCount = Arc<tokio::sync::Mutex<u8>>;

/// One timer runs per credential, not per connection, because all ranks of a job share a credential.
#[derive(Default)]
pub(super) struct CredentialMonitor {
    /// By encoded identity, because an issuer chooses the ids.
    counts: Mutex<HashMap<Vec<u8>, FailedCheckCount>>,
}

impl CredentialMonitor {
    /// Runs `serve` until the credential ends. One that has ended already fails with `PermissionDenied`, before `serve`
    /// is polled. A later end is an `Io` error, because some requests may have been executed.
    pub async fn run_while_valid<T>(
        &self,
        identity: Identity,
        service: &impl Service,
        serve: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if let Err(error @ Error::PermissionDenied(_)) = identity.check_validity(service) {
            return Err(error);
        }
        // The set polls it only after a wakeup, which avoids a lock that the credential's connections share.
        let wait = (identity.claims.role != Role::Server).then(|| self.wait_until_invalid(identity, service));
        let mut waits = FuturesUnordered::from_iter(wait);
        tokio::select! {
            biased;
            result = serve => result,
            Some(()) = waits.next() => Err(Error::Io(format!("credential {} has ended", identity.claims.id))),
        }
    }

    async fn wait_until_invalid(&self, identity: Identity, service: &impl Service) {
        let is_invalid = || {
            matches!(identity.check_validity(service), Err(Error::PermissionDenied(_)))
                || !service.may_be_registered(&identity.claims, identity.issuer.map(|issuer| issuer.id))
        };
        let mut failed_check_count = self.get_count(identity).lock_owned().await;
        while *failed_check_count < FAILED_CHECK_COUNT_MAX || !is_invalid() {
            sleep(CHECK_INTERVAL).await;
            *failed_check_count = if is_invalid() { *failed_check_count + 1 } else { 0 }.min(FAILED_CHECK_COUNT_MAX);
        }
        // Later connections start a new count, so that they last until their requests are refused with the cause.
        let (mut counts, key) = (self.counts.lock(), encode(&identity));
        let own_count = tokio::sync::OwnedMutexGuard::mutex(&failed_check_count);
        if counts.get(&key).is_some_and(|count| Arc::ptr_eq(count, own_count)) {
            counts.remove(&key);
        }
    }

    fn get_count(&self, identity: Identity) -> FailedCheckCount {
        let mut counts = self.counts.lock();
        if counts.len() == counts.capacity() {
            counts.retain(|_, count| Arc::strong_count(count) > 1);
        }
        counts.entry(encode(&identity)).or_default().clone()
    }
}
