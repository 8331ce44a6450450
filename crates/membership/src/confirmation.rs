//! The test that the receiver of a report makes before the map changes.

use std::sync::Arc;
use std::time::Duration;

use epochstore_protocol::{PoolMap, ServerId};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::probes::PingTimer;
use crate::{FailureKind, FailureUnits, ProbeContext, ProbeStep, SUSPECT_PROBE_INDEX};

/// More failure units than this rarely fail together, but a saturated link silences all servers behind it.
const PLAUSIBLE_FAILURE_COUNT_MAX: usize = 2;
/// By how many response timeouts a confirmation is extended if too many units are silent, or if the suspect still sends.
const MASS_FAILURE_TIMEOUT_COUNT: u32 = 5;
const HEARTBEAT_TIMEOUT_COUNT: u32 = 2;
const EXTENSION_MAX: Duration = Duration::from_secs(6);
/// The witnesses are the servers within this distance of the suspect's id, which often share its link, and random ones.
const NEIGHBOUR_DISTANCE_MAX: u32 = 3;
const RANDOM_WITNESS_COUNT: usize = 8;
/// More concurrent confirmations share the ping rate of this many. They are all extended, so each suspect still gets as many
/// pings as in one response timeout.
const FULL_RATE_CONFIRMATION_COUNT: usize = 16;
const PING_STRIDE_MAX: usize = 5;
/// More silent siblings of a suspect share the ping rate of this many, and each gets half as many pings in total.
const FULL_RATE_SIBLING_COUNT: usize = 32;

/// What this server knows beside the answers to a confirmation's pings.
#[derive(Clone, Copy, Debug)]
pub struct ConfirmationEvidence {
    /// The count of running confirmations, this one included.
    pub confirmation_count: usize,
    /// The time since the suspect's last heartbeat.
    pub heartbeat_age: Option<Duration>,
    /// Whether the suspect's host has refused a connection.
    pub is_refused: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The witnesses are pinged until the suspect's timeout ends.
    FirstCheck,
    /// The suspect gets this many further response timeouts.
    Extension(u32),
    /// The witnesses are pinged again, to show that this server's own link still works.
    SecondCheck,
    /// Only the siblings may still answer.
    Confirmed,
}

/// Tests one suspect. If it is silent, the other servers of its failure unit are tested too, so that a silent rack costs
/// one confirmation and one map version.
pub struct Confirmation {
    own_server: ServerId,
    suspect: ServerId,
    units: Arc<FailureUnits>,
    /// Each has a probe after the suspect's.
    siblings: Vec<ServerId>,
    /// Each has a probe per check, after those of the siblings.
    witnesses: Vec<ServerId>,
    reported_unresponsive_time: Duration,
    timer: PingTimer,
    phase: Phase,
    /// By `timer`.
    phase_start: Duration,
    new_suspects: Vec<ServerId>,
}

impl Confirmation {
    /// `suspect` has been silent for `reported_unresponsive_time`.
    pub fn new(
        map: &PoolMap,
        units: Arc<FailureUnits>,
        own_server: ServerId,
        (suspect, failure_kind): (ServerId, FailureKind),
        reported_unresponsive_time: Duration,
        rng: &mut impl Rng,
    ) -> Self {
        // The siblings are no witnesses, because they may have failed with the suspect.
        let candidates = map.iter_servers().filter(|&(server, entry)| {
            entry.is_reachable() && server != own_server && units.get_unit(server) != units.get_unit(suspect)
        });
        // Late servers would look like a mass failure, which extends the confirmation.
        let (slow, fast): (Vec<_>, Vec<_>) = candidates.map(|(server, _)| server).partition(|&it| map.is_slow(it));
        let (mut witnesses, distant): (Vec<_>, Vec<_>) =
            if fast.len() > PLAUSIBLE_FAILURE_COUNT_MAX { fast } else { [fast, slow].concat() }
                .into_iter()
                .partition(|server| server.0.abs_diff(suspect.0) <= NEIGHBOUR_DISTANCE_MAX);
        witnesses.splice(..0, distant.into_iter().choose_multiple(rng, RANDOM_WITNESS_COUNT));
        Self {
            own_server,
            suspect,
            siblings: if failure_kind == FailureKind::Silent { units.list_siblings(map, suspect) } else { Vec::new() },
            units,
            witnesses,
            reported_unresponsive_time,
            timer: PingTimer::default(),
            phase: Phase::FirstCheck,
            phase_start: Duration::ZERO,
            new_suspects: Vec::new(),
        }
    }

    /// Returns the silent witnesses to investigate. Their predecessors, which would probe them, may be silent too.
    pub fn take_new_suspects(&mut self) -> Vec<ServerId> {
        std::mem::take(&mut self.new_suspects)
    }

    /// Ends with the failed servers.
    pub fn poll_step(
        &mut self,
        evidence: ConfirmationEvidence,
        context: &mut ProbeContext,
    ) -> ProbeStep<Vec<ServerId>> {
        self.timer.end_wait(context);
        let elapsed = self.timer.elapsed;
        if self.phase != Phase::Confirmed && context.get_acknowledgment_count(SUSPECT_PROBE_INDEX) > 0 {
            context.delays.record_answer(
                context.now,
                self.own_server,
                self.suspect,
                self.reported_unresponsive_time + elapsed,
            );
            return ProbeStep::Done(Vec::new());
        }
        if evidence.is_refused {
            self.phase = Phase::Confirmed;
        }
        let timeout = context.delays.get_response_timeout(context.now, Some(self.suspect));
        while self.compute_phase_end(timeout).is_some_and(|end| end <= elapsed) {
            let Some(phase) = self.choose_next_phase(timeout, evidence, context) else {
                return ProbeStep::Done(Vec::new());
            };
            (self.phase, self.phase_start) = (phase, elapsed);
        }
        let silent_siblings = list_unanswered(&self.siblings, SUSPECT_PROBE_INDEX + 1, context);
        let sibling_stride = silent_siblings.len().div_ceil(FULL_RATE_SIBLING_COUNT).max(1);
        let deadline = self.compute_phase_end(timeout).unwrap_or_else(|| {
            compute_sibling_timeout(timeout, silent_siblings.len(), self.siblings.len())
                * sibling_stride.div_ceil(2) as u32
        });
        if elapsed >= deadline {
            return ProbeStep::Done(silent_siblings.iter().map(|(_, server)| *server).chain([self.suspect]).collect());
        }
        if let Some(round_index) = self.timer.take_due_round(context, self.suspect) {
            let stride = (evidence.confirmation_count / FULL_RATE_CONFIRMATION_COUNT + 1).min(PING_STRIDE_MAX);
            if self.phase != Phase::Confirmed && round_index.is_multiple_of(stride) {
                self.ping_server(SUSPECT_PROBE_INDEX, self.suspect, Some(round_index / stride), context);
                for (probe_index, witness) in self.list_silent_witnesses(context) {
                    context.send_ping(probe_index, witness, None);
                }
            }
            let due_siblings = silent_siblings.iter().enumerate().skip(round_index % sibling_stride);
            for (index, &(probe_index, sibling)) in due_siblings.step_by(sibling_stride) {
                self.ping_server(probe_index, sibling, (round_index > 0).then_some(index + round_index), context);
            }
        }
        self.timer.begin_wait(context.now, deadline)
    }

    /// Pings `target` directly, and through the witness with `relay_index`, modulo their count.
    fn ping_server(
        &self,
        probe_index: usize,
        target: ServerId,
        relay_index: Option<usize>,
        context: &mut ProbeContext,
    ) {
        context.send_ping(probe_index, target, None);
        if let Some(index) = relay_index.and_then(|index| index.checked_rem(self.witnesses.len())) {
            context.send_ping(probe_index, target, Some(self.witnesses[index]));
        }
    }

    /// Returns `None` once the suspect's failure is confirmed.
    fn compute_phase_end(&self, timeout: Duration) -> Option<Duration> {
        let duration = match self.phase {
            // The reporter's timeout may have been shorter than this server's.
            Phase::FirstCheck => {
                timeout.saturating_sub(self.reported_unresponsive_time) + compute_confirmation_timeout(timeout)
            }
            Phase::Extension(timeout_count) => (timeout * timeout_count).min(EXTENSION_MAX),
            Phase::SecondCheck => compute_confirmation_timeout(timeout),
            Phase::Confirmed => return None,
        };
        Some(self.phase_start + duration)
    }

    /// Returns `None` if no witness has answered, because this server may then be the one that is cut off.
    fn choose_next_phase(
        &mut self,
        timeout: Duration,
        evidence: ConfirmationEvidence,
        context: &ProbeContext,
    ) -> Option<Phase> {
        let silent_witnesses = Vec::from_iter(self.list_silent_witnesses(context).into_iter().map(|(_, id)| id));
        match self.phase {
            Phase::FirstCheck => {
                self.new_suspects.clone_from(&silent_witnesses);
                let silent_unit_count = self.units.count_units(silent_witnesses.iter().copied().chain([self.suspect]));
                if silent_unit_count.max(evidence.confirmation_count) > PLAUSIBLE_FAILURE_COUNT_MAX {
                    return Some(Phase::Extension(MASS_FAILURE_TIMEOUT_COUNT));
                }
                if evidence.heartbeat_age.is_some_and(|age| age < timeout) {
                    return Some(Phase::Extension(HEARTBEAT_TIMEOUT_COUNT));
                }
            }
            Phase::Extension(_) => return Some(Phase::SecondCheck),
            Phase::SecondCheck | Phase::Confirmed => {}
        }
        (self.witnesses.is_empty() || silent_witnesses.len() < self.witnesses.len()).then_some(Phase::Confirmed)
    }

    /// Returns the witnesses that have not answered in the current check, each after its probe index.
    fn list_silent_witnesses(&self, context: &ProbeContext) -> Vec<(usize, ServerId)> {
        let first_index = SUSPECT_PROBE_INDEX + 1 + self.siblings.len();
        match self.phase {
            Phase::FirstCheck => list_unanswered(&self.witnesses, first_index, context),
            Phase::SecondCheck => list_unanswered(&self.witnesses, first_index + self.witnesses.len(), context),
            Phase::Extension(_) | Phase::Confirmed => Vec::new(),
        }
    }
}

fn list_unanswered(servers: &[ServerId], first_probe_index: usize, context: &ProbeContext) -> Vec<(usize, ServerId)> {
    let probes = (first_probe_index..).zip(servers.iter().copied());
    probes.filter(|(probe_index, _)| context.get_acknowledgment_count(*probe_index) == 0).collect()
}

/// A confirmation continues the reporter's response timeout by this long.
fn compute_confirmation_timeout(response_timeout: Duration) -> Duration {
    response_timeout * 2 / 5
}

/// Returns for how long the other servers of a silent suspect's unit must be silent to be excluded with it. Nobody may have
/// reported them, so they get a whole timeout, unless the silence of all shows a common cause.
fn compute_sibling_timeout(response_timeout: Duration, silent_count: usize, sibling_count: usize) -> Duration {
    match silent_count {
        0 => Duration::ZERO,
        2.. if silent_count == sibling_count => compute_confirmation_timeout(response_timeout),
        _ => response_timeout,
    }
}
