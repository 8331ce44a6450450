//! The handle through which ranks write one attempt.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use epochstore_client::{Container, ContainerHandle, Error, Object, Pool, ReadPosition, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::attributes::store_attributes;
use crate::background::CommitWaiter;
use crate::commit::Ownership;
use crate::fill_value::{FILL_VALUE_ATTRIBUTE, normalize_fill_attribute};
use crate::incremental::IncrementalAccess;
use crate::names::{AttemptId, INCREMENTAL_PREFIX, validate_name};
use crate::queue::PutQueue;
use crate::record::{decode_record, encode_record, open_run_object};
use crate::{Attribute, CheckpointInfo, VariableDefinition, VariableWriter};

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
    /// The run's object, through a container handle with the attempt's fence token.
    pub(crate) object: Object,
    pub(crate) queue: Arc<PutQueue>,
    incremental_access: IncrementalAccess,
    variables: Mutex<HashMap<String, (Arc<VariableDefinition>, epochstore_client::Array)>>,
    /// Present in the process that began the attempt.
    ownership: Option<Ownership>,
    /// The commit, once it has started. An abort holds the lock, so the two never overlap.
    commit: tokio::sync::Mutex<Option<PendingCommit>>,
}

/// The result of a commit that runs as a task of its own, so that a cancelled caller cannot leave it half done.
type PendingCommit = Shared<BoxFuture<'static, Result<CheckpointInfo>>>;

/// What another process needs to write to an attempt. It contains no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterHandle {
    pub(crate) container: ContainerHandle,
    pub(crate) attempt: AttemptId,
    pub(crate) incremental_access: IncrementalAccess,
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

impl CheckpointWriter {
    /// Joins the attempt that another process began, without any request.
    pub fn attach(pool: &Pool, handle: WriterHandle) -> Result<Self> {
        Ok(Self::new(&pool.attach_container(handle.container)?, handle.attempt, handle.incremental_access, None))
    }

    pub(crate) fn new(
        container: &Container,
        attempt: AttemptId,
        incremental_access: IncrementalAccess,
        ownership: Option<Ownership>,
    ) -> Self {
        let object = open_run_object(&container.with_fence_token(attempt.serial));
        let queue = Arc::new(PutQueue::new(object.clone(), attempt));
        let (variables, commit) = Default::default();
        let shared = SharedWriter { attempt, object, queue, incremental_access, variables, ownership, commit };
        Self { shared: Arc::new(shared), _commit_waiter: None }
    }

    /// Returns the handle for [`Self::attach`].
    pub fn export_handle(&self) -> WriterHandle {
        let SharedWriter { attempt, incremental_access, .. } = *self.shared;
        WriterHandle { container: self.get_container().export_handle(), attempt, incremental_access }
    }

    /// Returns whether this handle joined an attempt that another one began.
    pub fn is_attached(&self) -> bool {
        self.shared.ownership.is_none()
    }

    /// Returns the step.
    pub fn get_step(&self) -> i64 {
        self.shared.attempt.step
    }

    /// Defines a variable. Any rank may repeat an identical definition; another one fails with
    /// [`Error::AlreadyExists`].
    pub async fn define_variable(&self, name: &str, definition: VariableDefinition) -> Result<VariableWriter> {
        validate_name("variable", name)?;
        self.shared.queue.check_open()?;
        let server_count = self.get_container().get_pool().get_session().get_placement().get_map().servers.len();
        let array_definition = definition.build_array_definition(name, server_count)?;
        if let Some(variable) = self.find_cached_variable(name) {
            return check_repetition(name, &variable.definition, &definition, "this checkpoint").map(|()| variable);
        }
        if definition.is_incremental {
            self.shared.incremental_access.check_definition(name, self.get_step())?;
        }
        let create_array = async |prefix: &str, scope: &str| {
            let (container, array_name) = (self.get_container(), format!("{prefix}{name}"));
            let array = container.open_or_create_array(&array_name, array_definition.clone()).await?;
            let existing = VariableDefinition::from_array_definition(name, array.get_definition())?;
            check_repetition(name, &existing, &definition, scope).map(|()| array)
        };
        // The data's array comes first, so that a listed variable always has one.
        let incremental_array = match definition.is_incremental {
            true => Some(create_array(INCREMENTAL_PREFIX, "the checkpoint that this one continues").await?),
            false => None,
        };
        let listed_array = create_array(&self.shared.attempt.format_array_prefix(), "this checkpoint").await?;
        let entry = (Arc::new(definition), incremental_array.unwrap_or(listed_array));
        self.shared.variables.lock().insert(name.to_owned(), entry);
        Ok(self.find_cached_variable(name).expect("the variable was just inserted"))
    }

    /// Opens a variable that any rank has defined.
    pub async fn open_variable(&self, name: &str) -> Result<VariableWriter> {
        if let Some(variable) = self.find_cached_variable(name) {
            return Ok(variable);
        }
        let array_name = self.shared.attempt.format_array_prefix() + name;
        match self.get_container().open_array(&array_name, &ReadPosition::Latest).await {
            Ok(array) => {
                self.define_variable(name, VariableDefinition::from_array_definition(name, array.get_definition())?)
                    .await
            }
            Err(Error::NotFound(_)) => Err(Error::NotFound(format!(
                "variable {name:?} is not defined in the attempt at step {}, or that attempt has ended",
                self.get_step()
            ))),
            Err(error) => Err(error),
        }
    }

    /// Sets attributes of the checkpoint or its variables. Any rank may repeat an identical value; another one fails
    /// with [`Error::AlreadyExists`].
    ///
    /// The attribute `_FillValue` of a defined variable declares its fill value. It is converted to the variable's type,
    /// and must equal [`VariableDefinition::fill_value`] if that is given.
    pub async fn set_attributes(&self, attributes: &[Attribute]) -> Result<()> {
        self.shared.queue.check_open()?;
        let mut normalized = Cow::Borrowed(attributes);
        for (index, attribute) in attributes.iter().enumerate() {
            if let Some(name) = attribute.variable.as_ref().filter(|_| attribute.name == FILL_VALUE_ATTRIBUTE) {
                let definition = self.open_variable(name).await?.definition;
                normalized.to_mut()[index].value = normalize_fill_attribute(name, &definition, &attribute.value)?;
            }
        }
        store_attributes(&self.shared.object, self.shared.attempt, &normalized).await
    }

    /// Makes the commit fail until this handle's next flush, as a put does. Call it before a long preparation of puts,
    /// during which the process may die.
    pub async fn announce_puts(&self) -> Result<()> {
        self.shared.queue.run_put(false, std::future::ready(Ok(()))).await
    }

    /// Returns when every earlier put through this handle is durable, or with the first failure. Each rank flushes
    /// before the commit.
    pub async fn flush(&self) -> Result<()> {
        self.shared.queue.flush().await
    }

    /// Flushes, then makes the checkpoint complete, atomically over all ranks and variables. Only the process that began
    /// the attempt can commit. The commit continues if this call is cancelled, and every further call returns the same
    /// result.
    ///
    /// It fails with [`Error::ConditionFailed`] if a rank has unflushed puts or has reported a failure, after a rollback,
    /// and if a variable without a fill value has unwritten elements although the run's latest checkpoint wrote it
    /// completely. Any failure aborts the attempt.
    pub async fn commit(&self) -> Result<CheckpointInfo> {
        let result = self.spawn_commit().await?.await;
        self.get_ownership("commit")?.run.shared.job_id.mark_reported(self.shared.attempt.serial);
        result
    }

    /// Starts [`Self::commit`] in the background. Call that later for the result. The next attempt may begin at once.
    /// A failure that no caller has received is returned by the next call on the [`Run`](crate::Run), or printed at exit.
    pub async fn start_commit(&self) -> Result<()> {
        self.spawn_commit().await.map(drop)
    }

    /// Waits until a started commit has ended, without receiving its result.
    pub async fn wait_for_commit(&self) {
        let commit = self.shared.commit.lock().await.clone();
        if let Some(commit) = commit {
            let _ = commit.await;
        }
    }

    /// Durably records that this rank cannot write its part, so that the commit fails with an error that quotes
    /// `reason`. Any handle can call it, also before its first put.
    pub async fn report_failure(&self, reason: &str) -> Result<()> {
        self.shared.queue.check_open()?;
        self.shared.queue.report_failure(reason).await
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
    /// and does nothing if that succeeded.
    pub async fn abort(&self) -> Result<()> {
        let ownership = self.require_ownership("abort").await?;
        let commit = self.shared.commit.lock().await;
        if let Some(commit) = commit.clone()
            && commit.await.is_ok()
        {
            return Ok(());
        }
        self.shared.queue.close();
        // Zero-copy buffers must be released, whatever becomes of their writes. The two run together, so that they share
        // one timeout. That is safe because the abort fences this process's puts like those of any other rank.
        tokio::join!(self.shared.queue.wait_for_puts(), ownership.abort_attempt()).1
    }

    /// Ends this process's part. An attached handle flushes. The process that began the attempt waits for the commit
    /// if it has started, and aborts the attempt unless that succeeded.
    pub async fn close(&self) -> Result<()> {
        if self.shared.ownership.is_none() {
            return self.flush().await;
        }
        let has_commit = self.shared.commit.lock().await.is_some();
        if has_commit { self.commit().await.map(drop) } else { self.abort().await }
    }

    async fn spawn_commit(&self) -> Result<PendingCommit> {
        let ownership = self.require_ownership("commit").await?;
        let mut commit = self.shared.commit.lock().await;
        if let Some(commit) = &*commit {
            return Ok(commit.clone());
        }
        let queue = &self.shared.queue;
        let commit_guard = ownership.announce_commit(|| queue.check_open().map(|()| queue.close())).await?;
        let (writer, step) = (self.clone_for_task(), self.get_step());
        let task =
            tokio::spawn(
                async move { writer.get_ownership("commit")?.commit_attempt(commit_guard, writer.flush()).await },
            );
        let report_stop =
            move |error| Err(Error::OutcomeUnknown(format!("the commit of step {step} stopped: {error}")));
        Ok(commit.insert(task.map(move |result| result.unwrap_or_else(report_stop)).boxed().shared()).clone())
    }

    /// Returns a clone that does not count as a handle of the application.
    fn clone_for_task(&self) -> Self {
        Self { shared: self.shared.clone(), _commit_waiter: None }
    }

    fn get_container(&self) -> &Container {
        self.shared.object.get_container()
    }

    /// Even a refused commit or abort returns only after zero-copy buffers have been released.
    async fn require_ownership(&self, action: &str) -> Result<&Ownership> {
        if self.shared.ownership.is_none() {
            let _ = self.shared.queue.wait_for_puts().await;
        }
        self.get_ownership(action)
    }

    fn get_ownership(&self, action: &str) -> Result<&Ownership> {
        self.shared.ownership.as_ref().ok_or_else(|| {
            Error::InvalidArgument(format!(
                "only the process that began step {} can {action} it; flush instead",
                self.get_step()
            ))
        })
    }

    fn find_cached_variable(&self, name: &str) -> Option<VariableWriter> {
        let (definition, array) = self.shared.variables.lock().get(name)?.clone();
        Some(VariableWriter { checkpoint: self.clone(), name: name.into(), definition, array, is_synchronous: false })
    }
}

fn check_repetition(
    name: &str,
    existing: &VariableDefinition,
    requested: &VariableDefinition,
    scope: &str,
) -> Result<()> {
    if existing == requested {
        return Ok(());
    }
    Err(Error::AlreadyExists(format!("variable {name:?} is {existing:?} in {scope}, which differs from {requested:?}")))
}
