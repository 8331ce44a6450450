//! The rebuild loop: one successful scan of a group per map, with the production repair plans.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use epochstore_group::{MaintenanceCommand, Relocation};
use epochstore_maintenance::{FragmentMove, RepairPlan, plan_repair};
use epochstore_placement::Placement;
use epochstore_protocol::{
    CopyId, Error, FragmentId, GroupId, Result, ServerId, ServerInstance, StripeId, StripeLocation,
};
use futures::future::join_all;

use super::{Maintenance, RETRY_DELAY};
use crate::CONTAINER;
use crate::audit::list_stripes;
use crate::world::World;

/// What a leader knows about its holders' inventories.
#[derive(Default)]
struct Findings {
    verified: BTreeSet<ServerInstance>,
    lacking: BTreeSet<(StripeId, ServerId)>,
}

impl Maintenance {
    pub(super) async fn run_rebuild(self: Rc<Self>, group: GroupId) {
        let (mut findings, mut completed_version) = (Findings::default(), None);
        loop {
            let placement = self.session.get_placement();
            if placement.get_layout(group).get_leader() != Some(self.instance.server) {
                findings = Findings::default();
            }
            let version = Some(placement.get_map().version);
            match self.read_group(group, |view| view.are_members_current) {
                Ok(true) if completed_version != version => {
                    match self.run_round(group, &placement, &mut findings).await {
                        Ok(()) => completed_version = version,
                        Err(_) => self.session.sleep_for(RETRY_DELAY).await,
                    }
                    continue;
                }
                Ok(_) => {}
                Err(_) => completed_version = None,
            }
            self.wait_for_signal(&self.get_work(group).rebuild_signal).await;
        }
    }

    async fn run_round(&self, group: GroupId, placement: &Placement, findings: &mut Findings) -> Result<()> {
        let verification = self.verify_holders(group, placement, findings).await;
        let stripes = self.read_group(group, list_stripes)?;
        let repairs = stripes.iter().map(async |stripe| {
            let is_lacking = |holder: &ServerId| findings.lacking.contains(&(stripe.id, *holder));
            let lacking_holders: Vec<_> = stripe.holders.iter().copied().filter(is_lacking).collect();
            match plan_repair(placement, group, stripe, &lacking_holders) {
                RepairPlan::Healthy => {}
                RepairPlan::Blocked => self.world.count_event("repair blocked"),
                RepairPlan::Rewrite { data_count_max } => self.rewrite_stripe(group, stripe.id, data_count_max).await?,
                RepairPlan::Move(moves) => {
                    self.move_fragments(group, stripe, &moves).await?;
                    return Ok(moves);
                }
            }
            Ok(Vec::new())
        });
        let results: Vec<Result<_>> = join_all(repairs).await;
        for (stripe, moves) in stripes.iter().zip(&results) {
            moves.iter().flatten().for_each(|item| _ = findings.lacking.remove(&(stripe.id, item.destination)));
        }
        results.into_iter().try_for_each(|result| result.map(drop)).and(verification)
    }

    /// Compares each reachable holder instance with the index, once.
    async fn verify_holders(&self, group: GroupId, placement: &Placement, findings: &mut Findings) -> Result<()> {
        let map = placement.get_map();
        let members = placement.get_layout(group).members.iter();
        let mut fragments: BTreeMap<_, Vec<_>> = members.map(|member| (*member, Vec::new())).collect();
        for stripe in self.read_group(group, list_stripes)? {
            for (index, holder) in (0..).zip(stripe.holders) {
                fragments.entry(holder).or_default().push(FragmentId { stripe: stripe.id, index });
            }
        }
        let unverified = fragments.into_iter().filter_map(|(holder, fragments)| {
            let instance = map.get_instance(holder).filter(|instance| !findings.verified.contains(instance))?;
            map.get_server(holder)?.is_reachable().then_some((instance, fragments))
        });
        let calls = unverified.map(async |(instance, mut fragments)| {
            let find_missing = async move |world: &World, _| {
                fragments.retain(|fragment| world.get_store(instance.server).get_payload(group, *fragment).is_none());
                Ok(fragments)
            };
            (instance, self.session.call_server(instance.server, map.version, find_missing).await)
        });
        let mut outcome = Ok(());
        for (instance, result) in join_all(calls).await {
            findings.lacking.retain(|(_, holder)| *holder != instance.server);
            outcome = outcome.and(result.map(|missing| {
                findings.verified.insert(instance);
                findings.lacking.extend(missing.into_iter().map(|fragment| (fragment.stripe, instance.server)));
            }));
        }
        outcome
    }

    async fn move_fragments(&self, group: GroupId, stripe: &StripeLocation, moves: &[FragmentMove]) -> Result<()> {
        let (indexes, required_count): (Vec<_>, _) = if moves.iter().all(|item| item.is_readable) {
            (moves.iter().map(|item| item.index).collect(), moves.len())
        } else {
            ((0..stripe.holders.len() as u8).collect(), stripe.shape.data_count.into())
        };
        let payloads = self.session.fetch_fragments(group, stripe, &indexes).await;
        if payloads.len() < required_count {
            return Err(Error::DataUnreadable(format!("{stripe:?} has {} readable fragments", payloads.len())));
        }
        let mut relocations = Vec::new();
        for &FragmentMove { index, destination, .. } in moves {
            self.synchronize_clock(group)?;
            let generation = self.session.get_clock().to_generation();
            let copy = CopyId { fragment: FragmentId { stripe: stripe.id, index }, generation };
            let new_holder = self.session.store_copy(destination, group, copy, payloads[0].clone()).await?;
            match stripe.holders[usize::from(index)] {
                old_holder if old_holder == destination => self.world.count_event("fragment repaired in place"),
                old_holder => relocations.push(Relocation { copy, old_holder, new_holder }),
            }
        }
        if !relocations.is_empty() {
            self.log_command(group, MaintenanceCommand::Relocate { container: CONTAINER, relocations }).await?;
            self.world.count_event("relocation");
        }
        Ok(())
    }
}
