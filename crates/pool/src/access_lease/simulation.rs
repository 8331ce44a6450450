//! Runs the leases of a pool on a simulated network, with the probe pattern of the failure detector.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use epochstore_membership::{PROBE_INTERVAL, RANDOM_PROBE_TICK_COUNT};
use epochstore_protocol::CatalogVersion;
use epochstore_protocol::timeouts::{POOL_REQUEST_TIMEOUT, REVOCATION_TIMEOUT};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{AccessLease, LeaseGrant};

const FAULT_PERIOD: Range<Duration> = Duration::from_secs(15)..Duration::from_secs(55);
const END_TIME: Duration = Duration::from_secs(70);

#[derive(Clone, Debug, Default)]
struct Scenario {
    seed: u64,
    server_count: usize,
    /// During `FAULT_PERIOD` these servers reach only each other.
    isolated_servers: Range<usize>,
    /// Whether they are paused instead, and handle their messages afterwards.
    is_paused: bool,
    election_duration: Duration,
    loss_probability: f64,
    delay_max: Duration,
    revocation_time: Option<Duration>,
    /// Whether servers poll, and those that are not isolated store a revocation at once.
    has_polls: bool,
}

#[derive(Default)]
struct Server {
    lease: AccessLease,
    version: CatalogVersion,
    clock_rate: f64,
    clock_offset: Duration,
    /// Until then a request to the pool service is outstanding.
    request_deadline: Duration,
}

enum Event {
    Tick(u64),
    Ping { sender: usize, request_time: Duration },
    Acknowledgment { grant: LeaseGrant, request_time: Duration },
    Confirmation { version: CatalogVersion, request_time: Duration },
}

struct Simulation {
    scenario: Scenario,
    random: StdRng,
    servers: Vec<Server>,
    events: BTreeMap<(Duration, u64), (usize, Event)>,
    time: Duration,
    /// The ticks at which a server that was never isolated had no lease.
    lapse_count: usize,
    /// The requests to the pool service of servers other than its leader.
    request_count: usize,
}

impl Simulation {
    fn run_scenario(scenario: Scenario) -> Self {
        let mut random = StdRng::seed_from_u64(scenario.seed);
        let servers = Vec::from_iter((0..scenario.server_count).map(|_| Server {
            clock_rate: random.random_range(0.98..1.02),
            clock_offset: Duration::from_secs(random.random_range(0..1_000_000)),
            ..Server::default()
        }));
        let (events, time) = Default::default();
        let mut simulation = Self { scenario, random, servers, events, time, lapse_count: 0, request_count: 0 };
        for index in 0..simulation.servers.len() {
            let now = simulation.get_local_time(index);
            simulation.servers[index].lease.handle_confirmation(now, now);
            let phase = PROBE_INTERVAL.mul_f64(simulation.random.random());
            simulation.schedule_event(phase, index, Event::Tick(index as u64));
        }
        while simulation.time < END_TIME {
            let ((time, _), (index, event)) = simulation.events.pop_first().unwrap();
            simulation.time = time;
            simulation.handle_event(index, event);
        }
        for (index, server) in simulation.servers.iter().enumerate() {
            assert!(server.lease.is_valid(simulation.get_local_time(index)), "{index}: {:?}", simulation.scenario);
        }
        simulation
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        if self.scenario.is_paused && self.is_isolated(index) {
            return self.schedule_event(FAULT_PERIOD.end - self.time, index, event);
        }
        let now = self.get_local_time(index);
        let server = &mut self.servers[index];
        match event {
            Event::Tick(tick) => self.handle_tick(index, tick),
            Event::Ping { sender, request_time } => {
                let grant = server.lease.create_grant(now, server.version);
                self.send_datagram(index, sender, Event::Acknowledgment { grant, request_time });
            }
            Event::Acknowledgment { grant, request_time } => {
                server.lease.handle_grant(now, request_time, grant, server.version);
            }
            Event::Confirmation { version, request_time } => {
                server.version = server.version.max(version);
                server.lease.handle_confirmation(now, request_time);
                server.request_deadline = self.time + super::RETRY_DELAY;
            }
        }
        let server = &self.servers[index];
        let is_complete = self.scenario.revocation_time.is_some_and(|time| self.time >= time + REVOCATION_TIMEOUT);
        let accepts_credential = server.lease.is_valid(now) && server.version == CatalogVersion(0);
        assert!(!(is_complete && accepts_credential), "server {index} at {:?}: {:?}", self.time, self.scenario);
    }

    fn handle_tick(&mut self, index: usize, tick: u64) {
        let (request_time, server_count) = (self.get_local_time(index), self.servers.len());
        self.schedule_event(PROBE_INTERVAL, index, Event::Tick(tick + 1));
        let random_target =
            tick.is_multiple_of(RANDOM_PROBE_TICK_COUNT).then(|| self.random.random_range(0..server_count));
        for target in random_target.into_iter().chain([(index + 1) % server_count]) {
            self.send_datagram(index, target, Event::Ping { sender: index, request_time });
        }
        if self.scenario.has_polls {
            self.poll_servers(index, request_time);
        }
        let (Server { lease, request_deadline, .. }, leader) = (&self.servers[index], self.find_leader());
        self.lapse_count +=
            usize::from(!lease.is_valid(request_time) && !self.scenario.isolated_servers.contains(&index));
        if self.time >= *request_deadline && lease.get_renewal_delay(request_time, leader == Some(index)).is_zero() {
            self.request_count += usize::from(leader != Some(index));
            self.servers[index].request_deadline = self.time + POOL_REQUEST_TIMEOUT;
            if !self.is_isolated(index) {
                let is_revoked = self.scenario.revocation_time.is_some_and(|time| time <= self.time);
                let election_end = FAULT_PERIOD.start + self.scenario.election_duration;
                let election_delay = if leader.is_none() { election_end - self.time } else { Duration::ZERO };
                let delay = election_delay + (0..4).map(|_| self.draw_delay()).sum::<Duration>();
                let version = CatalogVersion(is_revoked.into());
                self.schedule_event(delay, index, Event::Confirmation { version, request_time });
            }
        }
    }

    fn poll_servers(&mut self, index: usize, request_time: Duration) {
        if !self.is_isolated(index) && self.scenario.revocation_time.is_some_and(|time| time <= self.time) {
            self.servers[index].version = CatalogVersion(1);
        }
        let Server { lease, version, .. } = self.servers[index];
        let is_matching =
            |&peer: &usize| self.is_isolated(peer) == self.is_isolated(index) && self.servers[peer].version == version;
        if lease.get_poll_delay(request_time, index < 5).is_zero()
            && 2 * (0..self.servers.len()).filter(is_matching).count() > self.servers.len()
        {
            self.schedule_event(2 * super::POLL_ROUND_DURATION, index, Event::Confirmation { version, request_time });
        }
    }

    fn find_leader(&self) -> Option<usize> {
        let Scenario { isolated_servers, election_duration, .. } = &self.scenario;
        match self.time.checked_sub(FAULT_PERIOD.start).filter(|_| isolated_servers.contains(&0)) {
            Some(elapsed) => (elapsed >= *election_duration).then_some(isolated_servers.end),
            None => Some(0),
        }
    }

    fn is_isolated(&self, index: usize) -> bool {
        FAULT_PERIOD.contains(&self.time) && self.scenario.isolated_servers.contains(&index)
    }

    fn get_local_time(&self, index: usize) -> Duration {
        self.servers[index].clock_offset + self.time.mul_f64(self.servers[index].clock_rate)
    }

    fn draw_delay(&mut self) -> Duration {
        self.scenario.delay_max.mul_f64(self.random.random())
    }

    fn send_datagram(&mut self, sender: usize, receiver: usize, event: Event) {
        if self.is_isolated(sender) == self.is_isolated(receiver)
            && !self.random.random_bool(self.scenario.loss_probability)
        {
            let delay = self.draw_delay();
            self.schedule_event(delay, receiver, event);
        }
    }

    fn schedule_event(&mut self, delay: Duration, index: usize, event: Event) {
        self.events.insert((self.time + delay, self.random.random()), (index, event));
    }
}

#[test]
fn no_isolated_or_paused_servers_accept_a_credential_after_its_revocation() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let server_count = random.random_range(5..30);
        Simulation::run_scenario(Scenario {
            seed,
            server_count,
            isolated_servers: random.random_range(0..2)..random.random_range(2..server_count),
            is_paused: random.random(),
            loss_probability: random.random_range(0.0..0.3),
            delay_max: Duration::from_millis(random.random_range(0..1000)),
            revocation_time: Some(FAULT_PERIOD.start + Duration::from_millis(random.random_range(0..3000))),
            ..Scenario::default()
        });
    }
}

#[test]
fn no_lease_lapses_if_the_leader_fails_with_its_rack_under_congestion() {
    for (server_count, failed_count, seed_count) in [(5, 2, 100), (20, 4, 30), (128, 16, 5), (1000, 32, 1)] {
        for seed in 0..seed_count {
            let simulation = Simulation::run_scenario(Scenario {
                seed,
                server_count,
                isolated_servers: 0..failed_count,
                election_duration: Duration::from_secs(5),
                loss_probability: 0.3,
                delay_max: Duration::from_secs(1),
                ..Scenario::default()
            });
            assert_eq!(simulation.lapse_count, 0, "{:?}", simulation.scenario);
        }
    }
}

#[test]
fn polls_renew_the_leases_of_only_a_majority_without_the_pool_service() {
    for (server_count, isolated_count) in [(6, 3), (7, 3), (11, 5), (20, 10), (200, 3), (200, 99)] {
        let simulation = Simulation::run_scenario(Scenario {
            server_count,
            isolated_servers: 0..isolated_count,
            election_duration: FAULT_PERIOD.end - FAULT_PERIOD.start,
            loss_probability: 0.1,
            delay_max: Duration::from_millis(100),
            revocation_time: Some(FAULT_PERIOD.start),
            has_polls: true,
            ..Scenario::default()
        });
        assert_eq!(simulation.lapse_count == 0, 2 * isolated_count < server_count, "{:?}", simulation.scenario);
    }
}

#[test]
fn probes_alone_renew_the_leases_of_a_healthy_pool() {
    for server_count in [5, 1000] {
        let scenario = Scenario { server_count, delay_max: Duration::from_millis(1), ..Scenario::default() };
        let simulation = Simulation::run_scenario(scenario);
        assert_eq!((simulation.lapse_count, simulation.request_count), (0, 0), "server_count={server_count}");
    }
}

#[test]
fn backward_step_of_the_clock_ends_the_lease_until_its_renewal() {
    let (mut lease, [earlier_time, later_time]) = (AccessLease::default(), [100, 3600].map(Duration::from_secs));
    lease.handle_confirmation(later_time, later_time);
    assert!(!lease.is_valid(earlier_time));
    lease.handle_confirmation(earlier_time, earlier_time);
    assert!(lease.is_valid(earlier_time) && !lease.is_valid(earlier_time + REVOCATION_TIMEOUT));
}
