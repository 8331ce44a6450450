//! A client process. It reads a [`Job`] from stdin, appends an [`Event`] per line to stdout, and ends once stdin closes.
//!
//! The start of an operation is written before the call, so that a killed client leaves a record of every write that
//! it may have sent.

use std::cell::{Cell, RefCell};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use epochstore_client::PoolFile;
use epochstore_local_cluster::wait_for_connection;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::executor::{DatasetHandles, Executor};
use crate::history::{Action, OperationId, Outcome, Timestamp, read_clock};
use crate::workload::{TaskKind, Workload};

const SMALL_TASK_COUNT: usize = 6;
const BULK_TASK_COUNT: usize = 2;
/// Keeps a client from filling the history while every call fails at once.
const FAILURE_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Job {
    pub(crate) pool_path: PathBuf,
    pub(crate) handles: DatasetHandles,
    pub(crate) seed: u64,
    pub(crate) client: u32,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Event {
    Start(OperationId, Timestamp, Action),
    End(OperationId, Timestamp, Outcome),
}

struct Worker {
    client: u32,
    executor: Executor,
    workload: RefCell<Workload>,
    next_sequence: Cell<u32>,
}

/// Runs the client process that `epochstore check --worker` stands for.
pub async fn run_worker() -> Result<()> {
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    let job: Job = serde_json::from_str(&line).context("expected a job on stdin")?;
    let (stop_sender, mut stop_receiver) = watch::channel(());
    std::thread::spawn(move || {
        // The end of the input and an error both mean that the coordinator is done.
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        drop(stop_sender);
    });
    let pool_file = PoolFile::load(&job.pool_path)?;
    let pool = tokio::select! {
        pool = wait_for_connection(&pool_file, Duration::MAX) => pool?,
        _ = stop_receiver.changed() => return Ok(()),
    };
    let worker = Worker {
        client: job.client,
        executor: Executor::attach_datasets(&pool, job.handles)?,
        workload: RefCell::new(Workload::new(job.seed ^ u64::from(job.client) << 48)),
        next_sequence: Cell::new(0),
    };
    let kinds = [TaskKind::Small; SMALL_TASK_COUNT].into_iter().chain([TaskKind::Bulk; BULK_TASK_COUNT]);
    try_join_all(kinds.map(|kind| worker.run_task(kind, stop_receiver.clone()))).await.map(drop)
}

impl Worker {
    async fn run_task(&self, kind: TaskKind, mut stop_receiver: watch::Receiver<()>) -> Result<()> {
        while let Some(id) = OperationId::new(self.client, self.next_sequence.get()) {
            self.next_sequence.update(|sequence| sequence + 1);
            let action = self.workload.borrow_mut().draw_action(id, kind, self.executor.get_clock());
            write_event(&Event::Start(id, read_clock(), action.clone()))?;
            let outcome = self.executor.execute_action(id, &action).await;
            let end_time = read_clock();
            self.workload.borrow_mut().observe_outcome(&action, &outcome);
            let delay = match outcome {
                Outcome::Failed(_) => FAILURE_DELAY,
                _ => self.workload.borrow_mut().draw_delay(&action),
            };
            write_event(&Event::End(id, end_time, outcome))?;
            if tokio::time::timeout(delay, stop_receiver.changed()).await.is_ok() {
                break;
            }
        }
        Ok(())
    }
}

fn write_event(event: &Event) -> Result<()> {
    let mut line = serde_json::to_vec(event)?;
    line.push(b'\n');
    // Stdout is flushed at each line end.
    Ok(io::stdout().write_all(&line)?)
}
