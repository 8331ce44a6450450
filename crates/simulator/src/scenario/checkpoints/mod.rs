//! The workload on a run: jobs that write checkpoints and take the run over from each other, and an operator who
//! reads checkpoints, deletes them and their attempts, and rolls the container back.

mod job;
mod ledger;

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use epochstore_client::{Error, Pool, Result};
use epochstore_dataset::{CheckpointInfo, CheckpointSelector, MemoryLayout, Run};
use epochstore_protocol::ContainerOptions;
use futures::channel::oneshot;
use futures::future::{join_all, select};

use self::job::{Job, RANK_COUNT};
use self::ledger::Contents;
pub(super) use self::ledger::Ledger;
use super::exhaustion::is_refusal_explained;
use super::process::Process;
use super::world::World;

pub(super) const RUN_NAME: &str = "run";
/// A snapshot from before the first attempt.
const EMPTY_SNAPSHOT: &str = "empty";
/// The probability that a job has two attempts open at once.
const OVERLAP_PROBABILITY: f64 = 0.5;

pub(super) async fn create_run(pool: &Pool, options: ContainerOptions) -> Result<()> {
    pool.create_container(RUN_NAME, options).await?.create_snapshot(EMPTY_SNAPSHOT).await.map(drop)
}

/// Runs jobs and the operator until the faults end. A job starts when the previous one has ended, or earlier.
pub(super) async fn run_workload(world: Rc<World>) {
    world.spawn_task(run_operator(world.clone()));
    while world.is_fault_phase.get() {
        let (processes, (end_sender, end_receiver)) = (create_ranks(&world), oneshot::channel());
        world.spawn_task(interrupt_ranks(world.clone(), processes.clone()));
        let job = run_job(world.clone(), processes);
        world.spawn_task(async move {
            job.await;
            let _ = end_sender.send(());
        });
        select(end_receiver, pin!(world.sleep_for(world.draw_duration(0..4000)))).await;
        world.sleep_for(world.draw_duration(0..200)).await;
    }
}

fn create_ranks(world: &Rc<World>) -> Vec<Rc<Process>> {
    (0..RANK_COUNT).map(|_| Process::new(world, None)).collect()
}

async fn run_job(world: Rc<World>, processes: Vec<Rc<Process>>) {
    if let Ok(job) = Job::connect(&world, processes.clone()).await {
        let (is_incremental, mut is_fenced) = (world.parameters.has_incremental_variable, false);
        while world.is_fault_phase.get() && !is_fenced && processes.iter().all(|process| process.is_alive()) {
            let attempt_count = if !is_incremental && world.draw_bool(OVERLAP_PROBABILITY) { 2 } else { 1 };
            let start_time = world.get_time();
            let results = join_all((0..attempt_count).map(|_| job.write_checkpoint(is_incremental))).await;
            if results == [Ok(()), Ok(())] {
                world.count_event("overlapping checkpoints");
            }
            for error in results.into_iter().filter_map(Result::err) {
                is_fenced |= matches!(error, Error::Fenced { .. });
                verify_error(&world, &error, start_time);
            }
            world.sleep_for(world.draw_duration(0..600)).await;
        }
    }
    processes.iter().for_each(|process| process.kill());
}

async fn interrupt_ranks(world: Rc<World>, processes: Vec<Rc<Process>>) {
    loop {
        world.sleep_for(world.draw_duration(0..3000)).await;
        let process = &processes[world.draw_number(0..processes.len())];
        if !process.is_alive() || !world.is_fault_phase.get() {
            return;
        } else if world.draw_bool(0.4) {
            world.count_event("fault: rank death");
            return process.kill();
        }
        process.resume_time.set(world.get_time() + world.draw_duration(0..1500));
    }
}

async fn run_operator(world: Rc<World>) {
    let process = Process::new(&world, None);
    let pool = process.connect_pool().await.expect("the operator's process does not die");
    while world.is_fault_phase.get() {
        let start_time = world.get_time();
        if let Err(error) = process.run_operation(run_operator_action(&world, &pool)).await {
            verify_error(&world, &error, start_time);
        }
        world.sleep_for(world.draw_duration(0..400)).await;
    }
    process.kill();
}

async fn run_operator_action(world: &World, pool: &Pool) -> Result<()> {
    let run = Run::new(pool.open_container(RUN_NAME).await?);
    let mut entries = run.list_checkpoints().await?;
    let Some(entry) = (if world.draw_bool(0.6) { entries.pop() } else { world.draw_item(&entries) }) else {
        return Ok(());
    };
    match (world.draw_number(0..10), &entry.snapshot) {
        (0, snapshot) => {
            run.get_container().roll_back(snapshot.as_ref().map_or(EMPTY_SNAPSHOT, |snapshot| &snapshot.name)).await?;
            world.count_event("run rolled back");
        }
        (1..3, snapshot) => {
            world.ledger.borrow_mut().attempts[entry.step as usize].may_be_deleted = true;
            run.delete_checkpoint(CheckpointSelector::Id(entry.id)).await?;
            world.count_event(if snapshot.is_some() { "checkpoint deleted" } else { "attempt deleted" });
        }
        (_, Some(_)) => match read_checkpoint(world, &run, &entry).await {
            // Only the operator deletes checkpoints, and a request to do so can be executed late.
            Err(error @ (Error::NotFound(_) | Error::EpochReclaimed { .. })) => {
                let may_be_deleted = world.ledger.borrow().attempts[entry.step as usize].may_be_deleted;
                assert!(may_be_deleted, "checkpoint {} is unreadable: {error}", entry.step);
            }
            result => result?,
        },
        (_, None) => {}
    }
    Ok(())
}

async fn read_checkpoint(world: &World, run: &Run, checkpoint: &CheckpointInfo) -> Result<()> {
    let (reader, mut contents) = (run.open_checkpoint(CheckpointSelector::Id(checkpoint.id)).await?, Contents::new());
    for variable in reader.list_variables().await? {
        let definition = variable.get_definition();
        let mut bytes = vec![u8::MAX; definition.shape[0] as usize * size_of::<u32>()];
        variable.get(&definition.select_all().into(), &mut bytes, &MemoryLayout::Dense).await?;
        contents
            .insert(variable.get_name().into(), bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect());
    }
    reader.close().await;
    let result = world.ledger.borrow_mut().record_read(checkpoint.step as usize, &contents);
    result.unwrap_or_else(|message| world.report_violation(message));
    world.count_event("checkpoint read");
    Ok(())
}

/// Has a new job write a checkpoint, and reads all checkpoints. Then deletes them, which must free all data of the run.
pub(super) async fn run_final_operations(world: &Rc<World>, pool: &Pool) -> Result<()> {
    let job = Job::connect(world, create_ranks(world)).await?;
    job.write_checkpoint(world.parameters.has_incremental_variable).await?;
    // This one removes the incremental variable from the latest state.
    job.write_checkpoint(false).await?;
    let (run, mut steps) = (Run::new(pool.open_container(RUN_NAME).await?), Vec::new());
    for checkpoint in run.list_checkpoints().await?.iter().filter(|entry| entry.snapshot.is_some()) {
        read_checkpoint(world, &run, checkpoint).await?;
        run.delete_checkpoint(CheckpointSelector::Id(checkpoint.id)).await?;
        steps.push(checkpoint.step as usize);
    }
    world.ledger.borrow().verify_attempts(&steps).unwrap_or_else(|message| world.report_violation(message));
    Ok(())
}

/// Checks that a call that began at `start_time` could get `error` under faults, deletions, rollbacks and takeovers.
fn verify_error(world: &World, error: &Error, start_time: Duration) {
    let is_readable = |epoch| {
        let catalog = world.get_cluster().get_pool().get_catalog().clone();
        catalog.containers.values().any(|record| record.name == RUN_NAME && record.retention.is_readable(epoch))
    };
    match error {
        Error::EpochReclaimed { epoch, .. } if !is_readable(*epoch) => {}
        Error::NoSpace(message) if is_refusal_explained(world, message, start_time) => {}
        Error::ConditionFailed(_)
        | Error::Fenced { .. }
        | Error::NotFound(_)
        | Error::OutcomeUnknown(_)
        | Error::Unavailable(_)
        | Error::DataUnreadable(_) => {}
        _ => world.report_violation(format!("an operation on the run failed with {error:?}")),
    }
}
