//! Determines from indexed fragments whose a target is that names no owner. See `journal/directory-ownership.md`.
//!
//! Deletions are not logged, and a relocation leaves a copy behind, so a target also has stale copies that the index assigns
//! to other servers. Every verdict therefore needs a majority.

use std::collections::BTreeSet;
use std::time::Duration;

use epochstore_placement::HomePlacement;
use epochstore_protocol::{Catalog, CopyId, Generation, Result, ServerId, ServerInstance, StripeScope};
use epochstore_session::Session;
use epochstore_storage::Target;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::Maintenance;
use crate::backoff::Backoff;
use crate::context::Context;
use crate::sweep::{BATCH_COUNT_MAX, CONCURRENT_SCOPE_COUNT_MAX, classify_holder_copies};
use crate::verify::fetch_missing_fragments;

/// A pass ends once this many scopes have given evidence.
const EVIDENCE_SCOPE_COUNT_MAX: usize = 16;
/// An undecided pass is repeated after the time since the first one divided by this value, within the next two bounds.
const REPEAT_DELAY_DIVISOR: u32 = 4;
const REPEAT_DELAY_MIN: Duration = Duration::from_millis(250);
const REPEAT_DELAY_MAX: Duration = Duration::from_secs(60 * 60);

/// Counts of a target's copies.
#[derive(Default)]
struct Evidence {
    /// The first copies of each scope, referenced or not.
    sample_count: usize,
    /// Those of the sample whose home is this server.
    home_count: usize,
    /// A group's index assigns them to some server, their holder.
    referenced_count: usize,
    /// This server is their holder, and has no other copy.
    needed_count: usize,
    /// Another server is their holder, and lacks them or does not answer.
    contested_count: usize,
    /// Another server is their holder and their home, and answers that it lacks them.
    foreign_count: usize,
    /// The servers of `foreign_count`.
    holders: BTreeSet<ServerId>,
}

impl Evidence {
    fn add_counts(&mut self, other: Self) {
        self.sample_count += other.sample_count;
        self.home_count += other.home_count;
        self.referenced_count += other.referenced_count;
        self.needed_count += other.needed_count;
        self.contested_count += other.contested_count;
        self.foreign_count += other.foreign_count;
        self.holders.extend(other.holders);
    }

    /// Returns whether the target is another server's, or `None` if that is undecided. `is_complete` is false if a group did
    /// not answer. That no server needs a target proves nothing by itself, because a rebuild has that effect on a foreign one.
    fn decide_is_foreign(&self, is_complete: bool) -> Option<bool> {
        let is_at_home = 2 * self.home_count > self.sample_count || self.sample_count == 0;
        if self.needed_count > self.contested_count || is_at_home && is_complete && self.contested_count == 0 {
            return Some(false);
        }
        (self.foreign_count > self.needed_count && !is_at_home).then_some(true)
    }
}

/// See [`Maintenance::find_foreign_holders`](crate::Maintenance::find_foreign_holders).
pub(crate) async fn find_foreign_holders(context: &Context, target: &Target) -> Option<BTreeSet<ServerId>> {
    let (start_time, mut backoff) = (Instant::now(), Backoff::default());
    loop {
        let check = OwnerCheck::new(&context.session, context.instance.server, &context.targets);
        match check.classify_target(target, &context.get_catalog()).await {
            Ok(TargetOwner::ThisServer) => return None,
            Ok(TargetOwner::OtherServers(holders)) => return Some(holders),
            Ok(TargetOwner::Unknown) => {
                sleep((start_time.elapsed() / REPEAT_DELAY_DIVISOR).clamp(REPEAT_DELAY_MIN, REPEAT_DELAY_MAX)).await;
            }
            Err(error) => {
                backoff.log_failure(format_args!("the check of a directory's owner"), &error);
                backoff.wait_after_failure().await;
            }
        }
    }
}

impl Maintenance {
    /// Returns for each of `targets` whether the groups' indexes prove that it is `server`'s, which need not be registered.
    pub async fn check_ownership(session: &Session, server: ServerId, targets: &[Target]) -> Result<Vec<bool>> {
        let (check, catalog) = (OwnerCheck::new(session, server, targets), Catalog::default());
        let owners = try_join_all(targets.iter().map(|target| check.classify_target(target, &catalog))).await?;
        Ok(owners.into_iter().map(|owner| owner == TargetOwner::ThisServer).collect())
    }
}

/// What the fragments of a target prove about its owner.
#[derive(Debug, PartialEq, Eq)]
enum TargetOwner {
    /// The server that checks it.
    ThisServer,
    /// One of these servers, which lack its fragments.
    OtherServers(BTreeSet<ServerId>),
    /// Nothing at present.
    Unknown,
}

/// Compares targets with the indexes of a running pool. The server need not be registered.
struct OwnerCheck<'a> {
    session: &'a Session,
    server: ServerId,
    targets: Vec<Target>,
    homes: HomePlacement,
}

impl<'a> OwnerCheck<'a> {
    /// `targets` are all active targets of `server`.
    fn new(session: &'a Session, server: ServerId, targets: &[Target]) -> Self {
        let targets = targets.iter().cloned().map(Target::include_detached_fragments).collect();
        Self { session, server, targets, homes: HomePlacement::new(session.get_placement().get_map()) }
    }

    /// Fails if the owner is unknown and a group has not answered. `catalog` only spares the requests for deleted containers.
    async fn classify_target(&self, target: &Target, catalog: &Catalog) -> Result<TargetOwner> {
        let target = target.clone().include_detached_fragments();
        let mut results = stream::iter(target.list_scopes())
            .map(|scope| self.collect_scope_evidence(&target, scope, catalog.is_deleted(scope.container)))
            .buffer_unordered(CONCURRENT_SCOPE_COUNT_MAX);
        let (mut total, mut scope_count, mut last_error) = (Evidence::default(), 0, None);
        while scope_count < EVIDENCE_SCOPE_COUNT_MAX
            && let Some(result) = results.next().await
        {
            match result {
                Ok(evidence) => {
                    scope_count += usize::from(evidence.decide_is_foreign(false).is_some());
                    total.add_counts(evidence);
                }
                Err(error) => last_error = Some(error),
            }
        }
        match total.decide_is_foreign(last_error.is_none()) {
            Some(false) => Ok(TargetOwner::ThisServer),
            // All fragments of a removed server have other homes, which may have lost them.
            Some(true) if self.homes.includes_server(self.server) => Ok(TargetOwner::OtherServers(total.holders)),
            _ => last_error.map_or(Ok(TargetOwner::Unknown), Err),
        }
    }

    /// Classifies the copies of `scope` up to the first batch that has a referenced one.
    async fn collect_scope_evidence(&self, target: &Target, scope: StripeScope, is_deleted: bool) -> Result<Evidence> {
        let (mut evidence, mut copies) = (Evidence::default(), target.iter_copies(scope, Generation(0)));
        let mut take_batch = || Vec::from_iter(copies.by_ref().take(BATCH_COUNT_MAX.get_default()));
        let sample = take_batch();
        let mut batch = sample.clone();
        while evidence.referenced_count == 0 && !batch.is_empty() && !is_deleted {
            evidence = self.collect_own_evidence(target, scope, &batch).await?;
            if 2 * evidence.needed_count > batch.len() {
                break;
            }
            let servers = (0..).map(ServerId).take(self.session.get_placement().get_map().servers.len());
            let others = servers.filter(|&other| other != self.server);
            for other in try_join_all(others.map(|holder| self.collect_holder_evidence(scope, holder, &batch))).await? {
                evidence.add_counts(other);
            }
            batch = take_batch();
        }
        // A referenced copy that a rebuild has stored may be a substitute's.
        let is_at_home = |CopyId { fragment, generation }: &&CopyId| {
            (*generation == fragment.stripe.generation || evidence.referenced_count == 0)
                && self.homes.is_home(scope.group, *fragment, self.server)
        };
        Ok(Evidence { sample_count: sample.len(), home_count: sample.iter().filter(is_at_home).count(), ..evidence })
    }

    /// After a rebuild, this server can be the holder of a foreign target's fragments. It then has newer copies of them.
    async fn collect_own_evidence(&self, target: &Target, scope: StripeScope, copies: &[CopyId]) -> Result<Evidence> {
        let is_superseded = |copy: &&CopyId| {
            let others = self.targets.iter().filter(|other| other.get_directory_id() != target.get_directory_id());
            let mut other_copies = others.filter_map(|other| other.find_copy(scope, copy.fragment));
            other_copies.any(|other| other.generation >= copy.generation)
        };
        // A relocation can store or delete those copies during the request.
        let mut superseded = BTreeSet::from_iter(copies.iter().filter(is_superseded));
        let assigned = self.select_referenced_copies(scope, self.server, copies).await?;
        superseded.extend(copies.iter().filter(is_superseded));
        let needed_count = assigned.iter().filter(|copy| !superseded.contains(copy)).count();
        Ok(Evidence { referenced_count: assigned.len(), needed_count, ..Evidence::default() })
    }

    async fn collect_holder_evidence(
        &self,
        scope: StripeScope,
        holder: ServerId,
        copies: &[CopyId],
    ) -> Result<Evidence> {
        let mut assigned = self.select_referenced_copies(scope, holder, copies).await?;
        let referenced_count = assigned.len();
        if referenced_count == 0 {
            return Ok(Evidence::default());
        }
        let fragments = assigned.iter().map(|copy| copy.fragment).collect();
        let Ok(missing) = fetch_missing_fragments(self.session, scope, holder, fragments).await else {
            return Ok(Evidence { referenced_count, contested_count: referenced_count, ..Evidence::default() });
        };
        let missing = BTreeSet::from_iter(missing);
        assigned.retain(|copy| missing.contains(&copy.fragment));
        // A fragment may have been freed or moved, and then deleted, during the request.
        let missing = self.select_referenced_copies(scope, holder, &assigned).await?;
        let foreign_count =
            missing.iter().filter(|copy| self.homes.is_home(scope.group, copy.fragment, holder)).count();
        let holders = BTreeSet::from_iter((foreign_count > 0).then_some(holder));
        Ok(Evidence { referenced_count, contested_count: missing.len(), foreign_count, holders, ..Evidence::default() })
    }

    /// Returns those of `copies` that the index assigns to `holder`.
    async fn select_referenced_copies(
        &self,
        scope: StripeScope,
        holder: ServerId,
        copies: &[CopyId],
    ) -> Result<Vec<CopyId>> {
        // The index names no incarnations.
        let holder = ServerInstance { server: holder, incarnation: Default::default() };
        let (garbage, undecided) = classify_holder_copies(self.session, scope, holder, copies).await?;
        let unreferenced = BTreeSet::from_iter(garbage.into_iter().chain(undecided));
        Ok(copies.iter().copied().filter(|copy| !unreferenced.contains(copy)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_verdicts_need_evidence() {
        for (counts, is_complete, expected, situation) in [
            ([0, 0, 0, 0, 0], true, Some(false), "no fragments"),
            ([30, 0, 9, 2, 1], false, Some(false), "most needed copies are this server's"),
            ([9, 9, 0, 0, 0], true, Some(false), "this server was rebuilt"),
            ([9, 9, 0, 0, 0], false, None, "a group does not answer"),
            ([9, 9, 0, 9, 0], true, None, "this server's substitute is down or has lost a disk"),
            ([9, 8, 0, 1, 1], true, None, "this server was a substitute of one that has lost a disk"),
            ([9, 0, 0, 0, 0], true, None, "another server was rebuilt"),
            ([9, 1, 0, 0, 0], true, None, "that server was also a substitute of this one"),
            ([10, 0, 1, 9, 0], true, None, "another server is down"),
            ([9, 0, 0, 1, 1], true, Some(true), "the home lacks a copy"),
        ] {
            let [sample_count, home_count, needed_count, contested_count, foreign_count] = counts;
            let evidence = Evidence {
                sample_count,
                home_count,
                needed_count,
                contested_count,
                foreign_count,
                ..Evidence::default()
            };
            assert_eq!(evidence.decide_is_foreign(is_complete), expected, "{situation}");
        }
    }
}
