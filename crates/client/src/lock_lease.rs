//! The record of the one mount that may grant locks. See `journal/bugs/mount/local-locks-on-two-mounts.md`.

use epochstore_protocol::{Epoch, Mutation, decode, encode};
use epochstore_session::WriteOperation;
use serde::{Deserialize, Serialize};

use crate::history::ROLLBACK_OBJECT;
use crate::values::build_put_operation;
use crate::{Container, Object, ReadPosition, Result, Versioned};

const LEASE_DKEY: &[u8] = b"locks";
const LEASE_AKEY: &[u8] = b"lease";

/// Its holder puts it again periodically. Backups and diffs omit it, and a rollback keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockLease {
    /// Identifies the holder. That of each successor is higher.
    pub acquisition_time: Epoch,
    /// Whether the holder has exited.
    pub is_released: bool,
}

impl Container {
    /// Returns the lease with the epoch of its last put.
    pub async fn read_lock_lease(&self) -> Result<Option<Versioned<LockLease>>> {
        let stored = self.open_lease_object().get(LEASE_DKEY, LEASE_AKEY, &ReadPosition::Latest).await?.value;
        stored.map(|Versioned { epoch, value }| Ok(Versioned { epoch, value: decode(&value)? })).transpose()
    }

    /// Stores `lease` if the last put was at `expected_epoch`.
    pub async fn put_lock_lease(&self, expected_epoch: Option<Epoch>, lease: LockLease) -> Result<()> {
        self.open_lease_object().put_if(LEASE_DKEY, LEASE_AKEY, expected_epoch, encode(&lease)).await.map(drop)
    }

    /// Returns the condition and the put with which a rollback to `epoch` leaves a held lease held.
    pub(crate) async fn build_lock_lease_operations(
        &self,
        epoch: Epoch,
    ) -> Result<(Option<WriteOperation>, Option<WriteOperation>)> {
        let stored = self.read_lock_lease().await?;
        let (key, group) = (
            self.open_lease_object().build_key(LEASE_DKEY, LEASE_AKEY)?,
            self.locate_dkey(ROLLBACK_OBJECT, LEASE_DKEY),
        );
        // Renewals would starve a condition on a held lease. It needs none, because an outdated one is held too.
        let condition = stored.as_ref().is_none_or(|stored| stored.value.is_released).then(|| {
            let expected_epoch = stored.as_ref().map(|stored| stored.epoch);
            WriteOperation::Metadata { group, mutation: Mutation::Require { key: key.clone(), expected_epoch } }
        });
        let changed = stored.filter(|stored| stored.epoch > epoch);
        Ok((condition, changed.map(|stored| build_put_operation(key, encode(&stored.value).into()))))
    }

    fn open_lease_object(&self) -> Object {
        Object { container: self.clone(), id: ROLLBACK_OBJECT }
    }
}
