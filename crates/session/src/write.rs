//! Atomic, exactly-once writes.
//!
//! A write is cut into stripes (`plan`), whose fragments are stored (`store`, `fragment_calls`, `receipts`) before one commit makes them
//! visible (`commit`). Small writes that are queued for the same groups go through these steps together (`pack`).

mod commit;
mod deadlines;
mod domain_spread;
mod fragment_calls;
mod grants;
mod pack;
mod plan;
mod receipts;
mod slow_holders;
mod store;
mod unknown_commits;
mod window;

use bytes::Bytes;
use epochstore_protocol::{
    ChunkRegion, ContainerId, Epoch, Error, GroupId, MapVersion, Mutation, NewStripe, ObjectId, Redundancy, Result,
    StripeScope, ValueKey,
};
use epochstore_stripe::get_payload_bytes_max;
use futures::future::{BoxFuture, Shared};

use self::commit::CommitBatch;
pub use self::commit::{AttemptHistory, NextStep};
pub(crate) use self::grants::ServerWindows;
pub(crate) use self::pack::OpenPacks;
pub use self::receipts::ReceiptTable;
pub(crate) use self::slow_holders::SlowHolders;
use self::store::{Admission, PendingStripe, StoreError};
pub(crate) use self::unknown_commits::UnknownCommits;
pub(crate) use self::window::StoreRate;
use crate::Session;

/// The dense, row-major bytes of a box.
pub type ExtentData = Bytes;

/// The result of the writes that must commit before another.
pub type Predecessor = Shared<BoxFuture<'static, Result<()>>>;

/// Checks that all arrays of a write still exist, and returns their new `validated_epoch`.
pub type HandleValidator = Box<dyn Fn() -> BoxFuture<'static, Result<Epoch>> + Send + Sync>;

/// An atomic update of one container.
#[derive(Clone, Debug)]
pub struct Write {
    /// The container.
    pub container: ContainerId,
    /// The container's redundancy.
    pub redundancy: Redundancy,
    /// Compared with the container's write fence, if present.
    pub fence_token: Option<u64>,
    /// Whether the write may be applied twice. It is then repeated if the leader has dropped the result of an attempt that
    /// got no reply, instead of failing with [`Error::OutcomeUnknown`].
    pub is_idempotent: bool,
    /// A later operation hides an earlier one. The first one's group coordinates the commit.
    pub operations: Vec<WriteOperation>,
}

/// One step of a [`Write`].
#[derive(Clone, Debug)]
pub enum WriteOperation {
    /// Writes boxes of an array. They may have any size; the session splits them to fit stripes.
    Extents {
        /// The array's object.
        object: ObjectId,
        /// See `Mutation::WriteExtents`.
        validated_epoch: Epoch,
        /// Each box with its bytes.
        extents: Vec<(ChunkRegion, ExtentData)>,
    },
    /// Sets a single value, which is stored in the index or in stripes according to its length.
    Value {
        /// The key.
        key: ValueKey,
        /// The value is their concatenation.
        parts: Vec<Bytes>,
        /// See `Value::checksum`.
        checksum: u32,
    },
    /// A mutation that references no stripe.
    Metadata {
        /// The group that applies it.
        group: GroupId,
        /// The mutation.
        mutation: Mutation,
    },
}

impl WriteOperation {
    /// Returns the length of the extents' or the value's bytes.
    pub fn get_data_bytes(&self) -> usize {
        match self {
            Self::Extents { extents, .. } => extents.iter().map(|(_, data)| data.len()).sum(),
            Self::Value { parts, .. } => parts.iter().map(Bytes::len).sum(),
            Self::Metadata { .. } => 0,
        }
    }
}

impl Session {
    /// Applies `write` exactly once, and returns its epoch. A write without any mutation returns the seen epoch.
    ///
    /// After `OutcomeUnknown`, or if the future is dropped, the write is applied once or not at all. After any other
    /// error it is not applied. `StaleHandle` is the only internal error that the caller has to handle.
    pub async fn write(&self, write: Write) -> Result<Epoch> {
        self.write_after(write, None).await
    }

    /// Like [`Self::write`]. The fragments are stored at once, but the commit is sent only after `predecessor` has
    /// succeeded. An error of `predecessor` is returned, and `write` is then not applied.
    pub async fn write_after(&self, write: Write, predecessor: Option<Predecessor>) -> Result<Epoch> {
        self.write_with_validator(write, predecessor, None).await
    }

    /// Like [`Self::write_after`]. `validator` runs between the stores and the commit, so that the array handles do not
    /// become stale during a long transfer.
    pub async fn write_with_validator(
        &self,
        write: Write,
        predecessor: Option<Predecessor>,
        validator: Option<HandleValidator>,
    ) -> Result<Epoch> {
        validate_write(&write)?;
        let _activity = self.begin_activity();
        if self.shared.maps.get_version() == MapVersion(0) {
            self.refresh_map().await?;
        }
        let Write { container, redundancy, fence_token, is_idempotent, operations } = write;
        let batch = CommitBatch { container, redundancy, fence_token, is_idempotent, writes: vec![operations] };
        match self.measure_packable(&batch).filter(|_| predecessor.is_none() && validator.is_none()) {
            Some(packable) => self.write_packed(packable, batch).await,
            None => self.commit_batch(&batch, None, predecessor, validator).await,
        }
    }

    /// Stores the concatenation of `payload` as one stripe, for a caller that references it in a log entry itself.
    ///
    /// The result is `Unavailable` if the group's current members are too few for a payload of this length.
    pub async fn store_stripe(
        &self,
        scope: StripeScope,
        redundancy: Redundancy,
        payload: Vec<Bytes>,
    ) -> Result<NewStripe> {
        let payload_bytes: usize = payload.iter().map(Bytes::len).sum();
        let payload_bytes_max = get_payload_bytes_max(redundancy.data_count);
        if !(1..=payload_bytes_max as usize).contains(&payload_bytes) {
            return Err(Error::InvalidArgument(format!(
                "a {redundancy} stripe holds 1 to {payload_bytes_max} bytes, got {payload_bytes}"
            )));
        }
        let _activity = self.begin_activity();
        let mut stripe = PendingStripe::new(scope, redundancy);
        for bytes in payload {
            stripe.append_bytes(bytes);
        }
        match self.store_stripes(std::slice::from_mut(&mut stripe), Admission::Queued(None)).await {
            Ok(()) => Ok(stripe.get_stored()),
            Err(StoreError::Failed(error)) => Err(error),
            Err(StoreError::PayloadTooLarge) => Err(Error::Unavailable(format!(
                "group {} has too few members for a stripe of {payload_bytes} bytes",
                scope.group
            ))),
        }
    }
}

fn validate_write(write: &Write) -> Result<()> {
    for operation in &write.operations {
        let WriteOperation::Extents { extents, .. } = operation else { continue };
        for (region, data) in extents {
            region.bounds.validate()?;
            let box_bytes = region.bounds.get_byte_count();
            if box_bytes != data.len() as u64 {
                let data_bytes = data.len();
                return Err(Error::InvalidArgument(format!("{region:?} needs {box_bytes} bytes, got {data_bytes}")));
            }
        }
    }
    Ok(())
}
