//! Determines from indexed fragments whose a target is that names no owner. See `journal/directory-ownership.md`.
//!
//! Deletions are not logged, and a relocation leaves a copy behind, so a target also has stale copies that the index assigns
//! to other servers. Every verdict therefore needs a majority.

use std::collections::BTreeSet;
use std::time::Duration;

use epochstore_placement::{HomeCounts, HomePlacement};
use epochstore_protocol::{
    Catalog, CopyId, FragmentId, Generation, MEMBER_COUNT_MAX, Result, ServerId, ServerInstance, StripeScope,
};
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
/// A refusal needs one other server to be a home of this fraction. A shifted placement gives a neighbour about half.
const FOREIGN_HOME_FRACTION_MIN: f64 = 0.75;

/// Counts of a target's copies.
#[derive(Default)]
struct Evidence {
    /// The first copies of each scope, referenced or not.
    sample_count: usize,
    /// The homes of those copies.
    homes: Vec<ServerId>,
    /// A group's index assigns them to some server, their holder.
    referenced_count: usize,
    /// This server is their holder, and has no other copy. They cannot be the originals of a rebuilt server.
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
        self.homes.extend(other.homes);
        self.referenced_count += other.referenced_count;
        self.needed_count += other.needed_count;
        self.contested_count += other.contested_count;
        self.foreign_count += other.foreign_count;
        self.holders.extend(other.holders);
    }

    /// Returns whether the target is another server's, or `None` if that is undecided. `is_complete` is false if a group did
    /// not answer. That no server needs a target proves nothing by itself, because a rebuild has that effect on a foreign one.
    fn decide_is_foreign(&self, server: ServerId, is_complete: bool) -> Option<bool> {
        let homes = count_homes(self.sample_count, &self.homes);
        // Each substitute of a rebuilt server needs a part of that server's target if it lacks its own.
        let is_shared = self.needed_count < self.referenced_count
            && has_possible_other_home(server, self.sample_count, &self.homes);
        if self.needed_count > self.contested_count && !is_shared
            || homes.is_at_home(server) && is_complete && self.contested_count == 0
        {
            return Some(false);
        }
        (self.foreign_count > self.needed_count && homes.has_other_home(server, FOREIGN_HOME_FRACTION_MIN))
            .then_some(true)
    }
}

fn count_homes(sample_count: usize, homes: &[ServerId]) -> HomeCounts {
    let mut counts = HomeCounts::default();
    counts.add_sample(sample_count, homes.iter().copied());
    counts
}

/// Returns whether another server is a home of most copies, and of at least as many as `server`.
fn has_possible_other_home(server: ServerId, sample_count: usize, homes: &[ServerId]) -> bool {
    let other_homes = Vec::from_iter(homes.iter().copied().filter(|&home| home != server));
    !count_homes(sample_count, homes).is_at_home(server)
        && count_homes(sample_count, &other_homes).has_other_home(server, 0.5)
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
                    scope_count += usize::from(evidence.decide_is_foreign(self.server, false).is_some());
                    total.add_counts(evidence);
                }
                Err(error) => last_error = Some(error),
            }
        }
        match total.decide_is_foreign(self.server, last_error.is_none()) {
            Some(false) => Ok(TargetOwner::ThisServer),
            Some(true) => Ok(TargetOwner::OtherServers(total.holders)),
            // No disk was exchanged at an upgrade, and no other server lacks what this one has.
            None if target.is_owner_damaged() && last_error.is_none() && total.contested_count == 0 => {
                Ok(TargetOwner::ThisServer)
            }
            None => last_error.map_or(Ok(TargetOwner::Unknown), Err),
        }
    }

    /// Classifies the copies of `scope` up to the first batch that has a referenced one.
    async fn collect_scope_evidence(&self, target: &Target, scope: StripeScope, is_deleted: bool) -> Result<Evidence> {
        let (mut evidence, mut copies) = (Evidence::default(), target.iter_copies(scope, Generation(0)));
        let mut take_batch = || Vec::from_iter(copies.by_ref().take(BATCH_COUNT_MAX.get_default()));
        let sample = take_batch();
        let mut batch = sample.clone();
        let list_homes = |is_rebuilt: bool| {
            let copies =
                sample.iter().filter(|copy| is_rebuilt == (copy.generation != copy.fragment.stripe.generation));
            Vec::from_iter(copies.flat_map(|copy| self.homes.list_homes(scope.group, copy.fragment)))
        };
        let mut homes = list_homes(false);
        let has_other_home = has_possible_other_home(self.server, sample.len(), &homes);
        while evidence.referenced_count == 0 && !batch.is_empty() && !is_deleted {
            evidence = self.collect_own_evidence(target, scope, &batch).await?;
            // The index does not record whether this server got the fragments from their writer or from a rebuild.
            if evidence.needed_count > 0 && has_other_home && self.has_replaced_home(scope, &batch, &homes).await? {
                evidence.needed_count = 0;
            }
            if 2 * evidence.needed_count > batch.len() && !has_other_home {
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
        if evidence.referenced_count == 0 {
            homes.extend(list_homes(true));
        }
        Ok(Evidence { sample_count: sample.len(), homes, ..evidence })
    }

    /// Returns whether one of the most frequent other `homes` holds no fragment of the stripes of `copies`, as after its rebuild.
    async fn has_replaced_home(&self, scope: StripeScope, copies: &[CopyId], homes: &[ServerId]) -> Result<bool> {
        let list_siblings = |copy: &CopyId| {
            let copy = *copy;
            (0..MEMBER_COUNT_MAX as u8)
                .map(move |index| CopyId { fragment: FragmentId { index, ..copy.fragment }, ..copy })
        };
        let siblings = Vec::from_iter(copies.iter().flat_map(list_siblings).take(BATCH_COUNT_MAX.get_default()));
        let count_copies = |server: ServerId| homes.iter().filter(|&&home| home == server).count();
        let others = BTreeSet::from_iter(homes.iter().copied().filter(|&home| home != self.server));
        let count_max = others.iter().map(|&home| count_copies(home)).max();
        for home in others.into_iter().filter(|&home| Some(count_copies(home)) == count_max) {
            if self.select_referenced_copies(scope, home, &siblings).await?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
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
            missing.iter().filter(|copy| self.homes.list_homes(scope.group, copy.fragment).contains(&holder)).count();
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
                homes: Vec::from_iter((0..sample_count).map(|index| ServerId((index >= home_count).into()))),
                needed_count,
                contested_count,
                foreign_count,
                ..Evidence::default()
            };
            assert_eq!(evidence.decide_is_foreign(ServerId(0), is_complete), expected, "{situation}");
        }
    }

    #[test]
    fn verdicts_compare_the_homes_of_all_servers() {
        for (home_counts, [referenced_count, needed_count, foreign_count], expected, situation) in [
            ([6, 9, 0], [9, 0, 0], None, "an exclusion has shifted the owner's homes to this server"),
            ([9, 6, 0], [9, 0, 0], Some(false), "an extension has shifted this server's homes"),
            ([0, 9, 0], [9, 2, 0], None, "this server is one of the owner's substitutes"),
            ([9, 9, 0], [9, 2, 0], None, "an exclusion has also made it a home of all copies"),
            ([0, 9, 0], [9, 7, 2], None, "the owner's drain to this server is incomplete"),
            ([2, 4, 3], [9, 7, 2], Some(false), "the placement is unknown, and most copies are needed"),
            ([2, 5, 2], [9, 0, 5], None, "the placement is unknown, and a substitute has lost a disk"),
        ] {
            let homes = (0..).zip(home_counts).flat_map(|(id, count)| vec![ServerId(id); count]).collect();
            let evidence = Evidence {
                sample_count: 9,
                homes,
                referenced_count,
                needed_count,
                contested_count: foreign_count,
                foreign_count,
                ..Evidence::default()
            };
            assert_eq!(evidence.decide_is_foreign(ServerId(0), true), expected, "{situation}");
        }
    }
}
