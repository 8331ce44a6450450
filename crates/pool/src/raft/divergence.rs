//! Keeps a restarted voter out of Raft if its catalog belongs to another history than those of most voters.
//!
//! Raft compares only terms and indexes, so it would elect a log that a restoration or an accepted loss has discarded.
//! Catalogs have only committed changes, so of any two in one history, one continues the other.

use std::collections::BTreeMap;

use epochstore_protocol::{Error, Result};
use futures::future::join_all;

use super::recovery::Answers;
use super::survey::SURVEY_TIMEOUT;
use super::{Membership, VoterId, is_quorum};
use crate::message::{PeerRequest, call_peer};
use crate::node::Node;
use crate::view::{BranchedVersions, Update};

/// Whether each compared voter has the history of this one.
pub(super) struct HistoryComparisons(BTreeMap<VoterId, bool>);

impl HistoryComparisons {
    pub fn new(own_id: VoterId) -> Self {
        Self([(own_id, true)].into())
    }

    /// Removes the voters that are not known to have this one's history, so that neither their logs nor their memberships
    /// count. Fails if a majority has another history.
    pub async fn remove_diverged_answers(
        &mut self,
        node: &Node,
        membership: &Membership,
        answers: &mut Answers,
    ) -> Result<()> {
        let peers = answers.iter().filter(|(id, _)| !self.0.contains_key(id));
        let peers = peers.filter_map(|(id, status)| {
            Some((*id, membership.get_node(id)?.address.clone(), status.as_ref()?.known_versions))
        });
        let calls = Vec::from_iter(peers)
            .into_iter()
            .map(|(id, address, known)| async move { Some((id, has_same_history(node, &address, known).await.ok()?)) });
        self.0.extend(join_all(calls).await.into_iter().flatten());
        if is_quorum(membership, |id| self.0.get(&id) == Some(&false)) {
            return Err(Error::Corrupt(format!(
                "this server has catalog_version={}, which the pool service of most voters has not issued; they continue \
                 from a backup or an accepted loss: restore their disks, or erase this server's directories",
                node.view.get_versions().catalog
            )));
        }
        // The operator may still restore a diverged voter.
        self.0.retain(|_, is_same| *is_same);
        answers.retain(|id, status| status.is_none() || self.0.contains_key(id));
        Ok(())
    }
}

async fn has_same_history(node: &Node, address: &str, other: BranchedVersions) -> Result<bool> {
    let publication = node.view.get_state().publication.clone();
    let own = publication.get_branched_versions();
    if own.catalog_branch == other.catalog_branch {
        return Ok(true);
    }
    if other.versions.catalog <= own.versions.catalog {
        return Ok(publication.get_history().contains_catalog(other.versions.catalog, other.catalog_branch));
    }
    let request = PeerRequest::GetUpdate(own.versions);
    let update: Update = call_peer(&node.connector, address, &request, SURVEY_TIMEOUT).await?;
    let history = update.get_history().ok_or_else(|| Error::Unavailable(format!("server {address} has restarted")))?;
    Ok(history.contains_catalog(own.versions.catalog, own.catalog_branch))
}
