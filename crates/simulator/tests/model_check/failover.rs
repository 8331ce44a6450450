//! Failover: seal, adopt, install and swap, by competing leaders, with restarts on old and empty disks.
//!
//! A configuration has three replicas among four servers, because no rule depends on the count. Each configuration
//! writes at most one record. Messages are implicit: a step stays possible for ever once its message could have been
//! sent, which covers loss, delay, reordering and duplication.

use stateright::{Model, Property};

use crate::{DiskState, assert_counterexample, assert_properties};

const SERVER_COUNT: usize = 4;
const CONFIGURATION_COUNT_MAX: usize = 3;
/// The servers of each configuration, its leader first. Configuration 0 is recorded at the start.
const REPLICAS: [[usize; 3]; CONFIGURATION_COUNT_MAX] = [[0, 1, 2], [1, 2, 3], [3, 0, 1]];

const NO_LOST_RECORD: &str = "the recorded configuration has every acknowledged record";
const NO_LOST_SNAPSHOT: &str = "the recorded configuration has every record of the snapshot";

/// A set of records: bit `c` is the record that configuration `c` wrote.
type Log = u8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    CommitNeedsEveryReplica,
    SealRefusesRecords,
    RestartSeals,
    TwoRestartedLogs,
    LongestLog,
    AwaitServersThatAreUp,
    InstallBeforeSwap,
    CompareAndSwap,
    LogReachesSnapshot,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct FailoverModel {
    removed_rule: Option<Rule>,
    configuration_count: usize,
    restart_count_max: u8,
    /// Upper bound of the restarts with an old or empty disk.
    disk_fault_count_max: u8,
    /// Whether a server that has not answered can be marked down, so that adoption does not wait for it.
    can_mark_down: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Server {
    incarnation: u8,
    minimum_open: u8,
    logs: [Option<Log>; CONFIGURATION_COUNT_MAX],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    Unused,
    /// Per replica of the predecessor, its log and whether it had restarted.
    Sealing([Option<(Option<Log>, bool)>; 3]),
    /// Per replica, whether it has confirmed the adopted log.
    Installing([bool; 3]),
    /// Per replica, whether it has confirmed the configuration's record.
    Serving([bool; 3]),
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Configuration {
    phase: Phase,
    predecessor: u8,
    incarnations: [u8; 3],
    adopted: Log,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct State {
    servers: [Server; SERVER_COUNT],
    configurations: [Configuration; CONFIGURATION_COUNT_MAX],
    recorded: u8,
    acknowledged: Log,
    /// The records that were acknowledged before the first restart, when a snapshot was recorded.
    snapshot: Log,
    restart_count: u8,
    disk_fault_count: u8,
    has_adopted_restarted_log: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// Starts a configuration from a predecessor that is or was recorded.
    Start {
        id: usize,
        predecessor: u8,
    },
    /// The message that a configuration sends to a replica in its current phase arrives.
    Deliver {
        id: usize,
        replica: usize,
    },
    Adopt(usize),
    Swap(usize),
    Restart(usize, DiskState),
}

impl State {
    fn get_recorded_log(&self) -> Log {
        self.configurations[usize::from(self.recorded)].adopted | 1 << self.recorded
    }
}

impl FailoverModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn deliver_message(&self, state: &mut State, id: usize, replica: usize) -> Option<()> {
        let mut configuration = state.configurations[id];
        let server = &mut state.servers[REPLICAS[id][replica]];
        let is_named = server.incarnation == configuration.incarnations[replica] || !self.has_rule(Rule::RestartSeals);
        let is_open = usize::from(server.minimum_open) <= id;
        match &mut configuration.phase {
            Phase::Unused => return None,
            Phase::Sealing(answers) => {
                let predecessor = usize::from(configuration.predecessor);
                let server = &mut state.servers[REPLICAS[predecessor][replica]];
                server.minimum_open = server.minimum_open.max(configuration.predecessor + 1);
                let has_restarted = server.incarnation != state.configurations[predecessor].incarnations[replica];
                answers[replica] = Some((server.logs[predecessor], has_restarted));
            }
            Phase::Installing(confirmations) => {
                (is_named && is_open).then_some(())?;
                (server.minimum_open, confirmations[replica]) = (id as u8, true);
                server.logs[id] = Some(configuration.adopted);
            }
            Phase::Serving(confirmations) => {
                (is_named && (is_open || !self.has_rule(Rule::SealRefusesRecords))).then_some(())?;
                *server.logs[id].as_mut()? |= 1 << id;
                confirmations[replica] = true;
                let required_count = if self.has_rule(Rule::CommitNeedsEveryReplica) { 3 } else { 2 };
                if confirmations.iter().filter(|is_confirmed| **is_confirmed).count() >= required_count {
                    state.acknowledged |= configuration.adopted | 1 << id;
                }
            }
        }
        state.configurations[id] = configuration;
        Some(())
    }

    fn adopt_log(&self, state: &mut State, id: usize) -> Option<()> {
        let configuration = &mut state.configurations[id];
        let Phase::Sealing(answers) = configuration.phase else { return None };
        let logs = || answers.iter().flatten().filter_map(|&(log, has_restarted)| Some((log?, has_restarted)));
        configuration.phase = Phase::Installing([false; 3]);
        if let Some((log, _)) = logs().find(|(_, has_restarted)| !has_restarted) {
            configuration.adopted = log;
            return Some(());
        }
        let is_waiting = answers.contains(&None) && !self.can_mark_down && self.has_rule(Rule::AwaitServersThatAreUp);
        let mut logs: Vec<_> = logs().map(|(log, _)| log).collect();
        if is_waiting || (logs.len() < 2 && self.has_rule(Rule::TwoRestartedLogs)) {
            return None;
        }
        logs.sort_unstable();
        configuration.adopted = *if self.has_rule(Rule::LongestLog) { logs.last() } else { logs.first() }?;
        state.has_adopted_restarted_log = true;
        let is_provably_old = logs.len() < 3 && state.snapshot & !configuration.adopted != 0;
        (!is_provably_old || !self.has_rule(Rule::LogReachesSnapshot)).then_some(())
    }

    fn swap_configuration(&self, state: &mut State, id: usize) -> Option<()> {
        let configuration = &mut state.configurations[id];
        let Phase::Installing(confirmations) = configuration.phase else { return None };
        let is_installed = confirmations == [true; 3] || !self.has_rule(Rule::InstallBeforeSwap);
        let is_expected = state.recorded == configuration.predecessor || !self.has_rule(Rule::CompareAndSwap);
        (is_installed && is_expected && id as u8 > state.recorded).then_some(())?;
        (configuration.phase, state.recorded) = (Phase::Serving([false; 3]), id as u8);
        Some(())
    }

    fn restart_server(&self, state: &mut State, server: usize, disk: DiskState) -> Option<()> {
        if state.restart_count == 0 {
            state.snapshot = state.acknowledged;
        }
        state.restart_count += 1;
        state.disk_fault_count += u8::from(disk != DiskState::Intact);
        let server = &mut state.servers[server];
        // The seal is in memory only.
        (server.incarnation, server.minimum_open) = (server.incarnation + 1, 0);
        for (id, log) in server.logs.iter_mut().enumerate() {
            *log = match disk {
                DiskState::Intact => *log,
                DiskState::Old => log.map(|log| log & !(1 << id)),
                DiskState::Empty => None,
            };
        }
        (state.restart_count <= self.restart_count_max && state.disk_fault_count <= self.disk_fault_count_max)
            .then_some(())
    }
}

impl Model for FailoverModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.configurations[0].phase = Phase::Serving([false; 3]);
        REPLICAS[0].iter().for_each(|&server| state.servers[server].logs[0] = Some(0));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for id in 0..self.configuration_count {
            actions.extend((0..id as u8).map(|predecessor| Action::Start { id, predecessor }));
            actions.extend((0..3).map(|replica| Action::Deliver { id, replica }));
            actions.extend([Action::Adopt(id), Action::Swap(id)]);
        }
        // A restart after the last configuration is recorded changes no adoption.
        for server in (0..SERVER_COUNT).filter(|_| usize::from(state.recorded) + 1 < self.configuration_count) {
            let disks = [DiskState::Intact, DiskState::Old, DiskState::Empty];
            actions.extend(disks.map(|disk| Action::Restart(server, disk)));
        }
    }

    fn next_state(&self, last_state: &State, action: Action) -> Option<State> {
        let mut state = *last_state;
        match action {
            Action::Start { id, predecessor } => {
                let was_recorded = matches!(state.configurations[usize::from(predecessor)].phase, Phase::Serving(_));
                (was_recorded && state.configurations[id].phase == Phase::Unused).then_some(())?;
                let incarnations = REPLICAS[id].map(|server| state.servers[server].incarnation);
                let phase = Phase::Sealing([None; 3]);
                state.configurations[id] = Configuration { phase, predecessor, incarnations, adopted: 0 };
            }
            Action::Deliver { id, replica } => self.deliver_message(&mut state, id, replica)?,
            Action::Adopt(id) => self.adopt_log(&mut state, id)?,
            Action::Swap(id) => self.swap_configuration(&mut state, id)?,
            Action::Restart(server, disk) => self.restart_server(&mut state, server, disk)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NO_LOST_SNAPSHOT, |_, state: &State| state.snapshot & !state.get_recorded_log() == 0),
            Property::always("the recorded configuration's log is stored", |_, state: &State| {
                let mut servers = REPLICAS[usize::from(state.recorded)].iter().map(|&server| state.servers[server]);
                servers.any(|server| server.logs[usize::from(state.recorded)].is_some())
            }),
            Property::sometimes("every configuration commits", |model: &Self, state: &State| {
                state.acknowledged.count_ones() as usize == model.configuration_count
            }),
        ];
        if self.disk_fault_count_max < 2 || !self.can_mark_down {
            properties.push(Property::always(NO_LOST_RECORD, |_, state: &State| {
                state.acknowledged & !state.get_recorded_log() == 0
            }));
        }
        if self.restart_count_max >= 2 {
            properties.push(Property::sometimes("a restarted replica's log is adopted", |_, state: &State| {
                state.has_adopted_restarted_log
            }));
        }
        properties
    }
}

/// Two successors compete, or follow each other. With more restarts the state space is too large for a quick test.
const TWO_FAILOVERS: FailoverModel = FailoverModel {
    removed_rule: None,
    configuration_count: 3,
    restart_count_max: 1,
    disk_fault_count_max: 1,
    can_mark_down: true,
};
const ONE_DISK_FAULT: FailoverModel = FailoverModel { configuration_count: 2, restart_count_max: 3, ..TWO_FAILOVERS };
const TWO_DISK_FAULTS: FailoverModel = FailoverModel { disk_fault_count_max: 2, ..ONE_DISK_FAULT };
const TWO_DISK_FAULTS_WITH_THE_REST_UP: FailoverModel = FailoverModel { can_mark_down: false, ..TWO_DISK_FAULTS };

#[test]
fn competing_failovers_lose_no_record() {
    assert_properties(TWO_FAILOVERS);
}

#[test]
fn one_old_or_empty_disk_loses_no_record() {
    assert_properties(ONE_DISK_FAULT);
}

#[test]
fn two_old_disks_lose_no_record_while_a_third_replica_is_up() {
    assert_properties(TWO_DISK_FAULTS_WITH_THE_REST_UP);
}

#[test]
fn two_old_disks_never_lose_a_snapshot() {
    assert_properties(TWO_DISK_FAULTS);
}

#[test]
fn removing_any_rule_yields_a_counterexample() {
    let without_restarts = FailoverModel { restart_count_max: 0, ..TWO_FAILOVERS };
    for (rule, model, property) in [
        (Rule::CommitNeedsEveryReplica, without_restarts, NO_LOST_RECORD),
        (Rule::SealRefusesRecords, without_restarts, NO_LOST_RECORD),
        (Rule::CompareAndSwap, without_restarts, NO_LOST_RECORD),
        (Rule::InstallBeforeSwap, without_restarts, "the recorded configuration's log is stored"),
        (Rule::RestartSeals, ONE_DISK_FAULT, NO_LOST_RECORD),
        (Rule::TwoRestartedLogs, ONE_DISK_FAULT, NO_LOST_RECORD),
        (Rule::LongestLog, ONE_DISK_FAULT, NO_LOST_RECORD),
        (Rule::AwaitServersThatAreUp, TWO_DISK_FAULTS_WITH_THE_REST_UP, NO_LOST_RECORD),
        (Rule::LogReachesSnapshot, TWO_DISK_FAULTS, NO_LOST_SNAPSHOT),
    ] {
        assert_counterexample(FailoverModel { removed_rule: Some(rule), ..model }, property);
    }
}
