//! What the jobs have written and were told, and the checks of each observation against that.

use std::collections::BTreeMap;

/// The elements of each variable of a checkpoint.
pub(super) type Contents = BTreeMap<String, Vec<u32>>;

/// The variable of the rank whose flush races with the commit.
pub(super) const LATE_VARIABLE: &str = "late";

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Stage {
    #[default]
    Beginning,
    Open,
    /// The commit has started, and its outcome is not known.
    Committing,
    Committed,
    /// The job was told that there is no checkpoint.
    Failed,
}

#[derive(Debug, Default)]
pub(super) struct Attempt {
    pub job: u64,
    pub stage: Stage,
    /// What a checkpoint must contain, if there is one. [`LATE_VARIABLE`] may be absent.
    pub contents: Contents,
    /// Why the commit must fail, if it must.
    pub obstacle: Option<&'static str>,
    /// Whether a newer job has taken the run over.
    pub is_fenced: bool,
    pub is_late_flush_required: bool,
    pub may_be_deleted: bool,
    /// Present once a reader has seen the checkpoint.
    has_late_variable: Option<bool>,
}

/// The attempts of all jobs. Each has its index as its step.
#[derive(Default)]
pub(in crate::scenario) struct Ledger {
    pub(super) attempts: Vec<Attempt>,
}

impl Ledger {
    pub(super) fn add_attempt(&mut self, job: u64) -> usize {
        self.attempts.push(Attempt { job, ..Attempt::default() });
        self.attempts.len() - 1
    }

    /// Returns the steps that a beginning of `job` fences if it starts now.
    pub(super) fn list_foreign_steps(&self, job: u64) -> Vec<usize> {
        let is_foreign = |step: &usize| self.attempts[*step].job != job && self.attempts[*step].stage == Stage::Open;
        (0..self.attempts.len()).filter(is_foreign).collect()
    }

    /// Checks what a reader found in the checkpoint of `step`.
    pub(super) fn record_read(&mut self, step: usize, actual: &Contents) -> Result<(), String> {
        let attempt = &mut self.attempts[step];
        let mut expected = attempt.contents.clone();
        if !*attempt.has_late_variable.get_or_insert(actual.contains_key(LATE_VARIABLE)) {
            expected.remove(LATE_VARIABLE);
        }
        let Some(name) = expected.keys().chain(actual.keys()).find(|name| actual.get(*name) != expected.get(*name))
        else {
            return Ok(());
        };
        let [actual, expected] = [actual, &expected].map(|contents| contents.get(name).map_or(&[][..], Vec::as_slice));
        let index = (0..).find(|&index| actual.get(index) != expected.get(index)).unwrap_or_default();
        let (actual, expected) = (actual.get(index), expected.get(index));
        Err(format!("checkpoint {step}: {name}[{index}] read as {actual:x?}, expected {expected:x?}"))
    }

    /// Checks every attempt, after a reader has read all checkpoints that exist, which are `listed_steps`.
    pub(super) fn verify_attempts(&self, listed_steps: &[usize]) -> Result<(), String> {
        for (step, attempt) in self.attempts.iter().enumerate() {
            let is_complete = attempt.has_late_variable.is_some() || attempt.stage == Stage::Committed;
            let problem = match attempt.stage {
                Stage::Beginning | Stage::Open | Stage::Failed if is_complete => "it exists, but was not committed",
                Stage::Committed if !attempt.may_be_deleted && !listed_steps.contains(&step) => "it is lost",
                _ if attempt.is_late_flush_required && attempt.has_late_variable == Some(false) => {
                    "it lacks an acknowledged flush"
                }
                _ => match attempt.obstacle.filter(|_| is_complete) {
                    Some(obstacle) => obstacle,
                    None => continue,
                },
            };
            return Err(format!("checkpoint {step} with stage={:?}: {problem}", attempt.stage));
        }
        Ok(())
    }
}
