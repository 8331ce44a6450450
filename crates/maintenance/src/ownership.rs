//! Determines from the groups' indexes whether a target that names no owner has this server's fragments.
//!
//! A copy that the index assigns to another server proves nothing by itself, because a relocation leaves one behind. It is
//! evidence only if that server does not have the fragment.

use std::collections::BTreeSet;

use epochstore_protocol::{CopyId, Error, Generation, Result, ServerId, ServerInstance, StripeScope};
use epochstore_storage::Target;
use futures::future::try_join_all;
use futures::{StreamExt, stream};

use crate::backoff::Backoff;
use crate::context::Context;
use crate::sweep::{BATCH_COUNT_MAX, CONCURRENT_SCOPE_COUNT_MAX, classify_holder_copies};
use crate::verify::fetch_missing_fragments;

/// A pass ends once this many scopes have given evidence.
const EVIDENCE_SCOPE_COUNT_MAX: usize = 16;

/// Counts of a target's referenced copies.
#[derive(Default)]
struct Evidence {
    /// The index assigns them to this server.
    own_count: usize,
    /// The index assigns them to another server, which has them, lacks them or does not answer.
    duplicate_count: usize,
    missing_count: usize,
    unconfirmed_count: usize,
    /// The servers of the last two counts.
    holders: BTreeSet<ServerId>,
}

impl Evidence {
    fn add_counts(&mut self, other: Self) {
        self.own_count += other.own_count;
        self.duplicate_count += other.duplicate_count;
        self.missing_count += other.missing_count;
        self.unconfirmed_count += other.unconfirmed_count;
        self.holders.extend(other.holders);
    }

    fn has_needed_copies(&self) -> bool {
        self.own_count + self.missing_count + self.unconfirmed_count > 0
    }

    /// Returns whether the target is another server's, or `None` if that is undecided. `is_complete` is false if a group did
    /// not answer.
    fn decide_is_foreign(&self, is_complete: bool) -> Option<bool> {
        if self.missing_count > self.own_count || self.unconfirmed_count > self.own_count + self.duplicate_count {
            return Some(true);
        }
        (self.own_count > self.missing_count + self.unconfirmed_count || is_complete && !self.has_needed_copies())
            .then_some(false)
    }
}

/// See [`Maintenance::find_foreign_holders`](crate::Maintenance::find_foreign_holders).
pub(crate) async fn find_foreign_holders(context: &Context, target: &Target) -> Option<BTreeSet<ServerId>> {
    let (target, mut backoff) = (target.clone().include_detached_fragments(), Backoff::default());
    loop {
        let mut results = stream::iter(target.list_scopes())
            .map(|scope| collect_scope_evidence(context, &target, scope))
            .buffer_unordered(CONCURRENT_SCOPE_COUNT_MAX);
        let (mut total, mut scope_count, mut last_error) = (Evidence::default(), 0, None);
        while scope_count < EVIDENCE_SCOPE_COUNT_MAX
            && let Some(result) = results.next().await
        {
            match result {
                Ok(evidence) => {
                    scope_count += usize::from(evidence.has_needed_copies());
                    total.add_counts(evidence);
                }
                Err(error) => last_error = Some(error),
            }
        }
        drop(results);
        if let Some(is_foreign) = total.decide_is_foreign(last_error.is_none()) {
            return is_foreign.then_some(total.holders);
        }
        let describe_holders = || Error::Unavailable(format!("servers {:?} may need its fragments", total.holders));
        backoff.log_failure(
            format_args!("the check of a directory's owner"),
            &last_error.unwrap_or_else(describe_holders),
        );
        backoff.wait_after_failure().await;
    }
}

/// Classifies the copies of `scope` up to the first batch that has a needed one.
async fn collect_scope_evidence(context: &Context, target: &Target, scope: StripeScope) -> Result<Evidence> {
    let (mut evidence, mut copies) = (Evidence::default(), target.iter_copies(scope, Generation(0)));
    while !evidence.has_needed_copies() && !context.get_catalog().is_deleted(scope.container) {
        let batch = Vec::from_iter(copies.by_ref().take(BATCH_COUNT_MAX.get_default()));
        if batch.is_empty() {
            break;
        }
        evidence.own_count = select_referenced_copies(context, scope, context.instance.server, &batch).await?.len();
        if 2 * evidence.own_count > batch.len() {
            break;
        }
        let servers = (0..).map(ServerId).take(context.get_placement().get_map().servers.len());
        let others = servers.filter(|&server| server != context.instance.server);
        for other in try_join_all(others.map(|holder| collect_holder_evidence(context, scope, holder, &batch))).await? {
            evidence.add_counts(other);
        }
    }
    Ok(evidence)
}

async fn collect_holder_evidence(
    context: &Context,
    scope: StripeScope,
    holder: ServerId,
    copies: &[CopyId],
) -> Result<Evidence> {
    let mut copies = select_referenced_copies(context, scope, holder, copies).await?;
    let assigned_count = copies.len();
    if assigned_count == 0 {
        return Ok(Evidence::default());
    }
    let fragments = copies.iter().map(|copy| copy.fragment).collect();
    let Ok(missing) = fetch_missing_fragments(context, scope, holder, fragments).await else {
        return Ok(Evidence { unconfirmed_count: assigned_count, holders: [holder].into(), ..Evidence::default() });
    };
    let missing = BTreeSet::from_iter(missing);
    copies.retain(|copy| missing.contains(&copy.fragment));
    // A fragment may have been freed or moved, and then deleted, during the request.
    let missing_count = select_referenced_copies(context, scope, holder, &copies).await?.len();
    let holders = BTreeSet::from_iter((missing_count > 0).then_some(holder));
    Ok(Evidence { duplicate_count: assigned_count - copies.len(), missing_count, holders, ..Evidence::default() })
}

/// Returns those of `copies` that the index assigns to `holder`.
async fn select_referenced_copies(
    context: &Context,
    scope: StripeScope,
    holder: ServerId,
    copies: &[CopyId],
) -> Result<Vec<CopyId>> {
    // The index names no incarnations.
    let holder = ServerInstance { server: holder, ..context.instance };
    let (garbage, undecided) = classify_holder_copies(context, scope, holder, copies).await?;
    let unreferenced = BTreeSet::from_iter(garbage.into_iter().chain(undecided));
    Ok(copies.iter().copied().filter(|copy| !unreferenced.contains(copy)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_copies_that_another_server_needs_make_a_target_foreign() {
        for (counts, is_complete, expected) in [
            ([0, 0, 0, 0], true, Some(false)),
            ([0, 0, 0, 0], false, None),
            ([9, 0, 1, 1], false, Some(false)),
            ([0, 9, 0, 0], true, Some(false)),
            ([0, 9, 0, 1], true, None),
            ([0, 9, 1, 0], true, Some(true)),
            ([1, 0, 0, 9], true, Some(true)),
        ] {
            let [own_count, duplicate_count, missing_count, unconfirmed_count] = counts;
            let evidence =
                Evidence { own_count, duplicate_count, missing_count, unconfirmed_count, holders: [].into() };
            assert_eq!(evidence.decide_is_foreign(is_complete), expected, "counts={counts:?}");
        }
    }
}
