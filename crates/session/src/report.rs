//! Best-effort reports of unreachable servers and bad fragments. The receivers verify them before they act.

use std::time::Duration;

use epochstore_protocol::{FragmentId, MapVersion, PoolRequest, Request, ServerInstance, StripeScope};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Session;

/// Lets each key through once per interval, and at most `key_count_max` keys per interval.
struct RateLimit<K> {
    interval: Duration,
    key_count_max: usize,
    interval_start: Instant,
    keys: Vec<K>,
}

impl<K: PartialEq> RateLimit<K> {
    fn new(interval: Duration, key_count_max: usize) -> Self {
        Self { interval, key_count_max, interval_start: Instant::now(), keys: Vec::new() }
    }

    fn admit_key(&mut self, now: Instant, key: K) -> bool {
        if now.duration_since(self.interval_start) >= self.interval {
            self.interval_start = now;
            self.keys.clear();
        }
        let is_admitted = self.keys.len() < self.key_count_max && !self.keys.contains(&key);
        if is_admitted {
            self.keys.push(key);
        }
        is_admitted
    }
}

pub(crate) struct ReportLimits {
    refused_servers: Mutex<RateLimit<ServerInstance>>,
    silent_servers: Mutex<RateLimit<ServerInstance>>,
    bad_fragments: Mutex<RateLimit<FragmentId>>,
}

impl ReportLimits {
    pub fn new() -> Self {
        Self {
            refused_servers: Mutex::new(RateLimit::new(Duration::from_millis(200), 4)),
            silent_servers: Mutex::new(RateLimit::new(Duration::from_secs(2), 3)),
            bad_fragments: Mutex::new(RateLimit::new(Duration::from_secs(1), 64)),
        }
    }
}

impl Session {
    /// Reports `instance` through another server and polls for the resulting map, unless the map already excludes it.
    pub(crate) fn report_unreachable(&self, instance: ServerInstance, is_refused: bool) {
        let placement = self.get_placement();
        let entry = placement.get_map().get_server(instance.server);
        let Some(entry) = entry.filter(|entry| entry.is_reachable() && entry.incarnation == instance.incarnation)
        else {
            return;
        };
        let limits = &self.shared.report_limits;
        let limit = if is_refused { &limits.refused_servers } else { &limits.silent_servers };
        let is_admitted = limit.lock().admit_key(Instant::now(), instance);
        if is_admitted && let Some(contact) = self.shared.maps.choose_contact(Some(&entry.address)) {
            let request = Request::Pool(PoolRequest::ReportUnreachable { instance, is_refused });
            self.shared.control_connector.send_notification(&contact, &request);
        }
        self.request_map(MapVersion(0));
    }

    /// Tells the group's leader that a fragment is corrupt or missing.
    pub(crate) fn report_bad_fragment(&self, scope: StripeScope, fragment: FragmentId) {
        let placement = self.get_placement();
        if let Ok(leader) = crate::call::find_leader(&placement, scope.group)
            && let Some(entry) = placement.get_map().get_server(leader)
            && self.shared.report_limits.bad_fragments.lock().admit_key(Instant::now(), fragment)
        {
            let request = Request::ReportBadFragment { scope, fragment };
            self.shared.data_connections.main.send_notification(&entry.address, &request);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duplicate_and_excess_keys_wait_for_the_next_interval() {
        let mut limit = RateLimit::new(Duration::from_secs(1), 2);
        let start = limit.interval_start;
        assert_eq!([7, 7, 8, 9].map(|key| limit.admit_key(start, key)), [true, false, true, false]);
        assert_eq!([7, 9].map(|key| limit.admit_key(start + Duration::from_secs(1), key)), [true, true]);
    }
}
