//! Writes: stores one stripe per group, then commits under the production rules for keeping or replacing ids.

use bytes::Bytes;
use epochstore_placement::Placement;
use epochstore_protocol::{
    Commit, CommitId, CommitPart, Epoch, Error, Extent, GroupId, GroupReply, GroupRequest, Mutation, Result, Span,
    StripeId, StripeSlice, Value, ValueData,
};
use epochstore_session::decisions::{AttemptHistory, NextStep};
use futures::future::try_join_all;

use super::Client;
use crate::CONTAINER;
use crate::data::{ItemKind, OBJECT, Region, WriteId, get_marker_key};
use crate::history::{Outcome, Update};
use crate::session::PendingStripe;

/// The writes of one commit. If there are several, they have one group and share a stripe.
struct Batch {
    writes: Vec<(WriteId, Vec<Update>)>,
    groups: Vec<GroupId>,
    fence_token: Option<u64>,
}

impl Client {
    /// Commits `writes`, and records them in the history.
    pub(super) async fn write_batch(
        &self,
        writes: Vec<Vec<Update>>,
        groups: Vec<GroupId>,
        fence_token: Option<u64>,
    ) -> Result<()> {
        let begin_write = |updates: Vec<Update>| {
            (self.world.history.borrow_mut().begin_write(updates.clone(), groups.clone(), fence_token), updates)
        };
        let batch = Batch { writes: writes.into_iter().map(begin_write).collect(), groups, fence_token };
        let mut id = None;
        let result = self.commit_batch(&batch, &mut id).await;
        self.end_commit(&mut id);
        for (tick_count, (write, _)) in (0..).zip(&batch.writes) {
            let outcome = match result {
                Ok(epoch) => Outcome::Acknowledged(epoch.add_ticks(tick_count)),
                Err(Error::OutcomeUnknown(_)) => Outcome::Unknown,
                Err(_) => Outcome::Refused,
            };
            self.world.history.borrow_mut().finish_write(*write, outcome);
        }
        result?;
        self.world.count_event(match (batch.groups.len(), batch.writes.len()) {
            (1, 1) => "single write",
            (1, _) => "packed write",
            _ => "cross-group write",
        });
        Ok(())
    }

    fn begin_commit(&self, batch: &Batch) -> CommitId {
        let (generation, sequence) = (self.session.get_clock().to_generation(), self.session.allocate_sequence());
        let id = CommitId { generation, client: self.session.id, sequence };
        self.unfinished_commits.borrow_mut().insert(sequence);
        for (write, _) in &batch.writes {
            self.world.history.borrow_mut().get_write(*write).commit_ids.push(id);
        }
        id
    }

    fn end_commit(&self, id: &mut Option<CommitId>) {
        self.unfinished_commits.borrow_mut().retain(|sequence| id.is_none_or(|id| id.sequence != *sequence));
        *id = None;
    }

    async fn commit_batch(&self, batch: &Batch, current_id: &mut Option<CommitId>) -> Result<Epoch> {
        let (mut attempts, mut schedule) = (AttemptHistory::default(), self.session.create_retry_schedule());
        let mut stripes = self.create_stripes(batch);
        loop {
            let stores = stripes.iter_mut().map(|stripe| self.session.store_stripe(stripe));
            try_join_all(stores).await.map_err(|error| attempts.explain_failure(error))?;
            // A client that stalls here sends old receipts under a new map, and ids that may have expired.
            if self.world.is_fault_phase.get() && self.world.draw_bool(0.02) {
                self.session.sleep_for(self.world.draw_duration(0..3000)).await;
                self.session.refresh_map();
            }
            let is_first_attempt = current_id.is_none();
            let id = *current_id.get_or_insert_with(|| self.begin_commit(batch));
            let (commit, placement) = (self.build_commit(batch, id, &stripes), self.session.get_placement());
            let must_be_refused = is_first_attempt && has_stale_receipt(&commit, &placement);
            let error = match self.session.call_leader(&placement, batch.groups[0], GroupRequest::Commit(commit)).await
            {
                Ok(GroupReply::Epoch(epoch)) if !must_be_refused => return Ok(epoch),
                Ok(reply) => panic!("I7: commit {id} with must_be_refused={must_be_refused} got {reply:?}"),
                Err(error) => error,
            };
            match error {
                Error::Expired { fence } => self.session.observe_fence(fence),
                Error::StaleMap { .. } if must_be_refused => self.world.count_event("stale receipt refused"),
                Error::InvalidArgument(_) => return Err(error),
                _ => {}
            }
            match attempts.handle_error(id.generation, &error) {
                NextStep::Fail(error) => return Err(error),
                NextStep::Resend => self.world.count_event("commit repeated"),
                NextStep::ReplaceStripes => {
                    self.world.count_event("commit repeated with new stripes");
                    stripes = self.create_stripes(batch);
                }
                NextStep::ReplaceIds => {
                    self.world.count_event("commit repeated with a new id");
                    self.end_commit(current_id);
                    stripes = self.create_stripes(batch);
                }
            }
            self.session.back_off(&mut schedule, &error).await.map_err(|error| attempts.explain_failure(error))?;
        }
    }

    /// Returns one stripe for each group that has data.
    fn create_stripes(&self, batch: &Batch) -> Vec<PendingStripe> {
        let create_stripe = |&group: &GroupId| {
            let mut payload = Vec::new();
            for (write, updates) in &batch.writes {
                for update in updates {
                    match update {
                        Update::Put(region) if region.item.group == group => {
                            payload.extend(region.compute_contents(*write));
                        }
                        _ => {}
                    }
                }
            }
            (!payload.is_empty()).then(|| self.session.create_stripe(group, payload.into()))
        };
        batch.groups.iter().filter_map(create_stripe).collect()
    }

    fn build_commit(&self, batch: &Batch, id: CommitId, stripes: &[PendingStripe]) -> Commit {
        let build_part = |&group: &GroupId| {
            let stripe = stripes.iter().find(|stripe| stripe.group == group).map(|stripe| &stripe.receipts);
            let (stripe_id, mut offset) = (stripe.map(|stripe| stripe.id), 0);
            let writes = batch.writes.iter().map(|(write, updates)| {
                let value = Value { data: ValueData::Inline(Bytes::new()), checksum: 0 };
                let marker = Mutation::PutValue { key: get_marker_key(*write, id.sequence), value };
                let mutations =
                    updates.iter().filter_map(|update| build_mutation(update, group, stripe_id, &mut offset));
                mutations.chain([marker]).collect()
            });
            let stripes = stripe.iter().map(|stripe| stripe.to_new_stripe()).collect();
            CommitPart { group, stripes, writes: writes.collect() }
        };
        Commit {
            id,
            completed_below: self.unfinished_commits.borrow().first().copied().unwrap_or(0),
            container: CONTAINER,
            minimum_epoch: self.session.seen_epoch.get(),
            fence_token: batch.fence_token,
            parts: batch.groups.iter().map(build_part).collect(),
        }
    }
}

/// Returns the mutation of `update` in `group`, if it has one. Its data is at `offset` of `stripe`.
fn build_mutation(update: &Update, group: GroupId, stripe: Option<StripeId>, offset: &mut u32) -> Option<Mutation> {
    Some(match *update {
        Update::Put(Region { item, .. }) | Update::Punch(Region { item, .. }) | Update::Require(item, ..)
            if item.group != group =>
        {
            return None;
        }
        Update::Put(ref region) => {
            let (stripe, range) = (stripe?, Span { start: *offset, length: region.bounds.get_byte_count() as u32 });
            *offset = range.get_end();
            if region.item.kind == ItemKind::Value {
                let value = Value { data: ValueData::Striped(vec![StripeSlice { stripe, range }]), checksum: 0 };
                return Some(Mutation::PutValue { key: region.item.get_key(), value });
            }
            let extents = vec![Extent::new(CONTAINER, OBJECT, region.to_chunk_region(), stripe, range.start)];
            Mutation::WriteExtents { object: OBJECT, validated_epoch: Epoch::ZERO, extents }
        }
        Update::Punch(ref region) if region.item.kind == ItemKind::Value => Mutation::PunchValue(region.item.get_key()),
        Update::Punch(ref region) => Mutation::PunchExtents { object: OBJECT, regions: vec![region.to_chunk_region()] },
        Update::Require(item, _, expected_epoch) => Mutation::Require { key: item.get_key(), expected_epoch },
        Update::Rollback(epoch) => Mutation::Rollback { object: Some(OBJECT), epoch },
        Update::RaiseFence(token) => Mutation::RaiseWriteFence(token),
    })
}

/// Returns whether a receipt is from a process that has ended, according to the map under which `commit` is sent.
fn has_stale_receipt(commit: &Commit, placement: &Placement) -> bool {
    let mut receipts = commit.parts.iter().flat_map(|part| &part.stripes).flat_map(|stripe| &stripe.receipts);
    receipts.any(|receipt| placement.get_map().get_instance(receipt.server) > Some(*receipt))
}
