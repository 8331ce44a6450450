//! A pool of servers that run the `membership` crate, on a virtual clock and a lossy network.
//!
//! The outage monitors, timeouts, confirmation times and readmission delays are the product's. The pings of an
//! investigation are a model of the `pool` crate's tasks, and the pool service is one server that does not fail.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use epochstore_membership::{
    DelaySamples, DelayTable, FailureUnits, OutageMessage, OutageMonitor, SuspectTable, compute_confirmation_timeout,
    compute_extension,
};
use epochstore_protocol::{
    DownCounts, Incarnation, MapVersion, PoolId, PoolMap, PoolParameters, ServerEntry, ServerId, ServerState,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub const STEP: Duration = Duration::from_millis(5);
pub const SERVER_COUNT: u32 = 24;
pub const RACK_SIZE: u32 = 3;
pub const LEADER: ServerId = ServerId(0);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_millis(50);
const RELAY_ANSWER_COUNT_MIN: u32 = 4;

/// The faults during one step.
pub trait Faults {
    fn is_lost(&self, now: Duration, sender: ServerId, receiver: ServerId, rng: &mut StdRng) -> bool;
    fn is_paused(&self, _now: Duration, _server: ServerId) -> bool {
        false
    }
}

#[derive(Clone, Copy)]
enum Message {
    /// `suspect` names the investigation, and is the receiver unless that is a relay or a witness.
    Ping {
        suspect: ServerId,
    },
    Acknowledgment {
        suspect: ServerId,
    },
    Outage(OutageMessage),
    SilenceReport {
        suspect: ServerId,
        unresponsive_time: Duration,
    },
    FlappingReport,
    ReadmissionRequest,
}

#[derive(Default)]
struct Investigation {
    /// Without the time in which the investigating server did not run.
    unresponsive_time: Duration,
    next_ping_time: Duration,
    control_count: u32,
    control_answer_count: u32,
    is_confirmation: bool,
}

struct Server {
    id: ServerId,
    map: PoolMap,
    inbox: VecDeque<(ServerId, DelaySamples, Message)>,
    delays: DelayTable,
    outages: OutageMonitor,
    next_round_time: Option<Duration>,
    next_probe_time: Duration,
    last_run_time: Duration,
    investigations: BTreeMap<ServerId, Investigation>,
}

pub struct Pool {
    pub now: Duration,
    pub map: PoolMap,
    pub suspects: SuspectTable,
    /// Off, it gives the figures for silence detection alone in `journal/flapping-links.md`.
    pub has_outage_monitors: bool,
    pub outage_message_count: u64,
    units: FailureUnits,
    servers: Vec<Server>,
    in_transit: Vec<(ServerId, ServerId, DelaySamples, Message)>,
    rng: StdRng,
}

impl Pool {
    pub fn from_seed(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut map =
            PoolMap::new(PoolParameters { pool: PoolId(1), group_count: 1, initial_server_count: SERVER_COUNT });
        map.servers.extend((0..SERVER_COUNT).map(|index| ServerEntry {
            address: format!("server-{index}:1"),
            fault_domain: format!("rack-{}", index / RACK_SIZE),
            state: ServerState::Up,
            incarnation: Incarnation(1),
            changed_version: MapVersion(1),
        }));
        let create_server = |index| {
            let mut delays = DelayTable::default();
            delays.get_units(&map);
            Server {
                id: ServerId(index),
                map: map.clone(),
                inbox: VecDeque::new(),
                delays,
                outages: OutageMonitor::default(),
                next_round_time: None,
                next_probe_time: PROBE_INTERVAL.mul_f64(rng.random()),
                last_run_time: Duration::ZERO,
                investigations: BTreeMap::new(),
            }
        };
        let servers = (0..SERVER_COUNT).map(create_server).collect();
        let (units, suspects, in_transit) = (FailureUnits::new(&map), SuspectTable::default(), Vec::new());
        let (now, has_outage_monitors, outage_message_count) = (Duration::ZERO, true, 0);
        Self { now, map, suspects, has_outage_monitors, outage_message_count, units, servers, in_transit, rng }
    }

    pub fn is_down(&self, server: ServerId) -> bool {
        !is_reachable(&self.map, server)
    }

    pub fn run_step(&mut self, faults: &impl Faults) {
        self.now += STEP;
        for (sender, receiver, samples, message) in std::mem::take(&mut self.in_transit) {
            if sender == receiver || !faults.is_lost(self.now, sender, receiver, &mut self.rng) {
                self.servers[receiver.0 as usize].inbox.push_back((sender, samples, message));
            }
        }
        let mut servers = std::mem::take(&mut self.servers);
        for server in &mut servers {
            if faults.is_paused(self.now, server.id) {
                continue;
            }
            if server.map.version < self.map.version && !faults.is_lost(self.now, LEADER, server.id, &mut self.rng) {
                server.map = self.map.clone();
            }
            // Timers go first, which is the worse order for a server that resumes.
            self.run_timers(server);
            while let Some((sender, samples, message)) = server.inbox.pop_front() {
                server.delays.merge_samples(self.now, samples);
                self.handle_message(server, sender, message);
            }
        }
        self.servers = servers;
    }

    fn send_message(&mut self, server: &mut Server, receiver: ServerId, message: Message) {
        self.outage_message_count += u64::from(matches!(message, Message::Outage(_)));
        self.in_transit.push((server.id, receiver, server.delays.list_samples(self.now), message));
    }

    fn run_timers(&mut self, server: &mut Server) {
        let scheduling_delay = self.now - std::mem::replace(&mut server.last_run_time, self.now) - STEP;
        if !scheduling_delay.is_zero() {
            server.delays.record_scheduling_delay(self.now, scheduling_delay);
        }
        if server.next_probe_time <= self.now {
            server.next_probe_time = self.now + PROBE_INTERVAL.mul_f64(self.rng.random_range(0.85..1.15));
            self.send_probes(server);
        }
        for (suspect, mut investigation) in std::mem::take(&mut server.investigations) {
            if is_reachable(&server.map, suspect) && self.continue_investigation(server, suspect, &mut investigation) {
                server.investigations.insert(suspect, investigation);
            }
        }
        if self.has_outage_monitors && server.next_round_time.take_if(|time| *time <= self.now).is_some() {
            let Some(output) = server.outages.poll_round(self.now, &server.map, &self.units, server.id, &mut self.rng)
            else {
                return;
            };
            server.next_round_time = Some(self.now + output.interval);
            output
                .messages
                .into_iter()
                .for_each(|(peer, message)| self.send_message(server, peer, Message::Outage(message)));
            if output.is_report_due {
                self.send_message(server, LEADER, Message::FlappingReport);
            }
        }
    }

    fn send_probes(&mut self, server: &mut Server) {
        let random_start = self.rng.random_bool(0.25).then(|| self.rng.random_range(0..SERVER_COUNT));
        for start in [server.id.0 + 1].into_iter().chain(random_start) {
            let target = (start..start + SERVER_COUNT).map(|index| ServerId(index % SERVER_COUNT)).find(|target| {
                *target != server.id
                    && is_reachable(&server.map, *target)
                    && !server.investigations.contains_key(target)
            });
            server.investigations.extend(target.map(|target| (target, Investigation::default())));
        }
        if !is_reachable(&server.map, server.id) && server.outages.is_link_stable(self.now) {
            self.send_message(server, LEADER, Message::ReadmissionRequest);
        }
    }

    /// Returns false at its end.
    fn continue_investigation(&mut self, server: &mut Server, suspect: ServerId, state: &mut Investigation) -> bool {
        state.unresponsive_time += STEP;
        if state.unresponsive_time == PROBE_TIMEOUT {
            server.outages.record_late_probe();
            server.next_round_time.get_or_insert(self.now);
        }
        if state.next_ping_time <= self.now {
            state.next_ping_time = self.now + server.delays.get_ping_interval(self.now, Some(suspect));
            self.send_message(server, suspect, Message::Ping { suspect });
            let relay = ServerId(self.rng.random_range(0..SERVER_COUNT));
            if state.unresponsive_time >= PROBE_TIMEOUT
                && ![suspect, server.id].contains(&relay)
                && is_reachable(&server.map, relay)
            {
                state.control_count += 1;
                self.send_message(server, relay, Message::Ping { suspect });
            }
        }
        let timeout = server.delays.get_response_timeout(self.now, Some(suspect));
        let mut deadline = timeout;
        if state.is_confirmation {
            let confirmed = server.investigations.iter().filter(|(_, other)| other.is_confirmation).map(|(id, _)| *id);
            let unit_count = self.units.count_units(confirmed.chain([suspect]));
            deadline += compute_confirmation_timeout(timeout) + compute_extension(timeout, unit_count, false);
        }
        if state.unresponsive_time < deadline {
            return true;
        }
        if state.control_answer_count >= RELAY_ANSWER_COUNT_MIN && is_reachable(&server.map, server.id) {
            if state.is_confirmation {
                self.mark_down(suspect);
            } else {
                self.send_message(server, LEADER, Message::SilenceReport { suspect, unresponsive_time: timeout });
            }
        }
        false
    }

    fn handle_message(&mut self, server: &mut Server, sender: ServerId, message: Message) {
        match message {
            Message::Ping { suspect } => self.send_message(server, sender, Message::Acknowledgment { suspect }),
            Message::Acknowledgment { suspect } if suspect != sender => {
                server.investigations.entry(suspect).and_modify(|state| state.control_answer_count += 1);
            }
            Message::Acknowledgment { suspect } => {
                let Some(state) = server.investigations.remove(&suspect) else { return };
                let late_server =
                    if 2 * state.control_answer_count < state.control_count { server.id } else { suspect };
                server.delays.record_answer_delay(self.now, late_server, state.unresponsive_time);
            }
            Message::Outage(message) => {
                if let Some(reply) = server.outages.handle_message(self.now, message) {
                    self.send_message(server, sender, Message::Outage(reply));
                    server.next_round_time.get_or_insert(self.now);
                }
            }
            Message::SilenceReport { suspect, unresponsive_time } if suspect != LEADER => {
                let siblings = self.units.list_siblings(&self.map, suspect).into_iter();
                let sibling_time = compute_confirmation_timeout(unresponsive_time);
                for (id, unresponsive_time) in
                    siblings.map(|id| (id, sibling_time)).chain([(suspect, unresponsive_time)])
                {
                    if id != LEADER && !server.investigations.get(&id).is_some_and(|state| state.is_confirmation) {
                        let state = Investigation { unresponsive_time, is_confirmation: true, ..Default::default() };
                        server.investigations.insert(id, state);
                    }
                }
            }
            Message::SilenceReport { .. } => {}
            Message::FlappingReport => {
                self.suspects.record_flapping(self.now, sender);
                self.mark_down(sender);
            }
            Message::ReadmissionRequest => {
                let instance = self.map.get_instance(sender).unwrap();
                if self.is_down(sender) && self.suspects.get_witnesses(self.now, instance).is_some() {
                    self.suspects.record_readmission(self.now, instance);
                    self.set_state(sender, ServerState::Up);
                }
            }
        }
    }

    fn mark_down(&mut self, server: ServerId) {
        if !self.is_down(server) && DownCounts::new(&self.map, &[server]).is_within_limit() {
            self.suspects.record_exclusion(self.now, self.map.get_instance(server).unwrap());
            self.set_state(server, ServerState::Down);
        }
    }

    fn set_state(&mut self, server: ServerId, state: ServerState) {
        self.map.version.0 += 1;
        self.map.servers[server.0 as usize].state = state;
    }
}

fn is_reachable(map: &PoolMap, server: ServerId) -> bool {
    map.servers[server.0 as usize].is_reachable()
}
