//! One attempt of a pool service request, which must not depend on a contact that runs but answers seconds late.
//!
//! Such a contact still answers polls, so the session keeps it. A request that changes nothing therefore also goes to other
//! servers, and the first answer counts. An update has one attempt at a time, which ends once the pool has marked its contact slow.

use std::time::Duration;

use epochstore_protocol::{Error, MapVersion, PoolMap, Request, Result};
use epochstore_transport::{Payload, Reply};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::Instant;

use crate::Session;
use crate::call::TimedOut;
use crate::ids::draw_random_number;
use crate::retry::is_transient;
use crate::watchdog::LAG_TIMEOUT;

/// A request goes to a second server after this long. Under overload every rank does so, and dials for it.
const HEDGE_DELAY: Duration = Duration::from_secs(3);
/// The same if the contact is slow in the map.
const SLOW_CONTACT_DELAY: Duration = Duration::from_millis(500);
/// Each further server is asked when the wait has grown by this factor.
const HEDGE_DELAY_FACTOR: u32 = 3;

/// Returns a random server that is not slow, and that is in no fault domain of `asked_addresses` if possible.
fn choose_other_contact<'a>(map: &'a PoolMap, asked_addresses: &[String]) -> Option<&'a str> {
    let asked_entries = Vec::from_iter(map.servers.iter().filter(|entry| asked_addresses.contains(&entry.address)));
    let (first, second) = map.servers.split_at(draw_random_number() as usize % map.servers.len().max(1));
    (second.iter().chain(first))
        .filter(|entry| entry.is_reachable() && !entry.state.is_slow() && !asked_addresses.contains(&entry.address))
        .min_by_key(|entry| asked_entries.iter().any(|asked| asked.fault_domain == entry.fault_domain))
        .map(|entry| &*entry.address)
}

impl Session {
    /// Sends `request`, which is a `Request::Pool` or a `Request::PoolUpdate`, to the contact at `address`.
    pub(crate) async fn call_contact(&self, address: &str, request: &Request) -> Result<Result<Reply>, TimedOut> {
        let shared = &*self.shared;
        let (timer, start_time) = (self.start_timer(), Instant::now());
        let send_request = |recipient: &str| {
            shared.watchdog.record_request();
            let reply = shared.control_connector.send_request(recipient, request, Payload::new());
            let is_contact = recipient == address;
            async move { (is_contact, reply.await) }
        };
        let mut replies = FuturesUnordered::from_iter([send_request(address)]);
        let mut asked_addresses = vec![address.to_owned()];
        let (mut is_contact_checked, mut hedge_delay) = (false, HEDGE_DELAY);
        loop {
            tokio::select! {
                biased;
                Some((is_contact, reply)) = replies.next() => {
                    if reply.as_ref().is_err_and(is_transient) && !replies.is_empty() {
                        continue;
                    } else if !is_contact {
                        shared.maps.abandon_contact(address);
                    }
                    return Ok(reply);
                }
                () = shared.events.notified() => {}
            }
            let (timeout, mut now) = (shared.options.timeout, self.get_times());
            let wait_duration = timer.get_wait_duration(now);
            // A map that marks the contact down ends this request.
            shared.watchdog.map_check.record_wait(wait_duration);
            // The contact queues a burst of updates, so the verdicts on earlier ones are progress.
            let verdict_time = *shared.watchdog.pool_verdict_time.lock();
            let verdict_age = now.active_time.saturating_sub(verdict_time);
            now.progress_time = now.progress_time.max(verdict_time);
            if timer.is_expired(now, verdict_age) {
                return Err(TimedOut(format!("the pool service did not answer through {address} within {timeout:?}")));
            }
            // A map poll tells a slow pool service from a paused contact, and disconnects the latter.
            if start_time.elapsed() >= LAG_TIMEOUT {
                if !std::mem::replace(&mut is_contact_checked, true) {
                    self.request_map(MapVersion(0));
                }
                self.watch_map();
            }
            if wait_duration < SLOW_CONTACT_DELAY {
                continue;
            }
            let placement = self.get_placement();
            let map = placement.get_map();
            let is_slow = || map.find_server(address).is_some_and(|(_, entry)| entry.state.is_slow());
            if matches!(request, Request::PoolUpdate(..)) {
                let is_stalled = wait_duration.min(verdict_age) >= HEDGE_DELAY;
                if is_stalled && is_slow() && choose_other_contact(map, &asked_addresses).is_some() {
                    return Ok(Err(Error::Unavailable(format!("the slow server at {address} has not answered"))));
                }
            } else if (wait_duration >= hedge_delay || asked_addresses.len() == 1 && is_slow())
                && let Some(other_address) = choose_other_contact(map, &asked_addresses)
            {
                replies.push(send_request(other_address));
                asked_addresses.push(other_address.to_owned());
                hedge_delay = HEDGE_DELAY.max(wait_duration * HEDGE_DELAY_FACTOR);
            }
        }
    }
}
