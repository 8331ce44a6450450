//! A rank's own gets in an exchange: plans them, requests their steps, and delivers those in any order.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use epochstore_client::{Error, Result, StreamId};
use epochstore_protocol::{StridedSpan, Threshold, define_threshold};
use foldhash::HashMap;

use super::ownership::{Claim, Ownership, choose_offers};
use super::supply::RequestList;
use crate::Hyperslab;
use crate::format::Tiling;
use crate::geometry::{ByteCursor, Target, Transfer};
use crate::read::ahead::PlannerCache;
use crate::read::buffer_limit::BufferLimit;
use crate::read::fetch::BATCH_BYTES_MAX;
use crate::read::plan::{ReadPlan, Step};
use crate::read::queue::{GetQueue, QueuedGet};
use crate::read::table::LoadedTable;
use crate::variable_reader::Storage;

/// The gets after this many steps are independent, which bounds the memory of the plans.
const STEP_COUNT_MAX: Threshold<usize> = define_threshold!(1 << 20, 8..=64);
/// So is a get of pieces that may overlap with more steps than this, because each is compared with all later ones.
const ORDERED_STEP_COUNT_MAX: Threshold<usize> = define_threshold!(1024, 2..=8);
/// The comparison of a step of a list of runs costs as much as this many others.
const LIST_STEP_WEIGHT: usize = 32;
/// Upper bound of the overlaps of all pairs of a get's boxes, as a multiple of their elements. A delivery restores each overlap.
const OVERLAP_FACTOR_MAX: u64 = 4;

#[derive(Default)]
pub(super) struct Delivery {
    gets: Vec<ExchangedGet>,
    /// Those of all gets. Each has the index of its get, and whether it has been delivered.
    steps: Vec<(Step, usize, bool)>,
    tables: HashMap<StreamId, Arc<LoadedTable>>,
    /// By the address of a transfer, its spans in a piece.
    spans: HashMap<usize, Arc<[StridedSpan]>>,
    limit: Option<Arc<BufferLimit>>,
}

struct ExchangedGet {
    /// `None` once its buffer has been returned.
    get: Option<QueuedGet>,
    steps: Range<usize>,
    missing_count: usize,
    may_overlap: bool,
}

fn get_transfer_key(transfer: &Arc<Transfer>) -> usize {
    Arc::as_ptr(transfer).addr()
}

/// Returns whether the delivery of overlapping `steps` in any order would need too many comparisons or copies.
fn is_reordering_costly(steps: &[Step]) -> bool {
    let weights = steps.iter().map(|step| if step.transfer.is_slab() { 1 } else { LIST_STEP_WEIGHT });
    if ORDERED_STEP_COUNT_MAX.is_exceeded_by(weights.sum::<usize>()) {
        return true;
    }
    let overlaps = steps.iter().enumerate().flat_map(|(index, step)| {
        let earlier_steps = steps[..index].iter().filter(|earlier| earlier.target == step.target);
        earlier_steps.map(|earlier| earlier.transfer.count_slab_overlap(&step.transfer))
    });
    overlaps.sum::<u64>()
        > OVERLAP_FACTOR_MAX * steps.iter().map(|step| step.transfer.get_delivered_count()).sum::<u64>()
}

impl Delivery {
    /// Passes the gets that are not exchanged to `queue`.
    pub(super) async fn plan_gets(queue: &Arc<GetQueue>, gets: Vec<QueuedGet>) -> Result<Self> {
        let (mut delivery, mut planners) = (Self::default(), PlannerCache::default());
        for mut get in gets {
            let Some((plan, may_overlap)) = delivery.plan_get(&mut planners, &get).await? else {
                queue.start_independent_get(get);
                continue;
            };
            get.get_destination().fill_if_needed(&plan);
            if plan.steps.is_empty() {
                get.return_buffer();
                continue;
            }
            let steps = delivery.steps.len()..delivery.steps.len() + plan.steps.len();
            for step in plan.steps {
                delivery.tables.entry(step.table.id).or_insert_with(|| step.table.clone());
                delivery.spans.entry(get_transfer_key(&step.transfer)).or_insert_with(|| {
                    let mut spans = Vec::new();
                    step.transfer.append_spans(0, &mut spans);
                    spans.into()
                });
                delivery.steps.push((step, delivery.gets.len(), false));
            }
            delivery.gets.push(ExchangedGet { get: Some(get), missing_count: steps.len(), steps, may_overlap });
        }
        Ok(delivery)
    }

    /// Returns the plan and whether its steps may overlap, or `None` if the get is independent.
    async fn plan_get(&mut self, planners: &mut PlannerCache, get: &QueuedGet) -> Result<Option<(ReadPlan, bool)>> {
        let (Storage::Streams(checkpoint, variable), decomposition) =
            (&get.variable.storage, &get.request.decomposition)
        else {
            return Ok(None);
        };
        // Usually every rank reads such a variable, and its owners would have to send it to all.
        let whole = Hyperslab::select_all(decomposition.get_shape());
        let is_whole = matches!(decomposition.get_targets(), [Target::Slab(slab)] if slab.count == whole.count);
        if is_whole
            || checkpoint.index.find_replica(*variable).is_some()
            || STEP_COUNT_MAX.is_reached_by(self.steps.len())
        {
            return Ok(None);
        }
        let planner = planners.find_planner(&checkpoint.index, decomposition);
        let plan = planner.continue_plan(planner.start_plan(*variable).await?)?;
        let may_overlap = checkpoint.index.get_tiling(*variable) != Tiling::Disjoint;
        if plan.remainder.is_some() || (may_overlap && is_reordering_costly(&plan.steps)) {
            return Ok(None);
        }
        checkpoint.record_size(*variable, decomposition);
        self.limit = Some(checkpoint.limit.clone());
        Ok(Some((plan, may_overlap)))
    }

    /// Returns `None` if this rank needs no stream, and so owns none.
    pub(super) fn get_limit(&self) -> Option<Arc<BufferLimit>> {
        self.limit.clone()
    }

    pub(super) fn find_table(&self, stream: StreamId) -> Option<Arc<LoadedTable>> {
        self.tables.get(&stream).cloned()
    }

    pub(super) fn list_claims(&self, rank: u32) -> Vec<(StreamId, Claim)> {
        let mut claims = BTreeMap::new();
        for (step, ..) in &self.steps {
            let (table, spans) = (&step.table, self.get_spans(step));
            let (start, end) = (self.get_owned_address(step), step.address + spans[spans.len() - 1].get_end());
            let claim = claims.entry(table.id).or_insert_with(|| {
                let ratio = table.location.length as f64 / table.location.get_stored_length() as f64;
                let cycle_bytes = (table.reader.get_cycle_bytes() as f64 * ratio) as u64;
                Claim { needed_bytes: 0, offered_bytes: 0, addresses: start..end, cycle_bytes }
            });
            claim.needed_bytes += step.transfer.get_fetched_bytes();
            claim.addresses = claim.addresses.start.min(start)..claim.addresses.end.max(end);
        }
        let mut claims = Vec::from_iter(claims);
        choose_offers(rank, &mut claims);
        claims
    }

    /// Returns the requests for each owner.
    pub(super) fn list_requests(
        &self,
        ownerships: &BTreeMap<StreamId, Ownership>,
    ) -> Result<BTreeMap<u32, RequestList>> {
        let (mut lists, mut span_indexes) = (BTreeMap::<u32, RequestList>::new(), HashMap::default());
        for (step_index, (step, ..)) in (0..).zip(&self.steps) {
            let ownership =
                ownerships.get(&step.table.id).ok_or_else(|| build_missing_error("a stream's ownership"))?;
            let owner = ownership.find_owner(self.get_owned_address(step));
            let list = lists.entry(owner).or_default();
            let span_index = *span_indexes.entry((owner, get_transfer_key(&step.transfer))).or_insert_with(|| {
                list.span_lists.push(self.get_spans(step).to_vec());
                list.span_lists.len() as u32 - 1
            });
            list.steps.push((step_index, step.table.id, step.address, span_index));
        }
        Ok(lists)
    }

    fn get_spans(&self, step: &Step) -> &[StridedSpan] {
        &self.spans[&get_transfer_key(&step.transfer)]
    }

    /// Returns the address whose owner fetches `step`. A piece that fits a batch has one owner.
    fn get_owned_address(&self, step: &Step) -> u64 {
        let offset = self.get_spans(step)[0].start;
        step.address + offset - offset % BATCH_BYTES_MAX.get_value()
    }

    /// Delivers the concatenated bytes of some steps.
    pub(super) fn deliver_payload(&mut self, step_indexes: &[u32], mut payload: &[u8]) -> Result<()> {
        for &index in step_indexes {
            let byte_count =
                self.steps.get(index as usize).map_or(0, |step| step.0.transfer.get_fetched_bytes() as usize);
            let bytes = payload.split_off(..byte_count).unwrap_or_default();
            self.deliver_step(index as usize, ByteCursor::from_slice(bytes), bytes.len())?;
        }
        Ok(())
    }

    pub(super) fn deliver_part(&mut self, step_index: u32, parts: &[Bytes]) -> Result<()> {
        self.deliver_step(step_index as usize, ByteCursor::from_parts(parts), parts.iter().map(Bytes::len).sum())
    }

    fn deliver_step(&mut self, index: usize, mut input: ByteCursor<'_>, byte_count: usize) -> Result<()> {
        let is_expected = |(step, _, is_delivered): &&(Step, usize, bool)| {
            !is_delivered && step.transfer.get_fetched_bytes() == byte_count as u64
        };
        let Some((step, get_index, _)) = self.steps.get(index).filter(is_expected) else {
            return Err(Error::Malformed(format!("a rank sent {byte_count} unexpected bytes for step {index}")));
        };
        let exchanged = &mut self.gets[*get_index];
        let destination =
            exchanged.get.as_mut().expect("a get with an undelivered step has its buffer").get_destination();
        let ((shape, strides), buffer) = (&destination.targets[step.target], destination.buffer);
        // Where steps overlap the later one wins, so the elements of those that have already arrived are restored.
        let (mut ranges, mut saved) = (Vec::new(), Vec::new());
        let later_steps = if exchanged.may_overlap { &self.steps[index + 1..exchanged.steps.end] } else { &[] };
        for (later, ..) in
            later_steps.iter().filter(|(later, _, is_delivered)| *is_delivered && later.target == step.target)
        {
            later.transfer.visit_overlap(&step.transfer, shape, strides, |offset, length| {
                ranges.push(offset..offset + length);
                saved.extend_from_slice(&buffer[offset..][..length]);
            });
        }
        step.transfer.deliver(&mut input, shape, strides, buffer);
        let mut saved = &saved[..];
        for range in ranges {
            let length = range.len();
            buffer[range].copy_from_slice(saved.split_off(..length).expect("each range was saved"));
        }
        exchanged.missing_count -= 1;
        if let Some(get) = exchanged.get.take_if(|_| exchanged.missing_count == 0) {
            get.return_buffer();
        }
        self.steps[index].2 = true;
        Ok(())
    }

    pub(super) fn check_completion(&self) -> Result<()> {
        match self.gets.iter().find_map(|exchanged| exchanged.get.as_ref()) {
            Some(get) => Err(build_missing_error(&format!("a part of variable {:?}", get.variable.name))),
            None => Ok(()),
        }
    }
}

fn build_missing_error(subject: &str) -> Error {
    Error::InvalidArgument(format!("{subject} has not arrived; advance the phase only after all its messages"))
}
