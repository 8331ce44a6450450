//! Refuses the epochs that a restore of the pool has discarded.
//!
//! No disk shows whether it was restored or merely stopped. So a group that restarts from disks records a *gap*: the
//! epochs between its last one and the restart. After a plain restart, the group that issued or closed an epoch still
//! has it in its log, outside its gaps. A restore stops every group, so a discarded epoch is in a gap of all of them.
//!
//! A request at an epoch in a gap therefore waits until one other group lacks that gap, and fails if none does. A
//! leader keeps the answers, so it asks each group once per gap, however many clients read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use epochstore_protocol::{Epoch, Error, GroupId, GroupReply, GroupRequest, ReadEpoch};

use super::{Leader, TRANSACTION_WAIT_TIMEOUT, send_transaction};
use crate::context::Context;
use crate::fault::InjectedFault;
use crate::message::TransactionMessage;

/// Further requests are returned to their clients, which retry them.
const HELD_REQUEST_COUNT_MAX: usize = 256;

/// What a leader has learned about its gaps, and the requests that wait for more.
#[derive(Default)]
pub(super) struct GapInquiries {
    /// By the end of the gap.
    inquiries: BTreeMap<Epoch, GapInquiry>,
    held_requests: Vec<HeldRequest>,
}

struct GapInquiry {
    gap: Range<Epoch>,
    /// The parts of `gap` that are in a gap of every group that has answered.
    common_gaps: Vec<Range<Epoch>>,
    /// The groups that have not answered, and when each was last asked.
    pending_groups: BTreeMap<GroupId, Option<Duration>>,
}

struct HeldRequest {
    token: u64,
    request: GroupRequest,
    epoch: Epoch,
    gap_end: Epoch,
    deadline: Duration,
}

impl GapInquiries {
    pub fn is_idle(&self) -> bool {
        self.held_requests.is_empty()
    }

    pub fn into_tokens(self) -> impl Iterator<Item = u64> {
        self.held_requests.into_iter().map(|held| held.token)
    }
}

impl GapInquiry {
    fn new(gap: &Range<Epoch>, own_group: GroupId, group_count: usize) -> Self {
        let groups = (0..=u16::MAX).take(group_count).map(GroupId).filter(|&group| group != own_group);
        let pending_groups = groups.map(|group| (group, None)).collect();
        Self { gap: gap.clone(), common_gaps: vec![gap.clone()], pending_groups }
    }

    /// Returns whether `epoch` is readable, or `None` while that depends on the pending groups.
    fn check_epoch(&self, epoch: Epoch) -> Option<Result<(), Error>> {
        match self.common_gaps.iter().find(|gap| gap.contains(&epoch)) {
            None => Some(Ok(())),
            Some(gap) => {
                self.pending_groups.is_empty().then_some(Err(Error::EpochReclaimed { epoch, horizon: gap.end }))
            }
        }
    }

    /// Asks the pending groups for which `is_due` accepts the id and the time of the last inquiry.
    fn ask_groups(
        &mut self,
        own_group: GroupId,
        is_due: impl Fn(GroupId, Option<Duration>) -> bool,
        context: &mut Context,
    ) {
        for (&group, send_time) in self.pending_groups.iter_mut().filter(|(group, time)| is_due(**group, **time)) {
            *send_time = Some(context.now.monotonic);
            send_transaction(own_group, group, TransactionMessage::InquireGap(self.gap.clone()), context);
        }
    }
}

impl Leader {
    /// Returns `request` if it may run now. Otherwise it is answered or held.
    pub(super) fn admit_past_gaps(
        &mut self,
        token: u64,
        request: GroupRequest,
        context: &mut Context,
    ) -> Option<GroupRequest> {
        let (GroupRequest::Close(epoch)
        | GroupRequest::Read { epoch: ReadEpoch::Issued(epoch) | ReadEpoch::Unverified(epoch), .. }) = request
        else {
            return Some(request);
        };
        let gap = self.replica.state.find_restart_gap(epoch);
        let Some(gap) = gap.filter(|_| !context.options.has_fault(InjectedFault::SkipGapCheck)) else {
            return Some(request);
        };
        let GapInquiries { inquiries, held_requests } = &mut self.gap_inquiries;
        let inquiry =
            inquiries.entry(gap.end).or_insert_with(|| GapInquiry::new(gap, self.group, context.get_group_count()));
        match inquiry.check_epoch(epoch) {
            Some(Ok(())) => return Some(request),
            Some(Err(error)) => context.send_reply(token, Err(error)),
            None if held_requests.len() >= HELD_REQUEST_COUNT_MAX => {
                context.send_not_ready(token, self.group, describe_wait(epoch, inquiry));
            }
            None => {
                context.count_rare_event("request held in a restart gap");
                // The issuer's answer normally suffices. The next check of the timeouts asks all others.
                let is_due = |group, send_time: Option<_>| group == epoch.get_group() && send_time.is_none();
                inquiry.ask_groups(self.group, is_due, context);
                let deadline = context.now.monotonic + TRANSACTION_WAIT_TIMEOUT;
                held_requests.push(HeldRequest { token, request, epoch, gap_end: gap.end, deadline });
            }
        }
        None
    }

    /// A commit's epoch names its coordinator, which has logged it. So no other group's answer matters.
    pub(super) fn verify_commit_epoch(&self, token: u64, epoch: Epoch, context: &mut Context) -> Result<(), Error> {
        if let Some(gap) = self.replica.state.find_restart_gap(epoch) {
            return Err(Error::EpochReclaimed { epoch, horizon: gap.end });
        }
        context.send_reply(token, Ok(GroupReply::Epoch(self.replica.state.last_epoch)));
        Ok(())
    }

    pub(super) fn handle_gap_inquiry(&self, source: GroupId, gap: Range<Epoch>, context: &mut Context) {
        let overlaps = intersect_ranges(&self.replica.state.restart_gaps, &gap).collect();
        send_transaction(self.group, source, TransactionMessage::GapOverlaps { gap, overlaps }, context);
    }

    pub(super) fn handle_gap_overlaps(
        &mut self,
        source: GroupId,
        gap: &Range<Epoch>,
        overlaps: &[Range<Epoch>],
        context: &mut Context,
    ) {
        let GapInquiries { inquiries, held_requests } = &mut self.gap_inquiries;
        let Some(inquiry) = inquiries.get_mut(&gap.end).filter(|inquiry| inquiry.gap == *gap) else { return };
        if inquiry.pending_groups.remove(&source).is_none() {
            return;
        }
        inquiry.common_gaps = inquiry.common_gaps.iter().flat_map(|gap| intersect_ranges(overlaps, gap)).collect();
        let is_decided = |held: &mut HeldRequest| held.gap_end == gap.end && inquiry.check_epoch(held.epoch).is_some();
        for held in Vec::from_iter(held_requests.extract_if(.., is_decided)) {
            self.handle_request(held.token, held.request, context);
        }
    }

    /// Ends overdue waits, and asks the groups that have not been asked for `retry_interval`.
    pub(super) fn check_gap_inquiries(&mut self, retry_interval: Duration, context: &mut Context) {
        let (GapInquiries { inquiries, held_requests }, now) = (&mut self.gap_inquiries, context.now.monotonic);
        for held in held_requests.extract_if(.., |held| held.deadline <= now) {
            context.send_not_ready(held.token, self.group, describe_wait(held.epoch, &inquiries[&held.gap_end]));
        }
        let awaited_gap_ends = BTreeSet::from_iter(held_requests.iter().map(|held| held.gap_end));
        for inquiry in inquiries.values_mut().filter(|inquiry| awaited_gap_ends.contains(&inquiry.gap.end)) {
            let is_due = |_, send_time: Option<Duration>| send_time.is_none_or(|time| time + retry_interval <= now);
            inquiry.ask_groups(self.group, is_due, context);
        }
    }
}

fn intersect_ranges<'a>(ranges: &'a [Range<Epoch>], bounds: &'a Range<Epoch>) -> impl Iterator<Item = Range<Epoch>> {
    let intersections = ranges.iter().map(|range| range.start.max(bounds.start)..range.end.min(bounds.end));
    intersections.filter(|range| !range.is_empty())
}

fn describe_wait(epoch: Epoch, inquiry: &GapInquiry) -> String {
    let first_groups = Vec::from_iter(inquiry.pending_groups.keys().take(8).map(|group| group.0));
    format!(
        "it was stopped at epoch {epoch}, and waits for {} groups, such as {first_groups:?}, to show that no restore \
         discarded that epoch",
        inquiry.pending_groups.len()
    )
}
