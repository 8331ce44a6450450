//! The handle through which ranks write one attempt.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochstore_client::{Array, Container, ContainerHandle, Error, Pool, ReadPosition, Result};
use epochstore_protocol::draw_random_id;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::attributes::FILL_VALUE_ATTRIBUTE;
use crate::background::{CommitWaiter, JobId};
use crate::commit::{Ownership, UNKNOWN_WRITER_COUNT};
use crate::fill_value::normalize_fill_attribute;
use crate::format::Schema;
use crate::geometry::DecompositionCache;
use crate::incremental::{IncrementalAccess, acquire_arrays, create_recorded_array};
use crate::names::{AttemptId, INCREMENTAL_PREFIX, validate_name};
use crate::record::{decode_record, encode_record};
use crate::shared_commit::BackgroundClose;
use crate::write::{
    AttachOptions, BlobLog, CloseRequirements, Declarations, HandleGroup, Output, build_failure_error,
    identify_process_namespace,
};
use crate::{Attribute, CheckpointInfo, Run, VariableDefinition, VariableWriter};

/// Upper bound of the wait in [`CheckpointWriter::abandon`].
const ABANDON_TIMEOUT: Duration = Duration::from_secs(1);

/// A checkpoint that is being written. Clones share one queue of puts.
#[derive(Clone)]
pub struct CheckpointWriter {
    pub(crate) shared: Arc<SharedWriter>,
    pub(crate) _commit_waiter: Option<Arc<CommitWaiter>>,
}

pub(crate) struct SharedWriter {
    pub(crate) attempt: AttemptId,
    pub(crate) output: Arc<Output>,
    pub(crate) declarations: Declarations,
    pub(crate) decompositions: DecompositionCache,
    /// It changes only during a call of `output`, so it has the order of the stream's pieces.
    pub(crate) blobs: Mutex<BlobLog>,
    incremental_access: IncrementalAccess,
    /// Set once [`IncrementalAccess::AfterCommits`] has waited for the commits.
    acquired_arrays: tokio::sync::OnceCell<()>,
    incremental_arrays: Mutex<HashMap<Arc<str>, IncrementalArray>>,
    /// In the process that began the attempt, the writer count or the first export sets it.
    attach_options: OnceLock<AttachOptions>,
    /// Present in the process that began the attempt.
    ownership: Option<Ownership>,
    /// The commit, once it has started. An abort holds the lock, so the two never overlap.
    commit: tokio::sync::Mutex<Option<PendingCommit>>,
    /// Ends a shared commit's wait for the other writers, once it has an error.
    wait_failure: tokio::sync::SetOnce<Error>,
    /// Whether a shared commit of this handle is waiting for the other writers.
    is_awaiting_writers: tokio::sync::watch::Sender<bool>,
    /// Identifies `background_close` among the process's background commits.
    close_job_id: JobId,
    /// Set once an attached handle has started a shared commit.
    background_close: OnceLock<BackgroundClose>,
}

type IncrementalArray = (Arc<VariableDefinition>, Array);
/// The result of a commit that runs as a task of its own, so that a cancelled caller cannot leave it half done.
pub(crate) type PendingCommit = Shared<BoxFuture<'static, Result<CheckpointInfo>>>;

/// What another process needs to write to an attempt. It contains no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterHandle {
    pub(crate) container: ContainerHandle,
    pub(crate) attempt: AttemptId,
    pub(crate) incremental_access: IncrementalAccess,
    pub(crate) options: AttachOptions,
    /// The encoded definitions that were not published at the export.
    pub(crate) definitions: Vec<u8>,
}

impl WriterHandle {
    /// Returns the bytes to send to other ranks.
    pub fn encode(&self) -> Vec<u8> {
        encode_record(self)
    }

    /// Reverses [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        decode_record(bytes)
    }
}

impl crate::Run {
    /// Like [`CheckpointWriter::attach`]. An attempt of this run becomes the job's position if it completes.
    pub fn attach_writer(&self, handle: WriterHandle) -> Result<CheckpointWriter> {
        let own_attempt = handle.container.matches_container(self.get_container()).then_some(handle.attempt);
        let writer = CheckpointWriter::attach(self.get_container().get_pool(), handle)?;
        if let Some(attempt) = own_attempt {
            self.get_lifecycle().update_state(|state| state.record_attached_attempt(attempt));
        }
        Ok(writer)
    }
}

impl CheckpointWriter {
    /// Joins the attempt that another process began, without any request. Dropping its last clone outside a spawned task
    /// blocks until its part of a shared commit is stored.
    pub fn attach(pool: &Pool, handle: WriterHandle) -> Result<Self> {
        let writer = Self::attach_to_group(pool, handle, Arc::default())?;
        Ok(Self { _commit_waiter: Some(Arc::new(CommitWaiter(writer.shared.close_job_id))), ..writer })
    }

    /// Like [`Self::attach`], for a binding whose writers have several handles, and whose runtime lives until the process
    /// exits. Dropping the handle never blocks.
    #[doc(hidden)]
    pub fn attach_to_group(pool: &Pool, handle: WriterHandle, group: Arc<HandleGroup>) -> Result<Self> {
        let WriterHandle { container, attempt, incremental_access, options, definitions } = handle;
        let container = pool.attach_container(container)?;
        let writer = Self::new(&container, attempt, incremental_access, Some(options), None, group);
        writer.shared.declarations.import_definitions(&definitions)?;
        Ok(writer)
    }

    /// Returns the handle of the process that began the attempt.
    pub(crate) fn from_ownership(ownership: Ownership) -> Self {
        let container = ownership.run.get_container().clone();
        Self::new(&container, ownership.attempt, ownership.access, None, Some(ownership), Arc::default())
    }

    fn new(
        container: &Container,
        attempt: AttemptId,
        incremental_access: IncrementalAccess,
        attach_options: Option<AttachOptions>,
        ownership: Option<Ownership>,
        group: Arc<HandleGroup>,
    ) -> Self {
        let output = Output::new(container, attempt, attach_options, group);
        let all_ranks_define = ownership.as_ref().is_some_and(|ownership| ownership.all_ranks_define)
            || attach_options.is_some_and(|options| options.all_ranks_define);
        let shared = SharedWriter {
            attempt,
            declarations: Declarations::new(output.clone(), all_ranks_define),
            output,
            decompositions: DecompositionCache::default(),
            blobs: Mutex::default(),
            incremental_access,
            acquired_arrays: tokio::sync::OnceCell::new(),
            incremental_arrays: Mutex::default(),
            attach_options: attach_options.map(OnceLock::from).unwrap_or_default(),
            ownership,
            commit: tokio::sync::Mutex::default(),
            wait_failure: tokio::sync::SetOnce::new(),
            is_awaiting_writers: tokio::sync::watch::Sender::new(false),
            close_job_id: JobId::allocate(),
            background_close: OnceLock::new(),
        };
        Self { shared: Arc::new(shared), _commit_waiter: None }
    }

    /// Returns the handle for [`Self::attach`]. Without [`Self::set_writer_count`], the attempt must then write every element
    /// of its variables, and every variable of the latest checkpoint. It sends no request, and carries the definitions so far.
    pub fn export_handle(&self) -> WriterHandle {
        let handle = self.prepare_handle();
        if let Some(ownership) = &self.shared.ownership {
            if !ownership.is_shared.swap(true, Ordering::SeqCst) && self.shared.output.check_open().is_ok() {
                ownership.start_history_monitor();
            }
            if !handle.options.has_writer_count {
                ownership.writer_count.store(UNKNOWN_WRITER_COUNT, Ordering::SeqCst);
            }
        }
        WriterHandle { definitions: self.shared.declarations.export_definitions(), ..handle }
    }

    /// Like [`Self::export_handle`], but stores the definitions so far in the pool, so that the handle has a bounded size.
    pub async fn publish_handle(&self) -> Result<WriterHandle> {
        let handle = self.export_handle();
        self.shared.declarations.publish_definitions().await?;
        Ok(WriterHandle { definitions: Vec::new(), ..handle })
    }

    /// Returns the handle in advance, for a binding. That must call [`Self::publish_handle`] before anything can attach.
    #[doc(hidden)]
    pub fn prepare_handle(&self) -> WriterHandle {
        let SharedWriter { attempt, incremental_access, .. } = *self.shared;
        let options = *self.shared.attach_options.get_or_init(|| self.build_attach_options(false));
        WriterHandle {
            container: self.get_container().export_handle(),
            attempt,
            incremental_access,
            options,
            definitions: Vec::new(),
        }
    }

    /// Makes the commit fail unless at least `writer_count` writers have closed, also those without any put. This handle
    /// is one writer, and each [`Self::attach`] creates another. Call it once, before [`Self::export_handle`].
    pub fn set_writer_count(&self, writer_count: NonZeroU32) -> Result<()> {
        match (&self.shared.ownership, self.shared.attach_options.set(self.build_attach_options(true))) {
            (Some(ownership), Ok(())) => ownership.writer_count.store(writer_count.get(), Ordering::SeqCst),
            _ => {
                return Err(Error::InvalidArgument(format!(
                    "writer_count={writer_count} is refused: only the process that began step {} can set it, once, and \
                     before it exports the handle",
                    self.get_step()
                )));
            }
        }
        Ok(())
    }

    /// Returns whether this handle joined an attempt that another one began.
    pub fn is_attached(&self) -> bool {
        self.shared.ownership.is_none()
    }

    /// Returns the step.
    pub fn get_step(&self) -> i64 {
        self.shared.attempt.step
    }

    /// Returns the id, as in [`CheckpointInfo`].
    pub fn get_id(&self) -> u64 {
        self.shared.attempt.serial
    }

    /// Returns the group for [`Self::attach_to_group`].
    #[doc(hidden)]
    pub fn get_group(&self) -> &Arc<HandleGroup> {
        self.shared.output.get_group()
    }

    /// Returns how long a commit waits for the exit of a block.
    #[doc(hidden)]
    pub fn get_timeout(&self) -> Duration {
        self.get_container().get_pool().get_session().get_options().timeout
    }

    /// Defines a variable. Any rank may repeat an identical definition. Another one fails with [`Error::AlreadyExists`]:
    /// here if this handle knows the first, and otherwise at the commit.
    pub async fn define_variable(&self, name: &str, definition: VariableDefinition) -> Result<VariableWriter> {
        Ok(self.define_variables(vec![(name, definition)]).await?.remove(0))
    }

    /// Defines several variables, or none if one of them is refused.
    pub async fn define_variables(&self, definitions: Vec<(&str, VariableDefinition)>) -> Result<Vec<VariableWriter>> {
        self.define_with_attributes(definitions, Vec::new()).await
    }

    /// Combines [`Self::define_variables`] and [`Self::set_attributes`]. It changes nothing if any item is refused.
    pub async fn define_with_attributes(
        &self,
        definitions: Vec<(&str, VariableDefinition)>,
        attributes: Vec<Attribute>,
    ) -> Result<Vec<VariableWriter>> {
        self.shared.output.run_call(|| self.declare_items(definitions, attributes)).await
    }

    async fn declare_items(
        &self,
        definitions: Vec<(&str, VariableDefinition)>,
        mut attributes: Vec<Attribute>,
    ) -> Result<Vec<VariableWriter>> {
        self.shared.output.check_open()?;
        let variables = definitions
            .into_iter()
            .map(|(name, definition)| validate_variable(name, definition))
            .collect::<Result<Vec<_>>>()?;
        let mut definitions = None;
        for attribute in &mut attributes {
            attribute.validate()?;
            if let Some(name) = attribute.variable.as_ref().filter(|_| attribute.name == FILL_VALUE_ATTRIBUTE) {
                let definitions =
                    definitions.get_or_insert_with(|| HashMap::<_, _>::from_iter(variables.iter().rev().cloned()));
                let definition = match definitions.get(name.as_str()) {
                    Some(definition) => definition.clone(),
                    None => self.load_variable(name).await?.definition,
                };
                attribute.value = normalize_fill_attribute(name, &definition, &attribute.value)?;
            }
        }
        let schema = Schema { variables, attributes };
        let writers = self.prepare_variables(&schema).await?;
        self.shared.declarations.declare(schema).await?;
        Ok(writers)
    }

    /// Opens a variable that another rank has defined as `definition`. Unless it is incremental, this needs no request.
    pub async fn attach_variable(&self, name: &str, definition: VariableDefinition) -> Result<VariableWriter> {
        let attach = || async move {
            let schema = Schema { variables: vec![validate_variable(name, definition)?], attributes: Vec::new() };
            let variable = self.prepare_variables(&schema).await?.remove(0);
            self.shared.declarations.assume_variable(variable.name.clone(), variable.definition.clone())?;
            Ok(variable)
        };
        self.shared.output.run_call(attach).await
    }

    /// Opens a variable that this handle or the process that began the attempt has defined, or that another rank has
    /// defined and flushed.
    pub async fn open_variable(&self, name: &str) -> Result<VariableWriter> {
        self.shared.output.run_call(|| self.load_variable(name)).await
    }

    async fn load_variable(&self, name: &str) -> Result<VariableWriter> {
        match self.shared.declarations.find_variable(name).await? {
            Some((name, definition)) => self.build_variable(name, definition).await,
            None => Err(Error::NotFound(format!(
                "variable {name:?} is not defined in the attempt at step {}, the rank that defined it has not flushed, or \
                 that attempt has ended; with all_ranks_define, each rank must define it",
                self.get_step()
            ))),
        }
    }

    /// Sets attributes of the checkpoint or its variables. Any rank may repeat an identical value; another one fails like
    /// a conflicting definition.
    ///
    /// The attribute `_FillValue` of a defined variable declares its fill value. It is converted to the variable's type,
    /// and must equal [`VariableDefinition::fill_value`] if that is given.
    pub async fn set_attributes(&self, attributes: &[Attribute]) -> Result<()> {
        self.define_with_attributes(Vec::new(), attributes.to_vec()).await.map(drop)
    }

    /// Makes the commit fail until this handle's next close, as a put does. Call it before a long preparation of puts,
    /// during which the process may die.
    pub async fn announce_puts(&self) -> Result<()> {
        self.shared.output.run_call(|| async { self.shared.output.begin_call().await?.finish(Ok(())) }).await
    }

    /// Makes a close only flush until the matching [`Self::exit_block`], for threads that share this handle. Blocks nest.
    /// It sends no request, so call [`Self::announce_puts`] next. A commit waits for the exit, up to the client's timeout.
    pub fn enter_block(&self) {
        self.shared.output.block_count.fetch_add(1, Ordering::SeqCst);
    }

    /// Ends a block of [`Self::enter_block`], if there is one. Close an attached handle afterwards.
    pub fn exit_block(&self) {
        let _ = self
            .shared
            .output
            .block_count
            .fetch_update(Ordering::SeqCst, Ordering::SeqCst, |count| count.checked_sub(1));
    }

    /// Fails the commit that waits for a block which will never be left. It sends no request.
    pub fn fail_block(&self, reason: &str) {
        self.shared.output.record_failure(reason);
    }

    /// Returns when every earlier put and declaration of this handle is durable, or with the first failure. Each other rank
    /// calls [`Self::close`] before the commit.
    pub async fn flush(&self) -> Result<()> {
        self.shared.decompositions.clear();
        match self.shared.background_close.get() {
            Some(close) => close.wait_for_close().await,
            None => self.explain_result(self.shared.output.flush().await).await,
        }
    }

    /// Flushes, then makes the checkpoint complete, atomically over all ranks and variables. Only the process that began
    /// the attempt can commit. The commit continues if this call is cancelled, and every further call returns the same
    /// result.
    ///
    /// It fails with [`Error::ConditionFailed`] if a writer is missing, has not called [`Self::close`] or has reported a
    /// failure, after a rollback, and if a variable without a fill value has unwritten elements although the latest checkpoint
    /// that has it wrote it completely. See also [`Self::export_handle`]. Any failure aborts the attempt.
    pub async fn commit(&self) -> Result<CheckpointInfo> {
        let result = self.spawn_commit(false).await?.await;
        self.mark_reported();
        result
    }

    /// Ends this writer's part of a commit that completes in the background, once all writers of [`Self::set_writer_count`]
    /// have called this or [`Self::close_permanently`]. It waits for nothing. `failure` fails the commit with that reason.
    /// A repetition with a `failure` is refused on an attached handle, and otherwise fails a commit that still lacks a writer.
    ///
    /// On every handle, [`Self::test_commit`] then tells whether the commit has ended, and [`Self::commit`] returns its
    /// result. A missing writer leaves it pending until [`Self::abort`]. The job's next beginning waits while it is.
    pub async fn start_shared_commit(&self, failure: Option<&str>) -> Result<()> {
        self.start_shared_commit_as(Some(draw_random_id()?), failure).await
    }

    /// Like [`Self::start_shared_commit`], with the `writer_id` of [`Self::close_as`].
    pub async fn start_shared_commit_as(&self, writer_id: Option<u64>, failure: Option<&str>) -> Result<()> {
        let SharedWriter { output, attempt, attach_options, ownership, close_job_id, background_close, .. } =
            &*self.shared;
        if !attach_options.get().is_some_and(|options| options.has_writer_count) {
            return Err(Error::InvalidArgument(format!(
                "a shared commit of step {} needs a writer count; set it before the export",
                self.get_step()
            )));
        }
        let Some(ownership) = ownership else {
            self.shared.decompositions.clear();
            if failure.is_some() && background_close.get().is_some() {
                output.check_open()?;
            }
            background_close.get_or_init(|| {
                BackgroundClose::start(output.clone(), *close_job_id, writer_id, failure.map(String::from))
            });
            return Ok(());
        };
        // An export that follows can no longer publish. If this fails, the commit's flush makes the definitions visible.
        if ownership.writer_count.load(Ordering::SeqCst) > 1 && !ownership.is_shared.load(Ordering::SeqCst) {
            let _ = self.publish_handle().await;
        }
        match failure {
            Some(reason) if output.check_open().is_ok() => output.record_failure(reason),
            Some(reason) => drop(self.shared.wait_failure.set(build_failure_error(attempt.step, reason))),
            None => {}
        }
        self.spawn_commit(true).await.map(drop)
    }

    /// Returns the first failure of this handle's puts or background close so far. It waits for nothing.
    pub fn check_failure(&self) -> Result<()> {
        self.shared.output.check_failure()
    }

    /// Makes `error` this handle's failure, for a binding whose put, define or attribute has failed outside this crate.
    /// It does nothing once the handle has started the commit, or has closed permanently.
    pub async fn fail_call(&self, error: &Error) {
        self.shared.output.fail_call(error).await;
    }

    /// Returns whether this handle is of `run`, and its shared commit still lacks a writer after up to `timeout`.
    pub async fn is_awaiting_writers(&self, run: &Run, timeout: Duration) -> bool {
        let is_of_run = |ownership: &Ownership| ownership.run.shared.job_id == run.shared.job_id;
        let mut receiver = self.shared.is_awaiting_writers.subscribe();
        self.shared.ownership.as_ref().is_some_and(is_of_run)
            && tokio::time::timeout(timeout, receiver.wait_for(|is_awaiting| !is_awaiting)).await.is_err()
    }

    /// Returns whether a started commit has ended, after waiting up to `timeout` for that. A timeout aborts nothing.
    pub async fn test_commit(&self, timeout: Duration) -> Result<bool> {
        let test = async {
            let commit = self.find_commit().await.ok_or_else(|| {
                Error::InvalidArgument(format!("this handle has not started the commit of step {}", self.get_step()))
            })?;
            let _ = commit.await;
            Ok(true)
        };
        let result =
            if timeout.is_zero() { test.now_or_never() } else { tokio::time::timeout(timeout, test).await.ok() };
        result.unwrap_or(Ok(false))
    }

    /// Starts [`Self::commit`] in the background. Call that later for the result. The next attempt may begin at once.
    /// A failure that no caller has received is returned by the next call on the [`Run`](crate::Run), or printed at exit,
    /// where the status 0 becomes 1.
    pub async fn start_commit(&self) -> Result<()> {
        self.spawn_commit(false).await.map(drop)
    }

    /// Waits until a started commit has ended, without receiving its result.
    pub async fn wait_for_commit(&self) {
        if let Some(commit) = self.find_commit().await {
            let _ = commit.await;
        }
    }

    /// Durably records that this rank cannot write its part, so that the commit fails with an error that quotes
    /// `reason`. Any handle can call it, also before its first put.
    pub async fn report_failure(&self, reason: &str) -> Result<()> {
        self.shared.output.check_open()?;
        self.shared.output.report_failure(reason).await
    }

    /// Makes every later put, flush and commit of this handle fail, as a cancelled put does. It waits for nothing. Call it
    /// before changing the buffer of a zero-copy put whose flush or commit was cancelled.
    pub fn record_interruption(&self) {
        self.shared.output.record_interruption();
    }

    /// Starts [`Self::abort`], or [`Self::report_failure`] on an attached handle, and waits at most a second for it. Use it
    /// after an interrupt. The buffers of zero-copy puts may still be referenced when it returns.
    pub async fn abandon(&self, reason: &str) -> Result<()> {
        let (writer, reason) = (self.clone_for_task(), reason.to_owned());
        let task = tokio::spawn(async move {
            if writer.shared.ownership.is_some() { writer.abort().await } else { writer.report_failure(&reason).await }
        });
        match tokio::time::timeout(ABANDON_TIMEOUT, task).await {
            Ok(Ok(result)) => result,
            _ => Err(Error::OutcomeUnknown(format!(
                "abandoning step {} did not finish within {ABANDON_TIMEOUT:?}",
                self.get_step()
            ))),
        }
    }

    /// Ends the attempt, which stays listed as incomplete, and reclaims its data. It waits for a commit in progress,
    /// and does nothing if that succeeded. A shared commit that still waits for its writers fails.
    pub async fn abort(&self) -> Result<()> {
        let ownership = self.require_ownership("abort").await?;
        let commit = self.shared.commit.lock().await;
        if let Some(commit) = commit.clone() {
            let _ = self.shared.wait_failure.set(self.build_abort_error());
            match commit.await {
                Ok(_) => return Ok(()),
                Err(error) if error == self.build_abort_error() => self.mark_reported(),
                Err(_) => {}
            }
        }
        self.shared.output.close();
        // Zero-copy buffers must be released, whatever becomes of their writes. The two run together, so that they share
        // one timeout. That is safe because the abort fences this process's puts like those of any other rank.
        tokio::join!(self.shared.output.discard(), ownership.abort_attempt()).1
    }

    /// Ends this process's part. An attached handle flushes, and records that it has finished. The process that began the
    /// attempt waits for the commit if it has started, and aborts the attempt unless that succeeded.
    pub async fn close(&self) -> Result<()> {
        if self.shared.ownership.is_none() {
            return self.close_as(Some(draw_random_id()?)).await;
        }
        let has_commit = self.shared.commit.lock().await.is_some();
        if has_commit { self.commit().await.map(drop) } else { self.abort().await }
    }

    /// Like [`Self::close`], but an attached handle and its clones then refuse every put. Such a close remains valid across a
    /// restart of the whole pool before the commit.
    pub async fn close_permanently(&self) -> Result<()> {
        if self.is_attached() {
            self.shared.output.close();
        }
        self.close().await
    }

    /// Closes an attached handle, for a binding whose writers have several handles. Those with one `writer_id` are one writer
    /// of the writer count, and `None` is no writer. A closed handle may write again, and must then be closed again.
    pub async fn close_as(&self, writer_id: Option<u64>) -> Result<()> {
        self.shared.decompositions.clear();
        match self.shared.background_close.get() {
            Some(close) => close.wait_for_close().await,
            None => self.explain_result(self.shared.output.flush_and_close(writer_id).await).await,
        }
    }

    async fn explain_result(&self, result: Result<()>) -> Result<()> {
        let Err(error) = result else { return Ok(()) };
        Err(Box::pin(self.shared.output.explain_fence(error)).await)
    }

    async fn find_commit(&self) -> Option<PendingCommit> {
        match self.shared.background_close.get() {
            Some(close) => Some(close.watch_result()),
            None => self.shared.commit.lock().await.clone(),
        }
    }

    /// Records that a caller has received the result of the commit.
    fn mark_reported(&self) {
        let SharedWriter { ownership, background_close, attempt, .. } = &*self.shared;
        ownership.iter().for_each(|ownership| ownership.run.shared.job_id.mark_reported(attempt.serial));
        background_close.get().into_iter().for_each(BackgroundClose::mark_reported);
    }

    fn build_abort_error(&self) -> Error {
        Error::ConditionFailed(format!(
            "step {} cannot commit: it was aborted before all writers had closed",
            self.get_step()
        ))
    }

    /// Flushes, and waits until the other writers have closed or the attempt is aborted.
    async fn wait_for_writers(&self, ownership: &Ownership) -> Result<()> {
        self.flush().await?;
        tokio::select! {
            biased;
            result = Box::pin(ownership.wait_for_writers().and_then(|()| self.shared.output.close_other_handles())) => result,
            error = self.shared.wait_failure.wait() => Err(error.clone()),
        }
    }

    /// If `is_shared`, the commit first waits for the other writers.
    async fn spawn_commit(&self, is_shared: bool) -> Result<PendingCommit> {
        if let Some(close) = self.shared.background_close.get() {
            return Ok(close.watch_result());
        }
        let ownership = self.require_ownership("commit").await?;
        let mut commit = self.shared.commit.lock().await;
        if let Some(commit) = &*commit {
            return Ok(commit.clone());
        }
        let output = &self.shared.output;
        output.check_open()?;
        // While a shared commit waits, other writers can follow this handle's flush, which therefore needs a ticket.
        if is_shared {
            output.close()
        } else {
            output.close_for_commit()
        }
        self.shared.is_awaiting_writers.send_replace(is_shared);
        let commit_guard = ownership.announce_commit();
        let (writer, step) = (self.clone_for_task(), self.get_step());
        let task = tokio::spawn(async move {
            let ownership = writer.get_ownership("commit")?;
            let flush = async {
                let result = if is_shared { writer.wait_for_writers(ownership).await } else { writer.flush().await };
                writer.shared.is_awaiting_writers.send_replace(false);
                let owner_stream_count = writer.shared.output.count_flushed_streams();
                result.map(|()| {
                    (
                        CloseRequirements { owner_stream_count, has_permanent_closes: is_shared },
                        writer.shared.output.take_array_puts(),
                    )
                })
            };
            let is_awaited = is_shared && ownership.is_shared.load(Ordering::SeqCst);
            let output = &writer.shared.output;
            let block_exits = output.wait_for_blocks().and_then(|()| output.verify_writes());
            ownership.commit_attempt(commit_guard, is_awaited, flush, block_exits).await
        });
        let report_stop =
            move |error| Err(Error::OutcomeUnknown(format!("the commit of step {step} stopped: {error}")));
        Ok(commit.insert(task.map(move |result| result.unwrap_or_else(report_stop)).boxed().shared()).clone())
    }

    /// Returns a clone that does not count as a handle of the application.
    fn clone_for_task(&self) -> Self {
        Self { shared: self.shared.clone(), _commit_waiter: None }
    }

    fn build_attach_options(&self, has_writer_count: bool) -> AttachOptions {
        let overlapping = self.shared.ownership.as_ref().filter(|ownership| ownership.access.has_predecessor());
        let all_ranks_define = self.shared.ownership.as_ref().is_some_and(|ownership| ownership.all_ranks_define);
        AttachOptions {
            marker_epoch: overlapping.map(|ownership| ownership.creation_epoch),
            has_writer_count,
            all_ranks_define,
            owner_namespace: has_writer_count.then(identify_process_namespace).flatten(),
        }
    }

    fn get_container(&self) -> &Container {
        self.shared.output.object.get_container()
    }

    /// Even a refused commit or abort returns only after zero-copy buffers have been released.
    async fn require_ownership(&self, action: &str) -> Result<&Ownership> {
        if self.shared.ownership.is_none() {
            let _ = self.flush().await;
        }
        self.get_ownership(action)
    }

    fn get_ownership(&self, action: &str) -> Result<&Ownership> {
        self.shared.ownership.as_ref().ok_or_else(|| {
            Error::InvalidArgument(format!(
                "only the process that began step {} can {action} it; close instead",
                self.get_step()
            ))
        })
    }

    /// Returns the writers of the variables of `schema`. It creates no incremental array before all are accepted.
    async fn prepare_variables(&self, schema: &Schema) -> Result<Vec<VariableWriter>> {
        self.shared.declarations.check_schema(schema)?;
        // The creation of the first array is its own check.
        let incremental =
            Vec::from_iter(schema.variables.iter().filter(|(_, definition)| definition.is_incremental).skip(1));
        for (name, definition) in incremental {
            match Box::pin(self.open_incremental_array(name, definition, false)).await {
                Err(Error::NotFound(_)) => {}
                result => drop(result?),
            }
        }
        let mut writers = Vec::new();
        for (name, definition) in &schema.variables {
            writers.push(self.build_variable(name.clone(), definition.clone()).await?);
        }
        Ok(writers)
    }

    async fn build_variable(&self, name: Arc<str>, definition: Arc<VariableDefinition>) -> Result<VariableWriter> {
        let array = match definition.is_incremental {
            true => Some(Box::pin(self.open_incremental_array(&name, &definition, true)).await?),
            false => None,
        };
        Ok(VariableWriter { checkpoint: self.clone(), name, definition, array, is_synchronous: false })
    }

    async fn open_incremental_array(
        &self,
        name: &Arc<str>,
        definition: &Arc<VariableDefinition>,
        may_create: bool,
    ) -> Result<Array> {
        if let Some((_, array)) =
            self.shared.incremental_arrays.lock().get(name).filter(|cached| cached.0 == *definition)
        {
            return Ok(array.clone());
        }
        self.shared.incremental_access.check_definition(name, self.get_step())?;
        let container = self.get_container();
        if self.shared.incremental_access == IncrementalAccess::AfterCommits {
            let acquire = async || {
                if let Some(ownership) = &self.shared.ownership {
                    // The commits run in this process, which therefore needs no timeout.
                    ownership.run.get_lifecycle().wait_for_commits().await;
                }
                acquire_arrays(container, self.shared.attempt).await
            };
            self.shared.acquired_arrays.get_or_try_init(acquire).await?;
        }
        let server_count = container.get_pool().get_session().get_placement().get_map().servers.len();
        let array_definition = definition.build_array_definition(name, server_count)?;
        let array_name = format!("{INCREMENTAL_PREFIX}{name}");
        let array = match container.open_array(&array_name, &ReadPosition::Latest).await {
            Err(Error::NotFound(_)) if may_create => {
                create_recorded_array(&self.shared.output.object, &array_name, array_definition).await?
            }
            result => result?,
        };
        let existing = VariableDefinition::from_array_definition(name, array.get_definition())?;
        existing.check_repetition(name, definition, "the checkpoint that this one continues")?;
        self.shared.incremental_arrays.lock().insert(name.clone(), (definition.clone(), array.clone()));
        Ok(array)
    }
}

fn validate_variable(name: &str, definition: VariableDefinition) -> Result<(Arc<str>, Arc<VariableDefinition>)> {
    validate_name("variable", name)?;
    definition.build_array_definition(name, 1)?;
    Ok((name.into(), Arc::new(definition)))
}
