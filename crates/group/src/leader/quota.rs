//! Enforces the containers' quotas, and reports the group's usage of them to the pool service.
//!
//! A commit is checked against the cached catalog, without any message. Between two reports, a group may use its *share*:
//! the remaining bytes divided by the count of groups, and one more commit. It reports when it has used half of that, so
//! a commit waits only close to the limit. See `journal/container-quota.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use epochstore_protocol::{CatalogVersion, CommitId, ContainerId, Error, Quota, Result, UsageReport, sum_stored_bytes};

use super::{Leader, LogPosition};
use crate::Action;
use crate::context::Context;

/// Lower bound of the interval between the reports of small changes.
const REPORT_INTERVAL_MIN: Duration = Duration::from_millis(500);
/// The interval grows by this per server, which bounds the pool service's load whatever the pool's size.
const REPORT_INTERVAL_PER_SERVER: Duration = Duration::from_millis(10);
/// An unanswered report is replaced after this long.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// Has only containers with a quota.
pub(super) type QuotaAccounts = BTreeMap<ContainerId, QuotaAccount>;

#[derive(Default)]
pub(super) struct QuotaAccount {
    accounting_version: CatalogVersion,
    /// The stored bytes in this leader's last answered report.
    reported_bytes: Option<u64>,
    /// The bytes of the commits that were admitted since that report, applied or not.
    admitted_bytes: u64,
    /// The bytes and the log record of each admitted commit that may be unresolved. No report includes those.
    unresolved_commits: BTreeMap<CommitId, (u64, LogPosition)>,
    /// The unanswered report, and the part of `admitted_bytes` that precedes it.
    pending_report: Option<(UsageReport, u64)>,
    report_time: Duration,
    /// Whether a commit has exceeded the share since the last report.
    has_waiting_commit: bool,
}

impl Leader {
    /// Fails with `NoSpace` if `byte_count` more bytes would exceed the quota of `container`.
    pub(super) fn check_quota(&mut self, container: ContainerId, byte_count: u64, context: &mut Context) -> Result<()> {
        let Some(&quota) = context.catalog.quotas.get(&container).filter(|_| byte_count > 0) else { return Ok(()) };
        let (stored_bytes, account) = self.get_account(container, quota);
        let reported_bytes = account.reported_bytes.unwrap_or(stored_bytes);
        let used_bytes = quota.used_bytes.saturating_add(stored_bytes).saturating_sub(reported_bytes).max(stored_bytes);
        let result = Quota { used_bytes, ..quota }.check_write(&context.catalog, container, byte_count);
        if result.is_err() && quota.is_refusal_worth_reporting(byte_count) {
            context.actions.push_back(Action::QuotaRefused { container, write_bytes: byte_count });
        }
        result
    }

    /// Counts a commit of `byte_count` bytes against the group's share, or fails until the next report is answered.
    pub(super) fn charge_quota(
        &mut self,
        id: CommitId,
        container: ContainerId,
        byte_count: u64,
        context: &mut Context,
    ) -> Result<()> {
        let Some(&quota) = context.catalog.quotas.get(&container).filter(|_| byte_count > 0) else { return Ok(()) };
        let mut result = self.check_quota(container, byte_count, context);
        if let Some(account) = self.quota_accounts.get_mut(&container) {
            let (state, has_unapplied_entries) = (&self.replica.state, self.log.get_unapplied_bytes() > 0);
            account.unresolved_commits.retain(|&other_id, &mut (_, position)| {
                let is_unapplied = has_unapplied_entries && state.position < position;
                other_id != id
                    && (is_unapplied
                        || state.intents.contains_key(&other_id)
                        || self.coordinator.is_unresolved(other_id))
            });
        }
        let position = self.log.get_next_position();
        let (group, (stored_bytes, account)) = (self.group, self.get_account(container, quota));
        let applied_bytes = stored_bytes.saturating_sub(account.reported_bytes.unwrap_or(stored_bytes));
        let unreported_bytes = account
            .admitted_bytes
            .max(applied_bytes)
            .max(account.unresolved_commits.values().map(|(byte_count, _)| byte_count).sum());
        if result.is_ok() && unreported_bytes > compute_share(quota, context) {
            context.count_rare_event("commit waited for a usage report");
            let reason =
                format!("container {container} is close to its quota, and the pool service must count its usage");
            (result, account.has_waiting_commit) = (Err(Error::GroupNotReady { group, reason }), true);
        }
        if result.is_ok() {
            account.admitted_bytes += byte_count;
            account.unresolved_commits.insert(id, (byte_count, position));
        }
        if self.report_usage(container, context) {
            self.schedule_usage_check(container, context);
        }
        result
    }

    /// Reports the usage of `container` if that is due. Returns whether a change remains unreported or unanswered.
    pub(super) fn report_usage(&mut self, container: ContainerId, context: &mut Context) -> bool {
        let Some(&quota) = context.catalog.quotas.get(&container) else {
            self.quota_accounts.remove(&container);
            return false;
        };
        let (group, log_position) = (self.group, self.replica.state.position.0);
        let (stored_bytes, account) = self.get_account(container, quota);
        let changed_bytes = account.reported_bytes.map_or(u64::MAX, |reported| reported.abs_diff(stored_bytes));
        let changed_bytes = changed_bytes.max(account.admitted_bytes);
        let interval = match account.pending_report {
            Some(_) => REPORT_TIMEOUT,
            None if changed_bytes == 0 => return false,
            None if changed_bytes >= compute_share(quota, context) / 2 || account.has_waiting_commit => Duration::ZERO,
            None => REPORT_INTERVAL_MIN.max(REPORT_INTERVAL_PER_SERVER * context.get_server_count() as u32),
        };
        if context.now.monotonic >= account.report_time + interval {
            let accounting_version = quota.accounting_version;
            let report = UsageReport { container, accounting_version, group, log_position, stored_bytes };
            (account.report_time, account.has_waiting_commit) = (context.now.monotonic, false);
            account.pending_report = Some((report, account.admitted_bytes));
            context.pool.report_usage(report);
        }
        true
    }

    pub fn handle_recorded_usage(&mut self, report: UsageReport) {
        if let Some(account) = self.quota_accounts.get_mut(&report.container)
            && let Some((_, admitted_bytes)) = account.pending_report.take_if(|(pending, _)| *pending == report)
        {
            account.reported_bytes = Some(report.stored_bytes);
            account.admitted_bytes -= admitted_bytes;
        }
    }

    /// Returns the stored bytes of `container` too. They exclude intents, because a coordinator adds all parts of a
    /// commit to the usage at every attempt.
    fn get_account(&mut self, container: ContainerId, quota: Quota) -> (u64, &mut QuotaAccount) {
        let account = self.quota_accounts.entry(container).or_default();
        if account.accounting_version != quota.accounting_version {
            *account = QuotaAccount { accounting_version: quota.accounting_version, ..QuotaAccount::default() };
        }
        let index = &self.replica.state.index;
        let intent_bytes = sum_stored_bytes(index.iter_intent_stripes(container).map(|stripe| stripe.shape));
        (index.get_usage(container, None).stored_bytes.saturating_sub(intent_bytes), account)
    }
}

fn compute_share(quota: Quota, context: &Context) -> u64 {
    quota.get_remaining_bytes() / context.get_group_count().max(1) as u64
}
