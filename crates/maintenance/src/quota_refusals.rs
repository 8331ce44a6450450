//! Tells group leaders of the stores that a quota has refused, because deleted data may be what fills it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{ContainerId, GroupId, GroupRequest, StripeScope};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::context::Context;

/// Lower bound of the interval between the reports for one container.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// A report is not repeated, because the client's retry causes another.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct QuotaRefusals {
    groups: Mutex<BTreeMap<ContainerId, GroupId>>,
    refusal_recorded: Notify,
}

impl QuotaRefusals {
    pub fn record_refusal(&self, scope: StripeScope) {
        self.groups.lock().insert(scope.container, scope.group);
        self.refusal_recorded.notify_one();
    }
}

pub(crate) async fn report_refusals(context: Arc<Context>) {
    loop {
        context.quota_refusals.refusal_recorded.notified().await;
        let groups = std::mem::take(&mut *context.quota_refusals.groups.lock());
        let reports = groups.into_iter().map(|(container, group)| {
            timeout(REPORT_TIMEOUT, context.session.call_group(group, GroupRequest::EndHistoryWindow(container)))
        });
        tokio::join!(join_all(reports), sleep(REPORT_INTERVAL));
    }
}
