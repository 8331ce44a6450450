//! Compares [`Lifecycle`] with a model that derives the manual's rule from the log of a job's calls.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::*;

const SEED_COUNT: u64 = 500;
const CALL_COUNT: u64 = 120;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Call {
    Open(AttemptId),
    Name(Option<AttemptId>),
    /// A beginning without a named base, with the run's latest checkpoint at that time.
    Begin(Option<AttemptId>),
    /// Logged at its start, and removed if it fails.
    Commit(AttemptId),
}

#[derive(Default)]
struct Simulation {
    state: Lifecycle,
    calls: Vec<Call>,
    checkpoints: BTreeSet<AttemptId>,
    stages: BTreeMap<AttemptId, Stage>,
    /// The attempt whose values the incremental arrays have.
    array_writer: Option<AttemptId>,
}

/// Returns `None` if the base is unknown.
fn predict_base(calls: &[Call], checkpoints: &BTreeSet<AttemptId>, step: i64) -> Option<Option<AttemptId>> {
    let (mut position, mut opened, mut committed) = (None, BTreeSet::new(), BTreeSet::new());
    for &call in calls {
        position = Some(match call {
            Call::Open(checkpoint) => {
                opened.insert(checkpoint);
                (Some(checkpoint), step)
            }
            Call::Name(base) => (base, step),
            Call::Begin(latest) => position.unwrap_or((latest, step - 1)),
            Call::Commit(checkpoint) => {
                opened.clear();
                committed.insert(checkpoint);
                (committed.last().copied(), step)
            }
        });
    }
    let (position, step_max) = position?;
    let is_eligible = |old: &AttemptId| old.step < step || (Some(*old) == position && old.step <= step_max);
    (opened.len() < 2 && checkpoints.iter().copied().rfind(is_eligible) == position).then_some(position)
}

impl Simulation {
    /// Returns whether the default base was known, if the attempt chose one.
    fn begin_attempt(&mut self, attempt: AttemptId, named: Option<Option<AttemptId>>) -> Option<bool> {
        let base = match named {
            None => CheckpointBase::Position,
            Some(None) => CheckpointBase::None,
            Some(Some(checkpoint)) => CheckpointBase::Id(checkpoint.serial),
        };
        let must_wait =
            self.state.depends_on_commits(attempt.step, base, false) && self.state.has_running_commit(u64::MAX);
        if must_wait || self.state.has_pending_candidate() {
            return None;
        }
        let plan = self.state.plan_beginning(attempt.step, base, false).unwrap();
        if self.stages.values().any(|stage| *stage == Stage::Writing) {
            assert_eq!(plan.continuation.access, IncrementalAccess::Overlapping);
            assert!(self.state.plan_beginning(attempt.step, base, true).is_err());
        }
        self.state.record_attempt(attempt, JobIdentity::default(), &plan, None);
        self.calls.push(named.map_or(Call::Begin(self.checkpoints.last().copied()), Call::Name));
        let mut is_known = None;
        if let Some(base) = named {
            assert!(!plan.shares_history);
            self.state.record_named_base(base);
        } else if !plan.shares_history {
            let actual = self.state.choose_base(attempt.step, &Vec::from_iter(self.checkpoints.clone())).ok();
            let expected = predict_base(&self.calls, &self.checkpoints, attempt.step);
            assert_eq!(actual, expected, "{attempt:?} after {:?} with {:?}", self.calls, self.checkpoints);
            is_known = Some(actual.is_some());
        }
        if plan.continuation.access == IncrementalAccess::Allowed
            && let Some((checkpoint, _)) = self.state.take_array_contents()
        {
            assert_eq!(Some(checkpoint), self.array_writer, "after {:?}", self.calls);
        }
        if plan.continuation.access.is_exclusive() {
            self.array_writer = Some(attempt);
        }
        self.state.record_ready(attempt.step, plan, false);
        self.stages.insert(attempt, Stage::Writing);
        is_known
    }

    fn advance_commit(&mut self, attempt: AttemptId, rng: &mut StdRng) {
        let next_stage = match self.stages[&attempt] {
            Stage::Writing => {
                self.state.record_commit_start(attempt);
                self.calls.push(Call::Commit(attempt));
                Stage::CreatingCandidate
            }
            Stage::CreatingCandidate => {
                let is_unfenced = |serial| {
                    let mut others =
                        self.stages.iter().filter(|(other, stage)| **other != attempt && **stage != Stage::Failed);
                    serial > attempt.serial || others.any(|(other, _)| other.serial == serial)
                };
                let fence = self.state.choose_fence(attempt.serial, attempt.serial + 1);
                assert_eq!(Some(fence), (0..).find(|serial| is_unfenced(*serial)));
                self.state.record_candidate(attempt);
                Stage::AwaitingVerification
            }
            Stage::AwaitingVerification => {
                let is_free = !self.stages.values().any(|stage| *stage == Stage::Verifying);
                assert_eq!(self.state.try_start_verification(attempt), is_free);
                if is_free { Stage::Verifying } else { Stage::AwaitingVerification }
            }
            Stage::Verifying if rng.random_bool(0.2) => {
                self.state.record_promotion(attempt, PromotionOutcome::Unknown, std::iter::empty());
                self.state.record_failure(attempt);
                self.checkpoints.extend(rng.random_bool(0.5).then_some(attempt));
                self.array_writer.take_if(|writer| *writer == attempt);
                Stage::Failed
            }
            Stage::Verifying => {
                self.state.record_promotion(attempt, PromotionOutcome::Complete, std::iter::empty());
                self.checkpoints.insert(attempt);
                Stage::Promoted
            }
            Stage::Promoted | Stage::Failed => {
                self.stages.remove(&attempt);
                return self.state.record_end(attempt);
            }
        };
        self.stages.insert(attempt, next_stage);
    }

    fn fail_attempt(&mut self, attempt: AttemptId) {
        match self.stages[&attempt] {
            Stage::Promoted | Stage::Failed => return,
            Stage::Writing => self.stages.remove(&attempt),
            _ => self.stages.insert(attempt, Stage::Failed),
        };
        self.state.record_failure(attempt);
        self.calls.retain(|call| *call != Call::Commit(attempt));
        self.array_writer.take_if(|writer| *writer == attempt);
    }
}

#[test]
fn seeded_sequences_match_the_model() {
    let mut choice_counts = [0; 2];
    for seed in 0..SEED_COUNT {
        let (rng, mut simulation, mut step) = (&mut StdRng::seed_from_u64(seed), Simulation::default(), 0);
        for serial in 1..=CALL_COUNT {
            let checkpoint = simulation.checkpoints.iter().copied().rev().take(3).choose(rng);
            let attempt = simulation.stages.keys().copied().choose(rng);
            match (rng.random_range(0..100), checkpoint, attempt) {
                (0..2, ..) => simulation = Simulation { checkpoints: simulation.checkpoints, ..Simulation::default() },
                (2..10, Some(checkpoint), _) => {
                    simulation.state.record_open(checkpoint);
                    simulation.calls.push(Call::Open(checkpoint));
                }
                (10..13, Some(checkpoint), _) => drop(simulation.checkpoints.remove(&checkpoint)),
                // A rollback changes the arrays, but no checkpoint.
                (13..15, _, None) => {
                    simulation.array_writer = checkpoint;
                    simulation.state.take_array_contents();
                }
                (15..20, _, Some(attempt)) => simulation.fail_attempt(attempt),
                (..94, _, Some(attempt)) => simulation.advance_commit(attempt, rng),
                _ => {
                    step += rng.random_range(-2..=3);
                    let named = rng.random_bool(0.2).then(|| checkpoint.filter(|_| rng.random_bool(0.7)));
                    if let Some(is_known) = simulation.begin_attempt(AttemptId { serial, step }, named) {
                        choice_counts[usize::from(is_known)] += 1;
                    }
                }
            }
            let Simulation { state, stages, .. } = &simulation;
            assert_eq!(state.has_running_commit(u64::MAX), stages.values().any(|stage| *stage != Stage::Writing));
            assert_eq!(state.has_pending_candidate(), stages.values().any(|stage| *stage == Stage::CreatingCandidate));
        }
    }
    assert!(choice_counts.iter().all(|count| *count > SEED_COUNT), "choice_counts={choice_counts:?}");
}

#[test]
fn attempt_that_began_during_a_commit_learns_its_variables_if_the_outcome_is_unknown() {
    let ([first, second], mut state) =
        ([1, 2].map(|step| AttemptId { serial: step as u64, step }), Lifecycle::default());
    for attempt in [first, second] {
        let plan = state.plan_beginning(attempt.step, CheckpointBase::Position, false).unwrap();
        state.record_attempt(attempt, JobIdentity::default(), &plan, None);
        state.record_ready(attempt.step, plan, false);
        state.record_commit_start(attempt);
    }
    state.record_promotion(first, PromotionOutcome::Unknown, [("field".into(), false)].into_iter());
    assert!(state.attempts[&second.serial].continuation.history.lock().describe_loss("field").is_some());
}
