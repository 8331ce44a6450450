//! Executes the index's rewrite plans.

use std::rc::Rc;

use epochstore_group::{MaintenanceCommand, StripeSwap};
use epochstore_index::RewritePlan;
use epochstore_protocol::{Error, GroupId, Result, StripeId};
use futures::future::try_join_all;

use super::{Maintenance, RETRY_DELAY};
use crate::CONTAINER;
use crate::data::CELL_BYTES;

impl Maintenance {
    pub(super) async fn run_aggregation(self: Rc<Self>, group: GroupId) {
        loop {
            match self.read_group(group, |view| view.index.plan_rewrite(CONTAINER)) {
                Ok(Ok(Some(plan))) => match self.execute_plan(group, plan).await {
                    Ok(()) => self.world.count_event("aggregation swap"),
                    Err(_) => self.session.sleep_for(RETRY_DELAY).await,
                },
                Ok(Err(error)) => return self.world.report_violation(format!("a rewrite plan failed: {error}")),
                Ok(Ok(None)) | Err(_) => self.wait_for_signal(&self.get_work(group).rewrite_signal).await,
            }
        }
    }

    /// Moves the live bytes of `stripe` into stripes with at most `data_count_max` data fragments.
    pub(super) async fn rewrite_stripe(&self, group: GroupId, stripe: StripeId, data_count_max: u8) -> Result<()> {
        while let Some(plan) =
            self.read_group(group, |view| view.index.plan_stripe_rewrite(CONTAINER, stripe, data_count_max))??
        {
            self.execute_plan(group, plan).await?;
            self.world.count_event("stripe rewritten narrower");
        }
        match self.read_group(group, |view| view.index.get_stripe(CONTAINER, stripe))? {
            Some(_) => Err(Error::Unavailable(format!("stripe {stripe} belongs to an intent"))),
            None => Ok(()),
        }
    }

    async fn execute_plan(&self, group: GroupId, plan: RewritePlan) -> Result<()> {
        let reads = plan.slices.iter().map(async |slice| {
            let source = plan.sources.iter().find(|source| source.id == slice.stripe);
            self.session.read_stripe(group, source.expect("a plan lists each source"), &[slice.range]).await
        });
        let cells = try_join_all(reads).await?.concat();
        let bytes =
            Vec::from_iter(cells.iter().map(|cell| cell.to_le_bytes().repeat(CELL_BYTES as usize / 4))).concat();
        let bytes = plan.build_payload(bytes);
        let payload = Vec::from_iter(
            bytes.chunks(CELL_BYTES as usize).map(|cell| u32::from_le_bytes(*cell.first_chunk().unwrap())),
        );
        let mut stripe = None;
        if !payload.is_empty() {
            self.synchronize_clock(group)?;
            let mut pending = self.session.create_stripe(group, payload.into());
            self.session.store_stripe(&mut pending).await?;
            stripe = Some(pending.receipts.to_new_stripe());
        }
        let swap = plan.into_swap(stripe.as_ref())?;
        let swaps = vec![StripeSwap { swap, receipts: stripe.map_or_else(Vec::new, |stripe| stripe.receipts) }];
        self.log_command(group, MaintenanceCommand::Swap { container: CONTAINER, swaps }).await
    }
}
