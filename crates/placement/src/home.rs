//! The placement of a pool without failures.

use std::sync::Arc;

use epochstore_protocol::{FragmentId, GroupId, PoolMap, ServerId, ServerState};

use crate::Placement;

/// Gives each fragment's *home*: the server on which it is placed while none is down or slow. A rebuild does not change it.
pub struct HomePlacement(Placement);

impl HomePlacement {
    /// Treats all servers of `map` as up, unless they are draining or excluded.
    pub fn new(map: &PoolMap) -> Self {
        let mut map = map.clone();
        for entry in &mut map.servers {
            if !matches!(entry.state, ServerState::Draining | ServerState::Excluded) {
                entry.state = ServerState::Up;
            }
        }
        Self(Placement::new(Arc::new(map)))
    }

    /// Returns whether `server` can be the home of a fragment.
    pub fn includes_server(&self, server: ServerId) -> bool {
        self.0.get_map().get_server(server).is_some_and(|entry| entry.state.is_up())
    }

    /// Returns whether `server` is the home of `fragment` in `group`.
    pub fn is_home(&self, group: GroupId, fragment: FragmentId, server: ServerId) -> bool {
        let index = usize::from(fragment.index);
        let layout = self.0.find_layout(group).filter(|layout| layout.members.contains(&server));
        layout.is_some_and(|layout| layout.choose_holders(fragment.stripe, index + 1).nth(index) == Some(server))
    }
}
