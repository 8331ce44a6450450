//! Files that have lost their name while they are open.
//!
//! Such a file is an entry of [`Node::UNLINKED`], which its user puts again periodically. If that process dies, any other
//! destroys the file, conditional on the entry's epoch. A wrong guess makes the handles fail, and returns no wrong bytes.

use std::time::Duration;

use epochstore_client::{Epoch, KeyRange};

use crate::format::{Key, decode_value};
use crate::{FileError, FileSystem, Node, Result};

impl FileSystem {
    /// Records that an unlinked file is still open.
    pub async fn renew_unlinked(&self, node: Node) -> Result<()> {
        let key = [build_unlinked_key(node)];
        self.retry_conflicts(|| async {
            let mut transaction = self.begin_transaction()?;
            if transaction.read_values(&key).await?[0].is_none() {
                return Err(FileError::Removed(node.describe()));
            }
            transaction.put_value(&key[0], &node)?;
            transaction.commit().await.map(drop)
        })
        .await
    }

    /// Frees an unlinked file. It has no effect if the file is already destroyed, or if a rollback has restored its name.
    pub async fn destroy_unlinked(&self, node: Node) -> Result<()> {
        self.destroy_unlinked_if(node, |_| true).await
    }

    /// Frees the unlinked files that have had no renewal for `lifetime` of pool time, and get none within a further
    /// `confirmation_delay`. Also frees the trees that were deleted `lifetime` ago.
    pub async fn destroy_abandoned_files(&self, lifetime: Duration, confirmation_delay: Duration) -> Result<()> {
        let session = self.get_container().get_pool().get_session();
        session.refresh_stale_clock().await?;
        let expiry_time = session.get_clock().to_unix_time().saturating_sub(lifetime);
        let is_abandoned = |renewal_epoch: Epoch| renewal_epoch.to_unix_time() < expiry_time;
        let mut nodes = Vec::new();
        for shard in Node::UNLINKED.iter_shards() {
            let page = self.tree.list_akeys(&shard.build_dkey(), &KeyRange::default(), &self.get_position()).await?;
            let keys = Vec::from_iter(page.keys.iter().map(|akey| shard.build_key(akey)));
            for entry in self.read_values(&keys).await?.value.into_iter().flatten() {
                if is_abandoned(entry.epoch) {
                    nodes.push(decode_value(&entry.value)?);
                }
            }
        }
        if !nodes.is_empty() {
            // An outage of the pool may have prevented the renewals.
            tokio::time::sleep(confirmation_delay).await;
        }
        for node in nodes {
            self.destroy_unlinked_if(node, is_abandoned).await?;
        }
        self.free_detached_trees(None, lifetime).await
    }

    /// Frees an unlinked file if `condition` holds for the epoch of its last renewal.
    async fn destroy_unlinked_if(&self, node: Node, condition: impl Fn(Epoch) -> bool) -> Result<()> {
        let key = [build_unlinked_key(node)];
        self.retry_conflicts(|| async {
            let mut transaction = self.begin_transaction()?;
            if !transaction.read_values(&key).await?[0].as_ref().is_some_and(|entry| condition(entry.epoch)) {
                return Ok(());
            }
            transaction.destroy_node(node, b"").await?;
            transaction.remove_values(&key)?;
            transaction.commit().await.map(drop)
        })
        .await
    }
}

pub(crate) fn build_unlinked_key(node: Node) -> Key {
    Node::UNLINKED.get_shard(node.id as u64).build_key(&node.id.to_le_bytes())
}
