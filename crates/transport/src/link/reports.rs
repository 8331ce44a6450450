//! Decides when each waiting connection is told that its queue advances. No I/O.
//!
//! A report costs two packets and a wakeup of the peer. So each connection gets its first only after it has waited for
//! about a whole interval, and the interval grows with the count of waiting connections.

use std::time::Duration;

use epochstore_protocol::timeouts::{PROGRESS_INTERVAL, PROGRESS_INTERVAL_MAX};
use foldhash::HashMap;

/// The reports that a scan finds due leave evenly until the next. The acknowledgments of one burst would overflow the queue
/// of a host with many connections.
pub(super) const SCAN_INTERVAL: Duration = Duration::from_secs(1);
const INTERVAL_PER_FLOW: Duration = Duration::from_millis(4);
/// Applies to writers, which need reports only to avoid a timeout, and to flows whose acknowledgments cross a congested link.
/// Other readers hedge a silent holder.
const RARE_REPORT_FACTOR: u32 = 3;

pub(super) struct ReportSchedule<T> {
    /// For each waiting flow: the scans since its last report, and its next report if its queue has advanced since then.
    flows: HashMap<u64, (u32, Option<T>)>,
    unsent: Vec<T>,
    /// The length of `unsent` after the last scan.
    due_count: usize,
}

impl<T> Default for ReportSchedule<T> {
    fn default() -> Self {
        Self { flows: HashMap::default(), unsent: Vec::new(), due_count: 0 }
    }
}

impl<T> ReportSchedule<T> {
    /// Records the flows that wait, each with whether its reports may be rare, and the reports of those whose queue has
    /// advanced since the last scan.
    pub fn record_scan(&mut self, waiting: &[(u64, bool)], reports: impl IntoIterator<Item = (u64, T)>) {
        let weight: u32 = waiting.iter().map(|&(_, is_rare)| if is_rare { RARE_REPORT_FACTOR } else { 1 }).sum();
        let interval = (INTERVAL_PER_FLOW * weight).clamp(PROGRESS_INTERVAL, PROGRESS_INTERVAL_MAX - SCAN_INTERVAL);
        let period = interval.div_duration_f64(SCAN_INTERVAL) as u32;
        let mut old_flows = std::mem::take(&mut self.flows);
        for &(flow_id, _) in waiting {
            // The writers of a checkpoint arrive together, and must not all be due together.
            let create_entry = || ((flow_id % u64::from(period / 2)) as u32, None);
            let (scan_count, report) = old_flows.remove(&flow_id).unwrap_or_else(create_entry);
            self.flows.insert(flow_id, (scan_count + 1, report));
        }
        for (flow_id, report) in reports {
            self.flows.entry(flow_id).and_modify(|(_, next_report)| *next_report = Some(report));
        }
        for (flow_id, _) in waiting {
            let (scan_count, report) = self.flows.get_mut(flow_id).expect("each waiting flow was inserted");
            if let Some(report) = report.take_if(|_| *scan_count >= period) {
                *scan_count = 0;
                self.unsent.push(report);
            }
        }
        self.due_count = self.unsent.len();
    }

    /// Returns the reports to send when the next scan is `remaining_duration` away.
    pub fn take_reports(&mut self, remaining_duration: Duration) -> impl Iterator<Item = T> {
        let kept_count = (self.due_count as f64 * remaining_duration.div_duration_f64(SCAN_INTERVAL)) as usize;
        self.unsent.drain(kept_count.min(self.unsent.len())..)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the scans at which each of the first three flows gets a report.
    fn list_report_scans(flow_count: u64, is_rare: bool, is_advancing: impl Fn(u32) -> bool) -> [Vec<u32>; 3] {
        let (mut schedule, mut scans) = (ReportSchedule::default(), [const { Vec::new() }; 3]);
        let waiting = Vec::from_iter((0..flow_count).map(|flow_id| (flow_id, is_rare)));
        for scan in 1..=14 {
            let reports = waiting.iter().filter(|_| is_advancing(scan)).map(|&(flow_id, _)| (flow_id, flow_id));
            schedule.record_scan(&waiting, reports);
            assert_eq!(schedule.take_reports(SCAN_INTERVAL).count(), 0);
            for flow_id in schedule.take_reports(Duration::ZERO).filter(|&flow_id| flow_id < 3) {
                scans[flow_id as usize].push(scan);
            }
        }
        scans
    }

    #[test]
    fn many_waiting_writers_get_late_and_staggered_reports() {
        assert_eq!(list_report_scans(3, true, |_| true)[1], [2, 4, 6, 8, 10, 12, 14]);
        assert_eq!(list_report_scans(700, false, |_| true)[1], [2, 4, 6, 8, 10, 12, 14]);
        assert_eq!(list_report_scans(700, true, |_| true), [[7, 14], [6, 13], [5, 12]]);
    }

    #[test]
    fn each_report_needs_an_advance_since_the_last() {
        assert_eq!(list_report_scans(3, true, |scan| scan == 1 || scan == 9)[0], [2, 9]);
    }
}
