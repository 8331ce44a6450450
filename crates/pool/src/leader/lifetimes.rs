//! Gives each command its time, and expires pins.
//!
//! A pin's lifetime passes only by the monotonic clock of a leader. At the start of a term, and whenever the pool time
//! steps, the expiry times move with it.

use std::time::Duration;

use epochstore_protocol::{PoolReply, PoolRequest, Result, get_monotonic_time, get_unix_time};
use tokio::task::unconstrained;
use tokio::time::{sleep, timeout};

use super::Leader;
use super::update_order::OrderedUpdate;
use crate::raft::{Command, LogId, LoggedAttempt, LoggedRequest, Operation, convert_raft_error};
use crate::state::ServerChange;
use crate::{PoolState, Sender};

/// The minimum time between two entries that expire pins.
pub(super) const EXPIRY_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// While any pin can expire, the leader logs its time this often, because its successor continues from the last command's.
const TIME_RECORD_INTERVAL: Duration = Duration::from_secs(10);
/// Expiry times are moved once the pool time and the monotonic clock have diverged by this much.
const CLOCK_DIVERGENCE_MAX: Duration = Duration::from_millis(250);

/// The clocks at the last `BeginBranch` of this term.
#[derive(Clone, Copy)]
pub(super) struct ClockBase {
    pool_time: Duration,
    monotonic: Duration,
}

impl ClockBase {
    fn is_continued_by(self, later: Self) -> bool {
        (later.pool_time + self.monotonic).abs_diff(self.pool_time + later.monotonic) <= CLOCK_DIVERGENCE_MAX
    }
}

impl Leader {
    pub(super) async fn commit_operation(&self, operation: Operation) -> Result<PoolReply> {
        self.commit_in_order(operation, None).await
    }

    async fn commit_in_order(&self, operation: Operation, order: Option<&OrderedUpdate>) -> Result<PoolReply> {
        let has_lasting_effect = operation.has_lasting_effect();
        let time = self.get_rebased_time().await?;
        // No other task of this runtime's only thread runs between the admission and the command's entry into Raft's queue.
        order.into_iter().try_for_each(|update| self.admit_update(update))?;
        let (log_id, reply) = unconstrained(self.commit_command(Command { time, operation })).await?;
        if has_lasting_effect {
            self.wait_for_replication(log_id).await?;
        }
        Ok(reply)
    }

    /// Commits a request that a server has received, or in its stead the `change` that the checks have made of it.
    pub(super) async fn commit_request(
        &self,
        sender: Sender,
        request: PoolRequest,
        attempt: Option<LoggedAttempt>,
        order: Option<&OrderedUpdate>,
        change: Option<ServerChange>,
    ) -> Result<PoolReply> {
        // There is no pool time before `Format`.
        let get_own_time = || if self.clock.is_started() { self.clock.get_time() } else { get_unix_time() };
        let wall_time_seconds = self.clock.estimate_wall_time().unwrap_or_else(get_own_time).as_secs();
        let request = LoggedRequest { sender, request, attempt, change, wall_time_seconds };
        self.commit_in_order(Operation::ExecuteRequest(Box::new(request)), order).await
    }

    pub(super) async fn commit_on_quorum(&self, operation: Operation) -> Result<(LogId, PoolReply)> {
        let time = self.get_rebased_time().await?;
        self.commit_command(Command { time, operation }).await
    }

    async fn commit_command(&self, command: Command) -> Result<(LogId, PoolReply)> {
        let response = self.raft.client_write(command).await.map_err(convert_raft_error)?;
        Ok((response.log_id, response.data?))
    }

    /// Returns the pool time, once the stored expiry times refer to it.
    pub(super) async fn get_rebased_time(&self) -> Result<Duration> {
        let mut base = self.clock_base.lock().await;
        let now = ClockBase { pool_time: self.clock.get_time(), monotonic: get_monotonic_time() };
        if !base.is_some_and(|base| base.is_continued_by(now)) {
            // An entry can commit although this call fails or is cancelled, so the old base ends first.
            if let Some(old) = base.take() {
                // A rebase counts lifetimes from the previous command, so this one accounts for the time since then.
                let time = old.pool_time + now.monotonic.saturating_sub(old.monotonic);
                let time = time.min(now.pool_time.max(old.pool_time));
                self.commit_command(Command { time, operation: Operation::ExpirePins }).await?;
            }
            self.commit_command(Command { time: now.pool_time, operation: Operation::BeginBranch(self.branch) })
                .await?;
            *base = Some(now);
        }
        Ok(now.pool_time)
    }

    pub(super) async fn expire_pins(&self) {
        loop {
            if let Err(error) = self.wait_for_expiry().await {
                tracing::debug!(%error, "cannot expire pins");
            }
            sleep(EXPIRY_INTERVAL_MIN).await;
        }
    }

    /// Expires the pins that are due, or else waits until one may be.
    async fn wait_for_expiry(&self) -> Result<()> {
        let now = self.get_rebased_time().await?;
        let expiry_time = self.machine.read_state(PoolState::get_next_expiry);
        let delay = expiry_time.map_or(Duration::MAX, |time| time.saturating_sub(now).min(TIME_RECORD_INTERVAL));
        if delay.is_zero() || timeout(delay, self.pin_created.notified()).await.is_err() {
            self.commit_operation(Operation::ExpirePins).await?;
        }
        Ok(())
    }
}
