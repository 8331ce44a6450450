//! The phase of a check after the clients have ended: the audit and the final read.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use epochstore_client::{Pool, PoolFile, ReadPosition};
use epochstore_local_cluster::wait_for_connection;

use crate::audit::{AuditSummary, audit_container};
use crate::dataset::Dataset;
use crate::executor::{Executor, VALUES_OBJECT};
use crate::history::{
    Action, History, INSPECTOR_CLIENT, Operation, OperationId, Outcome, Promise, Timestamp, Violation,
};

/// Upper bound of the audits that are void because the pool changed meanwhile.
const AUDIT_ATTEMPT_COUNT_MAX: usize = 5;

/// Waits up to `timeout` for the pool to settle, audits the fragments, and reads the latest state and every snapshot.
/// Adds the results to `history`, whose clients must have ended. It can be repeated later, also from another host.
/// A repetition replaces the earlier audit and the reads that failed, since servers may have returned meanwhile.
pub async fn inspect_final_state(pool_path: &Path, history: &mut History, timeout: Duration) -> Result<()> {
    let pool = wait_for_connection(&PoolFile::load(pool_path)?, timeout).await?;
    (history.audit, history.final_findings) = (None, Vec::new());
    history.operations.retain(|operation| {
        operation.id.get_client() != INSPECTOR_CLIENT || !matches!(operation.outcome, Outcome::Failed(_))
    });
    let settle_result = pool.wait_until_settled(timeout, |_, _| {}).await;
    let mut add_finding = |promise, description| history.final_findings.push(Violation { promise, description });
    if let Err(error) = &settle_result {
        add_finding(Promise::Availability, format!("the pool did not settle: {error}"));
    }
    let open_datasets = async { Executor::open_datasets(pool.open_container(&history.container).await?).await };
    let executor = match open_datasets.await {
        Ok(executor) => executor,
        Err(error) => {
            add_finding(Promise::P1, format!("cannot open container {:?}: {error}", history.container));
            return Ok(());
        }
    };
    if settle_result.is_ok() {
        match audit_settled_pool(&executor, timeout).await {
            Ok(summary) => history.audit = Some(summary),
            Err(error) => add_finding(Promise::P4, format!("the audit failed: {error:#}")),
        }
    }
    read_final_state(&executor, history).await
}

/// Deletes the container in which `history` was recorded.
pub async fn delete_container(pool_path: &Path, history: &History) -> Result<()> {
    Ok(Pool::connect(pool_path).await?.delete_container(&history.container).await?)
}

/// A failed audit counts only if no server came or went and no stripe was rewritten meanwhile.
async fn audit_settled_pool(executor: &Executor, timeout: Duration) -> Result<AuditSummary> {
    let container = executor.get_container();
    let wait_for_state = async || {
        let status = container.get_pool().wait_until_settled(timeout, |_, _| {}).await?;
        anyhow::Ok((status.map_version, status.rewritten_bytes))
    };
    let mut state = wait_for_state().await?;
    for _ in 1..AUDIT_ATTEMPT_COUNT_MAX {
        let result = audit_container(container, &[VALUES_OBJECT]).await;
        let next_state = wait_for_state().await?;
        if result.is_ok() || std::mem::replace(&mut state, next_state) == next_state {
            return result;
        }
    }
    audit_container(container, &[VALUES_OBJECT]).await
}

async fn read_final_state(executor: &Executor, history: &mut History) -> Result<()> {
    // This host's clock may not be the clients', so these operations get times just after all recorded ones.
    let times = history.operations.iter().flat_map(|operation| [operation.start_time, operation.end_time]);
    let mut time = times.filter(|&time| time != Timestamp::MAX).max().unwrap_or(0);
    let ids = history.operations.iter().map(|operation| operation.id).filter(|id| id.get_client() == INSPECTOR_CLIENT);
    let mut sequence = ids.map(|id| id.get_sequence() + 1).max().unwrap_or(0);
    let mut execute_action = async |action: Action| {
        let id = OperationId::new(INSPECTOR_CLIENT, sequence).context("the history has too many final reads")?;
        let outcome = executor.execute_action(id, &action).await;
        (sequence, time) = (sequence + 1, time + 2);
        let (start_time, end_time) = (time - 1, time);
        history.operations.push(Operation { id, action, outcome: outcome.clone(), start_time, end_time });
        anyhow::Ok(outcome)
    };
    let mut positions = vec![ReadPosition::Latest];
    if let Outcome::Listed(snapshots) = execute_action(Action::ListSnapshots).await? {
        positions.extend(snapshots.into_iter().map(|(name, _)| ReadPosition::Snapshot(name)));
    }
    for position in positions {
        for dataset in Dataset::ALL {
            // Each failed read takes the whole timeout, and one is evidence enough.
            if let Outcome::Failed(_) = execute_action(Action::Read(dataset.select_all(), position.clone())).await? {
                return Ok(());
            }
        }
    }
    Ok(())
}
