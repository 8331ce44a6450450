//! Continues the state after `pool recover`, from what the surviving log and the other servers have.

use std::collections::BTreeMap;
use std::sync::Arc;

use epochstore_protocol::{ContainerId, GroupConfiguration, GroupId, PoolMap};
use serde::{Deserialize, Serialize};

use super::{CatalogDelta, PoolState, StoredCatalog};

/// Replaces the state that lost log entries had created, after the operator has accepted their loss.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Reconstruction {
    /// The newest map of any server.
    pub map: Arc<PoolMap>,
    /// The configuration of each group's longest index log.
    pub configurations: BTreeMap<GroupId, GroupConfiguration>,
    /// The highest id in any index.
    pub last_container: ContainerId,
}

impl PoolState {
    /// Continues after a loss of log entries, from the catalog that a server has `cached` if that is newer.
    pub(crate) fn recover_catalog(&mut self, cached: Option<CatalogDelta>) {
        self.containers.recover_catalog(cached);
        self.usage_bounds.0.clear();
        self.usages.clear();
    }

    /// Repeats the swaps of lost log entries.
    pub(crate) fn adopt_configurations(&mut self, configurations: BTreeMap<GroupId, GroupConfiguration>) {
        for (group, configuration) in configurations {
            if let Some(recorded) = self.configurations.get_mut(usize::from(group.0)) {
                *recorded = configuration;
                self.reset_usage_positions(group);
            }
        }
    }

    /// Like [`Self::recover_catalog`], but `catalog` is known to be newer, and has its quotas and history.
    pub(crate) fn recover_state(&mut self, catalog: Option<StoredCatalog>, reconstruction: Option<Reconstruction>) {
        if let Some(catalog) = catalog {
            self.containers.replace_catalog(catalog.into());
        }
        let is_loss_accepted = reconstruction.is_some();
        if let Some((reconstruction, servers)) = reconstruction.zip(self.servers.as_mut()) {
            servers.replace_map(&reconstruction.map);
            self.containers.get_catalog_mut().forget_history(reconstruction.last_container);
            self.mark_log_positions_forgotten();
            for (group, configuration) in reconstruction.configurations {
                if let Some(recorded) = self.configurations.get_mut(usize::from(group.0)) {
                    *recorded = configuration;
                }
            }
        }
        self.recover_catalog(None);
        // The catalog's version now exceeds those of the lost entries, which clients may have seen.
        if is_loss_accepted {
            self.mark_accepted_loss();
        }
    }
}
