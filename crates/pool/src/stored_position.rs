//! What a server's disks showed at its start, before updates from other servers changed its view.

use epochstore_protocol::{Incarnation, MapVersion, ServerInstance};
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::view::Publication;

/// The stored map's version, and this server's entry in it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredPosition {
    pub map_version: MapVersion,
    pub instance: Option<ServerInstance>,
}

impl StoredPosition {
    pub fn new(stored: &Publication, address: &str) -> Self {
        let instance = stored.map.as_ref().and_then(|map| map.get_instance(map.find_server(address)?.0));
        Self { map_version: stored.get_versions().map, instance }
    }
}

/// Returns the incarnation of an index replica that was written after the last registration that the directories record.
/// A directory's owner is durable before any write of that process, so older files were copied over newer ones.
pub(crate) fn find_leftover_incarnation(node: &Node) -> Option<Incarnation> {
    let (StoredPosition { map_version, instance }, owners) =
        (node.stored_position, &node.options.stored_data.histories);
    let stored = instance.filter(|_| !owners.is_empty() && owners.iter().all(|it| it.map_version <= map_version))?;
    let members = node.stored_replicas.get()?.iter().flat_map(|replica| &replica.configuration.replicas);
    let incarnations = members.filter(|member| member.server == stored.server).map(|member| member.incarnation);
    incarnations.max().filter(|&incarnation| incarnation > stored.incarnation)
}
