//! A failover that links three survivors and adds a witness, and a successor that follows it or competes with it.
//!
//! Configuration 0 has lost its fourth replica. Configuration 1 is the linked one, and each of the two writes one record.
//! Of the successor only the adoption is modelled, because the failover model covers the rest.

use stateright::{Model, Property};

use crate::{DiskState, assert_counterexample, assert_properties};

/// A set of the bits below.
type Log = u8;

/// Everything that was committed before the model starts.
const INITIAL_STATE: Log = 1;
/// The record of each configuration.
const RECORDS: [Log; 2] = [2, 4];
const LEADER: usize = 0;
const WITNESS: usize = 3;
/// Per configuration. Its replicas are the first servers.
const REPLICA_COUNTS: [usize; 2] = [3, 4];

const NO_LOST_RECORD: &str = "the recorded configuration has every acknowledged record";
const EQUAL_LOGS: &str = "the linked replicas of a recorded configuration start with the same log";
const ADOPTABLE: &str = "a successor of the recorded configuration can adopt a log once every replica has answered";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    LeaderTakesTails,
    SurvivorTakesTail,
    LinkKeepsPredecessor,
    WitnessIsNotAdopted,
    WitnessContinuesLog,
    CommitNeedsWitness,
    BackfillKeepsRecords,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct LinkModel {
    removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Replica {
    configuration: u8,
    /// A witness lacks [`INITIAL_STATE`].
    log: Log,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Server {
    replica: Option<Replica>,
    minimum_open: u8,
    has_restarted: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct State {
    servers: [Server; 4],
    /// One bit for each server that has answered the comparison, the link, and each record.
    compared: u8,
    linked: u8,
    confirmed: [u8; 2],
    /// The log with which configuration 1 starts.
    linked_log: Log,
    /// The successor's predecessor, and per replica its log and whether it had restarted.
    predecessor: Option<u8>,
    answers: [Option<(Option<Log>, bool)>; 4],
    adopted_log: Log,
    recorded: u8,
    acknowledged: Log,
    has_disk_fault: bool,
    is_witness_used: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Append {
        configuration: u8,
        server: usize,
    },
    Compare(usize),
    Link(usize),
    RecordLink,
    /// With an image from before the record of configuration 1.
    Backfill,
    Seal(usize),
    AdoptAndRecord,
    Restart(usize, DiskState),
}

impl Server {
    /// Returns this server if it accepts messages of `configuration`, and seals the earlier ones.
    fn open(&mut self, configuration: u8) -> Option<&mut Self> {
        (!self.has_restarted && self.minimum_open <= configuration).then_some(())?;
        self.minimum_open = configuration;
        Some(self)
    }
}

impl LinkModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn append_record(&self, state: &mut State, configuration: u8, server: usize) -> Option<()> {
        let index = usize::from(configuration);
        (configuration <= state.recorded && server < REPLICA_COUNTS[index]).then_some(())?;
        state.servers[server].open(configuration)?.replica.as_mut()?.log |= RECORDS[index];
        state.confirmed[index] |= 1 << server;
        let required = if index == 1 && self.has_rule(Rule::CommitNeedsWitness) { 0b1111 } else { 0b111 };
        if state.confirmed[index] & required == required {
            state.acknowledged |= RECORDS[index] | if index == 1 { state.linked_log } else { 0 };
        }
        Some(())
    }

    fn link_replica(&self, state: &mut State, index: usize) -> Option<()> {
        (state.compared == 0b111 && state.linked & 1 << index == 0).then_some(())?;
        let server = state.servers[index].open(1)?;
        let tail = if index == LEADER || self.has_rule(Rule::SurvivorTakesTail) { state.linked_log } else { 0 };
        server.replica =
            Some(Replica { configuration: 1, log: server.replica.map_or(0, |replica| replica.log | tail) });
        state.linked |= 1 << index;
        Some(())
    }

    fn seal_replica(&self, state: &mut State, index: usize) -> Option<()> {
        let (predecessor, server) = (*state.predecessor.get_or_insert(state.recorded), &mut state.servers[index]);
        (index < REPLICA_COUNTS[usize::from(predecessor)]).then_some(())?;
        server.minimum_open = server.minimum_open.max(predecessor + 1);
        let is_of_predecessor = |replica: &Replica| {
            let is_only_linked = replica.configuration > predecessor && replica.log & RECORDS[1] == 0;
            replica.configuration == predecessor || is_only_linked && self.has_rule(Rule::LinkKeepsPredecessor)
        };
        let log = server.replica.filter(is_of_predecessor).map(|replica| replica.log);
        state.answers[index] = Some((log, server.has_restarted));
        Some(())
    }

    /// Any server that has not answered may be marked down. Also returns whether the witness supplies a record.
    fn choose_log(&self, state: &State) -> Option<(Log, bool)> {
        let logs = || state.answers.iter().flatten().filter_map(|&(log, has_restarted)| Some((log?, has_restarted)));
        let states = || logs().filter(|(log, _)| log & INITIAL_STATE != 0 || !self.has_rule(Rule::WitnessIsNotAdopted));
        if let Some((log, _)) = states().find(|(_, has_restarted)| !has_restarted) {
            return Some((log, false));
        }
        let (longest, _) = states().max().filter(|_| logs().count() >= 2)?;
        let witness = logs().find(|(log, _)| log & INITIAL_STATE == 0 && self.has_rule(Rule::WitnessContinuesLog));
        let continued = longest | witness.map_or(0, |(log, _)| log);
        Some((continued, continued != longest))
    }
}

impl Model for LinkModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { acknowledged: INITIAL_STATE, ..State::default() };
        for server in &mut state.servers[..WITNESS] {
            server.replica = Some(Replica { configuration: 0, log: INITIAL_STATE });
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.recorded == 2 {
            return;
        }
        actions.extend([Action::RecordLink, Action::Backfill, Action::AdoptAndRecord]);
        let restart_count = state.servers.iter().filter(|server| server.has_restarted).count();
        for server in 0..state.servers.len() {
            actions.extend([0, 1].map(|configuration| Action::Append { configuration, server }));
            actions.extend([Action::Compare(server), Action::Link(server), Action::Seal(server)]);
            if restart_count < 2 && !state.servers[server].has_restarted {
                actions.extend(
                    [DiskState::Intact, DiskState::Old, DiskState::Empty].map(|disk| Action::Restart(server, disk)),
                );
            }
        }
    }

    fn next_state(&self, last_state: &State, action: Action) -> Option<State> {
        let mut state = *last_state;
        match action {
            Action::Append { configuration, server } => self.append_record(&mut state, configuration, server)?,
            Action::Compare(server) if server != WITNESS && state.compared & 1 << server == 0 => {
                let log = state.servers[server].open(1)?.replica?.log;
                state.linked_log |= if server == LEADER || self.has_rule(Rule::LeaderTakesTails) { log } else { 0 };
                state.compared |= 1 << server;
            }
            Action::Link(server) => self.link_replica(&mut state, server)?,
            Action::RecordLink if state.linked == 0b1111 => state.recorded = 1,
            Action::Backfill if state.recorded == 1 => {
                let log = &mut state.servers[WITNESS].open(1)?.replica.as_mut()?.log;
                *log = state.linked_log | if self.has_rule(Rule::BackfillKeepsRecords) { *log } else { 0 };
            }
            Action::Seal(server) => self.seal_replica(&mut state, server)?,
            Action::AdoptAndRecord if state.predecessor == Some(state.recorded) => {
                (state.adopted_log, state.is_witness_used) = self.choose_log(&state)?;
                state.recorded = 2;
            }
            Action::Restart(server, disk) if disk == DiskState::Intact || !state.has_disk_fault => {
                state.has_disk_fault |= disk != DiskState::Intact;
                let server = &mut state.servers[server];
                server.has_restarted = true;
                server.replica.take_if(|_| disk == DiskState::Empty);
                if let Some(replica) = server.replica.as_mut().filter(|_| disk == DiskState::Old) {
                    replica.log &= !RECORDS[usize::from(replica.configuration)];
                }
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOST_RECORD, |_, state: &State| {
                let logs = [INITIAL_STATE | RECORDS[0], state.linked_log | RECORDS[1], state.adopted_log];
                state.acknowledged & !logs[usize::from(state.recorded)] == 0
            }),
            Property::always(EQUAL_LOGS, |_, state: &State| {
                let mut replicas = state.servers[..WITNESS].iter().filter_map(|server| server.replica);
                state.recorded != 1 || replicas.all(|replica| replica.log & !RECORDS[1] == state.linked_log)
            }),
            Property::always(ADOPTABLE, |model: &Self, state: &State| {
                state.predecessor != Some(state.recorded)
                    || state.answers[..REPLICA_COUNTS[usize::from(state.recorded)]].contains(&None)
                    || model.choose_log(state).is_some()
            }),
            Property::sometimes("the witness supplies a record that an old disk lost", |_, state: &State| {
                state.is_witness_used && state.acknowledged & RECORDS[1] != 0
            }),
            Property::sometimes("a competitor wins after every replica has linked", |_, state: &State| {
                state.recorded == 2 && state.predecessor == Some(0) && state.linked == 0b1111
            }),
        ]
    }
}

#[test]
fn links_and_a_witness_lose_no_record_with_one_old_or_empty_disk() {
    assert_properties(LinkModel { removed_rule: None });
}

#[test]
fn removing_any_rule_yields_a_counterexample() {
    for (rule, property) in [
        (Rule::LeaderTakesTails, EQUAL_LOGS),
        (Rule::SurvivorTakesTail, NO_LOST_RECORD),
        (Rule::LinkKeepsPredecessor, ADOPTABLE),
        (Rule::WitnessIsNotAdopted, NO_LOST_RECORD),
        (Rule::WitnessContinuesLog, NO_LOST_RECORD),
        (Rule::CommitNeedsWitness, NO_LOST_RECORD),
        (Rule::BackfillKeepsRecords, NO_LOST_RECORD),
    ] {
        assert_counterexample(LinkModel { removed_rule: Some(rule) }, property);
    }
}
