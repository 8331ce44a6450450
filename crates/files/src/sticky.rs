//! Enforces the sticky bit inside the transaction that removes a name, where no other host can replace its node.

use std::sync::Arc;

use epochstore_client::Error;

use crate::directory::convert_removal_to_conflict;
use crate::error::quote_name;
use crate::transaction::Transaction;
use crate::{FileSystem, Node, Result};

const STICKY_BIT: u16 = 0o1000;

/// Returns whether the caller has the rights of the owner with this [`Metadata::user_id`](crate::Metadata::user_id).
pub(crate) type OwnerCheck = Arc<dyn Fn(Option<u32>) -> bool + Send + Sync>;

impl FileSystem {
    /// Returns a clone that removes, replaces or renames an entry of a sticky directory only if `is_owner` accepts the
    /// `user_id` of that entry's node, or of the directory.
    pub fn enforce_sticky_bit(&self, is_owner: impl Fn(Option<u32>) -> bool + Send + Sync + 'static) -> Self {
        Self { owner_check: Some(Arc::new(is_owner)), ..self.clone() }
    }
}

impl Transaction<'_> {
    pub(crate) async fn check_sticky_bit(&mut self, directory: Node, name: &[u8], node: Node) -> Result<()> {
        let Some(is_owner) = &self.file_system.owner_check else { return Ok(()) };
        let parent = self.file_system.read_record(directory).await?.value;
        if parent.mode & STICKY_BIT == 0
            || is_owner(parent.user_id)
            || is_owner(self.read_record(node).await.map_err(convert_removal_to_conflict)?.user_id)
        {
            return Ok(());
        }
        Err(Error::PermissionDenied(format!("{} is in a sticky directory, and has another owner", quote_name(name)))
            .into())
    }
}
