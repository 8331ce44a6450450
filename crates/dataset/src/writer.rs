//! The handle through which ranks write one attempt.

use std::collections::HashMap;
use std::sync::Arc;

use epochstore_client::{Container, ContainerHandle, Error, Object, Pool, ReadPosition, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::attempt::Ownership;
use crate::attributes::store_attributes;
use crate::names::{AttemptId, INCREMENTAL_PREFIX, validate_name};
use crate::queue::PutQueue;
use crate::record::{decode_record, encode_record, open_run_object};
use crate::{Attribute, CheckpointInfo, VariableDefinition, VariableWriter};

/// A checkpoint that is being written. Clones share one queue of puts.
#[derive(Clone)]
pub struct CheckpointWriter {
    pub(crate) shared: Arc<SharedWriter>,
}

pub(crate) struct SharedWriter {
    pub(crate) attempt: AttemptId,
    /// The run's object, through a container handle with the attempt's fence token.
    pub(crate) object: Object,
    pub(crate) queue: Arc<PutQueue>,
    /// Whether no other attempt was open at the beginning, so that this one may use the incremental arrays.
    is_exclusive: bool,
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
    pub(crate) is_exclusive: bool,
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
        Ok(Self::new(&pool.attach_container(handle.container)?, handle.attempt, handle.is_exclusive, None))
    }

    pub(crate) fn new(
        container: &Container,
        attempt: AttemptId,
        is_exclusive: bool,
        ownership: Option<Ownership>,
    ) -> Self {
        let object = open_run_object(&container.with_fence_token(attempt.serial));
        let queue = Arc::new(PutQueue::new(object.clone(), attempt));
        let (variables, commit) = Default::default();
        let shared = SharedWriter { attempt, object, queue, is_exclusive, variables, ownership, commit };
        Self { shared: Arc::new(shared) }
    }

    /// Returns the handle for [`Self::attach`].
    pub fn export_handle(&self) -> WriterHandle {
        let SharedWriter { attempt, is_exclusive, .. } = *self.shared;
        WriterHandle { container: self.get_container().export_handle(), attempt, is_exclusive }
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
        if definition.is_incremental && !self.shared.is_exclusive {
            return Err(Error::InvalidArgument(format!(
                "variable {name:?} is incremental, but step {} began while another checkpoint was open",
                self.get_step()
            )));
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
    pub async fn set_attributes(&self, attributes: &[Attribute]) -> Result<()> {
        self.shared.queue.check_open()?;
        store_attributes(&self.shared.object, self.shared.attempt, attributes).await
    }

    /// Returns when every earlier put through this handle is durable, or with the first failure. Each rank flushes
    /// before the commit.
    pub async fn flush(&self) -> Result<()> {
        self.shared.queue.flush().await
    }

    /// Flushes, then makes the checkpoint complete, atomically over all ranks and variables. It fails if any rank has
    /// puts that it has not flushed. Only the process that began the attempt can commit. The commit continues if this
    /// call is cancelled, and every further call returns the same result.
    pub async fn commit(&self) -> Result<CheckpointInfo> {
        self.spawn_commit().await?.await
    }

    /// Starts [`Self::commit`] in the background. Call that later for the result. The next attempt may begin at once.
    pub async fn start_commit(&self) -> Result<()> {
        self.spawn_commit().await.map(drop)
    }

    /// Ends the attempt, which stays listed as incomplete, and reclaims its data. It waits for a commit in progress,
    /// and does nothing if that succeeded.
    pub async fn abort(&self) -> Result<()> {
        let ownership = self.get_ownership("abort")?;
        let commit = self.shared.commit.lock().await;
        if let Some(commit) = commit.clone()
            && commit.await.is_ok()
        {
            return Ok(());
        }
        self.shared.queue.close();
        // Zero-copy buffers must be released, whatever becomes of their writes.
        let _ = self.shared.queue.wait_for_puts().await;
        ownership.abort_attempt().await
    }

    /// Ends this process's part. An attached handle flushes. The process that began the attempt waits for the commit
    /// if it has started, and aborts the attempt unless that succeeded.
    pub async fn close(&self) -> Result<()> {
        if self.shared.ownership.is_none() {
            return self.flush().await;
        }
        let abort_result = self.abort().await;
        let commit = self.shared.commit.lock().await.clone();
        match commit {
            Some(commit) => commit.await.map(drop),
            None => abort_result,
        }
    }

    async fn spawn_commit(&self) -> Result<PendingCommit> {
        let ownership = self.get_ownership("commit")?;
        let mut commit = self.shared.commit.lock().await;
        if let Some(commit) = &*commit {
            return Ok(commit.clone());
        }
        let commit_guard = ownership.announce_commit().await;
        self.shared.queue.check_open()?;
        self.shared.queue.close();
        let (writer, step) = (self.clone(), self.get_step());
        let task =
            tokio::spawn(
                async move { writer.get_ownership("commit")?.commit_attempt(commit_guard, writer.flush()).await },
            );
        let report_stop =
            move |error| Err(Error::OutcomeUnknown(format!("the commit of step {step} stopped: {error}")));
        Ok(commit.insert(task.map(move |result| result.unwrap_or_else(report_stop)).boxed().shared()).clone())
    }

    fn get_container(&self) -> &Container {
        self.shared.object.get_container()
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
