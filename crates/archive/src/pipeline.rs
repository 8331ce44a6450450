//! Moves the records of several files at once, from loads or an archive to an archive or a consumer.

use std::sync::Arc;

use epochstore_client::{MemoryAccount, MemoryCharge, MemoryUse, run_blocking_call};
use epochstore_protocol::{Error, Result};
use futures::future::BoxFuture;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::{JoinError, JoinHandle, JoinSet};

use crate::buffers::BufferPool;
use crate::file::FileReader;
use crate::{Progress, Record};

/// Upper bound of the records in flight.
const BUFFER_BYTES: usize = 128 << 20;
/// A smaller record counts as this many bytes, which bounds the concurrent requests.
const RECORD_BYTES_MIN: usize = 256 << 10;
/// One file's sync then overlaps the others' transfers, and their copies use several cores.
const CONCURRENT_FILE_COUNT: usize = 4;
/// A file reads a batch before it charges it, so each takes this much of the process's memory bound.
const FILE_BOUND_BYTES: usize = 64 << 20;
/// The free buffers take at most one part in this many of that bound.
const FREE_BOUND_DIVISOR: usize = 8;
/// One blocking call reads or writes records of about this many bytes.
const BATCH_BYTES: usize = 4 << 20;

/// The memory bound and the progress of one transfer.
#[derive(Clone)]
pub struct Pipeline {
    budget: Arc<Semaphore>,
    account: Arc<MemoryAccount>,
    concurrent_file_count: usize,
    buffers: BufferPool,
    progress: Arc<Progress>,
}

/// Produces one record.
pub struct RecordLoad {
    /// What the record and its load take.
    pub memory_bytes: u64,
    /// The record's share of the [`Progress`].
    pub progress_bytes: u64,
    /// It is spawned once its memory is available.
    pub future: BoxFuture<'static, Result<Record>>,
}

/// The records of one file, in order. Dropping it cancels their loads.
pub struct RecordStream {
    receiver: mpsc::UnboundedReceiver<(PendingRecord, Receipt)>,
    /// `None` once it has succeeded.
    producer: Option<Task<()>>,
}

enum PendingRecord {
    Ready(Record),
    Loading(Task<Record>),
}

/// Holds a record's memory.
pub(crate) struct Receipt {
    _charge: MemoryCharge,
    _permit: OwnedSemaphorePermit,
    progress: Arc<Progress>,
    progress_bytes: u64,
}

/// A spawned task that is cancelled when this is dropped.
struct Task<T>(JoinHandle<Result<T>>);

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

fn unwrap_task_result<T>(result: Result<Result<T>, JoinError>) -> Result<T> {
    result.unwrap_or_else(|error| match error.try_into_panic() {
        Ok(payload) => std::panic::resume_unwind(payload),
        Err(error) => Err(Error::Io(format!("the runtime has stopped: {error}"))),
    })
}

/// Runs `call` on a thread that may block.
pub async fn run_blocking<T: Send + 'static>(call: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    run_blocking_call(call).await?
}

impl Receipt {
    pub(crate) fn record_completion(self) {
        self.progress.add_transferred_bytes(self.progress_bytes);
    }
}

impl Pipeline {
    /// Returns a pipeline that counts its finished records in `progress`. Fails if a resource limit leaves too little memory.
    pub fn new(progress: Arc<Progress>) -> Result<Self> {
        let account = MemoryAccount::new(MemoryUse::QueuedWrites, 0);
        let bound_bytes = account.measure_bound_bytes()?;
        Ok(Self {
            budget: Arc::new(Semaphore::new(BUFFER_BYTES)),
            account,
            concurrent_file_count: (bound_bytes / FILE_BOUND_BYTES).clamp(1, CONCURRENT_FILE_COUNT),
            buffers: BufferPool::new(bound_bytes / FREE_BOUND_DIVISOR),
            progress,
        })
    }

    /// Runs `transfer_file` for each of `files`, for a few at once, and stops at the first failure.
    pub async fn transfer_files<F: Future<Output = Result<()>>>(
        &self,
        files: Vec<u32>,
        transfer_file: impl FnMut(u32) -> F,
    ) -> Result<()> {
        stream::iter(files).map(transfer_file).buffer_unordered(self.concurrent_file_count).try_collect().await
    }

    /// Runs `loads` concurrently, and returns their records in order.
    pub fn load_records(&self, loads: impl Stream<Item = Result<RecordLoad>> + Send + 'static) -> RecordStream {
        let (pipeline, (sender, receiver)) = (self.clone(), mpsc::unbounded_channel());
        let producer = tokio::spawn(async move {
            let mut loads = std::pin::pin!(loads);
            while let Some(RecordLoad { memory_bytes, progress_bytes, future }) = loads.try_next().await? {
                let receipt = pipeline.reserve_memory(memory_bytes, progress_bytes).await;
                // A dropped receiver also cancels this task.
                let _ = sender.send((PendingRecord::Loading(Task(tokio::spawn(future))), receipt));
            }
            Ok(())
        });
        RecordStream { receiver, producer: Some(Task(producer)) }
    }

    pub(crate) fn read_records(&self, open: impl FnOnce() -> Result<FileReader> + Send + 'static) -> RecordStream {
        let (pipeline, (sender, receiver)) = (self.clone(), mpsc::unbounded_channel());
        let producer = tokio::spawn(async move {
            let mut reader = run_blocking(open).await?;
            loop {
                let buffers = pipeline.buffers.clone();
                let batch;
                (reader, batch) =
                    run_blocking(move || read_batch(&mut reader, &buffers).map(|batch| (reader, batch))).await?;
                if batch.is_empty() {
                    return Ok(());
                }
                for (record, byte_count) in batch {
                    let receipt = pipeline.reserve_memory(byte_count, byte_count).await;
                    let _ = sender.send((PendingRecord::Ready(record), receipt));
                }
            }
        });
        RecordStream { receiver, producer: Some(Task(producer)) }
    }

    async fn reserve_memory(&self, memory_bytes: u64, progress_bytes: u64) -> Receipt {
        let byte_count = (memory_bytes as usize).clamp(RECORD_BYTES_MIN, BUFFER_BYTES) as u32;
        let permit = self.budget.clone().acquire_many_owned(byte_count).await.expect("the semaphore is never closed");
        let _charge = self.account.charge_bytes(byte_count as usize).await;
        Receipt { _charge, _permit: permit, progress: self.progress.clone(), progress_bytes }
    }
}

fn read_batch(reader: &mut FileReader, buffers: &BufferPool) -> Result<Vec<(Record, u64)>> {
    let (mut batch, mut batch_bytes) = (Vec::new(), 0);
    while batch_bytes < BATCH_BYTES
        && let Some((record, byte_count)) = reader.read_record(buffers)?
    {
        batch_bytes += (byte_count as usize).max(RECORD_BYTES_MIN);
        batch.push((record, byte_count));
    }
    Ok(batch)
}

impl RecordStream {
    /// Spawns `consume` for each record. It succeeds only if all records have been produced and consumed.
    pub async fn consume_records<F: Future<Output = Result<()>> + Send + 'static>(
        self,
        consume: impl Fn(Record) -> F,
    ) -> Result<()> {
        self.prepare_and_consume_records((), |(), record| std::future::ready(Ok(((), consume(record))))).await
    }

    /// Awaits `prepare` for one record after another, and spawns the future that it returns. Each call gets the state that
    /// the one before has returned, and the last state is the result.
    pub async fn prepare_and_consume_records<S, P, F>(
        mut self,
        mut state: S,
        prepare: impl Fn(S, Record) -> P,
    ) -> Result<S>
    where
        P: Future<Output = Result<(S, F)>>,
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (mut tasks, mut is_receiving) = (JoinSet::new(), true);
        while is_receiving || !tasks.is_empty() {
            tokio::select! {
                Some(result) = tasks.join_next() => unwrap_task_result(result)?,
                received = self.receiver.recv(), if is_receiving => match received {
                    Some((record, receipt)) => {
                        let future;
                        (state, future) = prepare(state, record.wait_for_record().await?).await?;
                        tasks.spawn(async move { future.await.map(|()| receipt.record_completion()) });
                    }
                    None => {
                        self.check_producer().await?;
                        is_receiving = false;
                    }
                },
            }
        }
        Ok(state)
    }

    /// Returns the next records, or `None` if all have been produced.
    pub(crate) async fn receive_batch(&mut self) -> Result<Option<Vec<(Record, Receipt)>>> {
        let (mut batch, mut batch_bytes, mut received) = (Vec::new(), 0, self.receiver.recv().await);
        while let Some((record, receipt)) = received {
            let record = record.wait_for_record().await?;
            batch_bytes += record.count_payload_bytes().max(RECORD_BYTES_MIN);
            batch.push((record, receipt));
            // The producer may be waiting for the memory of this batch.
            received = if batch_bytes < BATCH_BYTES { self.receiver.try_recv().ok() } else { None };
        }
        if batch.is_empty() { self.check_producer().await.map(|()| None) } else { Ok(Some(batch)) }
    }

    async fn check_producer(&mut self) -> Result<()> {
        match self.producer.take() {
            Some(mut producer) => unwrap_task_result((&mut producer.0).await),
            None => Ok(()),
        }
    }
}

impl PendingRecord {
    async fn wait_for_record(self) -> Result<Record> {
        match self {
            Self::Ready(record) => Ok(record),
            Self::Loading(mut task) => unwrap_task_result((&mut task.0).await),
        }
    }
}
