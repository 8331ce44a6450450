//! Passes knowledge of a bad fragment between its holder and its group's leaders, so that no restart or failover loses it.

use std::sync::Arc;

use epochstore_protocol::{
    ContainerId, Error, FragmentId, FragmentRequest, GroupId, Request, Result, ServerId, StripeScope,
};
use smallvec::SmallVec;

use crate::backoff::Backoff;
use crate::context::Context;
use crate::sweep::classify_copies;

/// Has `holder` store that its copy is damaged, which every later comparison with the index then finds. A failure must
/// not prevent the repair, so it is only logged.
pub(crate) async fn inform_holder(context: &Context, holder: ServerId, scope: StripeScope, fragment: FragmentId) {
    let request = FragmentRequest::RecordDamage(fragment);
    if let Err(error) = context.session.call_holder(holder, scope, request, SmallVec::new()).await {
        tracing::debug!(%holder, ?fragment, %error, "a holder has not recorded its damaged fragment");
    }
}

/// Asks the leader to check the fragment, and to repair it if need be.
pub(crate) async fn inform_leader(context: &Context, scope: StripeScope, fragment: FragmentId) -> Result<()> {
    let leader = context.get_placement().find_layout(scope.group).and_then(|layout| layout.get_leader());
    let leader = leader.ok_or_else(|| Error::Unavailable(format!("group {} has no leader", scope.group)))?;
    context.session.call_server(leader, Request::ReportBadFragment { scope, fragment }).await.map(drop)
}

/// Passes the reports that this server has not checked as the leader of `group` to its successor.
pub(crate) async fn forward_reports(context: Arc<Context>, group: GroupId, reports: Vec<(ContainerId, FragmentId)>) {
    for (container, fragment) in reports {
        let (scope, mut backoff) = (StripeScope { container, group }, Backoff::default());
        // A leader ignores reports until it serves the group, which the empty request awaits.
        while classify_copies(&context, scope, &[]).await.is_err()
            || inform_leader(&context, scope, fragment).await.is_err()
        {
            if context.get_catalog().is_deleted(container) {
                break;
            }
            backoff.wait_after_failure().await;
        }
    }
}
