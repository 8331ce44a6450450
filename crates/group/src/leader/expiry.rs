//! When the expiry fence advances, and which stored copies are garbage.
//!
//! The fence passes a generation one expiry window, by this leader's monotonic clock, after the leader saw it in use.
//! It never passes the pool time of that moment, so an id from the future expires nobody else's.
//! With nothing to expire, it stands still and no timer runs.

use std::collections::VecDeque;
use std::time::Duration;

use epochstore_protocol::{ContainerId, CopyId, Error, Generation, GroupReply, Result, ServerId};

use super::{Leader, Waiter};
use crate::context::Context;
use crate::entry::{Entry, LogPosition};
use crate::timer::{find_earliest, take_if_due};

/// The fence advances at most this many times per expiry window.
const ADVANCE_COUNT_PER_WINDOW: u32 = 4;
/// An early advance stays this many generations, which are seconds, behind the pool time.
const EARLY_FENCE_LAG: u32 = 2;

#[derive(Default)]
pub(super) struct ExpirySchedule {
    advances: VecDeque<Advance>,
    /// When the pool time reaches a generation in the deduplication table that is ahead of it.
    resume_time: Option<Duration>,
}

/// A future `Expire` entry, which covers the activity of one interval.
struct Advance {
    deadline: Duration,
    fence: Generation,
    position: LogPosition,
}

impl ExpirySchedule {
    pub fn get_deadline(&self) -> Option<Duration> {
        find_earliest([self.advances.front().map(|advance| advance.deadline), self.resume_time])
    }
}

impl Leader {
    /// Notes that `generation` is in use at the current log position.
    pub(super) fn schedule_expiry(&mut self, generation: Generation, context: &Context) {
        let fence = Generation(generation.min(context.get_clock().to_generation()).0.saturating_add(1));
        let (position, window) = (self.replica.state.position, context.options.expiry_window);
        let earliest_deadline = context.now.monotonic + window;
        match self.expiry.advances.back_mut().filter(|advance| advance.deadline >= earliest_deadline) {
            Some(advance) => (advance.fence, advance.position) = (advance.fence.max(fence), position),
            None => {
                let deadline = earliest_deadline + window / ADVANCE_COUNT_PER_WINDOW;
                self.expiry.advances.push_back(Advance { deadline, fence, position });
            }
        }
    }

    /// Moves the fence of copies past `generation` without waiting for the window. Any fence is safe: the window only spares slow
    /// clients a retry. Commit ids stay valid, so a repeated commit still gets its answer.
    pub(super) fn expire_early(&mut self, generation: Generation, context: &mut Context) {
        let fence_max = context.get_clock().to_generation().0.saturating_sub(EARLY_FENCE_LAG);
        let fence = Generation(generation.0.saturating_add(1).min(fence_max));
        if fence > self.replica.state.outcomes.get_fence() {
            context.count_rare_event("expiry fence moved early");
            self.append_entry(Entry::ExpireCopies(fence), Waiter::Nothing, context);
        }
    }

    /// Schedules the expiry of results that no scheduled advance covers: an earlier leader's, or those from the future.
    pub(super) fn resume_expiry(&mut self, context: &mut Context) {
        self.raise_time_to_stored_state(context);
        let current = context.get_clock().to_generation();
        let outcomes = &self.replica.state.outcomes;
        let highest_past = outcomes.iter_generations().filter(|generation| *generation <= current).max();
        let lowest_future = outcomes.iter_generations().filter(|generation| *generation > current).min();
        self.expiry.resume_time = lowest_future
            .map(|generation| context.now.monotonic + Duration::from_secs(u64::from(generation.0 - current.0)));
        if let Some(generation) = highest_past.filter(|_| self.expiry.advances.is_empty()) {
            self.schedule_expiry(generation, context);
        }
    }

    pub(super) fn check_expiry(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        while let Some(advance) = self.expiry.advances.pop_front_if(|advance| advance.deadline <= now) {
            self.append_entry(
                Entry::Expire { fence: advance.fence, position: advance.position },
                Waiter::Expiry,
                context,
            );
        }
        if take_if_due(&mut self.expiry.resume_time, now) {
            self.resume_expiry(context);
        }
    }

    /// Classifies the copies of `holder`.
    ///
    /// A fragment that moves back to a holder gets a generation above the fence, which protects it from the verdict on
    /// its earlier copy. But a holder that restarts with an old disk has only the earlier copy again. So a verdict needs
    /// a state that has every relocation to the holder's earlier processes: the change of members that followed its
    /// restart is applied, and no successor has taken over.
    pub(super) fn handle_find_garbage(
        &mut self,
        token: u64,
        container: ContainerId,
        holder: ServerId,
        mut copies: Vec<CopyId>,
        context: &mut Context,
    ) -> Result<()> {
        if self.check_container(container, context).is_err() {
            context.send_reply(token, Ok(GroupReply::Garbage { garbage: copies, undecided: Vec::new() }));
            return Ok(());
        }
        if self.pending_member_change_count > 0 {
            return Err(Error::GroupNotReady { group: self.group, reason: "its members are changing".into() });
        }
        let state = &self.replica.state;
        copies.retain(|copy| !state.index.is_copy_referenced(container, copy.fragment, holder));
        let fence = state.outcomes.get_fence();
        let (garbage, undecided): (Vec<_>, Vec<_>) = copies.into_iter().partition(|copy| copy.generation < fence);
        if let Some(generation) = undecided.iter().map(|copy| copy.generation).max() {
            self.schedule_expiry(generation, context);
        }
        if garbage.is_empty() {
            context.send_reply(token, Ok(GroupReply::Garbage { garbage, undecided }));
        } else {
            let reply = Box::new(GroupReply::Garbage { garbage, undecided });
            self.log.request_confirmation(Waiter::Reply { token, reply }, context.now.monotonic);
        }
        Ok(())
    }
}
