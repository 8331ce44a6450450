//! Validation and application of relocations and swaps, in log order.

use epochstore_protocol::{ContainerId, Error, Result};

use super::{FreedStripes, GroupState, Outcome, are_receipts_valid, build_deleted_error};
use crate::{HostOptions, MaintenanceCommand, Relocation, StripeSwap};

impl GroupState {
    pub(super) fn apply_maintenance(
        &mut self,
        command: &MaintenanceCommand,
        options: &HostOptions,
        freed: &mut FreedStripes,
    ) -> Outcome {
        Outcome::Items(match command {
            MaintenanceCommand::Relocate { container, relocations } => relocations
                .iter()
                .map(|relocation| {
                    are_receipts_valid(&self.members, [&relocation.new_holder], options)
                        .then(|| self.apply_relocation(*container, relocation))
                })
                .collect(),
            MaintenanceCommand::Swap { container, swaps } => swaps
                .iter()
                .map(|swap| {
                    are_receipts_valid(&self.members, &swap.receipts, options)
                        .then(|| self.apply_swap(*container, swap, freed))
                })
                .collect(),
        })
    }

    fn apply_relocation(&mut self, container: ContainerId, relocation: &Relocation) -> Result<()> {
        let Relocation { copy, old_holder, new_holder } = *relocation;
        self.outcomes.check_generation(copy.generation)?;
        let (fragment, new_holder) = (copy.fragment, new_holder.server);
        if self.index.apply_relocation(&epochstore_index::HolderChange { container, fragment, old_holder, new_holder })
        {
            return Ok(());
        }
        Err(Error::ConditionFailed(format!(
            "fragment {} of stripe {} cannot move from server {old_holder} to server {new_holder}: the stripe is freed \
             or has other holders",
            fragment.index, fragment.stripe
        )))
    }

    fn apply_swap(&mut self, container: ContainerId, item: &StripeSwap, freed: &mut FreedStripes) -> Result<()> {
        let StripeSwap { swap, receipts } = item;
        if self.containers.is_deleted(container) {
            return Err(build_deleted_error(container));
        }
        let holders = swap.get_stripe().map_or(&[][..], |stripe| &stripe.holders);
        if swap.get_container() != container || !receipts.iter().map(|receipt| &receipt.server).eq(holders) {
            return Err(Error::InvalidArgument(format!(
                "a swap in container {} with holders {holders:?} does not match container {container} and receipts \
                 {receipts:?}",
                swap.get_container()
            )));
        }
        if let Some(stripe) = swap.get_stripe() {
            self.outcomes.check_generation(stripe.id.generation)?;
        }
        freed.add_stripes(container, self.index.apply_swap(swap));
        Ok(())
    }
}
