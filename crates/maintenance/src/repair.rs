//! Stores the new copies of one stripe's fragments.

use bytes::Bytes;
use epochstore_group::Relocation;
use epochstore_protocol::{CopyId, Error, FragmentId, FragmentRequest, Response, Result, StripeLocation, StripeScope};
use epochstore_stripe::{EncodedFragment, rebuild_fragments};
use futures::future::{join_all, try_join_all};
use smallvec::smallvec;

use crate::context::{Context, create_response_error};
use crate::led_group::LedGroup;
use crate::plan::{FragmentMove, is_readable};
use crate::throttle::WorkClass;

/// Copies or decodes the fragments of `moves` to their destinations. Returns the relocations to log.
pub(crate) async fn move_fragments(
    context: &Context,
    group: &LedGroup,
    class: WorkClass,
    scope: StripeScope,
    stripe: &StripeLocation,
    moves: &[FragmentMove],
) -> Result<Vec<Relocation>> {
    let is_copy = moves.iter().all(|item| item.is_readable);
    let read_count = if is_copy { moves.len() } else { usize::from(stripe.shape.data_count) + moves.len() };
    let _permit = context.throttle.admit_work(class, read_count * stripe.shape.get_fragment_bytes() as usize).await;
    let repair = Repair { context, group, scope, stripe };
    let fragments = if is_copy { repair.copy_fragments(moves).await? } else { repair.decode_fragments(moves).await? };
    let stores = moves.iter().zip(fragments).map(|(item, fragment)| repair.store_fragment(item, fragment));
    Ok(try_join_all(stores).await?.into_iter().flatten().collect())
}

struct Repair<'a> {
    context: &'a Context,
    group: &'a LedGroup,
    scope: StripeScope,
    stripe: &'a StripeLocation,
}

impl Repair<'_> {
    /// A source without an intact copy fails the repair and becomes a damage record, so the next round decodes instead.
    async fn copy_fragments(&self, moves: &[FragmentMove]) -> Result<Vec<EncodedFragment>> {
        let stored = try_join_all(moves.iter().map(|item| self.fetch_source(item.index))).await?;
        Ok(stored.into_iter().map(|(_, bytes)| EncodedFragment { parts: smallvec![bytes] }).collect())
    }

    /// Fetches exactly `data_count` fragments, and one more for each that fails.
    async fn decode_fragments(&self, moves: &[FragmentMove]) -> Result<Vec<EncodedFragment>> {
        let placement = self.context.get_placement();
        let damaged_holders = self.group.damage.lock().get_damaged_holders((self.scope.container, self.stripe.id));
        let holders = (0..).zip(&self.stripe.holders);
        let mut candidates = holders.filter(|(_, holder)| is_readable(placement.get_map(), **holder, &damaged_holders));
        let mut sources = Vec::new();
        loop {
            let required_count = usize::from(self.stripe.shape.data_count) - sources.len();
            let indexes: Vec<u8> = candidates.by_ref().take(required_count).map(|(index, _)| index).collect();
            if indexes.is_empty() {
                break;
            }
            sources.extend(
                join_all(indexes.into_iter().map(|index| self.fetch_source(index))).await.into_iter().flatten(),
            );
        }
        let indexes: Vec<_> = moves.iter().map(|item| item.index).collect();
        rebuild_fragments(self.stripe.id, self.stripe.shape, &sources, &indexes)
    }

    async fn fetch_source(&self, index: u8) -> Result<(u8, Bytes)> {
        if let Some(stored) = self.context.fetch_fragment(self.scope, self.stripe, index).await? {
            return Ok((index, stored));
        }
        let holder = self.stripe.holders[usize::from(index)];
        self.group.record_damage((self.scope.container, self.stripe.id), holder);
        Err(Error::Corrupt(format!("server {holder} has no intact fragment {index} of stripe {}", self.stripe.id)))
    }

    /// Returns the relocation to log, or `None` after a repair in place.
    async fn store_fragment(&self, item: &FragmentMove, fragment: EncodedFragment) -> Result<Option<Relocation>> {
        self.context.synchronize_clock(self.scope.group)?;
        let generation = self.context.session.get_generation();
        let copy = CopyId { fragment: FragmentId { stripe: self.stripe.id, index: item.index }, generation };
        let request = FragmentRequest::Store(copy);
        let reply = self.context.session.call_holder(item.destination, self.scope, request, fragment.parts).await?;
        let holder = match reply.response {
            Response::Receipt { holder, .. } if holder.server == item.destination => holder,
            response => return Err(create_response_error(item.destination, &response)),
        };
        self.group
            .damage
            .lock()
            .retain_damaged_holders((self.scope.container, self.stripe.id), |other| other != holder.server);
        let old_holder = self.stripe.holders[usize::from(item.index)];
        Ok((old_holder != holder.server).then_some(Relocation { copy, old_holder, new_holder: holder }))
    }
}
