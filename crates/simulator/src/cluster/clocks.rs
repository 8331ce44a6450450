//! The servers' wall clocks, and their values of the pool time.
//!
//! A round of samples takes no time, and runs when a server next reads its clock, so that an idle pool has no timer.

use std::time::Duration;

use epochstore_group::Now;
use epochstore_protocol::{CLOCK_PEER_COUNT, CLOCK_ROUND_INTERVAL, ClockSample, LocalTime, ServerId};

use super::Cluster;

impl Cluster {
    /// Returns the median of the servers' values of the pool time, which clients and the pool service use.
    pub fn get_pool_time(&self) -> Duration {
        let readings = self.servers.iter().map(|server| server.clock.get_reading(self.get_local_time(server)));
        let mut times: Vec<_> = readings.filter_map(|reading| reading.pool_time).collect();
        times.sort_unstable();
        times.get(times.len() / 2).copied().unwrap_or(self.get_unix_time())
    }

    fn get_local_time(&self, server: &super::Server) -> LocalTime {
        let (time, offset) = (self.get_unix_time(), server.wall_clock_offset_seconds);
        let wall = Duration::new(time.as_secs().saturating_add_signed(offset), time.subsec_nanos());
        LocalTime { monotonic: self.now, wall }
    }

    /// Returns the clocks of `id`, and samples of the next servers that satisfy `is_answering`.
    fn collect_samples(&self, id: ServerId, is_answering: impl Fn(ServerId) -> bool) -> (LocalTime, Vec<ClockSample>) {
        let server_count = self.servers.len() as u32;
        let peers = (1..server_count).map(|offset| ServerId((id.0 + offset) % server_count));
        let samples = peers.filter(|peer| is_answering(*peer)).take(CLOCK_PEER_COUNT).map(|peer| {
            let peer = &self.servers[peer.0 as usize];
            let reading = peer.clock.get_reading(self.get_local_time(peer));
            ClockSample { reading, request_time: self.now, reply_time: self.now }
        });
        (self.get_local_time(&self.servers[id.0 as usize]), samples.collect())
    }

    fn has_started_clock(&self, id: ServerId) -> bool {
        self.servers[id.0 as usize].clock.is_started()
    }

    /// The model's pool service needs no running voters, so the first server reads the wall clocks of stopped ones.
    pub(super) fn start_clock(&mut self, id: ServerId) {
        self.list_servers().into_iter().for_each(|peer| self.run_due_round(peer));
        let (now, running) = self.collect_samples(id, |peer| self.has_started_clock(peer));
        let (_, all) = self.collect_samples(id, |_| true);
        let floor = self.servers.iter().map(|server| server.clock.get_floor()).max().unwrap_or_default();
        let clock = &mut self.get_server(id).clock;
        clock.raise_floor(now.monotonic, floor);
        assert!(clock.start_from_peers(now, &running) || clock.start_from_wall_clocks(now, &all));
    }

    fn run_due_round(&mut self, id: ServerId) {
        if self.has_started_clock(id) && self.now >= self.servers[id.0 as usize].next_clock_round_time {
            let is_cut = |peer| self.cut_links.contains(&(id, peer)) || self.cut_links.contains(&(peer, id));
            let (now, samples) = self.collect_samples(id, |peer| self.has_started_clock(peer) && !is_cut(peer));
            let server = self.get_server(id);
            server.clock.apply_round(now, &samples);
            server.next_clock_round_time = now.monotonic + CLOCK_ROUND_INTERVAL;
        }
    }

    pub(super) fn read_clocks(&mut self, id: ServerId) -> Now {
        self.run_due_round(id);
        let server = &self.servers[id.0 as usize];
        Now { monotonic: self.now, unix: server.clock.get_time(self.now) + server.clock_skew }
    }

    pub(super) fn raise_pool_time(&mut self, floor: Duration) {
        for server in self.servers.iter_mut().filter(|server| server.clock.is_started()) {
            server.clock.raise_floor(self.now, floor);
        }
    }
}
