//! Deletes: those that a leader pushes for freed stripes, and those of a holder's sweeps.

use std::collections::BTreeMap;
use std::rc::Rc;

use epochstore_protocol::{
    CopyId, FragmentId, Generation, GroupId, GroupReply, GroupRequest, ServerId, ServerInstance, StripeLocation,
};

use super::{Maintenance, RETRY_DELAY};
use crate::CONTAINER;
use crate::world::World;

const ALL_GENERATIONS: Generation = Generation(0);
const PUSH_ATTEMPT_COUNT_MAX: usize = 8;
const EARLY_EXPIRY_PROBABILITY: f64 = 0.3;

impl Maintenance {
    pub(super) fn push_deletes(self: &Rc<Self>, group: GroupId, stripes: &[StripeLocation]) {
        let mut batches = BTreeMap::<ServerId, Vec<CopyId>>::new();
        for stripe in stripes {
            for (index, holder) in (0..).zip(&stripe.holders) {
                let fragment = FragmentId { stripe: stripe.id, index };
                batches.entry(*holder).or_default().push(CopyId { fragment, generation: Generation(u32::MAX) });
            }
        }
        for (holder, copies) in batches {
            let session = self.session.clone();
            self.world.spawn_task(async move {
                for _ in 0..PUSH_ATTEMPT_COUNT_MAX {
                    let (placement, copies) = (session.get_placement(), copies.clone());
                    let delete = async move |world: &World, _| {
                        delete_copies(world, holder, group, &copies, "copy deleted by a push");
                        Ok(())
                    };
                    let map = placement.get_map();
                    let is_reachable = map.get_server(holder).is_some_and(|entry| entry.is_reachable());
                    if !is_reachable || session.call_server(holder, map.version, delete).await.is_ok() {
                        return;
                    }
                    session.sleep_for(RETRY_DELAY).await;
                }
            });
        }
    }

    /// Schedules a sweep of the copies from `generation` on, because one of that generation was stored.
    pub fn handle_store(&self, group: GroupId, generation: Generation) {
        let work = self.get_work(group);
        work.sweep_generation.set(Some(work.sweep_generation.get().map_or(generation, |other| other.min(generation))));
        work.sweep_signal.notify_task();
    }

    pub fn schedule_full_sweep(&self) {
        (0..self.groups.len() as u16).for_each(|group| self.handle_store(GroupId(group), ALL_GENERATIONS));
    }

    /// Sweeps the groups whose deletes the new map may have lost, or that this server has joined or left.
    pub(super) fn schedule_affected_sweeps(&self) {
        let (current, server) = (self.session.get_placement(), self.instance.server);
        let previous = self.swept_placement.replace(current.clone());
        let has_changed = |&server| current.get_map().get_server(server) != previous.get_map().get_server(server);
        for group in (0..self.groups.len() as u16).map(GroupId) {
            let (old, new) = (previous.get_layout(group), current.get_layout(group));
            if old.members.contains(&server) != new.members.contains(&server)
                || old.replicas != new.replicas
                || new.replicas.iter().chain([&server]).any(has_changed)
            {
                self.handle_store(group, ALL_GENERATIONS);
            }
        }
    }

    pub(super) async fn run_sweeps(self: Rc<Self>, group: GroupId) {
        let work = self.get_work(group);
        loop {
            self.wait_for_signal(&work.sweep_signal).await;
            // The longer delay is that of production. The shorter one makes sweeps race with the faults.
            let delay = if self.world.is_fault_phase.get() { 0..2000 } else { 15_000..25_000 };
            self.session.sleep_for(self.world.draw_duration(delay)).await;
            if let Some(first_generation) = work.sweep_generation.take()
                && let Some(repeated_generation) = self.sweep_group(group, first_generation).await
            {
                self.handle_store(group, repeated_generation);
            }
        }
    }

    /// Returns the generation from which the sweep must be repeated, if any.
    async fn sweep_group(&self, group: GroupId, first_generation: Generation) -> Option<Generation> {
        let ServerInstance { server, .. } = self.instance;
        let is_member = self.session.get_placement().get_layout(group).members.contains(&server);
        let mut copies = self.world.get_store(server).list_copies(group);
        copies.retain(|copy| copy.generation >= first_generation);
        let copy_count = Some(copies.len()).filter(|count| *count > 0)?;
        let request = GroupRequest::FindGarbage { container: CONTAINER, holder: self.instance, copies };
        let Ok(GroupReply::Garbage { garbage, undecided }) = self.session.call_group(group, request).await else {
            return Some(first_generation);
        };
        delete_copies(&self.world, server, group, &garbage, "copy deleted by a sweep");
        // As in a requested sweep, which does not wait for the expiry window.
        if let Some(generation) = undecided.iter().map(|copy| copy.generation).max()
            && self.world.is_fault_phase.get()
            && self.world.draw_bool(EARLY_EXPIRY_PROBABILITY)
            && self.session.call_group(group, GroupRequest::Expire(generation)).await.is_ok()
        {
            self.world.count_event("early expiry requested");
        }
        if !is_member && garbage.len() < copy_count {
            return Some(ALL_GENERATIONS);
        }
        undecided.iter().map(|copy| copy.generation).min()
    }
}

fn delete_copies(world: &World, holder: ServerId, group: GroupId, copies: &[CopyId], event: &'static str) {
    for copy in copies.iter().filter(|copy| world.get_store(holder).delete_copy(group, **copy)) {
        world.count_event(event);
        let cluster = world.get_cluster();
        let view = cluster.get_recorded_view(group);
        if view.is_some_and(|view| view.index.is_copy_referenced(CONTAINER, copy.fragment, holder)) {
            world.report_violation(format!("I8: {event}: {copy:?} on server {holder} is referenced by group {group}"));
        }
    }
}
