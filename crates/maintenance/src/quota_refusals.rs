//! Publishes a container's exact usage, or ends its history window, if that lets a write fit which its quota has refused.
//!
//! That depends on all groups, so for each container the leader of one *deciding group* collects the refusals and asks them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{ContainerId, Error, GroupId, GroupReply, GroupRequest, PoolRequest, Quota, Request, Result};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::context::Context;
use crate::pressure::report_pressure;

/// Lower bound of the pause between two rounds. It lasts at least as long as the round, which loads the groups' threads.
const ROUND_PAUSE_MIN: Duration = Duration::from_millis(250);
/// A round is not repeated, because the client's retry causes another.
const ROUND_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct QuotaRefusals {
    /// The size of each container's smallest refused write.
    write_sizes: Mutex<BTreeMap<ContainerId, u64>>,
    refusal_recorded: Notify,
}

impl QuotaRefusals {
    pub fn record_refusal(&self, container: ContainerId, write_bytes: u64) {
        let mut write_sizes = self.write_sizes.lock();
        write_sizes.entry(container).and_modify(|size| *size = write_bytes.min(*size)).or_insert(write_bytes);
        self.refusal_recorded.notify_one();
    }
}

pub(crate) async fn report_refusals(context: Arc<Context>) {
    loop {
        context.quota_refusals.refusal_recorded.notified().await;
        let (write_sizes, start_time) =
            (std::mem::take(&mut *context.quota_refusals.write_sizes.lock()), Instant::now());
        let handlers = write_sizes.into_iter().map(|(container, size)| handle_refusal(&context, container, size));
        let _ = timeout(ROUND_TIMEOUT, join_all(handlers)).await;
        sleep(start_time.elapsed().max(ROUND_PAUSE_MIN)).await;
    }
}

/// Leaves the history window as it is if any group does not answer.
async fn handle_refusal(context: &Context, container: ContainerId, write_bytes: u64) -> Result<()> {
    let group_count = context.get_placement().get_map().parameters.group_count;
    let deciding_group = GroupId((container.0 % u32::from(group_count)) as u16);
    if !context.is_leader(deciding_group) {
        let report = GroupRequest::ReportQuotaRefusal { container, write_bytes };
        return context.session.call_group(deciding_group, report).await.map(drop);
    }
    let get_quota = || context.get_catalog().quotas.get(&container).copied();
    if get_quota().is_some_and(|quota| quota.may_fit_exact_usage(write_bytes)) {
        // The answer from the pool service's leader also updates the catalog of the server that has forwarded the request.
        context
            .session
            .call_server(context.instance.server, Request::Pool(PoolRequest::PublishUsage(container)))
            .await?;
    }
    let is_reclamation_needed =
        |quota: &Quota| write_bytes > quota.get_remaining_bytes() && quota.is_reclamation_useful(write_bytes);
    if !get_quota().as_ref().is_some_and(is_reclamation_needed) {
        return Ok(());
    }
    let estimates = (0..group_count).map(|group| fetch_retained_bytes(context, GroupId(group), container));
    let required_bytes = try_join_all(estimates).await?.into_iter().fold(write_bytes, u64::saturating_add);
    if get_quota().filter(is_reclamation_needed).is_some_and(|quota| required_bytes <= quota.limit_bytes) {
        context.session.call_group(deciding_group, GroupRequest::EndHistoryWindow(container)).await?;
        report_pressure(context, (0..group_count).map(GroupId)).await;
    }
    Ok(())
}

async fn fetch_retained_bytes(context: &Context, group: GroupId, container: ContainerId) -> Result<u64> {
    match context.session.call_group(group, GroupRequest::EstimateRetainedBytes(container)).await? {
        GroupReply::RetainedBytes(byte_count) => Ok(byte_count),
        reply => Err(Error::Malformed(format!("group {group} answered EstimateRetainedBytes with {reply:?}"))),
    }
}
