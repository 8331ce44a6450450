//! A job of three rank processes that writes checkpoints.

use std::cell::RefMut;
use std::num::NonZeroU32;
use std::rc::Rc;
use std::time::Duration;

use epochstore_client::{Error, Pool, Result, Selection};
use epochstore_dataset::{CheckpointSelector, CheckpointWriter, DataType, MemoryLayout, Run, VariableDefinition};
use futures::FutureExt;
use futures::future::{join, join_all, try_join_all};

use super::RUN_NAME;
use super::ledger::{Attempt, LATE_VARIABLE, Stage};
use crate::scenario::process::Process;
use crate::scenario::world::World;

pub(super) const RANK_COUNT: usize = 3;
/// Each variable has one block per rank. A block is too large to be stored in the index.
const BLOCK_LENGTH: usize = 1024;
/// Each rank writes its block.
const FIELD_VARIABLE: &str = "field";
/// Two ranks write the same block, one after the other's flush.
const ORDERED_VARIABLE: &str = "ordered";
/// Some ranks write their blocks, and the others are those of the base.
const INCREMENTAL_VARIABLE: &str = "incremental";
const OMITTED_CLOSE_PROBABILITY: f64 = 0.03;
/// A rank that computes between its puts gives rollbacks, deletions and other jobs time to overtake it.
const COMPUTATION_PROBABILITY: f64 = 0.05;

pub(super) struct Job {
    world: Rc<World>,
    /// Rank 0 begins and commits.
    processes: Vec<Rc<Process>>,
    pools: Vec<Pool>,
    run: Run,
}

/// One attempt of a job.
struct OpenAttempt<'a> {
    job: &'a Job,
    step: usize,
    /// Whether the attempt inherits the incremental variable.
    has_base: bool,
    writers: Vec<CheckpointWriter>,
}

impl Job {
    pub async fn connect(world: &Rc<World>, processes: Vec<Rc<Process>>) -> Result<Self> {
        let pools = try_join_all(processes.iter().map(Process::connect_pool)).await?;
        let run = Run::new(processes[0].run_operation(pools[0].open_container(RUN_NAME)).await?);
        Ok(Self { world: world.clone(), processes, pools, run })
    }

    pub async fn write_checkpoint(&self, has_incremental_variable: bool) -> Result<()> {
        let attempt = self.begin_attempt(has_incremental_variable).await?;
        let result = attempt.write_variables(has_incremental_variable).await;
        match result {
            Ok(is_finished) => {
                let has_late_rank = is_finished && self.world.is_fault_phase.get() && self.world.draw_bool(0.5);
                let is_shared = is_finished && !has_late_rank && attempt.step % 2 == 1;
                attempt.commit_with_late_rank(has_late_rank, is_shared).await
            }
            Err(error) => self.processes[0].run_operation(attempt.writers[0].abort()).await.and(Err(error)),
        }
    }

    async fn begin_attempt(&self, is_base_chosen: bool) -> Result<OpenAttempt<'_>> {
        let (world, process) = (&self.world, &self.processes[0]);
        let mut base = None;
        if is_base_chosen {
            let mut checkpoints = process.run_operation(self.run.list_checkpoints()).await?;
            checkpoints.retain(|checkpoint| checkpoint.snapshot.is_some());
            base = if world.draw_bool(0.8) { checkpoints.pop() } else { world.draw_item(&checkpoints) };
        }
        let step = world.ledger.borrow_mut().add_attempt(process.id);
        let foreign_steps = world.ledger.borrow().list_foreign_steps(process.id);
        let selector = base.as_ref().map_or(CheckpointSelector::Latest, |base| CheckpointSelector::Id(base.id));
        let mut writers = vec![process.run_operation(self.run.begin_checkpoint(step as i64, selector)).await?];
        writers[0].set_writer_count(NonZeroU32::new(RANK_COUNT as u32).expect("a job has ranks"))?;
        for (process, pool) in self.processes.iter().zip(&self.pools).skip(1) {
            writers.push(process.call_function(|| CheckpointWriter::attach(pool, writers[0].export_handle()))?);
        }
        let attempts = &mut world.ledger.borrow_mut().attempts;
        foreign_steps.into_iter().for_each(|step| attempts[step].is_fenced = true);
        let inherited = base.and_then(|base| attempts[base.step as usize].contents.get(INCREMENTAL_VARIABLE).cloned());
        let has_base = inherited.is_some();
        attempts[step].contents.extend(inherited.map(|elements| (INCREMENTAL_VARIABLE.into(), elements)));
        attempts[step].stage = Stage::Open;
        Ok(OpenAttempt { job: self, step, has_base, writers })
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.processes.iter().for_each(|process| process.kill());
        // The commits that died with the process would be reported at the exit of the simulator's own.
        while matches!(self.run.wait_for_commits().now_or_never(), Some(Err(_))) {}
    }
}

impl OpenAttempt<'_> {
    /// Fails if the job must abort. Returns false if a registered rank has not closed: the job then commits anyway,
    /// which must either fail or give a complete checkpoint.
    async fn write_variables(&self, has_incremental_variable: bool) -> Result<bool> {
        let Job { world, processes, .. } = self.job;
        let is_fault_phase = world.is_fault_phase.get();
        let register = |rank: usize| processes[rank].run_operation(self.writers[rank].announce_puts());
        join_all((1..RANK_COUNT).map(register)).await.into_iter().collect::<Result<()>>()?;
        let write_rank = async |rank: usize| {
            let mut names = vec![FIELD_VARIABLE];
            names.extend(
                (has_incremental_variable && (rank == 0 || !self.has_base || world.draw_bool(0.5)))
                    .then_some(INCREMENTAL_VARIABLE),
            );
            let is_finished = rank == 0 || !world.is_fault_phase.get() || !world.draw_bool(OMITTED_CLOSE_PROBABILITY);
            if !is_finished {
                self.get_record().obstacle = Some("it was committed although a rank had not closed");
            }
            self.write_blocks(rank, &names, rank, is_finished).await.map(|()| is_finished)
        };
        let results = join_all((0..RANK_COUNT).map(write_rank)).await;
        // Without faults, no rank may fail.
        results.iter().take(if is_fault_phase { 1 } else { RANK_COUNT }).try_for_each(|it| it.clone().map(drop))?;
        if results.iter().any(|result| *result != Ok(true)) {
            world.count_event("commit after the failure of a rank");
            return Ok(false);
        }
        let first_rank = world.draw_number(0..RANK_COUNT);
        for rank in [first_rank, (first_rank + world.draw_number(1..RANK_COUNT)) % RANK_COUNT] {
            self.write_blocks(rank, &[ORDERED_VARIABLE], 0, true).await?;
        }
        Ok(true)
    }

    async fn commit_with_late_rank(&self, has_late_rank: bool, is_shared: bool) -> Result<()> {
        let world = &self.job.world;
        let commit = async {
            world.sleep_for(world.draw_duration(0..10) * world.draw_number(0..10)).await;
            if self.get_record().is_fenced {
                self.get_record().obstacle = Some("it was committed after a newer job had taken over");
            }
            self.get_record().stage = Stage::Committing;
            let result = match is_shared {
                true => self.run_shared_commit().await,
                false => self.job.processes[0].run_operation(self.writers[0].commit()).await.map(drop),
            };
            self.get_record().stage = match result {
                Ok(()) => Stage::Committed,
                Err(Error::OutcomeUnknown(_)) => Stage::Committing,
                Err(_) => Stage::Failed,
            };
            result.map(|()| world.count_event("checkpoint"))
        };
        let write_late = async {
            if has_late_rank {
                world.sleep_for(world.draw_duration(0..10) * world.draw_number(0..10)).await;
                let is_acknowledged = self.write_blocks(1, &[LATE_VARIABLE], 0, true).await.is_ok();
                self.get_record().is_late_flush_required = is_acknowledged;
                world.count_event(if is_acknowledged { "late flush acknowledged" } else { "late flush refused" });
            }
        };
        join(commit, write_late).await.0
    }

    /// Has all ranks start the commit and wait for it, and returns the result of the first, which aborts at its timeout.
    async fn run_shared_commit(&self) -> Result<()> {
        const WAIT_TIMEOUT: Duration = Duration::from_secs(10);
        let Job { world, processes, .. } = self.job;
        let results = join_all(self.writers.iter().zip(processes).map(|(writer, process)| {
            process.run_operation(async {
                writer.start_shared_commit(None).await?;
                if !writer.test_commit(WAIT_TIMEOUT).await? {
                    if writer.is_attached() {
                        return Err(Error::OutcomeUnknown("the commit is pending".into()));
                    }
                    // The commit's result says whether the abort came in time.
                    let _ = writer.abort().await;
                }
                writer.commit().await.map(drop)
            })
        }))
        .await;
        if !matches!(results[0], Ok(()) | Err(Error::OutcomeUnknown(_))) && results.contains(&Ok(())) {
            world.report_violation(format!("checkpoint {}: the ranks got the results {results:?}", self.step));
        }
        world.count_event("shared commit");
        results[0].clone()
    }

    /// Has `rank` put `block` of each variable in `names`.
    async fn write_blocks(&self, rank: usize, names: &[&str], block: usize, is_finished: bool) -> Result<()> {
        let (world, writer, start) = (&self.job.world, &self.writers[rank], block * BLOCK_LENGTH);
        let elements = (start..start + BLOCK_LENGTH).map(|index| generate_element(self.step, rank, index));
        for &name in names {
            let mut record = self.get_record();
            let expected = record.contents.entry(name.into()).or_insert_with(|| vec![0; RANK_COUNT * BLOCK_LENGTH]);
            expected.splice(start..start + BLOCK_LENGTH, elements.clone());
        }
        if world.is_fault_phase.get() && world.draw_bool(COMPUTATION_PROBABILITY) {
            world.sleep_for(world.draw_duration(0..3000)).await;
        }
        let bytes: Vec<_> = elements.flat_map(u32::to_le_bytes).collect();
        let (slab, is_fenced) =
            (Selection::new(&[start as u64], &[BLOCK_LENGTH as u64]).into(), self.get_record().is_fenced);
        let has_flush = world.draw_bool(0.5);
        let write = async {
            for &name in names {
                let variable = writer.define_variable(name, define_variable(name)).await.map_err(|error| match error {
                    // Without a listed checkpoint the job names no base, and one may appear before the attempt begins.
                    Error::InvalidArgument(reason) if name == INCREMENTAL_VARIABLE && !self.has_base => {
                        Error::ConditionFailed(reason)
                    }
                    error => error,
                });
                variable?.put(&slab, &bytes, &MemoryLayout::Dense).await?;
            }
            if is_finished && writer.is_attached() {
                // A close after a flush is a write of its own.
                if has_flush {
                    writer.flush().await?;
                }
                writer.close().await
            } else if is_finished || has_flush {
                writer.flush().await
            } else {
                Ok(())
            }
        };
        let result = self.job.processes[rank].run_operation(write).await;
        if is_fenced && is_finished {
            assert!(result.is_err(), "checkpoint {}: a flush succeeded after a newer job had taken over", self.step);
            world.count_event("flush refused after a takeover");
        }
        result
    }

    fn get_record(&self) -> RefMut<'_, Attempt> {
        RefMut::map(self.job.world.ledger.borrow_mut(), |ledger| &mut ledger.attempts[self.step])
    }
}

/// The elements of rank 0 compress, so the index stores them inline. Those of the other ranks are hashed, and need stripes.
fn generate_element(step: usize, rank: usize, index: usize) -> u32 {
    let element = ((step + 1) << 16 | rank << 12 | index) as u32;
    let mix_bits = |bits: u32| (bits ^ bits >> 16).wrapping_mul(0x9e37_79b9);
    if rank == 0 { element } else { mix_bits(mix_bits(element)) }
}

fn define_variable(name: &str) -> VariableDefinition {
    let is_incremental = name == INCREMENTAL_VARIABLE;
    VariableDefinition {
        // With a fill value, the check of the coverage cannot hide a fault of the commit protocol.
        fill_value: Some(vec![0; size_of::<u32>()]),
        is_incremental,
        chunk_shape: is_incremental.then(|| vec![BLOCK_LENGTH as u64]),
        ..VariableDefinition::new(DataType::Int32, &[(RANK_COUNT * BLOCK_LENGTH) as u64])
    }
}
