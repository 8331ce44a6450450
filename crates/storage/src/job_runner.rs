//! Runs the writer's blocking disk operations, on its own thread or on workers that exist only under load.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use epochstore_protocol::{Error, Result};

use crate::disk::Disk;
use crate::shared::Shared;

/// A blocking operation. It owns its buffers, and releases them before its result is reported.
pub type Job = Box<dyn FnOnce(&Disk) -> Result<()> + Send>;

struct Worker<T> {
    sender: Sender<Job>,
    thread: JoinHandle<()>,
    /// The tag and the start time of its job.
    running_job: Option<(T, Instant)>,
}

/// Runs jobs, each named by a tag `T`. It has as many workers as there were concurrent jobs.
pub struct JobRunner<T> {
    shared: Arc<Shared>,
    workers: Vec<Worker<T>>,
    /// Carries a worker's index and its job's result.
    result_sender: Sender<(usize, Result<()>)>,
    result_receiver: Receiver<(usize, Result<()>)>,
    succeeded_tags: VecDeque<T>,
}

impl<T> JobRunner<T> {
    pub fn new(shared: Arc<Shared>) -> Self {
        let (result_sender, result_receiver) = mpsc::channel();
        Self { shared, workers: Vec::new(), result_sender, result_receiver, succeeded_tags: VecDeque::new() }
    }

    /// Runs `job` on the calling thread if `is_inline`, or if no thread can be started, and else on a worker.
    pub fn start_job(&mut self, tag: T, job: Job, is_inline: bool) -> Result<()> {
        match if is_inline { None } else { self.find_idle_worker() } {
            Some(index) => {
                let worker = &mut self.workers[index];
                worker.sender.send(job).expect("a worker runs until its sender is dropped");
                worker.running_job = Some((tag, Instant::now()));
            }
            None => {
                job(&self.shared.disk)?;
                self.succeeded_tags.push_back(tag);
            }
        }
        Ok(())
    }

    fn find_idle_worker(&mut self) -> Option<usize> {
        if let Some(index) = self.workers.iter().position(|worker| worker.running_job.is_none()) {
            return Some(index);
        }
        let (index, (sender, jobs)) = (self.workers.len(), mpsc::channel::<Job>());
        let (shared, result_sender) = (Arc::clone(&self.shared), self.result_sender.clone());
        let run_jobs = move || {
            for job in jobs {
                let result = catch_unwind(AssertUnwindSafe(|| job(&shared.disk)))
                    .unwrap_or_else(|_| Err(Error::Io("a storage worker thread panicked".to_owned())));
                result_sender.send((index, result)).expect("the runner joins its workers");
                shared.signal_writer(|_| ());
            }
        };
        let thread = thread::Builder::new().name("storage-worker".to_owned()).spawn(run_jobs).ok()?;
        self.workers.push(Worker { sender, thread, running_job: None });
        Some(index)
    }

    /// Returns the tag of a job that has succeeded, or the error of any job that has failed.
    pub fn take_succeeded_tag(&mut self) -> Result<Option<T>> {
        while let Ok(result) = self.result_receiver.try_recv() {
            self.record_result(result)?;
        }
        Ok(self.succeeded_tags.pop_front())
    }

    /// Blocks until no job is running.
    pub fn wait_for_jobs(&mut self) -> Result<()> {
        while self.get_oldest_start_time().is_some() {
            self.record_result(self.result_receiver.recv().expect("the runner has a sender"))?;
        }
        Ok(())
    }

    fn record_result(&mut self, (index, result): (usize, Result<()>)) -> Result<()> {
        let (tag, _) = self.workers[index].running_job.take().expect("only a job has a result");
        result.map(|()| self.succeeded_tags.push_back(tag))
    }

    /// Returns `None` if no job is running.
    pub fn get_oldest_start_time(&self) -> Option<Instant> {
        self.workers.iter().filter_map(|worker| Some(worker.running_job.as_ref()?.1)).min()
    }

    /// Ends the workers. It blocks until their jobs have ended, whose results must not be taken afterwards.
    pub fn stop_workers(&mut self) {
        for Worker { sender, thread, .. } in self.workers.drain(..) {
            drop(sender);
            // A worker catches the panics of its jobs.
            let _ = thread.join();
        }
    }
}

impl<T> Drop for JobRunner<T> {
    /// The directory is unlocked next, so no write may be left in progress.
    fn drop(&mut self) {
        self.stop_workers();
    }
}
