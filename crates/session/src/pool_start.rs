//! The signs that restarted servers are advancing towards service, without I/O.
//!
//! A start begins once most reachable servers have new incarnations. During it, each further map is a sign, as is a group
//! that refuses for a new reason, or answers after a refusal. All times are the session's active time.

use std::time::Duration;

use epochstore_protocol::{GroupId, ServerId};
use foldhash::{HashMap, HashSet};

use crate::timeout::DEDUCTED_TIMEOUT_COUNT_MAX;

/// Further reasons of one group are no signs.
const REASON_COUNT_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct PoolStart {
    /// The time of the last sign.
    pub progress_time: Duration,
    /// A start ends after one timeout without a sign, and after as many as a wait may deduct.
    end_time: Duration,
    end_time_max: Duration,
    refusal_reasons: HashMap<GroupId, Vec<String>>,
    /// The servers that have restarted since the last start, each within one timeout of the previous one.
    restarted_servers: HashSet<ServerId>,
    last_restart_time: Duration,
}

impl PoolStart {
    pub fn record_map(
        &mut self,
        now: Duration,
        timeout: Duration,
        restarted_servers: &[ServerId],
        reachable_count: usize,
    ) {
        if now.saturating_sub(self.last_restart_time) > timeout {
            self.restarted_servers.clear();
        }
        for &server in restarted_servers {
            if self.restarted_servers.insert(server) {
                self.last_restart_time = now;
            }
        }
        let is_start = !restarted_servers.is_empty() && 2 * self.restarted_servers.len() > reachable_count;
        if is_start {
            self.restarted_servers.clear();
            self.end_time_max = now.saturating_add(timeout.saturating_mul(DEDUCTED_TIMEOUT_COUNT_MAX));
            self.refusal_reasons.clear();
        }
        if is_start || now < self.end_time {
            self.record_progress(now, timeout);
        }
    }

    /// `refusal_reason` is `None` if `group` has served the request.
    pub fn record_group_reply(
        &mut self,
        now: Duration,
        timeout: Duration,
        group: GroupId,
        refusal_reason: Option<&str>,
    ) {
        if now >= self.end_time {
            return;
        }
        let is_progress = match refusal_reason {
            None => self.refusal_reasons.remove(&group).is_some(),
            Some(reason) => {
                let reasons = self.refusal_reasons.entry(group).or_default();
                let is_new = reasons.len() < REASON_COUNT_MAX && reasons.iter().all(|known| known != reason);
                reasons.extend(is_new.then(|| reason.to_owned()));
                is_new && reasons.len() > 1
            }
        };
        if is_progress {
            self.record_progress(now, timeout);
        }
    }

    fn record_progress(&mut self, now: Duration, timeout: Duration) {
        (self.progress_time, self.end_time) = (now, now.saturating_add(timeout).min(self.end_time_max));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_new_reply_of_a_refusing_group_during_a_start_is_progress() {
        let (mut start, timeout) = (PoolStart::default(), Duration::from_secs(30));
        for _ in 0..3 {
            start.record_map(Duration::from_secs(1), timeout, &[ServerId(0)], 5);
        }
        assert_eq!(start.progress_time, Duration::ZERO);
        start.record_map(Duration::from_secs(2), timeout, &[ServerId(1), ServerId(2)], 5);
        // The time, the group, its refusal, and the expected time of the last progress.
        for (seconds, group, reason, expected) in [
            (3, 0, Some("seal"), 2),
            (4, 0, Some("install"), 4),
            (5, 0, Some("seal"), 4),
            (6, 1, None, 4),
            (7, 1, Some("seal"), 4),
            (33, 0, None, 33),
            (64, 1, None, 33),
        ] {
            start.record_group_reply(Duration::from_secs(seconds), timeout, GroupId(group), reason);
            assert_eq!(start.progress_time.as_secs(), expected, "seconds={seconds}");
        }
    }
}
