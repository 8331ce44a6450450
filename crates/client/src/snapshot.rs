//! Snapshots: named, pinned epochs of a container.

use std::convert::Infallible;
use std::time::Duration;

use epochstore_protocol::timeouts::PIN_RENEWAL_INTERVAL;
use epochstore_protocol::{
    CheckpointChange, CheckpointId, Epoch, GroupRequest, LeaseKey, LeasePurpose, PoolReply, PoolRequest, RequestToken,
    RunMarker, Snapshot, draw_random_id,
};
use futures::TryFutureExt;
use futures::future::try_join;

use crate::pool::ContainerKey;
use crate::support::{fetch_current_epoch, reject_reply, validate_name};
use crate::{Container, Error, Result};

/// Upper bound of the provisional pins that one snapshot takes. A timeout would count the pauses that expire them.
const SNAPSHOT_ATTEMPT_COUNT_MAX: usize = 8;

impl Container {
    /// Creates a snapshot that contains every write acknowledged before the call. It waits for no other client.
    pub async fn create_snapshot(&self, name: &str) -> Result<Snapshot> {
        self.take_snapshot(name, None).await
    }

    /// Creates a snapshot that is deleted `lifetime` after its creation or last renewal. A read-only credential
    /// suffices, so an analysis job can protect the epoch that it reads.
    pub async fn create_expiring_snapshot(&self, name: &str, lifetime: Duration) -> Result<Snapshot> {
        self.take_snapshot(name, Some(lifetime)).await
    }

    /// Creates a second snapshot at the epoch of an existing one, which keeps that epoch readable after the first is
    /// deleted. With a `lifetime` the new snapshot expires.
    pub async fn copy_snapshot(&self, source: &Snapshot, name: &str, lifetime: Option<Duration>) -> Result<Snapshot> {
        validate_name("snapshot", name)?;
        let (token, container, epoch) = (draw_random_id()?, self.get_id(), source.epoch);
        self.request_snapshot(PoolRequest::RecordSnapshot { token, container, name: name.into(), epoch, lifetime })
            .await
    }

    /// Creates the snapshot that a commit of checkpoint `id` verifies, at or above the highest epoch that this client has
    /// seen. The caller must then commit in every group. That closes the epoch, and is not part of the snapshot.
    pub async fn create_candidate(&self, id: CheckpointId) -> Result<Snapshot> {
        let (session, container) = (self.get_session(), self.get_id());
        let build_request = |token, epoch| PoolRequest::RecordCandidate { token, container, id, epoch };
        let candidate = match self.request_snapshot(build_request(draw_random_id()?, session.get_seen_epoch())).await {
            // The horizon is no substitute: it can be a time at which the whole pool was stopped, which groups refuse.
            Err(Error::EpochReclaimed { .. }) => Box::pin(self.record_closed_epoch(build_request)).await?,
            result => result?,
        };
        session.observe_epoch(candidate.epoch);
        Ok(candidate)
    }

    /// Replaces `candidate` with the complete checkpoint `id`. Fails with [`Error::NotFound`] if it has been deleted.
    pub async fn promote_candidate(&self, candidate: &Snapshot, id: CheckpointId) -> Result<Snapshot> {
        let (token, container, epoch) = (draw_random_id()?, self.get_id(), candidate.epoch);
        self.request_snapshot(PoolRequest::PromoteCandidate { token, container, id, epoch }).await
    }

    /// Like [`Self::promote_candidate`], and pins the checkpoint if this call completes it.
    pub async fn promote_pinned_candidate(&self, candidate: &Snapshot, id: CheckpointId) -> Result<Snapshot> {
        let (token, container, epoch) = (draw_random_id()?, self.get_id(), candidate.epoch);
        self.request_snapshot(PoolRequest::PromotePinnedCandidate { token, container, id, epoch }).await
    }

    /// Cancels the deletions by retention that were decided before `epoch`, an epoch of the run's settings.
    pub async fn raise_retention_fence(&self, epoch: Epoch) -> Result<()> {
        self.get_pool().update_service(PoolRequest::RaiseRetentionFence(self.get_id(), epoch)).await
    }

    /// Marks checkpoint `id` as complete or pinned, at the epoch of `source`. A repetition succeeds.
    pub async fn record_checkpoint(&self, source: &Snapshot, marker: RunMarker, id: CheckpointId) -> Result<Snapshot> {
        let (token, container, epoch) = (draw_random_id()?, self.get_id(), source.epoch);
        self.request_snapshot(PoolRequest::RecordRunMarker { token, container, marker, id, epoch, lifetime: None })
            .await
    }

    /// Pins, unpins or deletes the complete checkpoint `id`, atomically with the check of its pin and readers.
    pub async fn change_checkpoint(&self, id: CheckpointId, change: CheckpointChange) -> Result<()> {
        let (token, container) = (draw_random_id()?, self.get_id());
        self.get_pool().update_service(PoolRequest::ChangeCheckpoint { token, container, id, change }).await
    }

    /// Keeps `epoch` readable for `lifetime`, under a new lease or the one that `key` already holds. A read-only
    /// credential suffices, and without `key` it can neither renew nor release the lease.
    pub async fn hold_lease(&self, key: LeaseKey, epoch: Epoch, lifetime: Duration) -> Result<Snapshot> {
        self.request_snapshot(PoolRequest::HoldLease { container: self.get_id(), key, epoch, lifetime }).await
    }

    /// Like [`Self::hold_lease`], for the checkpoint at `epoch`.
    pub async fn hold_checkpoint_lease(
        &self,
        key: LeaseKey,
        epoch: Epoch,
        lifetime: Duration,
        purpose: LeasePurpose,
    ) -> Result<Snapshot> {
        let container = self.get_id();
        self.request_snapshot(PoolRequest::HoldCheckpointLease { container, key, epoch, lifetime, purpose }).await
    }

    /// Ends the lease of `key`, if it exists.
    pub async fn release_lease(&self, key: LeaseKey) -> Result<()> {
        self.get_pool().update_service(PoolRequest::ReleaseLease { container: self.get_id(), key }).await
    }

    /// Sets the remaining lifetime of an expiring snapshot.
    pub async fn renew_snapshot(&self, name: &str, lifetime: Duration) -> Result<Snapshot> {
        self.request_snapshot(PoolRequest::RenewSnapshot { container: self.get_id(), name: name.into(), lifetime })
            .await
    }

    /// Lists the snapshots in creation order.
    pub async fn list_snapshots(&self) -> Result<Vec<Snapshot>> {
        let record = self.get_pool().fetch_container_record(ContainerKey::Id(self.get_id())).await?;
        // Reads at these epochs need no check that a server issued them.
        record.snapshots.iter().for_each(|snapshot| self.get_session().observe_epoch(snapshot.epoch));
        Ok(record.snapshots.iter().map(|snapshot| Snapshot::clone(snapshot)).collect())
    }

    /// Finds a snapshot by name. Fails with [`Error::NotFound`] if there is none.
    pub async fn get_snapshot(&self, name: &str) -> Result<Snapshot> {
        let snapshot = self.list_snapshots().await?.into_iter().find(|snapshot| snapshot.name == name);
        snapshot.ok_or_else(|| Error::NotFound(format!("snapshot {name:?} in container {:?}", self.get_name())))
    }

    /// Deletes a snapshot. Aggregation then frees the versions that only it needed. A read-only credential
    /// can delete only the snapshots that it created.
    pub async fn delete_snapshot(&self, name: &str) -> Result<()> {
        self.request_deletion(name, false).await
    }

    /// Deletes a snapshot only if it is an expiring one.
    pub async fn delete_expiring_snapshot(&self, name: &str) -> Result<()> {
        self.request_deletion(name, true).await
    }

    async fn take_snapshot(&self, name: &str, lifetime: Option<Duration>) -> Result<Snapshot> {
        validate_name("snapshot", name)?;
        let container = self.get_id();
        self.record_closed_epoch(|token, epoch| PoolRequest::RecordSnapshot {
            token,
            container,
            name: name.into(),
            epoch,
            lifetime,
        })
        .await
    }

    /// Closes a new epoch under a provisional pin, and records it with the request for that pin's token.
    async fn record_closed_epoch(
        &self,
        build_request: impl Fn(RequestToken, Epoch) -> PoolRequest,
    ) -> Result<Snapshot> {
        let (mut attempt_count, mut minimum) = (0, Epoch::ZERO);
        loop {
            attempt_count += 1;
            let token = draw_random_id()?;
            let attempt =
                self.close_epoch(token, minimum).and_then(|epoch| self.request_snapshot(build_request(token, epoch)));
            let result = tokio::select! {
                biased;
                result = attempt => result,
                never = self.renew_pin(token) => match never {},
            };
            match result {
                // The provisional pin expired while this process was paused, or the groups were stopped at the epoch.
                // If they restarted with a clock that was ahead, later readings of the clock are refused too.
                Err(Error::EpochReclaimed { horizon, .. }) if attempt_count < SNAPSHOT_ATTEMPT_COUNT_MAX => {
                    minimum = minimum.max(horizon);
                }
                result => return result,
            }
        }
    }

    async fn freeze_horizon(&self, token: RequestToken) -> Result<Epoch> {
        match self.get_session().call_pool(PoolRequest::BeginSnapshot { token, container: self.get_id() }).await? {
            PoolReply::Horizon(horizon) => Ok(horizon),
            other => Err(reject_reply(other)),
        }
    }

    /// Shows the pool service that this process runs. If a renewal fails, the attempt may have to be repeated.
    async fn renew_pin(&self, token: RequestToken) -> Infallible {
        loop {
            tokio::time::sleep(PIN_RENEWAL_INTERVAL).await;
            let _ = self.freeze_horizon(token).await;
        }
    }

    /// Takes the provisional pin `token`. Returns an epoch that it protects, is closed, and covers every acknowledged write.
    async fn close_epoch(&self, token: RequestToken, minimum: Epoch) -> Result<Epoch> {
        let (pool, session) = (self.get_pool(), self.get_session());
        // The clock is normally above the horizon and every group's last epoch, so that one round both learns and closes
        // the maximum. The order of the two steps is irrelevant: the epoch is chosen after both, while the pin holds.
        let proposal = fetch_current_epoch(session).await?.max(minimum);
        let groups = pool.list_groups();
        let close_groups = pool.find_highest_epoch(&groups, GroupRequest::Close(proposal));
        let (horizon, last_epoch) = try_join(self.freeze_horizon(token), close_groups).await?;
        let epoch = proposal.max(horizon).max(last_epoch);
        if epoch > proposal {
            pool.find_highest_epoch(&groups, GroupRequest::Close(epoch)).await?;
        }
        Ok(epoch)
    }

    async fn request_snapshot(&self, request: PoolRequest) -> Result<Snapshot> {
        match self.get_session().call_pool(request).await? {
            PoolReply::Snapshot(snapshot) => Ok(snapshot),
            other => Err(reject_reply(other)),
        }
    }

    async fn request_deletion(&self, name: &str, is_expiring_only: bool) -> Result<()> {
        let (token, container) = (draw_random_id()?, self.get_id());
        let request = PoolRequest::DeleteSnapshot { token, container, name: name.into(), is_expiring_only };
        self.get_pool().update_service(request).await
    }
}
