//! The connections to holders and leaders.
//!
//! A server stops reading a connection while its disk queue is full, so a request can wait in a socket buffer behind
//! fragments. While a server has unanswered fragments from this session, lookups and fetches therefore take a second
//! connection. So do commits, unless every server has one target: then they would wait for the same disk anyway. A
//! session that does one thing at a time has one connection per server.

use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use epochstore_protocol::{GroupRequest, MapVersion, PoolMap, Request, ServerId};
use epochstore_transport::{Connector, ReadBacklog};
use foldhash::HashMap;
use parking_lot::Mutex;
use smallvec::SmallVec;

type ServersByAddress = HashMap<String, SmallVec<[ServerId; 1]>>;

pub(crate) struct DataConnections {
    pub main: Connector,
    bypass: Connector,
    /// The highest target count in any receipt, or zero before the first.
    target_count_max: AtomicU16,
    /// The servers at the connected addresses, under that map version.
    servers: Mutex<(MapVersion, ServersByAddress)>,
}

impl DataConnections {
    pub fn new(control_connector: &Connector) -> Self {
        Self {
            main: control_connector.create_sibling(),
            bypass: control_connector.create_sibling(),
            target_count_max: 0.into(),
            servers: Mutex::default(),
        }
    }

    pub fn choose_connector(&self, request: &Request, address: &str) -> &Connector {
        let is_read = matches!(request, Request::Fragment { request, .. } if request.is_read())
            || matches!(
                request,
                Request::Group { request: GroupRequest::Read { .. } | GroupRequest::GetLastEpoch, .. }
            );
        let may_bypass =
            is_read || matches!(request, Request::Group { .. }) && self.target_count_max.load(Ordering::Relaxed) != 1;
        if may_bypass && self.main.has_outstanding_payload(address) { &self.bypass } else { &self.main }
    }

    pub fn record_target_count(&self, target_count: u16) {
        self.target_count_max.fetch_max(target_count, Ordering::Relaxed);
    }

    /// See [`Connector::wait_until_sent`].
    pub async fn wait_until_sent(&self, address: &str) {
        if self.bypass.get_unresponsive_time(address).is_some() {
            self.bypass.wait_until_sent(address).await;
        }
        self.main.wait_until_sent(address).await;
    }

    /// Returns the longer silence, so that answers on one connection cannot hide the failure of the other.
    pub fn get_unresponsive_time(&self, address: &str) -> Option<Duration> {
        self.main.get_unresponsive_time(address).max(self.bypass.get_unresponsive_time(address))
    }

    /// See [`Connector::get_receive_age`].
    pub fn get_receive_age(&self, address: &str) -> Option<Duration> {
        self.main.get_receive_age(address).into_iter().chain(self.bypass.get_receive_age(address)).min()
    }

    /// Returns the connected servers whose unresponsive time is at least `time_min`, with that time, in ascending order.
    /// Its cost does not depend on the size of the pool, except after a new map.
    pub fn list_servers(&self, map: &PoolMap, time_min: Option<Duration>) -> Vec<(ServerId, Option<Duration>)> {
        let ((version, servers), mut listed) = (&mut *self.servers.lock(), Vec::new());
        if std::mem::replace(version, map.version) != map.version {
            servers.clear();
        }
        for connector in [&self.main, &self.bypass] {
            connector.visit_connections(|address, unresponsive_time| {
                if unresponsive_time < time_min {
                    return;
                }
                if !servers.contains_key(address) {
                    let matching = map.iter_servers().filter(|(_, entry)| entry.address == address);
                    servers.insert(address.to_owned(), matching.map(|(server, _)| server).collect());
                }
                listed.extend(servers[address].iter().map(|&server| (server, unresponsive_time)));
            });
        }
        listed.sort_unstable_by_key(|&(server, unresponsive_time)| (server, std::cmp::Reverse(unresponsive_time)));
        listed.dedup_by_key(|(server, _)| *server);
        listed
    }

    /// See [`Connector::get_read_backlog`].
    pub fn get_read_backlog(&self, address: &str) -> ReadBacklog {
        let (bypass, main) = (self.bypass.get_read_backlog(address), self.main.get_read_backlog(address));
        std::cmp::max_by_key(bypass, main, |backlog| backlog.get_remainder())
    }

    /// See [`Connector::take_longest_answer_delay`].
    pub fn take_longest_answer_delay(&self) -> Duration {
        self.main.take_longest_answer_delay().max(self.bypass.take_longest_answer_delay())
    }

    /// See [`Connector::take_progress_report`].
    pub fn take_progress_report(&self) -> bool {
        self.main.take_progress_report() | self.bypass.take_progress_report()
    }

    /// See [`Connector::check_silence`].
    pub fn check_silence(&self, address: &str) {
        self.main.check_silence(address);
        self.bypass.check_silence(address);
    }

    /// See [`Connector::request_replacement`].
    pub fn request_replacements(&self, address: &str, silence_min: Duration) {
        self.main.request_replacement(address, silence_min);
        self.bypass.request_replacement(address, silence_min);
    }

    pub fn close_connections(&self, address: &str) {
        self.main.close_connection(address);
        self.bypass.close_connection(address);
    }
}
