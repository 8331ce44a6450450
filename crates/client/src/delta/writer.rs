//! Applies deltas to a container that nothing else uses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochstore_protocol::{GroupId, Mutation, ObjectId, ValueKey};
use epochstore_session::WriteOperation;
use futures::future::try_join_all;
use tokio::sync::Semaphore;

use crate::directory::{ArrayRecord, DIRECTORY_OBJECT};
use crate::values::{build_put_operation, validate_key};
use crate::{Container, Error, OwnedArray, Result};

/// Upper bound of the concurrent commits. A batch of small entries needs one in most groups.
const COMMIT_COUNT_MAX: usize = 512;
/// Precedes the writer's fence token in the name of the snapshot that exists while [`DeltaWriter::finish_state`] runs.
const SNAPSHOT_PREFIX: &str = "unfinished-restore";
const SNAPSHOT_LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// Applies the batches of deltas. One delta must be complete before the next begins.
#[derive(Clone)]
pub struct DeltaWriter {
    pub(super) container: Container,
    commit_permits: Arc<Semaphore>,
}

/// An array's id can confine it to as many groups as its pool had servers. Its copy uses all groups.
pub(super) fn convert_array_object(object: ObjectId) -> ObjectId {
    OwnedArray::derive_object(object.0)
}

impl DeltaWriter {
    /// Its writes carry the fence token of `container`.
    pub fn new(container: Container) -> Self {
        Self { container: container.with_idempotent_writes(), commit_permits: Semaphore::new(COMMIT_COUNT_MAX).into() }
    }

    /// Sets values, and removes those that are `None`.
    pub async fn write_values(&self, values: Vec<(ValueKey, Option<Bytes>)>) -> Result<()> {
        let mut operations = BTreeMap::<_, Vec<_>>::new();
        for (key, value) in values {
            validate_key(&key.dkey).and(validate_key(&key.akey))?;
            let group = self.container.locate_dkey(key.object, &key.dkey);
            operations.entry(group).or_default().push(match value {
                None => WriteOperation::Metadata { group, mutation: Mutation::PunchValue(key) },
                Some(value) if key.object == DIRECTORY_OBJECT => {
                    let name = String::from_utf8_lossy(&key.akey);
                    let record = ArrayRecord::decode(&name, &value)?;
                    ArrayRecord { object: convert_array_object(record.object), ..record }.build_put_operation(&name)
                }
                Some(value) => build_put_operation(key, value),
            });
        }
        self.commit_in_groups(operations).await
    }

    /// Follows the last delta, whose `staged_objects` it frees. It can be repeated.
    pub async fn finish_state(&self, staged_objects: &[ObjectId]) -> Result<()> {
        let container = &self.container;
        let commit_in_all_groups =
            |mutation| container.commit_operations(container.broadcast_mutation(mutation).collect());
        for &object in staged_objects {
            commit_in_all_groups(Mutation::PunchObject(convert_array_object(object))).await?;
        }
        self.delete_own_and_earlier_snapshots().await?;
        let name = format!("{SNAPSHOT_PREFIX}-{}", container.get_fence_token().unwrap_or(0));
        // A directory has the time of its value with the highest epoch. Among equal epochs, the stored times decide.
        let epoch = container.create_expiring_snapshot(&name, SNAPSHOT_LIFETIME).await?.epoch;
        let object = Some(container.open_file_tree_object().get_id());
        let result = commit_in_all_groups(Mutation::Rollback { object, epoch }).await;
        if let Ok(_) | Err(Error::Fenced { .. }) = result {
            self.delete_own_and_earlier_snapshots().await?;
        }
        result.map(drop)
    }

    /// A writer that has been fenced must leave the snapshot of its successor. That of release 0.6 has no token.
    async fn delete_own_and_earlier_snapshots(&self) -> Result<()> {
        let own_token = self.container.get_fence_token().unwrap_or(0);
        for snapshot in self.container.list_snapshots().await? {
            let Some(suffix) = snapshot.name.strip_prefix(SNAPSHOT_PREFIX) else { continue };
            let token =
                if suffix.is_empty() { Some(0) } else { suffix.strip_prefix('-').and_then(|text| text.parse().ok()) };
            if token.is_some_and(|token: u64| token <= own_token) {
                match self.container.delete_snapshot(&snapshot.name).await {
                    Ok(()) | Err(Error::NotFound(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }

    pub(super) async fn commit_in_groups(&self, operations: BTreeMap<GroupId, Vec<WriteOperation>>) -> Result<()> {
        let commit = async |operations| {
            let _permit = self.commit_permits.acquire().await;
            Box::pin(self.container.commit_operations(operations)).await
        };
        try_join_all(operations.into_values().map(commit)).await.map(drop)
    }
}
