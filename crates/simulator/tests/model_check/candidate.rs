//! The candidate of a commit whose process pauses or dies at any step, while the horizon advances and a job takes over.
//!
//! The checkpoint model shows what a verified candidate contains. This one shows who keeps it, and for how long.

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const SURVIVES: &str = "only a takeover fails a commit";
const DECIDED: &str = "a takeover reclaims an attempt only if it never becomes a checkpoint";
const RELEASED: &str = "no candidate outlives a beginning that follows the committer's last step";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    CandidatePrecedesRemoval,
    CandidateRisesToHorizon,
    CandidateNeverExpires,
    PromotionRequiresCandidate,
    FenceRefusesRemoval,
    FencePrecedesRevocation,
    RevocationPrecedesReclamation,
    EveryBeginningRevokes,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct CandidateModel {
    removed_rule: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct State {
    /// One bit for each action that has been taken. None repeats.
    taken_actions: u16,
    has_candidate: bool,
    /// Whether the horizon has passed the manifest's epoch.
    is_manifest_below_horizon: bool,
    is_data_dropped: bool,
    is_complete: bool,
    is_failed: bool,
    is_reclaimed: bool,
    /// Whether the committer has taken no step since the new job's second beginning.
    is_committer_idle: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    CreateCandidate,
    RemoveObject,
    Promote,
    /// Enough time passes for the horizon to reach every epoch, and for everything with a lifetime to expire.
    Pause,
    PauseAgain,
    RaiseFence,
    Revoke,
    Reclaim,
    BeginAgain,
}

impl State {
    fn has_taken(&self, action: Action) -> bool {
        self.taken_actions & 1 << action as u16 != 0
    }
}

impl CandidateModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }
}

impl Model for CandidateModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if !state.is_failed {
            actions.extend([Action::CreateCandidate, Action::RemoveObject, Action::Promote]);
        }
        actions.extend([Action::Pause, Action::PauseAgain]);
        actions.extend([Action::RaiseFence, Action::Revoke, Action::Reclaim, Action::BeginAgain]);
        actions.retain(|&action| !state.has_taken(action));
    }

    fn next_state(&self, last_state: &State, action: Action) -> Option<State> {
        let mut state = *last_state;
        let follows = |earlier, rule| last_state.has_taken(earlier) || !self.has_rule(rule);
        match action {
            Action::CreateCandidate => {
                state.is_failed = state.is_manifest_below_horizon && !self.has_rule(Rule::CandidateRisesToHorizon);
                (state.has_candidate, state.is_committer_idle) = (!state.is_failed, false);
            }
            Action::RemoveObject if follows(Action::CreateCandidate, Rule::CandidatePrecedesRemoval) => {
                state.is_failed = state.has_taken(Action::RaiseFence) && self.has_rule(Rule::FenceRefusesRemoval);
            }
            Action::Promote if state.has_taken(Action::CreateCandidate) && state.has_taken(Action::RemoveObject) => {
                let is_revoked = !state.has_candidate && self.has_rule(Rule::PromotionRequiresCandidate);
                state.is_failed = state.is_data_dropped || is_revoked;
                (state.is_complete, state.has_candidate) = (!state.is_failed, false);
            }
            Action::Pause | Action::PauseAgain => {
                state.is_manifest_below_horizon = true;
                state.has_candidate &= self.has_rule(Rule::CandidateNeverExpires);
                state.is_data_dropped |=
                    state.has_taken(Action::RemoveObject) && !state.has_candidate && !state.is_complete;
            }
            Action::RaiseFence => {}
            Action::Revoke if follows(Action::RaiseFence, Rule::FencePrecedesRevocation) => state.has_candidate = false,
            Action::Reclaim
                if state.has_taken(Action::RaiseFence)
                    && follows(Action::Revoke, Rule::RevocationPrecedesReclamation) =>
            {
                state.is_reclaimed = !state.is_complete;
            }
            Action::BeginAgain if state.has_taken(Action::Reclaim) => {
                state.has_candidate &= !self.has_rule(Rule::EveryBeginningRevokes);
                state.is_committer_idle = true;
            }
            _ => return None,
        }
        state.taken_actions |= 1 << action as u16;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SURVIVES, |_, state: &State| !state.is_failed || state.has_taken(Action::RaiseFence)),
            Property::always(DECIDED, |_, state: &State| !(state.is_reclaimed && state.is_complete)),
            Property::always(RELEASED, |_, state: &State| !(state.is_committer_idle && state.has_candidate)),
            Property::sometimes("a paused commit precedes the revocation", |_, state: &State| {
                state.is_complete && state.is_manifest_below_horizon && state.has_taken(Action::Reclaim)
            }),
        ]
    }
}

#[test]
fn a_candidate_lasts_until_its_promotion_or_a_takeover() {
    assert_properties(CandidateModel { removed_rule: None });
}

#[test]
fn removing_any_rule_yields_a_counterexample() {
    for (rule, property) in [
        (Rule::CandidatePrecedesRemoval, SURVIVES),
        (Rule::CandidateRisesToHorizon, SURVIVES),
        (Rule::CandidateNeverExpires, SURVIVES),
        (Rule::PromotionRequiresCandidate, DECIDED),
        (Rule::FenceRefusesRemoval, DECIDED),
        (Rule::FencePrecedesRevocation, DECIDED),
        (Rule::RevocationPrecedesReclamation, DECIDED),
        (Rule::EveryBeginningRevokes, RELEASED),
    ] {
        assert_counterexample(CandidateModel { removed_rule: Some(rule) }, property);
    }
}
