//! Atomic batches of value and array updates. Every update of an object or an array is such a batch.

use bytes::Bytes;
use epochstore_protocol::{Epoch, GroupId, Mutation, ValueKey};
use epochstore_session::{HandleValidator, Predecessor, WriteOperation};
use futures::FutureExt;

use crate::array::ArrayWrite;
use crate::directory::{DIRECTORY_DKEY_COUNT, DIRECTORY_OBJECT};
use crate::support::{fetch_current_epoch, run_requests};
use crate::values::build_put_operation;
use crate::{Array, Container, Error, Object, Result, Selection};

/// Updates of one container that commit at one epoch, entirely or not at all. Where they overlap, the later one wins.
///
/// Each method checks its arguments and sends nothing. A method that fails leaves the batch as it was.
#[must_use = "a batch has no effect until it is committed"]
pub struct Batch<'a> {
    container: &'a Container,
    conditions: Vec<(ValueKey, Option<Epoch>)>,
    updates: Vec<Update>,
}

enum Update {
    Ready(WriteOperation),
    /// Becomes an operation at the commit, so that non-contiguous data is copied within the memory bound.
    ArrayWrite(ArrayWrite),
    /// Accompanies a punch, which has no `validated_epoch` of its own, in one of its groups.
    HandleCheck(Array, GroupId),
}

impl Container {
    /// Returns an empty batch.
    pub fn begin_batch(&self) -> Batch<'_> {
        Batch { container: self, conditions: Vec::new(), updates: Vec::new() }
    }
}

impl Batch<'_> {
    /// Makes the commit fail with [`Error::ConditionFailed`] unless, before the batch, the key's value was written at
    /// `expected_epoch`, or, for `None`, there is none. All conditions of a batch must be on one dkey of one object.
    pub fn require_value(
        &mut self,
        object: &Object,
        dkey: &[u8],
        akey: &[u8],
        expected_epoch: Option<Epoch>,
    ) -> Result<&mut Self> {
        let key = self.build_key(object, dkey, akey)?;
        if let Some((first, _)) = self.conditions.first()
            && (first.object, &first.dkey) != (key.object, &key.dkey)
        {
            return Err(Error::InvalidArgument(format!(
                "all conditions of a batch must be on one dkey, got dkey={:?} of object {} and dkey={:?} of object {}",
                first.dkey, first.object, key.dkey, key.object
            )));
        }
        self.conditions.push((key, expected_epoch));
        Ok(self)
    }

    /// Like [`Self::require_value`], but for any dkey. The first condition's group coordinates the commit. A condition
    /// in another group delays the updates of its key until the commit is decided.
    pub fn require_value_of_any_dkey(
        &mut self,
        object: &Object,
        dkey: &[u8],
        akey: &[u8],
        expected_epoch: Option<Epoch>,
    ) -> Result<&mut Self> {
        self.conditions.push((self.build_key(object, dkey, akey)?, expected_epoch));
        Ok(self)
    }

    /// Makes the group of `dkey` coordinate the commit, if the batch already has a condition on that dkey.
    pub fn set_coordinating_dkey(&mut self, dkey: &[u8]) -> &mut Self {
        self.conditions.sort_by_key(|(key, _)| key.dkey != dkey);
        self
    }

    /// Frees the data of an [`OwnedArray`](crate::OwnedArray), and makes later writes to it fail with
    /// [`Error::NotFound`]. The batch must also remove the owner.
    pub fn destroy_array(&mut self, array: &Array) -> Result<&mut Self> {
        self.check_container(array.get_container())?;
        Ok(self.add_operations(self.container.build_destruction(array.get_record())))
    }

    /// Sets a single value.
    pub fn put_value(
        &mut self,
        object: &Object,
        dkey: &[u8],
        akey: &[u8],
        value: impl Into<Bytes>,
    ) -> Result<&mut Self> {
        let key = self.build_key(object, dkey, akey)?;
        Ok(self.add_operations([build_put_operation(key, value.into())]))
    }

    /// Removes a single value.
    pub fn punch_akey(&mut self, object: &Object, dkey: &[u8], akey: &[u8]) -> Result<&mut Self> {
        let mutation = Mutation::PunchValue(self.build_key(object, dkey, akey)?);
        let group = self.container.locate_dkey(object.id, dkey);
        Ok(self.add_operations([WriteOperation::Metadata { group, mutation }]))
    }

    /// Removes every value of a dkey.
    pub fn punch_dkey(&mut self, object: &Object, dkey: &[u8]) -> Result<&mut Self> {
        let mutation = Mutation::PunchDkey { object: object.id, dkey: self.build_key(object, dkey, &[])?.dkey };
        let group = self.container.locate_dkey(object.id, dkey);
        Ok(self.add_operations([WriteOperation::Metadata { group, mutation }]))
    }

    /// Removes every value of an object.
    pub fn punch_object(&mut self, object: &Object) -> Result<&mut Self> {
        self.check_container(&object.container)?;
        Ok(self.add_operations(self.container.broadcast_mutation(Mutation::PunchObject(object.id))))
    }

    /// Removes those values of an object that are in the group of `dkey`.
    pub fn punch_object_in_group(&mut self, object: &Object, dkey: &[u8]) -> &mut Self {
        let group = self.container.locate_dkey(object.id, dkey);
        self.add_operations([WriteOperation::Metadata { group, mutation: Mutation::PunchObject(object.id) }])
    }

    /// Like [`Container::raise_write_fence`], but only for writes that involve the group of `dkey`.
    pub fn raise_dkey_fence(&mut self, object: &Object, dkey: &[u8], token: u64) -> &mut Self {
        self.raise_group_fence(self.container.locate_dkey(object.id, dkey), token)
    }

    /// Like [`Container::raise_write_fence`], but only for the groups in which arrays are created and deleted.
    pub fn raise_directory_fence(&mut self, token: u64) -> &mut Self {
        for dkey in 0..DIRECTORY_DKEY_COUNT {
            self.raise_group_fence(self.container.locate_dkey(DIRECTORY_OBJECT, &[dkey]), token);
        }
        self
    }

    fn raise_group_fence(&mut self, group: GroupId, token: u64) -> &mut Self {
        self.add_operations([WriteOperation::Metadata { group, mutation: Mutation::RaiseWriteFence(token) }])
    }

    /// Writes boxes of an array. `data` is the concatenation of their dense row-major bytes.
    pub fn write_array(
        &mut self,
        array: &Array,
        selections: &[Selection],
        data: impl Into<Bytes>,
    ) -> Result<&mut Self> {
        self.check_container(array.get_container())?;
        let write = ArrayWrite::new(array, selections, data.into())?;
        self.updates.extend(write.map(Update::ArrayWrite));
        Ok(self)
    }

    /// Makes boxes of an array unwritten.
    pub fn punch_array(&mut self, array: &Array, selections: &[Selection]) -> Result<&mut Self> {
        self.check_container(array.get_container())?;
        let operations = array.build_punch_operations(selections)?;
        if let Some(&WriteOperation::Metadata { group, .. }) = operations.first() {
            self.updates.push(Update::HandleCheck(array.clone(), group));
        }
        Ok(self.add_operations(operations))
    }

    /// Commits the batch and returns its epoch. An empty batch returns the highest epoch that this client has seen.
    pub async fn commit(self) -> Result<Epoch> {
        self.commit_after(None).await
    }

    /// Like [`Self::commit`]. Contiguous data is sent at once, but takes effect only after `predecessor` has succeeded.
    pub async fn commit_after(self, predecessor: Option<Predecessor>) -> Result<Epoch> {
        for update in &self.updates {
            let array = match update {
                Update::ArrayWrite(write) => write.get_array(),
                Update::HandleCheck(array, _) => array,
                Update::Ready(_) => continue,
            };
            self.container.verify_not_run_array(array.get_name()).await?;
        }
        let pool = self.container.get_pool();
        let gather_bytes: u64 = self.iter_array_writes().map(ArrayWrite::get_gather_bytes).sum();
        // The predecessor may need the same budget.
        if let Some(predecessor) = predecessor.clone().filter(|_| gather_bytes > 0) {
            predecessor.await?;
        }
        let _reservation = match gather_bytes {
            0 => None,
            _ => Some(pool.shared.gather_budget.reserve_bytes(gather_bytes as usize).await),
        };
        let (mut timer, mut validator) = (pool.start_retry_timer(), None);
        loop {
            match self.container.commit_after(self.build_operations(), predecessor.clone(), validator.take()).await {
                Err(Error::Internal(epochstore_protocol::Error::StaleHandle { minimum_epoch })) => {
                    validate_arrays(&self.list_arrays(), minimum_epoch).await?;
                    validator = Some(self.build_validator());
                }
                Err(error @ Error::NotFound(_)) => {
                    // A group knows only object ids, so this finds the name of the deleted array.
                    return validate_arrays(&self.list_arrays(), Epoch::ZERO).await.and(Err(error));
                }
                result => return result,
            }
            if !timer.wait_for_retry().await {
                return Err(Error::Unavailable(format!(
                    "arrays of container {:?} are deleted faster than this write can validate its handles",
                    self.container.get_name()
                )));
            }
        }
    }

    fn build_operations(&self) -> Vec<WriteOperation> {
        // Conditions come first, so that their group coordinates and no intent has to guard their keys.
        let conditions = self.conditions.iter().map(|(key, expected_epoch)| WriteOperation::Metadata {
            group: self.container.locate_dkey(key.object, &key.dkey),
            mutation: Mutation::Require { key: key.clone(), expected_epoch: *expected_epoch },
        });
        let updates = self.updates.iter().filter_map(|update| match update {
            Update::Ready(operation) => Some(operation.clone()),
            Update::ArrayWrite(write) => Some(write.build_operation()),
            Update::HandleCheck(array, group) => {
                (!self.requires_owner(array)).then(|| array.build_handle_check(*group))
            }
        });
        conditions.chain(updates).collect()
    }

    fn requires_owner(&self, array: &Array) -> bool {
        self.conditions.iter().any(|(key, expected_epoch)| expected_epoch.is_some() && array.is_owned_by(key))
    }

    /// Returns each array that the batch writes or punches, once. It omits those whose owner must be absent, because
    /// the batch creates them.
    fn list_arrays(&self) -> Vec<Array> {
        let mut arrays = Vec::from_iter(self.updates.iter().filter_map(|update| match update {
            Update::ArrayWrite(write) => Some(write.get_array().clone()),
            Update::HandleCheck(array, _) => Some(array.clone()),
            Update::Ready(_) => None,
        }));
        arrays.sort_by_key(Array::get_object);
        arrays.dedup_by_key(|array| array.get_object());
        arrays.retain(|array| !self.conditions.iter().any(|(key, epoch)| epoch.is_none() && array.is_owned_by(key)));
        arrays
    }

    /// Returns a validation at the pool time, which no earlier deletion of another array can make stale.
    fn build_validator(&self) -> HandleValidator {
        let (arrays, session) = (self.list_arrays(), self.container.get_session().clone());
        Box::new(move || {
            let (arrays, session) = (arrays.clone(), session.clone());
            async move {
                let epoch = fetch_current_epoch(&session).await?;
                Ok(validate_arrays(&arrays, epoch).await.map(|()| epoch)?)
            }
            .boxed()
        })
    }

    fn iter_array_writes(&self) -> impl Iterator<Item = &ArrayWrite> {
        self.updates.iter().filter_map(|update| match update {
            Update::ArrayWrite(write) => Some(write),
            Update::Ready(_) | Update::HandleCheck(..) => None,
        })
    }

    fn add_operations(&mut self, operations: impl IntoIterator<Item = WriteOperation>) -> &mut Self {
        self.updates.extend(operations.into_iter().map(Update::Ready));
        self
    }

    fn build_key(&self, object: &Object, dkey: &[u8], akey: &[u8]) -> Result<ValueKey> {
        self.check_container(&object.container)?;
        object.build_key(dkey, akey)
    }

    fn check_container(&self, other: &Container) -> Result<()> {
        let identify = |container: &Container| (container.get_pool().get_id(), container.get_id());
        if identify(self.container) == identify(other) {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!(
            "a batch of container {:?} cannot update another container, {:?}",
            self.container.get_name(),
            other.get_name()
        )))
    }
}

async fn validate_arrays(arrays: &[Array], minimum_epoch: Epoch) -> Result<()> {
    let validations = arrays.iter().map(|array| array.validate_latest(minimum_epoch)).collect();
    run_requests(validations).await.map(drop)
}
