//! Changes to a pool's servers, quotas and credentials. All need an administrator credential.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use epochstore_placement::{Placement, choose_group_count};
use epochstore_protocol::timeouts::REVOCATION_TIMEOUT;
use epochstore_protocol::{
    Compression, ContainerId, CredentialId, CredentialListing, CredentialRecord, NewServer, PoolReply, PoolRequest,
    Request, Response, Role, SERVER_COUNT_MAX, SERVER_COUNT_MIN, ServerId, ServerState, Weight,
};
use epochstore_transport::{Connector, Credential, Payload, PoolFile, ReplyFuture};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use crate::support::{RetryTimer, add_context, reject_reply, run_requests};
use crate::{Error, Pool, Result};

/// How long a new quota waits for a server that the map lists as reachable.
const DISTRIBUTION_TIMEOUT: Duration = Duration::from_secs(10);
const CONFIRMATION_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A recovery probes the first addresses of the pool file this far apart, and then all others.
const CONTACT_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const DELAYED_CONTACT_COUNT: u32 = 10;
/// Stays below the usual limit of open files.
const CONTACT_PROBE_COUNT_MAX: usize = 512;
const MAP_POLL_INTERVAL: Duration = Duration::from_secs(1);

fn store_catalog(connector: &Connector, address: &str) -> ReplyFuture {
    connector.send_request(address, &Request::Pool(PoolRequest::StoreCatalog), Payload::new())
}

impl Pool {
    /// Creates a pool on running servers that belong to none yet. Without `group_count`, it follows from the server
    /// count. Servers that are still starting are retried until `timeout`.
    pub async fn format(
        credential: Credential,
        servers: Vec<NewServer>,
        group_count: Option<u16>,
        timeout: Duration,
    ) -> Result<()> {
        if !(SERVER_COUNT_MIN..=SERVER_COUNT_MAX).contains(&servers.len()) {
            return Err(Error::InvalidArgument(format!(
                "a pool needs {SERVER_COUNT_MIN} to {SERVER_COUNT_MAX} servers, got {}",
                servers.len()
            )));
        }
        let address = servers[0].address.clone();
        let group_count = group_count.unwrap_or_else(|| choose_group_count(servers.len()));
        let request = Request::Pool(PoolRequest::Format { servers, group_count });
        let connector = Connector::for_any_server(credential);
        let mut timer = RetryTimer::new(timeout);
        let mut cause = "it does not answer; check that it runs, and that no firewall drops TCP to its port".to_owned();
        let attempts = async {
            loop {
                match connector.send_request(&address, &request, Payload::new()).await.map_err(Error::from) {
                    Err(Error::Unavailable(reason)) if timer.wait_for_retry().await => cause = reason,
                    result => return result.map(drop),
                }
            }
        };
        let result = tokio::time::timeout(timeout, attempts).await;
        result.unwrap_or_else(|_| {
            Err(Error::OutcomeUnknown(format!(
                "server {address} did not format the pool within timeout={timeout:?}: {cause}"
            )))
        })
    }

    /// Restarts a pool service that has lost a majority of its voters, from the longest surviving log. `pool_file` needs
    /// the server key, and every server that `lost_servers` does not name must answer. `docs/operations/operations.md` has the risks.
    pub async fn recover_service(pool_file: &PoolFile, lost_servers: Vec<String>) -> Result<()> {
        Self::request_recovery(pool_file, lost_servers, false, Vec::new()).await.map(drop)
    }

    /// Like [`Self::recover_service`], but the pool service and the groups continue with the state that the running servers
    /// have, even if that lacks acknowledged changes.
    pub async fn recover_with_loss(pool_file: &PoolFile, lost_servers: Vec<String>) -> Result<()> {
        Self::request_recovery(pool_file, lost_servers, true, Vec::new()).await.map(drop)
    }

    /// Runs either kind of recovery. Unless most servers have kept running, a revocation may be lost, so it unregisters all
    /// credentials but `retained_credentials`, and returns them.
    pub async fn request_recovery(
        pool_file: &PoolFile,
        lost_servers: Vec<String>,
        is_loss_accepted: bool,
        retained_credentials: Vec<CredentialId>,
    ) -> Result<Vec<CredentialRecord>> {
        let contacts = Vec::from_iter(pool_file.servers.iter().filter(|address| !lost_servers.contains(address)));
        let request = Request::Pool(PoolRequest::Recover { lost_servers, is_loss_accepted, retained_credentials });
        let connector = Connector::for_any_server(pool_file.credential.clone());
        let mut cause = "all are declared lost".to_owned();
        // Each silent address takes 20 s. So harmless requests search in parallel, and only one recovery runs at a time.
        let probe_contact = async |(index, address): (u32, _)| {
            tokio::time::sleep(CONTACT_PROBE_INTERVAL * index.min(DELAYED_CONTACT_COUNT)).await;
            (address, connector.send_request(address, &Request::GetStatus, Payload::new()).await)
        };
        let probes = Vec::from_iter((0..).zip(contacts.into_iter().map(String::as_str)).map(probe_contact));
        let mut probes = futures::stream::iter(probes).buffer_unordered(CONTACT_PROBE_COUNT_MAX);
        while let Some((address, probe)) = probes.next().await {
            let result = match probe {
                Err(epochstore_protocol::Error::Disconnected { .. }) => probe,
                _ => {
                    // The server refuses a late recovery by the age of its connection.
                    connector.close_connection(address);
                    connector.send_request(address, &request, Payload::new()).await
                }
            };
            match result.map_err(Error::from) {
                Err(error @ Error::Unavailable(_)) => cause = error.to_string(),
                result => {
                    return match result?.response {
                        Response::Pool(PoolReply::Credentials(listing)) => Ok(listing.records),
                        other => Err(reject_reply(other)),
                    };
                }
            }
        }
        Err(Error::Unavailable(format!("no server in the pool file can coordinate the recovery: {cause}")))
    }

    /// Adds servers. Each takes its share of the data once it has started.
    pub async fn extend(&self, servers: Vec<NewServer>) -> Result<()> {
        self.update_service(PoolRequest::Extend(servers)).await
    }

    /// Starts moving all data off `servers`, which keep serving it meanwhile. Fails if it does not fit on the others.
    pub async fn drain_servers(&self, servers: Vec<ServerId>) -> Result<()> {
        self.check_removal(&servers, ServerState::Draining).await?;
        self.update_service(PoolRequest::Drain(servers)).await
    }

    /// Removes `servers` from the pool at once. Their data is rebuilt from redundancy. Fails if that of the servers
    /// that are up does not fit on the others.
    pub async fn exclude_servers(&self, servers: Vec<ServerId>) -> Result<()> {
        self.check_removal(&servers, ServerState::Excluded).await?;
        self.update_service(PoolRequest::Exclude(servers)).await
    }

    /// Returns drained or excluded servers to the pool.
    pub async fn reintegrate_servers(&self, servers: Vec<ServerId>) -> Result<()> {
        self.update_service(PoolRequest::Reintegrate(servers)).await
    }

    /// Gives `servers` a weight, and starts moving data until every server has its share. Fails if a share does not fit.
    pub async fn set_weight(&self, servers: Vec<ServerId>, weight: Weight) -> Result<()> {
        self.check_capacity(true, |map| Ok(map.set_weight(&servers, weight)?)).await?;
        self.update_service(PoolRequest::SetWeight(servers, weight)).await
    }

    /// The data of a server that is not up moves with or without its removal.
    async fn check_removal(&self, servers: &[ServerId], state: ServerState) -> Result<()> {
        self.check_capacity(false, |map| {
            let entries = (0..).map(ServerId).zip(&mut map.servers);
            let removed = entries.filter(|(server, entry)| servers.contains(server) && entry.state.is_up());
            removed.for_each(|(_, entry)| entry.state = state);
            Ok(())
        })
        .await
    }

    /// Bounds the bytes of a container's fragments, parity included, or with `None` removes its quota. Stored data stays.
    pub async fn set_quota(&self, container_name: &str, limit_bytes: Option<u64>) -> Result<()> {
        let container = self.open_container(container_name).await?.get_id();
        self.update_service(PoolRequest::SetQuota { container, limit_bytes }).await?;
        self.distribute_catalog().await
    }

    /// Changes the compression of a container's checkpoints, for handles that are opened afterwards. Stored data stays.
    pub async fn set_compression(&self, container_name: &str, compression: Compression) -> Result<()> {
        let container = self.open_container(container_name).await?.get_id();
        self.update_service(PoolRequest::SetCompression { container, compression }).await?;
        self.distribute_catalog().await
    }

    /// Returns the limit in bytes of each container that has a quota.
    pub async fn list_quotas(&self) -> Result<BTreeMap<ContainerId, u64>> {
        let quotas = self.fetch_service_status().await?.quotas;
        Ok(quotas.iter().map(|(&container, quota)| (container, quota.limit_bytes)).collect())
    }

    /// Derives a credential from this connection's, and registers it with `label`.
    pub async fn create_credential(
        &self,
        role: Role,
        expiry_unix_seconds: Option<u64>,
        label: &str,
    ) -> Result<Credential> {
        let credential = self.get_session().get_credential().derive(role, expiry_unix_seconds)?;
        self.register_credential(&credential, label).await.map(|()| credential)
    }

    /// Makes the servers accept `credential`. That of an administrator needs a connection with the server key.
    pub async fn register_credential(&self, credential: &Credential, label: &str) -> Result<()> {
        let (claims, issuer) = (credential.claims, credential.get_issuer());
        self.update_service(PoolRequest::RegisterCredential { claims, issuer, label: label.into() }).await
    }

    /// Lists the registered and the revoked credentials.
    pub async fn list_credentials(&self) -> Result<CredentialListing> {
        match self.get_session().call_pool(PoolRequest::ListCredentials).await? {
            PoolReply::Credentials(listing) => Ok(listing),
            other => Err(reject_reply(other)),
        }
    }

    /// Returns once no server serves a credential. That takes 21 s if any server of the pool does not answer, and fails
    /// with `OutcomeUnknown` if most do not.
    pub async fn revoke_credential(&self, credential: CredentialId) -> Result<()> {
        self.revoke_credential_without(credential, &[]).await
    }

    /// Like [`Self::revoke_credential`], but `stopped_servers` need not answer. The caller guarantees that they do not run.
    pub async fn revoke_credential_without(
        &self,
        credential: CredentialId,
        stopped_servers: &[ServerId],
    ) -> Result<()> {
        let (map, poll_sets) = match self.get_session().call_pool(PoolRequest::RevokeCredential(credential)).await? {
            PoolReply::PollSets(map, poll_sets) => (map, poll_sets),
            other => return Err(reject_reply(other)),
        };
        let is_own_credential = credential == self.get_session().get_credential().claims.id;
        let proves_revocation = |error: &Error| is_own_credential && matches!(error, Error::PermissionDenied(_));
        let connector = &Connector::new(self.get_session().get_credential().clone());
        // A server that is down or excluded can still run and hold data. One that starts later gets the revocation first.
        let servers =
            map.iter_servers().filter(|(server, entry)| entry.has_started() && !stopped_servers.contains(server));
        let servers = Vec::from_iter(servers);
        let mut pending_servers = BTreeSet::from_iter(servers.iter().map(|(server, _)| *server));
        let mut confirmations = FuturesUnordered::from_iter(servers.into_iter().map(|(server, entry)| async move {
            while store_catalog(connector, &entry.address).await.is_err_and(|error| !proves_revocation(&error.into())) {
                tokio::time::sleep(CONFIRMATION_RETRY_DELAY).await;
            }
            server
        }));
        // A majority without the revocation would renew its own access leases.
        while let Some(set) = poll_sets.iter().find(|set| set.has_majority(|server| pending_servers.contains(&server)))
        {
            let Ok(Some(server)) = tokio::time::timeout(REVOCATION_TIMEOUT, confirmations.next()).await else {
                let silent_servers = Vec::from_iter(set.0.intersection(&pending_servers).map(|server| server.0));
                return Err(Error::OutcomeUnknown(format!(
                    "the revocation is recorded, but servers that are cut off may still accept credential {credential}: \
                     {} of {} servers have not confirmed it; repeat the revocation once servers {silent_servers:?} \
                     answer, or name those that do not run with `credential revoke --stopped`",
                    silent_servers.len(),
                    set.0.len()
                )));
            };
            pending_servers.remove(&server);
        }
        // After this timeout, a server without the revocation has no access lease.
        let _ = tokio::time::timeout(REVOCATION_TIMEOUT, confirmations.count()).await;
        Ok(())
    }

    /// The map of an idle connection lacks the servers that have joined since.
    pub(crate) async fn fetch_current_placement(&self) -> Result<Arc<Placement>> {
        let map_version = self.fetch_service_status().await?.map_version;
        Ok(self.get_session().wait_for_map(map_version).await?)
    }

    /// Returns when every reachable server has stored the current catalog.
    async fn distribute_catalog(&self) -> Result<()> {
        let placement = self.fetch_current_placement().await.map_err(|error| {
            Error::OutcomeUnknown(format!("the change is recorded, but servers may lack it: {error}"))
        })?;
        // A server that cannot answer is failing, and gets the catalog before it rejoins.
        let connector = Connector::new(self.get_session().get_credential().clone());
        let reachable = placement.get_map().servers.iter().filter(|entry| entry.is_reachable());
        let replies = Vec::from_iter(reachable.map(|entry| store_catalog(&connector, &entry.address)));
        let _ = tokio::time::timeout(DISTRIBUTION_TIMEOUT, join_all(replies)).await;
        Ok(())
    }

    /// Makes every reachable server verify all that it stores, and returns when all have finished. There is no
    /// timeout, because the duration depends on the amount of data. Damage appears in [`Pool::get_status`].
    pub async fn scrub(&self) -> Result<()> {
        self.call_all_servers(&Request::Scrub, "scrub").await
    }

    /// Sends a long-running request to every reachable server, and waits for all answers or for the failure of one.
    pub(crate) async fn call_all_servers(&self, request: &Request, operation: &str) -> Result<()> {
        let placement = self.get_session().refresh_map().await?;
        // Separate connections, because the session treats a long silence as a failure of the server.
        let connector = Connector::new(self.get_session().get_credential().clone());
        let reachable = placement.get_map().iter_servers().filter(|(_, entry)| entry.is_reachable());
        let servers = Vec::from_iter(reachable);
        let wait_for_failure = async {
            loop {
                tokio::time::sleep(MAP_POLL_INTERVAL).await;
                let current = self.get_session().refresh_map().await?;
                let is_reachable =
                    |server| current.get_map().get_server(server).is_some_and(|entry| entry.is_reachable());
                if let Some((server, _)) = servers.iter().find(|(server, _)| !is_reachable(*server)) {
                    return Err(Error::Unavailable(format!(
                        "server {server} was marked down or excluded during the {operation}"
                    )));
                }
            }
        };
        let requests =
            servers.iter().map(|(server, entry)| {
                let reply = connector.send_request(&entry.address, request, Payload::new());
                async move {
                    reply.await.map_err(|error| add_context(error.into(), &format!("{operation} of server {server}")))
                }
            });
        tokio::select! {
            result = run_requests(requests.collect()) => result.map(drop),
            result = wait_for_failure => result,
        }
    }
}
