//! Compares the locations in the groups' indexes with the computed placement and with what the holders store.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use epochstore_client::{Bytes, Container, ReadPosition};
use epochstore_placement::{FragmentState, Placement, SubstitutePolicy};
use epochstore_protocol::{
    Epoch, FragmentId, FragmentRequest, GroupId, GroupReply, GroupRequest, ObjectId, Query, QueryResult, ReadEpoch,
    ServerId, StripeId, StripeLocation, StripeScope, ValueKey,
};
use epochstore_stripe::verify_fragment;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

const GROUP_CONCURRENCY_MAX: usize = 16;
const PAGE_CHUNK_COUNT_MAX: u32 = 256;

/// What an audit has verified.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditSummary {
    /// Count of stripes.
    pub stripe_count: usize,
    /// Count of fragments, parity included.
    pub fragment_count: usize,
}

/// Checks every stripe that is visible in the latest state or in a snapshot of the container's arrays and of
/// `value_objects`: each data and parity fragment must be intact, on a distinct computed member of its group. Substitutes
/// may have only fragments within the limit per fault domain, and none may have half of a regular member's share.
///
/// The pool must be settled, and nobody may write to the container meanwhile.
pub async fn audit_container(container: &Container, value_objects: &[ObjectId]) -> Result<AuditSummary> {
    let placement = container.get_pool().get_session().refresh_map().await?;
    let snapshots = container.list_snapshots().await?;
    let mut arrays = Vec::new();
    for epoch in snapshots.iter().map(|snapshot| Some(snapshot.epoch)).chain([None]) {
        let listed = container.list_arrays("", &epoch.map_or(ReadPosition::Latest, ReadPosition::Epoch)).await?;
        let epoch = epoch.map_or(ReadEpoch::Latest { minimum: Epoch::ZERO }, ReadEpoch::Issued);
        arrays.push((epoch, listed.value.iter().map(|array| array.get_object()).collect::<Vec<_>>()));
    }
    let audit_group = async |group| {
        let scope = StripeScope { container: container.get_id(), group };
        let mut audit = GroupAudit { container, scope, stripes: BTreeMap::new() };
        for (epoch, array_objects) in &arrays {
            for &object in array_objects {
                audit.collect_array_stripes(*epoch, object).await?;
            }
            for &object in value_objects {
                audit.collect_value_stripes(*epoch, object).await?;
            }
        }
        audit.verify_substitutes(&placement).with_context(|| format!("group {group}"))?;
        audit.verify_stripes(&placement.get_layout(group).members).await.with_context(|| format!("group {group}"))
    };
    let groups = (0..placement.get_map().parameters.group_count).map(GroupId);
    let summaries: Vec<_> =
        stream::iter(groups).map(audit_group).buffer_unordered(GROUP_CONCURRENCY_MAX).try_collect().await?;
    Ok(AuditSummary {
        stripe_count: summaries.iter().map(|summary| summary.stripe_count).sum(),
        fragment_count: summaries.iter().map(|summary| summary.fragment_count).sum(),
    })
}

struct GroupAudit<'a> {
    container: &'a Container,
    scope: StripeScope,
    stripes: BTreeMap<StripeId, StripeLocation>,
}

impl GroupAudit<'_> {
    async fn collect_array_stripes(&mut self, epoch: ReadEpoch, object: ObjectId) -> Result<()> {
        let mut before = None;
        loop {
            let query = Query::ListChunks { object, before, limit: PAGE_CHUNK_COUNT_MAX };
            let QueryResult::Chunks(regions) = self.run_query(epoch, query).await? else { bail!("expected chunks") };
            let Some(last) = regions.last() else { return Ok(()) };
            before = Some(last.chunk);
            for region in regions {
                self.run_query(epoch, Query::Extents { object, regions: vec![region] }).await?;
            }
        }
    }

    async fn collect_value_stripes(&mut self, epoch: ReadEpoch, object: ObjectId) -> Result<()> {
        let mut after = None;
        loop {
            let query = Query::ListKeys { object, dkey_prefix: Bytes::new(), after };
            let QueryResult::Keys { keys, is_truncated } = self.run_query(epoch, query).await? else {
                bail!("expected keys")
            };
            after = keys.last().cloned();
            let keys = keys.into_iter().map(|(dkey, akey)| ValueKey { object, dkey, akey }).collect();
            self.run_query(epoch, Query::Values(keys)).await?;
            if !is_truncated {
                return Ok(());
            }
        }
    }

    /// Also collects the stripes that the result references.
    async fn run_query(&mut self, epoch: ReadEpoch, query: Query) -> Result<QueryResult> {
        let request = GroupRequest::Read { container: self.scope.container, epoch, query };
        let reply = self.container.get_pool().get_session().call_group(self.scope.group, request).await?;
        let GroupReply::Read { result, .. } = reply else { bail!("expected a query result, got {reply:?}") };
        if let QueryResult::Extents { stripes, .. } | QueryResult::Values { stripes, .. } = &result {
            self.stripes.extend(stripes.iter().map(|stripe| (stripe.id, stripe.clone())));
        }
        Ok(result)
    }

    fn verify_substitutes(&self, placement: &Placement) -> Result<()> {
        let holder_lists = self.stripes.values().map(|stripe| (&stripe.holders[..], 1));
        let is_overloaded = placement.has_overloaded_substitute(self.scope.group, holder_lists);
        let policy = if is_overloaded { SubstitutePolicy::Vacate } else { SubstitutePolicy::Keep };
        let layout = placement.get_layout(self.scope.group);
        for stripe in self.stripes.values() {
            ensure!(
                !layout.has_misplaced_fragment(policy, &stripe.holders, |_| FragmentState::Stored),
                "{stripe:?} is misplaced under policy={policy:?} and regular_members={:?}",
                layout.get_regular_members()
            );
        }
        Ok(())
    }

    async fn verify_stripes(&self, members: &[ServerId]) -> Result<AuditSummary> {
        for stripe in self.stripes.values() {
            let member_holders: BTreeSet<_> = stripe.holders.iter().filter(|holder| members.contains(holder)).collect();
            ensure!(
                member_holders.len() == stripe.shape.get_width() && member_holders.len() == stripe.holders.len(),
                "{stripe:?} is not on distinct servers among members={members:?}"
            );
            try_join_all((0..stripe.holders.len() as u8).map(|index| async move {
                self.verify_copy(stripe, index).await.with_context(|| format!("fragment {index} of {stripe:?}"))
            }))
            .await?;
        }
        let fragment_count = self.stripes.values().map(|stripe| stripe.holders.len()).sum();
        Ok(AuditSummary { stripe_count: self.stripes.len(), fragment_count })
    }

    async fn verify_copy(&self, stripe: &StripeLocation, index: u8) -> Result<()> {
        let (fragment, holder) = (FragmentId { stripe: stripe.id, index }, stripe.holders[usize::from(index)]);
        let request = FragmentRequest::Fetch { fragment, ranges: Default::default() };
        let session = self.container.get_pool().get_session();
        let stored = session.call_holder(holder, self.scope, request, Default::default()).await?.payload;
        let shape = verify_fragment(fragment, &stored)?;
        ensure!(shape == stripe.shape, "the stored shape is {shape:?}");
        Ok(())
    }
}
