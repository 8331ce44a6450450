//! Tells the pool service how long the logs of this host's groups are, so that a failover notices old disks.

use std::collections::BTreeMap;
use std::time::Duration;

use epochstore_protocol::{GroupId, LogPositionReport};

/// Lower bound of the interval between a host's reports.
const REPORT_INTERVAL_MIN: Duration = Duration::from_secs(2);
/// The interval grows by this per server, which bounds the pool service's load whatever the pool's size.
const REPORT_INTERVAL_PER_SERVER: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct PositionReports {
    latest: BTreeMap<GroupId, LogPositionReport>,
    /// The part of `latest` that the pool service has not confirmed.
    unrecorded: BTreeMap<GroupId, LogPositionReport>,
    interval: Duration,
    due_time: Duration,
}

impl PositionReports {
    pub fn update_position(&mut self, report: LogPositionReport, now: Duration, server_count: usize) {
        if self.latest.insert(report.group, report) != Some(report) {
            self.interval = REPORT_INTERVAL_MIN.max(REPORT_INTERVAL_PER_SERVER * server_count as u32);
            self.due_time = self.get_deadline().unwrap_or(now + self.interval);
            self.unrecorded.insert(report.group, report);
        }
    }

    /// Makes the next position of each group count as new.
    pub(super) fn forget_positions(&mut self) {
        self.latest.clear();
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.unrecorded.is_empty()).then_some(self.due_time)
    }

    /// Returns the reports to send now. They are due again after the next interval, unless they are confirmed.
    pub(super) fn take_due_reports(&mut self, now: Duration) -> Option<Vec<LogPositionReport>> {
        self.get_deadline().filter(|deadline| *deadline <= now)?;
        self.due_time = now + self.interval;
        Some(self.unrecorded.values().copied().collect())
    }

    pub(super) fn confirm_reports(&mut self, reports: &[LogPositionReport]) {
        self.unrecorded.retain(|_, report| !reports.contains(report));
    }
}
