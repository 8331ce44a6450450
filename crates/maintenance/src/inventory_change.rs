//! Tells the groups' leaders that this holder has lost or regained a device without a restart.
//!
//! The receipts for a lost device's copies stay valid, so a commit could name one after the leader has compared the holder
//! with its index. The report therefore waits until each lost copy is either referenced or below the expiry fence. One
//! comparison then finds every stripe that will ever lack one. See `journal/device-failure.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use epochstore_protocol::{CopyId, GroupId, GroupRequest, Request, Result, ServerId, StripeScope};
use epochstore_storage::Target;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::backoff::Backoff;
use crate::context::Context;
use crate::sweep::{BATCH_COUNT_MAX, classify_copies, schedule_groups};

/// Writes in progress get this long to commit, because an early fence makes all of a group's writers store again.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The copies that a lost device had.
pub trait LostCopies: Send + Sync {
    /// Returns the scopes that have copies.
    fn list_scopes(&self) -> Vec<StripeScope>;

    /// Returns the copies of `scope`.
    fn list_copies(&self, scope: StripeScope) -> Vec<CopyId>;
}

impl LostCopies for Target {
    fn list_scopes(&self) -> Vec<StripeScope> {
        Target::list_scopes(self)
    }

    fn list_copies(&self, scope: StripeScope) -> Vec<CopyId> {
        Target::list_copies(self, scope)
    }
}

/// See [`Maintenance::report_inventory_change`](crate::Maintenance::report_inventory_change).
pub(crate) async fn report_inventory_change(
    context: &Context,
    groups: &BTreeSet<GroupId>,
    lost_devices: &[Box<dyn LostCopies>],
    on_reported: impl FnOnce(),
) {
    // Sweeps have skipped a regained device.
    schedule_groups(context, |group| groups.contains(&group));
    let fence_time = Instant::now() + COMMIT_TIMEOUT;
    let lost_scopes: Vec<_> = lost_devices.iter().map(|device| device.list_scopes()).collect();
    let report_to_group = async |&group: &GroupId| {
        for (device, scopes) in lost_devices.iter().zip(&lost_scopes) {
            for &scope in scopes.iter().filter(|scope| scope.group == group) {
                let mut backoff = Backoff::default();
                while let Err(error) = decide_copies(context, &**device, scope, fence_time).await {
                    backoff.log_failure(format_args!("the check of lost fragments of group {group}"), &error);
                    backoff.wait_after_failure().await;
                }
            }
        }
        (group, report_to_leader(context, group, &BTreeSet::new()).await)
    };
    let leaders = join_all(groups.iter().map(report_to_group)).await;
    on_reported();
    // An earlier leader that returns may have skipped the maps in between, and then trusts its earlier comparison.
    let follow_leaders = async |(group, leader)| {
        let mut informed_leaders = BTreeSet::from([leader]);
        loop {
            informed_leaders.insert(report_to_leader(context, group, &informed_leaders).await);
        }
    };
    join_all(leaders.into_iter().map(follow_leaders)).await;
}

/// Returns once no commit or relocation can name an unreferenced copy on `device`.
async fn decide_copies(
    context: &Context,
    device: &dyn LostCopies,
    scope: StripeScope,
    fence_time: Instant,
) -> Result<()> {
    let mut copies = device.list_copies(scope);
    loop {
        let mut undecided = Vec::new();
        for batch in copies.chunks(BATCH_COUNT_MAX.get_value_for(copies.len())) {
            undecided.extend(classify_copies(context, scope, batch).await?.1);
        }
        let Some(generation) = undecided.iter().map(|copy| copy.generation).max() else { return Ok(()) };
        if Instant::now() >= fence_time {
            context.session.call_group(scope.group, GroupRequest::Expire(generation)).await?;
        }
        sleep(POLL_INTERVAL).await;
        copies = undecided;
    }
}

/// Waits until `group` has a leader outside `informed_leaders`, reports to it, and returns it.
async fn report_to_leader(context: &Context, group: GroupId, informed_leaders: &BTreeSet<ServerId>) -> ServerId {
    let mut backoff = Backoff::default();
    loop {
        let new_placement = context.new_placement.notified();
        let leader = context.get_placement().find_layout(group).and_then(|layout| layout.get_leader());
        let Some(leader) = leader.filter(|leader| !informed_leaders.contains(leader)) else {
            new_placement.await;
            continue;
        };
        let request = Request::ReportInventoryChange { group, holder: context.instance.server };
        let Err(error) = context.session.call_server(leader, request).await else { return leader };
        backoff.log_failure(format_args!("the report of a changed inventory to group {group}"), &error);
        tokio::select! {
            biased;
            () = new_placement => {}
            () = backoff.wait_after_failure() => {}
        }
    }
}
