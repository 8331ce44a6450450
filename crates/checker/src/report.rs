//! The summary of a verified history.

use std::collections::BTreeMap;
use std::fmt;

use epochstore_client::{Error, ReadPosition};
use serde::Serialize;

use crate::audit::AuditSummary;
use crate::fault_kind::FaultKind;
use crate::history::{Action, History, NANOSECONDS_PER_SECOND, Operation, Outcome, Promise, Violation};
use crate::verify::verify_history;

/// Upper bound of the violations of one promise that a report quotes.
const QUOTED_VIOLATION_COUNT_MAX: usize = 3;

/// What a history contains, and which promises it breaks.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The seed of the run.
    pub seed: u64,
    /// Count of all operations.
    pub operation_count: usize,
    /// Count of operations by kind or, for failed ones, by kind of failure.
    pub operation_counts: BTreeMap<&'static str, usize>,
    /// Count of calls that failed for a cause other than a deleted snapshot or an epoch outside the history.
    pub error_count: usize,
    /// Count of injected faults by kind.
    pub fault_counts: BTreeMap<FaultKind, usize>,
    /// The longest call of a client that was not paused meanwhile.
    pub latency_seconds_max: f64,
    /// Absent if the audit did not pass.
    pub audit: Option<AuditSummary>,
    /// Count of violations by promise.
    pub violation_counts: BTreeMap<Promise, usize>,
    /// The first few violations of each promise.
    pub violations: Vec<Violation>,
}

impl Report {
    /// Verifies and summarizes `history`.
    pub fn new(history: &History) -> Self {
        let (mut violations, mut violation_counts) = (verify_history(history), BTreeMap::new());
        violations.retain(|violation| {
            let count = violation_counts.entry(violation.promise).or_insert(0);
            *count += 1;
            *count <= QUOTED_VIOLATION_COUNT_MAX
        });
        let unpaused = history
            .operations
            .iter()
            .filter(|operation| operation.outcome != Outcome::Interrupted && !history.was_client_paused(operation));
        let latencies = unpaused.map(|operation| operation.end_time.saturating_sub(operation.start_time));
        Self {
            seed: history.seed,
            operation_count: history.operations.len(),
            operation_counts: count_items(
                history.operations.iter().map(|operation| classify_operation(history, operation)),
            ),
            error_count: history.operations.iter().filter(|operation| is_error(history, operation)).count(),
            fault_counts: count_items(history.faults.iter().map(|fault| fault.kind)),
            latency_seconds_max: latencies.max().unwrap_or(0) as f64 / NANOSECONDS_PER_SECOND as f64,
            audit: history.audit,
            violation_counts,
            violations,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let operations = self.operation_counts.iter().map(|(kind, count)| format!("{count} {kind}"));
        let faults = self.fault_counts.iter().map(|(kind, count)| format!("{count} {kind:?}"));
        writeln!(formatter, "seed:         {}", self.seed)?;
        writeln!(formatter, "operations:   {} ({})", self.operation_count, join_items(operations))?;
        writeln!(formatter, "faults:       {}", join_items(faults))?;
        writeln!(formatter, "longest call: {:.2} s", self.latency_seconds_max)?;
        if let Some(AuditSummary { stripe_count, fragment_count }) = self.audit {
            writeln!(formatter, "audit:        {fragment_count} fragments of {stripe_count} stripes are in place")?;
        }
        let counts = self.violation_counts.iter().map(|(promise, count)| format!("{count} of {promise:?}"));
        write!(formatter, "violations:   {}", join_items(counts))?;
        let mut violations = self.violations.iter();
        violations.try_for_each(|Violation { promise, description }| write!(formatter, "\n{promise:?}: {description}"))
    }
}

fn is_error(history: &History, operation: &Operation) -> bool {
    let Outcome::Failed(error) = &operation.outcome else { return false };
    !history.is_refusal_injected(operation)
        && !matches!(error, Error::EpochReclaimed { .. } | Error::EpochInFuture { .. } | Error::NotFound(_))
}

fn classify_operation(history: &History, operation: &Operation) -> &'static str {
    match (&operation.action, &operation.outcome) {
        _ if operation.is_uncertain_update() => "updates of unknown outcome",
        (_, Outcome::Interrupted) => "interrupted",
        _ if is_error(history, operation) => "errors",
        (_, Outcome::Failed(_)) => "refused",
        (Action::Write(_), _) => "writes",
        (Action::Punch(_), _) => "punches",
        (Action::Read(_, ReadPosition::Latest), _) => "latest reads",
        (Action::Read(_, ReadPosition::Epoch(_)), _) => "epoch reads",
        (Action::Read(_, ReadPosition::Snapshot(_)), _) => "snapshot reads",
        (Action::CreateSnapshot(_), _) => "snapshots",
        (Action::DeleteSnapshot(_), _) => "snapshot deletions",
        (Action::ListSnapshots, _) => "snapshot listings",
    }
}

fn count_items<T: Ord>(items: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_insert(0) += 1);
    counts
}

fn join_items(items: impl Iterator<Item = String>) -> String {
    items.reduce(|text, item| format!("{text}, {item}")).unwrap_or_else(|| "none".into())
}
