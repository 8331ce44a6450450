//! An open, complete checkpoint.

use std::sync::Arc;

use epochstore_client::{Array, Container, ContainerHandle, Epoch, Error, Pool, ReadPosition, Result, Snapshot};
use serde::{Deserialize, Serialize};

use crate::attributes::{load_attributes, load_fill_attributes};
use crate::lease::Lease;
use crate::names::{AttemptId, INCREMENTAL_PREFIX};
use crate::record::{decode_record, encode_record, open_run_object};
use crate::{Attribute, CheckpointSelector, Run, VariableDefinition, VariableReader};

/// How often an open chooses again when retention removes its choice in between.
const OPEN_RETRY_COUNT_MAX: u32 = 8;

/// A complete checkpoint. Retention keeps it until the reader that opened it, its clones and its variables are dropped.
#[derive(Clone)]
pub struct CheckpointReader {
    pub(crate) container: Container,
    pub(crate) attempt: AttemptId,
    snapshot: Arc<Snapshot>,
    lease: Option<Arc<Lease>>,
}

/// What another process needs to read the same checkpoint. It contains no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderHandle {
    container: ContainerHandle,
    attempt: AttemptId,
    snapshot: Snapshot,
}

impl ReaderHandle {
    /// Returns the bytes to send to other ranks.
    pub fn encode(&self) -> Vec<u8> {
        encode_record(self)
    }

    /// Reverses [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        decode_record(bytes)
    }
}

impl Run {
    /// Opens a complete checkpoint. Fails with [`Error::NotFound`] if there is none that `selector` chooses.
    pub async fn open_checkpoint(&self, selector: CheckpointSelector) -> Result<CheckpointReader> {
        self.check_background_commits()?;
        let mut retry_count = 0;
        loop {
            let (attempt, snapshot) = self.find_checkpoint(selector).await?;
            match CheckpointReader::new(self.get_container(), attempt, snapshot).protect().await {
                Err(Error::EpochReclaimed { .. }) if retry_count < OPEN_RETRY_COUNT_MAX => retry_count += 1,
                result => return result.inspect(|_| self.shared.job.lock().lineage.record_open(attempt)),
            }
        }
    }
}

impl CheckpointReader {
    /// Joins a checkpoint that another process opened, without any request. It is safe from retention while that
    /// process keeps it open, or after [`Self::protect`].
    pub fn attach(pool: &Pool, ReaderHandle { container, attempt, snapshot }: ReaderHandle) -> Result<Self> {
        Ok(Self::new(&pool.attach_container(container)?, attempt, snapshot))
    }

    pub(crate) fn new(container: &Container, attempt: AttemptId, snapshot: Snapshot) -> Self {
        Self { container: container.clone(), attempt, snapshot: snapshot.into(), lease: None }
    }

    /// Returns a reader that keeps the checkpoint from retention by itself.
    pub async fn protect(self) -> Result<Self> {
        let lease = Lease::acquire(&self.container, &self.snapshot).await?;
        Ok(Self { lease: Some(Arc::new(lease)), ..self })
    }

    /// Ends the protection from retention now, for all clones. Dropping them does the same in the background.
    pub async fn close(&self) {
        if let Some(lease) = &self.lease {
            lease.release().await;
        }
    }

    /// Returns the handle for [`Self::attach`].
    pub fn export_handle(&self) -> ReaderHandle {
        ReaderHandle {
            container: self.container.export_handle(),
            attempt: self.attempt,
            snapshot: Snapshot::clone(&self.snapshot),
        }
    }

    /// Returns the step.
    pub fn get_step(&self) -> i64 {
        self.attempt.step
    }

    /// Returns the id, as in [`CheckpointInfo`](crate::CheckpointInfo).
    pub fn get_id(&self) -> u64 {
        self.attempt.serial
    }

    /// Returns the epoch at which everything is read.
    pub fn get_epoch(&self) -> Epoch {
        self.snapshot.epoch
    }

    /// Opens every variable, in the order of their definition.
    pub async fn list_variables(&self) -> Result<Vec<VariableReader>> {
        let mut arrays =
            self.container.list_arrays(&self.attempt.format_array_prefix(), &self.get_position()).await?.value;
        arrays.sort_by_key(Array::get_creation_epoch);
        self.build_variables(arrays).await
    }

    /// Opens a variable. Fails with [`Error::NotFound`] if the checkpoint has none of that name.
    pub async fn open_variable(&self, name: &str) -> Result<VariableReader> {
        match self.container.open_array(&(self.attempt.format_array_prefix() + name), &self.get_position()).await {
            Ok(array) => Ok(self.build_variables(vec![array]).await?.remove(0)),
            Err(Error::NotFound(_)) => Err(Error::NotFound(format!(
                "variable {name:?} in the checkpoint at step {} of run {:?}",
                self.get_step(),
                self.container.get_name()
            ))),
            Err(error) => Err(error),
        }
    }

    /// Returns the attributes of the checkpoint and all its variables, in the order in which they were set.
    pub async fn list_attributes(&self) -> Result<Vec<Attribute>> {
        load_attributes(&open_run_object(&self.container), self.attempt, &self.get_position()).await
    }

    pub(crate) fn get_position(&self) -> ReadPosition {
        ReadPosition::Epoch(self.snapshot.epoch)
    }

    async fn build_variables(&self, arrays: Vec<Array>) -> Result<Vec<VariableReader>> {
        let (prefix_length, position) = (self.attempt.format_array_prefix().len(), self.get_position());
        let names: Vec<Arc<str>> = arrays.iter().map(|array| array.get_name()[prefix_length..].into()).collect();
        let fill_attributes =
            load_fill_attributes(&open_run_object(&self.container), self.attempt, &names, &position).await?;
        let mut variables = Vec::new();
        for ((mut array, name), fill_attribute) in arrays.into_iter().zip(names).zip(fill_attributes) {
            let mut definition = VariableDefinition::from_array_definition(&name, array.get_definition())?;
            definition.fill_value = definition.resolve_fill_value(fill_attribute.as_ref());
            if definition.is_incremental {
                array = self.container.open_array(&format!("{INCREMENTAL_PREFIX}{name}"), &position).await?;
            }
            variables.push(VariableReader { checkpoint: self.clone(), name, definition: Arc::new(definition), array });
        }
        Ok(variables)
    }
}
