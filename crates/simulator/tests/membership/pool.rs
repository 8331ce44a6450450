//! A pool of servers that run the `membership` crate, on a virtual clock and a lossy network.
//!
//! Investigations, confirmations, outage and lateness monitors, the speed policy, readmission delays and clock rounds are the product's. No
//! host refuses connections. The pool service commits at once, and a voter that finds its leader failed or late succeeds it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use epochstore_membership::speed::{PolicyContext, SpeedPolicy};
use epochstore_membership::{
    ANSWER_DELAY_MAX, Confirmation, ConfirmationEvidence, DelaySamples, DelayTable, FailureKind, FailureUnits,
    Investigation, LATENESS_ROUND_INTERVAL, LatenessMonitor, OutageMessage, OutageMonitor, PROBE_INTERVAL,
    PROBE_TIMEOUT, Ping, ProbeContext, ProbeStep, RANDOM_PROBE_TICK_COUNT, RESPONSE_TIMEOUT_MIN, SUSPECT_PROBE_INDEX,
    SuspectTable, choose_probe_target, draw_probe_interval,
};
use epochstore_protocol::{
    ClockReading, DownCounts, Incarnation, MapVersion, PoolId, PoolMap, PoolParameters, ServerEntry, ServerId,
    ServerState,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::clock::Clock;

pub const STEP: Duration = Duration::from_millis(5);
pub const SERVER_COUNT: u32 = 24;
pub const RACK_SIZE: u32 = 3;
pub const FIRST_LEADER: ServerId = VOTERS[0];
const VOTERS: [ServerId; 5] = [ServerId(0), ServerId(5), ServerId(13), ServerId(17), ServerId(21)];
/// Stands for the lateness monitor in a ping.
const MONITOR_TASK_ID: u64 = 0;
const POLICY_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_COUNT_MAX: u32 = 8;
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// The faults during one step.
pub trait Faults {
    fn is_lost(&self, now: Duration, sender: ServerId, receiver: ServerId, rng: &mut StdRng) -> bool;
    fn is_paused(&self, _now: Duration, _server: ServerId) -> bool {
        false
    }
    /// Returns the time since the pool was last busy.
    fn get_idle_duration(&self, _now: Duration) -> Duration {
        Duration::MAX
    }
    /// Returns the time that a packet takes in addition to one step.
    fn get_delay(&self, _now: Duration, _sender: ServerId, _receiver: ServerId) -> Duration {
        Duration::ZERO
    }
}

#[derive(Clone, Copy)]
pub enum Message {
    /// A relay forwards it to `ping.target`.
    Ping {
        origin: ServerId,
        task_id: u64,
        ping: Ping,
    },
    /// A relay forwards it to `origin`.
    Acknowledgment {
        origin: ServerId,
        task_id: u64,
        probe_index: usize,
    },
    Heartbeat,
    Outage(OutageMessage),
    SilenceReport {
        suspect: ServerId,
        unresponsive_time: Duration,
    },
    FlappingReport,
    LateReport(ServerId),
    ReadmissionRequest,
    RecoveryReport(MapVersion),
    ClockRequest {
        nonce: u64,
    },
    ClockReply {
        nonce: u64,
        reading: ClockReading,
    },
}

/// The sender, the receiver and the contents.
type Packet = (ServerId, ServerId, DelaySamples, Message);

/// One server's work on one suspect.
struct Task {
    suspect: ServerId,
    kind: TaskKind,
    acknowledgment_counts: Vec<u32>,
    deadline: Duration,
}

enum TaskKind {
    /// A periodic ping, which starts an investigation if it is late.
    Probe,
    /// A late periodic ping, which causes a heartbeat if it stays unanswered.
    LateProbe,
    Investigation(Investigation),
    /// An investigation that has ended without an answer.
    LateAnswer(Investigation),
    Report {
        remaining_count: u32,
    },
    Confirmation(Confirmation),
}

struct Server {
    id: ServerId,
    map: PoolMap,
    inbox: VecDeque<(ServerId, DelaySamples, Message)>,
    delays: DelayTable,
    outages: OutageMonitor,
    next_round_time: Option<Duration>,
    lateness: LatenessMonitor,
    next_lateness_time: Option<Duration>,
    next_probe_time: Duration,
    tasks: BTreeMap<u64, Task>,
    heartbeat_times: BTreeMap<ServerId, Duration>,
}

impl Server {
    fn is_investigating(&self, suspect: ServerId) -> bool {
        let is_liveness_check = |kind: &_| matches!(kind, TaskKind::Investigation(_) | TaskKind::Report { .. });
        self.tasks.values().any(|task| task.suspect == suspect && is_liveness_check(&task.kind))
    }

    fn iter_confirmed_suspects(&self) -> impl Iterator<Item = ServerId> {
        self.tasks.values().filter(|task| matches!(task.kind, TaskKind::Confirmation(_))).map(|task| task.suspect)
    }
}

pub struct Pool {
    pub now: Duration,
    pub map: PoolMap,
    pub leader: ServerId,
    pub suspects: SuspectTable,
    speed_policy: SpeedPolicy,
    /// Every exclusion or slow mark so far.
    pub exclusions: Vec<(ServerId, FailureKind)>,
    pub lateness_ping_count: usize,
    /// Off, it gives the figures for silence detection alone in `journal/flapping-links.md`.
    pub has_outage_monitors: bool,
    pub outage_message_count: u64,
    /// By server. Empty unless a test runs them.
    pub clocks: Vec<Clock>,
    last_task_id: u64,
    units: Arc<FailureUnits>,
    servers: Vec<Server>,
    /// Those of the current step.
    sent_packets: Vec<Packet>,
    /// By the time of arrival.
    in_transit: BTreeMap<Duration, Vec<Packet>>,
    rng: StdRng,
}

impl Pool {
    pub fn from_seed(seed: u64) -> Self {
        Self::new(seed, SERVER_COUNT)
    }

    pub fn new(seed: u64, server_count: u32) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut map =
            PoolMap::new(PoolParameters { pool: PoolId(1), group_count: 1, initial_server_count: server_count });
        map.servers.extend((0..server_count).map(|index| ServerEntry {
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
                lateness: LatenessMonitor::default(),
                next_lateness_time: None,
                next_probe_time: PROBE_INTERVAL.mul_f64(rng.random()),
                tasks: BTreeMap::new(),
                heartbeat_times: BTreeMap::new(),
            }
        };
        let servers = (0..server_count).map(create_server).collect();
        let (units, suspects) = (Arc::new(FailureUnits::new(&map)), SuspectTable::default());
        let (now, has_outage_monitors, outage_message_count) = (Duration::ZERO, true, 0);
        Self {
            now,
            map,
            leader: FIRST_LEADER,
            suspects,
            speed_policy: SpeedPolicy::default(),
            exclusions: Vec::new(),
            lateness_ping_count: 0,
            has_outage_monitors,
            outage_message_count,
            clocks: Vec::new(),
            last_task_id: 0,
            units,
            servers,
            sent_packets: Vec::new(),
            in_transit: BTreeMap::new(),
            rng,
        }
    }

    pub fn is_down(&self, server: ServerId) -> bool {
        !is_reachable(&self.map, server)
    }

    pub fn is_avoided(&self, server: ServerId) -> bool {
        self.is_down(server) || self.map.is_slow(server)
    }

    pub fn count_measuring_voters(&self) -> usize {
        self.servers.iter().filter(|server| server.next_lateness_time.is_some()).count()
    }

    pub fn run_step(&mut self, faults: &impl Faults) {
        self.now += STEP;
        for packet @ (sender, receiver, ..) in std::mem::take(&mut self.sent_packets) {
            if sender == receiver || !faults.is_lost(self.now, sender, receiver, &mut self.rng) {
                let delay = faults.get_delay(self.now, sender, receiver);
                self.in_transit.entry(self.now + delay).or_default().push(packet);
            }
        }
        while let Some(entry) = self.in_transit.first_entry().filter(|entry| *entry.key() <= self.now) {
            for (sender, receiver, samples, message) in entry.remove() {
                self.servers[receiver.0 as usize].inbox.push_back((sender, samples, message));
            }
        }
        let mut servers = std::mem::take(&mut self.servers);
        for server in &mut servers {
            if faults.is_paused(self.now, server.id) {
                continue;
            }
            if server.map.version < self.map.version && !faults.is_lost(self.now, self.leader, server.id, &mut self.rng)
            {
                server.map = self.map.clone();
                server.delays.get_units(&server.map);
            }
            // Timers go first, which is the worse order for a server that resumes.
            self.run_timers(server);
            if server.id == self.leader && self.now.as_millis().is_multiple_of(POLICY_INTERVAL.as_millis()) {
                self.run_speed_policy(server, faults);
            }
            while let Some((sender, samples, message)) = server.inbox.pop_front() {
                server.delays.merge_samples(self.now, Some(sender), samples);
                self.handle_message(server, sender, message, faults);
            }
        }
        self.servers = servers;
    }

    fn send_message(&mut self, server: &mut Server, receiver: ServerId, message: Message) {
        self.outage_message_count += u64::from(matches!(message, Message::Outage(_)));
        self.sent_packets.push((server.id, receiver, server.delays.list_samples(self.now), message));
    }

    fn run_timers(&mut self, server: &mut Server) {
        if server.next_probe_time <= self.now {
            server.delays.record_scheduling_delay(self.now, self.now - server.next_probe_time);
            server.next_probe_time = self.now + draw_probe_interval(&mut self.rng);
            self.send_probes(server);
        }
        let due_tasks = server.tasks.iter().filter(|(_, task)| task.deadline <= self.now);
        for task_id in Vec::from_iter(due_tasks.map(|(task_id, _)| *task_id)) {
            self.run_task(server, task_id);
        }
        if let Some(clock) = self.clocks.get_mut(server.id.0 as usize) {
            for (peer, message) in clock.poll_requests(self.now, &server.map, server.id, &mut self.rng) {
                self.send_message(server, peer, message);
            }
        }
        if server.next_lateness_time.take_if(|time| *time <= self.now).is_some() {
            self.run_lateness_round(server);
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
                self.send_message(server, self.leader, Message::FlappingReport);
            }
        }
    }

    fn run_lateness_round(&mut self, server: &mut Server) {
        let Some(output) = server.lateness.poll_round(&server.map, &self.units, server.id, &mut self.rng) else {
            return;
        };
        server.next_lateness_time = Some(self.now + LATENESS_ROUND_INTERVAL);
        self.lateness_ping_count += output.pings.len();
        output.pings.into_iter().for_each(|ping| self.send_ping(server, MONITOR_TASK_ID, ping));
        self.apply_verdict(server.id, &output.late_servers, FailureKind::Late);
    }

    fn run_speed_policy(&mut self, leader: &Server, faults: &impl Faults) {
        let (now, unused_servers) = (self.now, &Default::default());
        let (is_congested, idle_duration) = (leader.delays.is_pool_congested(now), faults.get_idle_duration(now));
        let context =
            PolicyContext { now, map: &self.map, units: &self.units, unused_servers, is_congested, idle_duration };
        let marks = self.speed_policy.take_marks(context);
        let returning_servers = self.speed_policy.list_returning_units(context).concat();
        let is_late = |&id: &ServerId| faults.get_delay(now, id, leader.id) >= RESPONSE_TIMEOUT_MIN;
        if !marks.is_empty() {
            assert!(marks.iter().all(|mark| mark.state == ServerState::Slow), "marks={marks:?}");
            self.exclusions.extend(marks.iter().map(|mark| (mark.server, FailureKind::Late)));
            self.set_states(marks.iter().map(|mark| mark.server), ServerState::Slow);
        } else if returning_servers.iter().any(is_late) {
            self.apply_verdict(
                leader.id,
                &Vec::from_iter(returning_servers.into_iter().filter(is_late)),
                FailureKind::Late,
            );
        } else if !returning_servers.is_empty() {
            returning_servers.iter().for_each(|&server| self.speed_policy.record_return(now, server));
            self.set_states(returning_servers, ServerState::Up);
        }
    }

    /// The leader avoids `failed_servers`. Another voter succeeds the leader if that is among them, unless it is down
    /// itself and so would win no election.
    fn apply_verdict(&mut self, voter: ServerId, failed_servers: &[ServerId], failure_kind: FailureKind) {
        if voter == self.leader && failure_kind == FailureKind::Late {
            failed_servers.iter().for_each(|&late| self.speed_policy.record_late_server(self.now, &self.map, late));
        } else if voter == self.leader {
            failed_servers.iter().for_each(|&failed| self.mark_down(failed, failure_kind));
        } else if failed_servers.contains(&self.leader) && !self.is_down(voter) {
            (self.leader, self.suspects, self.speed_policy) = (voter, SuspectTable::default(), SpeedPolicy::default());
        }
    }

    /// Sends `message` to the leader, or if that is `suspect`, to the other voters.
    fn send_to_deciders(&mut self, server: &mut Server, suspect: ServerId, message: Message) {
        let leader = self.leader;
        for voter in VOTERS.into_iter().filter(|&voter| (voter == leader) != (suspect == leader)) {
            self.send_message(server, voter, message);
        }
    }

    fn add_task(&mut self, server: &mut Server, suspect: ServerId, kind: TaskKind, delay: Duration) -> u64 {
        self.last_task_id += 1;
        let task = Task { suspect, kind, acknowledgment_counts: vec![0], deadline: self.now + delay };
        server.tasks.insert(self.last_task_id, task);
        self.last_task_id
    }

    fn send_ping(&mut self, server: &mut Server, task_id: u64, ping: Ping) {
        self.send_message(
            server,
            ping.relay.unwrap_or(ping.target),
            Message::Ping { origin: server.id, task_id, ping },
        );
    }

    fn send_probes(&mut self, server: &mut Server) {
        let has_random_probe = self.rng.random_ratio(1, RANDOM_PROBE_TICK_COUNT as u32);
        for predecessor in [Some(server.id)].into_iter().chain(has_random_probe.then_some(None)) {
            let target = choose_probe_target(&server.map, predecessor, |id| server.is_investigating(id), &mut self.rng);
            if let Some(target) = target.filter(|target| *target != server.id) {
                let task_id = self.add_task(server, target, TaskKind::Probe, PROBE_TIMEOUT);
                self.send_ping(server, task_id, Ping { probe_index: SUSPECT_PROBE_INDEX, target, relay: None });
            }
        }
        if !is_reachable(&server.map, server.id) && server.outages.is_link_stable(self.now) {
            self.send_message(server, self.leader, Message::ReadmissionRequest);
        } else if server.map.is_slow(server.id) && server.outages.is_link_stable(self.now) {
            let changed_version = server.map.servers[server.id.0 as usize].changed_version;
            self.send_message(server, self.leader, Message::RecoveryReport(changed_version));
        }
    }

    fn start_investigation(&mut self, server: &mut Server, suspect: ServerId, prior_time: Duration) {
        if [server.id, suspect].iter().all(|id| is_reachable(&server.map, *id)) && !server.is_investigating(suspect) {
            let investigation =
                Investigation::new(self.now, &server.map, server.id, suspect, prior_time, &mut self.rng);
            let task_id = self.add_task(server, suspect, TaskKind::Investigation(investigation), Duration::ZERO);
            self.run_task(server, task_id);
        }
    }

    /// Continues a task after its deadline, or after its suspect's first answer.
    fn run_task(&mut self, server: &mut Server, task_id: u64) {
        let confirmation_count = server.iter_confirmed_suspects().count();
        let Task { suspect, kind, acknowledgment_counts, .. } = server.tasks.remove(&task_id).unwrap();
        let (now, is_answered) = (self.now, acknowledgment_counts[SUSPECT_PROBE_INDEX] > 0);
        let (delays, pings) = (&mut server.delays, Vec::new());
        let mut context = ProbeContext { now, delays, acknowledgment_counts: &acknowledgment_counts, pings };
        let (mut pings, is_suspect_reachable) = (Vec::new(), is_reachable(&server.map, suspect));
        let next_step = match kind {
            TaskKind::Probe if !is_answered => {
                server.outages.record_late_probe();
                server.next_round_time.get_or_insert(now);
                self.start_investigation(server, suspect, PROBE_TIMEOUT);
                Some((TaskKind::LateProbe, PROBE_INTERVAL - PROBE_TIMEOUT))
            }
            TaskKind::LateProbe if !is_answered => {
                self.send_to_deciders(server, server.id, Message::Heartbeat);
                None
            }
            TaskKind::Investigation(mut investigation) => {
                let step = investigation.poll_step(&mut context);
                pings = context.pings;
                if investigation.take_late_report() {
                    for voter in VOTERS.into_iter().filter(|&voter| voter != suspect) {
                        self.send_message(server, voter, Message::LateReport(suspect));
                    }
                }
                match step {
                    ProbeStep::Wait(duration) => Some((TaskKind::Investigation(investigation), duration)),
                    ProbeStep::Done(finding) => {
                        if finding == Some(FailureKind::Silent) {
                            let report = TaskKind::Report { remaining_count: REPORT_COUNT_MAX };
                            self.add_task(server, suspect, report, Duration::ZERO);
                        }
                        (!is_answered).then_some((TaskKind::LateAnswer(investigation), ANSWER_DELAY_MAX))
                    }
                }
            }
            TaskKind::LateAnswer(investigation) if is_answered && is_suspect_reachable => {
                investigation.record_late_answer(now, &mut server.delays);
                None
            }
            TaskKind::Report { remaining_count: remaining_count @ 1.. } if is_suspect_reachable => {
                let unresponsive_time = server.delays.get_response_timeout(now, Some(suspect));
                self.send_to_deciders(server, suspect, Message::SilenceReport { suspect, unresponsive_time });
                Some((TaskKind::Report { remaining_count: remaining_count - 1 }, REPORT_INTERVAL))
            }
            TaskKind::Confirmation(mut confirmation) => {
                let heartbeat_age = server.heartbeat_times.get(&suspect).map(|time| now - *time);
                let evidence = ConfirmationEvidence { confirmation_count, heartbeat_age, is_refused: false };
                let step = confirmation.poll_step(evidence, &mut context);
                pings = context.pings;
                for witness in confirmation.take_new_suspects() {
                    self.start_investigation(server, witness, Duration::ZERO);
                }
                match step {
                    ProbeStep::Wait(duration) => Some((TaskKind::Confirmation(confirmation), duration)),
                    ProbeStep::Done(failed_servers) => {
                        self.apply_verdict(server.id, &failed_servers, FailureKind::Silent);
                        None
                    }
                }
            }
            _ => None,
        };
        pings.into_iter().for_each(|ping| self.send_ping(server, task_id, ping));
        if let Some((kind, delay)) = next_step {
            server.tasks.insert(task_id, Task { suspect, kind, acknowledgment_counts, deadline: now + delay });
        }
    }

    fn handle_message(&mut self, server: &mut Server, sender: ServerId, message: Message, faults: &impl Faults) {
        match message {
            Message::Ping { ping, .. } if ping.target != server.id => self.send_message(server, ping.target, message),
            Message::Ping { origin, task_id, ping: Ping { probe_index, .. } } => {
                self.send_message(server, sender, Message::Acknowledgment { origin, task_id, probe_index });
            }
            Message::Acknowledgment { origin, .. } if origin != server.id => self.send_message(server, origin, message),
            Message::Acknowledgment { task_id: MONITOR_TASK_ID, probe_index, .. } => {
                server.lateness.record_acknowledgment(probe_index);
            }
            Message::Acknowledgment { task_id, probe_index, .. } => {
                let Some(Task { acknowledgment_counts: counts, .. }) = server.tasks.get_mut(&task_id) else { return };
                counts.resize(counts.len().max(probe_index + 1), 0);
                counts[probe_index] += 1;
                if (probe_index, counts[probe_index]) == (SUSPECT_PROBE_INDEX, 1) {
                    self.run_task(server, task_id);
                }
            }
            Message::Heartbeat => _ = server.heartbeat_times.insert(sender, self.now),
            Message::ClockRequest { nonce } => {
                let reading = self.clocks[server.id.0 as usize].get_reading(self.now);
                self.send_message(server, sender, Message::ClockReply { nonce, reading });
            }
            Message::ClockReply { nonce, reading } => {
                let address = &self.map.servers[sender.0 as usize].address;
                self.clocks[server.id.0 as usize].rounds.record_reading(self.now, address, nonce, reading);
            }
            Message::Outage(message) => {
                if let Some(reply) = server.outages.handle_message(self.now, message) {
                    self.send_message(server, sender, Message::Outage(reply));
                    server.next_round_time.get_or_insert(self.now);
                }
            }
            Message::SilenceReport { suspect, unresponsive_time } => {
                let (units, report) = (self.units.clone(), (suspect, FailureKind::Silent));
                if (server.id == self.leader) != (suspect == self.leader)
                    && !self.is_down(sender)
                    && !self.is_down(suspect)
                    && server.iter_confirmed_suspects().all(|other| units.get_unit(other) != units.get_unit(suspect))
                {
                    let confirmation =
                        Confirmation::new(&self.map, units, server.id, report, unresponsive_time, &mut self.rng);
                    self.add_task(server, suspect, TaskKind::Confirmation(confirmation), Duration::ZERO);
                }
            }
            Message::RecoveryReport(changed_version) => {
                self.speed_policy.record_report(self.now, &self.map, sender, changed_version, None);
            }
            Message::FlappingReport if self.speed_policy.is_held_as_late(&self.map, sender) => {}
            Message::FlappingReport => {
                self.suspects.record_flapping(self.now, sender);
                self.mark_down(sender, FailureKind::Flapping);
            }
            Message::LateReport(suspect) => {
                server.lateness.record_report(&server.map, &self.units, suspect);
                server.next_lateness_time.get_or_insert(self.now);
            }
            Message::ReadmissionRequest => {
                let instance = self.map.get_instance(sender).unwrap();
                let round_trip =
                    faults.get_delay(self.now, server.id, sender) + faults.get_delay(self.now, sender, server.id);
                let round_trip_max =
                    self.suspects.choose_readmission_timeout(instance, server.delays.get_common_timeout(self.now));
                let is_due = self.is_down(sender) && self.suspects.get_witnesses(self.now, instance).is_some();
                if is_due && round_trip < round_trip_max {
                    self.suspects.record_readmission(self.now, instance);
                    let is_late = self.speed_policy.is_held_as_late(&self.map, sender);
                    self.set_states([sender], if is_late { ServerState::Slow } else { ServerState::Up });
                }
            }
        }
    }

    fn mark_down(&mut self, server: ServerId, failure_kind: FailureKind) {
        if !self.is_down(server) && DownCounts::new(&self.map, &[server]).is_within_limit() {
            self.suspects.record_exclusion(self.now, self.map.get_instance(server).unwrap(), failure_kind);
            self.exclusions.push((server, failure_kind));
            self.set_states([server], ServerState::Down);
        }
    }

    fn set_states(&mut self, servers: impl IntoIterator<Item = ServerId>, state: ServerState) {
        self.map.version = self.map.get_next_version();
        for server in servers {
            let entry = &mut self.map.servers[server.0 as usize];
            (entry.state, entry.changed_version) = (state, self.map.version);
        }
    }
}

fn is_reachable(map: &PoolMap, server: ServerId) -> bool {
    map.servers[server.0 as usize].is_reachable()
}
