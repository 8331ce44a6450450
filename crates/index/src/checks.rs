//! The checks of a commit against the state of its container.

use epochstore_protocol::{Epoch, Error, Mutation, ObjectId, Result, ValueKey};

use crate::container::Container;
use crate::piece::LAST_EPOCH;
use crate::update::IndexUpdate;

impl Container {
    pub fn check_new_stripes(&self, update: &IndexUpdate) -> Result<()> {
        let inline_ids = update.iter_inline_stripes().map(|stripe| stripe.id);
        let mut ids = update.stripes.iter().map(|stripe| stripe.id).chain(inline_ids);
        match ids.find(|&id| self.find_holders(id).is_some()) {
            Some(id) => Err(Error::InvalidArgument(format!("another commit has introduced stripe {id}"))),
            None => Ok(()),
        }
    }

    /// Every mutation is checked against the state before the first one.
    pub fn check_mutations(&self, update: &IndexUpdate, fence_token: Option<u64>) -> Result<()> {
        if let Some(token) = fence_token.filter(|&token| token < self.write_fence) {
            return Err(Error::Fenced { token, fence: self.write_fence });
        }
        update.iter_mutations().try_for_each(|mutation| match mutation {
            Mutation::WriteExtents { object, validated_epoch, extents } => {
                self.check_object_exists(*object, *validated_epoch)?;
                extents.iter().try_for_each(|extent| self.chunks.find_chunk(*object, &extent.region).map(drop))
            }
            Mutation::PunchExtents { object, regions } => {
                regions.iter().try_for_each(|region| self.chunks.find_chunk(*object, region).map(drop))
            }
            Mutation::Require { key, expected_epoch } => self.check_condition(key, *expected_epoch),
            Mutation::Rollback { epoch, .. } | Mutation::LegacyRollback { epoch, .. } => self.check_readable(*epoch),
            _ => Ok(()),
        })
    }

    fn check_object_exists(&self, object: ObjectId, validated_epoch: Epoch) -> Result<()> {
        if let Some(epoch) = self.destroyed_objects.get(&object) {
            return Err(Error::NotFound(format!("the array with object id {object} was deleted at epoch {epoch}")));
        }
        if validated_epoch < self.dropped_tombstone_epoch {
            return Err(Error::StaleHandle { minimum_epoch: self.dropped_tombstone_epoch });
        }
        Ok(())
    }

    fn check_condition(&self, key: &ValueKey, expected_epoch: Option<Epoch>) -> Result<()> {
        let actual_epoch = self.values.find_visible(key, LAST_EPOCH).map(|(epoch, _)| epoch);
        if actual_epoch == expected_epoch {
            return Ok(());
        }
        let describe = |epoch: Option<Epoch>| epoch.map_or("no value".to_owned(), |epoch| format!("epoch {epoch}"));
        Err(Error::ConditionFailed(format!(
            "expected {} but found {} at dkey={:?} akey={:?} of object {}",
            describe(expected_epoch),
            describe(actual_epoch),
            key.dkey,
            key.akey,
            key.object
        )))
    }
}
