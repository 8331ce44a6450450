//! The servers whose majority can renew an access lease without the pool service. See `journal/access-lease.md`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{PoolMap, ServerId, ServerState};

/// The servers of one map that are not excluded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PollSet(pub BTreeSet<ServerId>);

impl PollSet {
    /// Returns the set that a server with `map` polls.
    pub fn from_map(map: &PoolMap) -> Self {
        Self(map.iter_servers().filter(|(_, entry)| entry.state != ServerState::Excluded).map(|(id, _)| id).collect())
    }

    /// Returns whether over half of the members satisfy `is_counted`.
    pub fn has_majority(&self, is_counted: impl Fn(ServerId) -> bool) -> bool {
        2 * self.0.iter().filter(|&&server| is_counted(server)).count() > self.0.len()
    }
}
