//! Which calls may fail, and which may be slow.

use epochstore_client::{Error, ReadPosition};
use epochstore_protocol::Error::{GroupNotReady, StaleMap};

use super::violations::Violations;
use crate::fault_kind::FaultKind;
use crate::history::{Action, History, INSPECTOR_CLIENT, NANOSECONDS_PER_SECOND, Outcome, Promise, Timestamp};

/// A call that is pending for this long while another client is paused, and until that one resumes, has waited for it.
const BLOCKED_DURATION_MIN: Timestamp = 4 * NANOSECONDS_PER_SECOND;
/// A group keeps a commit's result for this long, so a client that was paused for longer may not learn it.
const RESULT_RETENTION_MIN: Timestamp = 60 * NANOSECONDS_PER_SECOND;
/// A server fault that ended this recently may still be the cause of a delay.
const RECOVERY_DURATION_MAX: Timestamp = 30 * NANOSECONDS_PER_SECOND;

/// Reports the errors that no promise allows. Those that depend on other operations are judged in other modules.
pub(super) fn verify_errors(history: &History, violations: &mut Violations) {
    for operation in &history.operations {
        let Outcome::Failed(error) = &operation.outcome else { continue };
        let promise = match (&operation.action, error) {
            _ if operation.id.get_client() == INSPECTOR_CLIENT => Promise::P1,
            (Action::Read(_, ReadPosition::Epoch(_)), Error::EpochInFuture { .. })
            | (Action::Read(_, ReadPosition::Epoch(_) | ReadPosition::Snapshot(_)), Error::EpochReclaimed { .. })
            | (Action::Read(_, ReadPosition::Snapshot(_)) | Action::DeleteSnapshot(_), Error::NotFound(_)) => continue,
            (_, Error::Unavailable(_) | Error::DataUnreadable(_) | Error::OutcomeUnknown(_) | Error::NoSpace(_))
                if history.has_external_faults =>
            {
                continue;
            }
            (_, Error::OutcomeUnknown(_))
                if history.was_client_paused(operation)
                    && operation.end_time.saturating_sub(operation.start_time) >= RESULT_RETENTION_MIN =>
            {
                continue;
            }
            _ if history.is_refusal_injected(operation) => continue,
            (_, Error::Internal(StaleMap { .. } | GroupNotReady { .. })) => Promise::P4,
            _ => Promise::Availability,
        };
        violations.add_violation(promise, format!("{operation} failed"));
    }
}

/// Reports calls that waited for a paused client. With external faults the cause of a delay is unknown.
pub(super) fn verify_independence(history: &History, violations: &mut Violations) {
    let pauses = history.faults.iter().filter(|fault| fault.kind == FaultKind::PauseClient);
    for pause in pauses.filter(|_| !history.has_external_faults) {
        let has_server_fault = history.faults.iter().any(|fault| {
            !fault.kind.is_client_fault()
                && fault.start_time <= pause.end_time
                && pause.start_time <= fault.end_time.saturating_add(RECOVERY_DURATION_MAX)
        });
        let blocked = history.operations.iter().filter(|operation| {
            pause.end_time.saturating_sub(operation.start_time.max(pause.start_time)) >= BLOCKED_DURATION_MIN
                && operation.end_time >= pause.end_time
                && operation.outcome != Outcome::Interrupted
                && !history.was_client_paused(operation)
        });
        for operation in blocked.filter(|_| !has_server_fault) {
            violations.add_violation(Promise::P6, format!("{operation} waited for paused client {:?}", pause.victims));
        }
    }
}
