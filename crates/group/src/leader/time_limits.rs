//! Keeps a group's epochs and generations within a fixed distance of the pool time.
//!
//! Requests that would exceed the limits are refused. The limits are measured from the pool time, which no request
//! moves, so repeated requests cannot ratchet them. Stored state beyond them therefore proves that the pool time was
//! once higher, and raises it.

use std::time::Duration;

use epochstore_protocol::{
    CommitId, Epoch, Error, Generation, Result, check_generation_limit, compute_epoch_limit, compute_generation_limit,
};

use super::Leader;
use crate::context::Context;

/// Upper bound of the difference between two servers' values of the pool time, plus the ticks of the commits that are
/// admitted but not yet applied.
const LIMIT_MARGIN: Duration = Duration::from_secs(3600);
/// An epoch up to this far beyond the limit is delayed instead of refused. After a suspension of the whole pool, a
/// server's pool time lags by the suspension's length until its next round of clock samples.
const POOL_TIME_LAG_MAX: Duration = Duration::from_secs(30 * 24 * 3600);
/// A new leader waits for the pool time if its last epoch exceeds the limit by up to this much.
const LIMIT_WAIT_MAX: Duration = Duration::from_secs(1);

impl Leader {
    /// Refuses an epoch that no server can have issued. One that another group has issued at its own limit is delayed.
    pub(super) fn check_issued_epoch(&self, epoch: Epoch, context: &Context) -> Result<()> {
        let (last_epoch, limit) = (self.replica.state.last_epoch, compute_epoch_limit(context.get_pool_time()));
        if epoch <= limit.max(last_epoch) {
            Ok(())
        } else if epoch <= compute_epoch_limit(context.get_pool_time() + POOL_TIME_LAG_MAX) {
            Err(self.build_limit_error(epoch, limit))
        } else {
            Err(Error::EpochInFuture { epoch, last_epoch })
        }
    }

    /// Each write takes one tick, so commits of many writes can use epochs faster than time passes. At the limit, they
    /// wait for it to advance.
    pub(super) fn check_commit_limits(&self, id: CommitId, generation: Generation, context: &Context) -> Result<()> {
        check_generation_limit(format_args!("commit {id}"), generation, context.get_pool_time())?;
        let (last_epoch, limit) = (self.replica.state.last_epoch, compute_epoch_limit(context.get_pool_time()));
        if last_epoch > limit { Err(self.build_limit_error(last_epoch, limit)) } else { Ok(()) }
    }

    fn build_limit_error(&self, epoch: Epoch, limit: Epoch) -> Error {
        let reason = format!("epoch={epoch} is above its current epoch limit of {limit}");
        Error::GroupNotReady { group: self.group, reason }
    }

    /// Raises the pool time until the limit admits the adopted state, which a start with slightly earlier clocks exceeds.
    /// Only a new leader calls it, so no sequence of requests can repeat it.
    pub(super) fn raise_limit_to_last_epoch(&self, context: &mut Context) {
        let now = context.get_pool_time();
        let excess =
            self.replica.state.last_epoch.to_unix_time().saturating_sub(compute_epoch_limit(now).to_unix_time());
        if excess > LIMIT_WAIT_MAX {
            context.raise_pool_time(now + excess);
        }
    }

    /// Raises the pool time to stored state that is beyond the limits: state written before all clocks were set back,
    /// or by a release that trusted a wrong clock.
    pub(super) fn raise_time_to_stored_state(&self, context: &mut Context) {
        let (state, now) = (&self.replica.state, context.get_pool_time());
        let is_epoch_beyond_limit = state.last_epoch > compute_epoch_limit(now + LIMIT_MARGIN);
        let epoch_time = is_epoch_beyond_limit.then(|| state.last_epoch.to_unix_time());
        // A client's generation counts only as far as the epochs confirm it: earlier releases accepted a year's lead.
        let generation_time = state.outcomes.iter_generations().max().map(Generation::to_unix_time);
        let generation_time = generation_time.map(|time| time.min(state.last_epoch.to_unix_time()));
        let generation_time =
            generation_time.filter(|time| *time > compute_generation_limit(now + LIMIT_MARGIN).to_unix_time());
        // A fence is the generation after one that was current.
        let fence_time =
            state.outcomes.get_fence().to_unix_time().checked_sub(Duration::from_secs(1)).filter(|time| *time > now);
        if let Some(time) = epoch_time.max(generation_time).max(fence_time) {
            context.raise_pool_time(time);
        }
    }
}
