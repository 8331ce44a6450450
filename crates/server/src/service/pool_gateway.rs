//! The checks of a client's pool service request that need the groups or the client's role.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochstore_pool::{Caller, PoolNode, Sender};
use epochstore_protocol::{
    Claims, ContainerId, CredentialId, Epoch, Error, GroupId, GroupReply, GroupRequest, HistoryStamp, MapVersion,
    PoolReply, PoolRequest, Result, Role, UpdateAttempt,
};
use epochstore_session::{Session, SessionOptions};
use epochstore_transport::Credential;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::update_queues::UpdateQueues;

/// Shorter than a client's timeout, so that the client learns which group does not answer.
const GROUP_TIMEOUT: Duration = Duration::from_secs(5);
/// A candidate's epoch is closed this long after its recording. The committing client has then closed it in the groups
/// that answer promptly, so that those log no further entry.
const CANDIDATE_CLOSE_DELAY: Duration = Duration::from_millis(30);
/// Upper bound of the remembered [`EpochClosure`]s. A forgotten one is repeated.
const CLOSURE_COUNT_MAX: usize = 64;

/// The round that closes a candidate's epoch in every group, which its promotion joins instead of starting one.
struct EpochClosure {
    epoch: Epoch,
    /// A later accepted loss or restore, which changes this, may have undone the round.
    stamp: HistoryStamp,
    completion: Arc<OnceCell<()>>,
}

/// Passes clients' requests to the pool service.
pub(super) struct PoolGateway {
    node: PoolNode,
    credential: Credential,
    /// Started by the first request that needs the groups.
    session: OnceLock<Session>,
    update_queues: UpdateQueues,
    closures: Mutex<VecDeque<EpochClosure>>,
}

impl PoolGateway {
    pub(super) fn new(node: PoolNode, credential: Credential) -> Self {
        Self {
            node,
            credential,
            session: OnceLock::new(),
            update_queues: UpdateQueues::default(),
            closures: Mutex::default(),
        }
    }

    pub(super) async fn execute_request(
        self: &Arc<Self>,
        claims: Claims,
        issuer: Option<CredentialId>,
        address: Option<IpAddr>,
        request: PoolRequest,
        attempt: Option<UpdateAttempt>,
    ) -> Result<PoolReply> {
        let queue = self.update_queues.select_queue(&request);
        let is_candidate = matches!(request, PoolRequest::RecordCandidate { .. });
        let execution = self.check_and_forward_request(claims, issuer, address, request, attempt);
        let reply = match queue {
            Some(queue) => queue.run_update(execution).await,
            None => execution.await,
        };
        if is_candidate && let Ok(PoolReply::Snapshot(candidate)) = &reply {
            self.start_closure(candidate.epoch);
        }
        reply
    }

    /// Closes `epoch` in the background, beside the client's own last round through the groups.
    fn start_closure(self: &Arc<Self>, epoch: Epoch) {
        let (Ok(stamp), completion) = (self.node.continue_history(None), Arc::<OnceCell<()>>::default()) else {
            return;
        };
        {
            let mut closures = self.closures.lock();
            closures.truncate(CLOSURE_COUNT_MAX - 1);
            closures.push_front(EpochClosure { epoch, stamp, completion: completion.clone() });
        }
        let gateway = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(CANDIDATE_CLOSE_DELAY).await;
            // The promotion repeats a round that has failed.
            let _ = completion.get_or_try_init(|| gateway.close_groups(epoch)).await;
        });
    }

    /// Returns once every group has closed `epoch`.
    async fn close_epoch(&self, epoch: Epoch) -> Result<()> {
        let stamp = self.node.continue_history(None)?;
        let is_match = |closure: &EpochClosure| (closure.epoch, closure.stamp) == (epoch, stamp);
        let closure = {
            let mut closures = self.closures.lock();
            closures.iter().position(is_match).and_then(|index| closures.remove(index))
        };
        let completion = closure.map(|closure| closure.completion).unwrap_or_default();
        completion.get_or_try_init(|| self.close_groups(epoch)).await.copied()
    }

    async fn close_groups(&self, epoch: Epoch) -> Result<()> {
        let groups = self.list_groups().await?;
        try_join_all(groups.map(|group| self.request_epoch(group, GroupRequest::Close(epoch)))).await.map(drop)
    }

    async fn check_and_forward_request(
        &self,
        claims: Claims,
        issuer: Option<CredentialId>,
        address: Option<IpAddr>,
        request: PoolRequest,
        attempt: Option<UpdateAttempt>,
    ) -> Result<PoolReply> {
        if let PoolRequest::RecordSnapshot { container, epoch, .. }
        | PoolRequest::RecordRunMarker { container, epoch, .. }
        | PoolRequest::CreateCandidate { container, minimum_epoch: epoch, .. }
        | PoolRequest::RecordCandidate { container, epoch, .. }
        | PoolRequest::PromoteCandidate { container, epoch, .. }
        | PoolRequest::PromotePinnedCandidate { container, epoch, .. }
        | PoolRequest::HoldCheckpointLease { container, epoch, .. }
        | PoolRequest::HoldLease { container, epoch, .. } = request
        {
            let needs_closed_epoch = !matches!(
                request,
                PoolRequest::HoldLease { .. }
                    | PoolRequest::HoldCheckpointLease { .. }
                    | PoolRequest::CreateCandidate { .. }
                    | PoolRequest::RecordCandidate { .. }
            );
            if !self.is_epoch_verified(container, epoch, needs_closed_epoch) {
                self.verify_issued_epoch(epoch).await?;
                // Failover in every group takes a log that ends below a snapshot for an old disk.
                if needs_closed_epoch {
                    self.close_epoch(epoch).await?;
                }
            }
        }
        let is_open_by_name = matches!(request, PoolRequest::OpenContainer(_));
        let is_format = matches!(request, PoolRequest::Format { .. });
        let sender = Sender { caller: Caller::new(&claims, issuer), address };
        match (self.node.execute_request_as(sender, request, attempt).await, claims.role) {
            // The first administrator credential is derived before there is a pool service to record it.
            (Ok(_), Role::Administrator) if is_format && self.is_pool_unused() => {
                let registration = PoolRequest::RegisterCredential { claims, issuer, label: String::new() };
                self.node.execute_request_as(sender, registration, None).await
            }
            (Err(Error::NotFound(_)), Role::ReadOnly(own) | Role::ReadWrite(own))
                if is_open_by_name && !self.is_deleted(own) =>
            {
                Err(claims.make_name_refusal())
            }
            // Once its own container is deleted, no name exists for a credential.
            (Ok(PoolReply::Container(record)), Role::ReadOnly(own) | Role::ReadWrite(own)) if self.is_deleted(own) => {
                Err(Error::NotFound(format!("container {:?}", record.name)))
            }
            (result, _) => result,
        }
    }

    /// `Format` also succeeds in a pool that exists, where it must not register its sender.
    fn is_pool_unused(&self) -> bool {
        let catalog = self.node.watch_catalog().borrow().clone();
        // A recovery can empty the register, but it raises `last_container`.
        catalog.credentials.is_empty()
            && catalog.revoked_credentials.is_empty()
            && catalog.last_container == ContainerId(0)
    }

    fn is_deleted(&self, container: ContainerId) -> bool {
        self.node.watch_catalog().borrow().is_deleted(container)
    }

    /// Returns whether a snapshot at `epoch` has already passed the checks that a new one needs.
    fn is_epoch_verified(&self, container: ContainerId, epoch: Epoch, needs_closed_epoch: bool) -> bool {
        let record = self.node.watch_catalog().borrow().containers.get(&container).cloned();
        let mut snapshots = record.iter().flat_map(|record| &record.snapshots);
        snapshots
            .any(|snapshot| snapshot.epoch == epoch && (!needs_closed_epoch || snapshot.get_kind().has_closed_epoch()))
    }

    /// Refuses an epoch that neither the pool's time nor any group has reached. Clients write above every snapshot that
    /// they have listed, so such an epoch would stop them.
    async fn verify_issued_epoch(&self, epoch: Epoch) -> Result<()> {
        let mut last_epoch = Epoch::from_unix_time(self.node.get_clock().get_time());
        if epoch <= last_epoch {
            return Ok(());
        }
        // A new snapshot's epoch is closed in every group, so the first answer normally suffices.
        let (mut groups, mut failure) = (self.list_groups().await?, None);
        for group_count in [1, usize::MAX] {
            let requests =
                groups.by_ref().take(group_count).map(|group| self.request_epoch(group, GroupRequest::GetLastEpoch));
            let mut replies: FuturesUnordered<_> = requests.collect();
            while let Some(reply) = replies.next().await {
                match reply {
                    Ok(group_epoch) if epoch <= group_epoch => return Ok(()),
                    Ok(group_epoch) => last_epoch = last_epoch.max(group_epoch),
                    Err(error) => failure = Some(error),
                }
            }
        }
        Err(failure.unwrap_or(Error::EpochInFuture { epoch, last_epoch }))
    }

    async fn list_groups(&self) -> Result<std::vec::IntoIter<GroupId>> {
        let group_count = self.node.wait_for_map(MapVersion(1)).await?.parameters.group_count;
        Ok(Vec::from_iter((0..group_count).map(GroupId)).into_iter())
    }

    async fn request_epoch(&self, group: GroupId, request: GroupRequest) -> Result<Epoch> {
        let options = SessionOptions { timeout: GROUP_TIMEOUT, ..SessionOptions::default() };
        let session = self.session.get_or_init(|| {
            Session::for_server(self.credential.clone(), options, self.node.watch_map(), self.node.get_clock().clone())
        });
        match session.call_group(group, request).await? {
            GroupReply::Epoch(epoch) => Ok(epoch),
            _ => Err(Error::Malformed(format!("group {group} did not answer with an epoch"))),
        }
    }
}
