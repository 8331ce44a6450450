//! The connections to holders and leaders.
//!
//! A server stops reading a connection while its disk queue is full, so a request can wait in a socket buffer behind
//! fragments. While a server has unanswered fragments from this session, lookups and fetches therefore take a second
//! connection. So do commits, unless every server has one target: then they would wait for the same disk anyway. A
//! session that does one thing at a time has one connection per server.

use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use epochstore_protocol::{GroupRequest, Request};
use epochstore_transport::Connector;

pub(crate) struct DataConnections {
    pub main: Connector,
    bypass: Connector,
    /// The highest target count in any receipt, or zero before the first.
    target_count_max: AtomicU16,
}

impl DataConnections {
    pub fn new(control_connector: &Connector) -> Self {
        Self {
            main: control_connector.create_sibling(),
            bypass: control_connector.create_sibling(),
            target_count_max: 0.into(),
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

    /// Returns the connector with that silence.
    pub fn find_silent_connector(&self, address: &str) -> &Connector {
        let is_main = self.main.get_unresponsive_time(address) >= self.bypass.get_unresponsive_time(address);
        if is_main { &self.main } else { &self.bypass }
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

    pub fn close_connections(&self, address: &str) {
        self.main.close_connection(address);
        self.bypass.close_connection(address);
    }
}
