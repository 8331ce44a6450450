//! The part of a target that sweeps and the pressure monitor use. The simulator implements it in memory.

use epochstore_protocol::{ContainerId, CopyId, Generation, RetentionPressure, StorageStatus, StripeScope};
use epochstore_storage::Target;

/// The stored fragments of one target.
pub trait FragmentStore: Send + Sync {
    /// Returns false while the fragments may be another server's, so that a sweep must keep them.
    fn has_owner(&self) -> bool {
        true
    }

    /// Returns the scopes that have fragments.
    fn list_scopes(&self) -> Vec<StripeScope>;

    /// Returns the durable copies of `scope` from `first_generation` on.
    fn iter_copies(
        &self,
        scope: StripeScope,
        first_generation: Generation,
    ) -> Box<dyn Iterator<Item = CopyId> + Send + '_>;

    /// Deletes each of `copies` unless its stored generation is higher.
    fn delete_copies(&self, scope: StripeScope, copies: &[CopyId]);

    /// Deletes all fragments of `container`.
    fn delete_container(&self, container: ContainerId);

    /// Returns the usage.
    fn get_status(&self) -> StorageStatus;

    /// Returns how urgently old versions should be dropped.
    fn get_retention_pressure(&self) -> RetentionPressure;
}

impl FragmentStore for Target {
    fn has_owner(&self) -> bool {
        self.get_owner().is_some()
    }

    fn list_scopes(&self) -> Vec<StripeScope> {
        Target::list_scopes(self)
    }

    fn iter_copies(
        &self,
        scope: StripeScope,
        first_generation: Generation,
    ) -> Box<dyn Iterator<Item = CopyId> + Send + '_> {
        Box::new(Target::iter_copies(self, scope, first_generation))
    }

    fn delete_copies(&self, scope: StripeScope, copies: &[CopyId]) {
        Target::delete_copies(self, scope, copies);
    }

    fn delete_container(&self, container: ContainerId) {
        Target::delete_container(self, container);
    }

    fn get_status(&self) -> StorageStatus {
        Target::get_status(self)
    }

    fn get_retention_pressure(&self) -> RetentionPressure {
        Target::get_retention_pressure(self)
    }
}
