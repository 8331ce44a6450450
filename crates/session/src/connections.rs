//! The connections to holders and leaders.
//!
//! A server stops reading a connection while its disk queue is full, so a request can wait in a socket buffer behind
//! fragments. While a session has stripes in flight, its lookups and fetches therefore take a second connection. A
//! session that only writes, only reads, or does one after the other has one connection per server.

use std::time::Duration;

use epochstore_protocol::{FragmentRequest, GroupRequest, Request};
use epochstore_transport::{Connector, Credential};

pub(crate) struct DataConnections {
    pub main: Connector,
    concurrent_reads: Connector,
}

impl DataConnections {
    pub fn new(credential: &Credential) -> Self {
        Self { main: Connector::new(credential.clone()), concurrent_reads: Connector::new(credential.clone()) }
    }

    pub fn choose_connector(&self, request: &Request, is_writing: impl FnOnce() -> bool) -> &Connector {
        let is_read = matches!(
            request,
            Request::Fragment { request: FragmentRequest::Fetch { .. } | FragmentRequest::Gather(_), .. }
                | Request::Group { request: GroupRequest::Read { .. } | GroupRequest::GetLastEpoch, .. }
        );
        if is_read && is_writing() { &self.concurrent_reads } else { &self.main }
    }

    /// Returns the longer silence, so that answers on one connection cannot hide the failure of the other.
    pub fn get_silence(&self, address: &str) -> Option<Duration> {
        self.main.get_silence(address).max(self.concurrent_reads.get_silence(address))
    }

    pub fn close_connections(&self, address: &str) {
        self.main.close_connection(address);
        self.concurrent_reads.close_connection(address);
    }
}
