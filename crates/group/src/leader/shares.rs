//! How much index a container may have in one group, so that one with a quota leaves each resource to the others.
//!
//! A server's replicas have different leaders, so each group admits an equal part of what the server can give.

use epochstore_protocol::{ContainerId, INDEX_REPLICA_COUNT, Resource, UsageLevel};

use super::Leader;
use crate::context::Context;

/// The groups of a server together keep this fraction of the memory limit for each container's changes of stored data.
const UPDATE_SHARE_DIVISOR: u64 = 16;
/// A log can have twice the size of its index, and needs three times its own size with its reserve.
const LOG_SPACE_PER_INDEX_BYTE: u64 = 6;
/// Suffices for the records of a commit in a pool that fragments have filled.
const LOG_SHARE_BYTES_MIN: u64 = 64 << 10;

/// The index that a container with a quota may have in one group while `resource` is scarce.
pub(super) struct Share {
    pub resource: Resource,
    /// Above this, new data is refused.
    pub data_bytes: u64,
    /// Above this, which is at least `data_bytes`, changes of stored data that grow the index are refused too.
    pub update_bytes: u64,
}

fn count_server_replicas(context: &Context) -> u64 {
    (INDEX_REPLICA_COUNT * context.get_group_count()).div_ceil(context.get_server_count().max(1)).max(1) as u64
}

fn compute_share(resource: Resource, context: &Context) -> Share {
    let (memory, replica_count) = (&context.options.memory, count_server_replicas(context));
    let (data_bytes, update_bytes_min) = match resource {
        Resource::IndexMemory => {
            (memory.get_scarce_bytes() / replica_count, memory.get_limit_bytes() / UPDATE_SHARE_DIVISOR / replica_count)
        }
        // The scarce space may be that of a backup, which has less than this server but about as much index.
        Resource::LogSpace => {
            let server_bytes =
                (memory.get_available_space() / LOG_SPACE_PER_INDEX_BYTE).min(memory.get_replica_bytes() / 2);
            ((server_bytes / replica_count).max(LOG_SHARE_BYTES_MIN), 0)
        }
    };
    Share { resource, data_bytes, update_bytes: data_bytes.max(update_bytes_min) }
}

impl Leader {
    /// Returns the share of each resource that is scarce on a replica.
    pub(super) fn list_shares(&self, context: &Context) -> Vec<Share> {
        let mut own_levels = context.usage_levels;
        own_levels.set_level(Resource::IndexMemory, context.options.memory.get_level());
        let levels = self.log.iter_usage_levels().fold(own_levels, |highest, (_, levels)| highest.merge_levels(levels));
        let scarce = Resource::ALL.into_iter().filter(|&resource| levels.get_level(resource) > UsageLevel::Available);
        scarce.map(|resource| compute_share(resource, context)).collect()
    }

    /// Returns the memory that one update of `container` may add on this server, and in this group if it has a part in
    /// every group. The parts of the server's groups add up to the first value: half by size, and half equally.
    pub(super) fn compute_growth_limits(&self, container: ContainerId, context: &Context) -> (u64, u64) {
        let memory = &context.options.memory;
        let (server_bytes, share_bytes) = match context.has_share(container) {
            true => {
                let used_bytes = self.replica.state.index.get_container_memory_bytes(container) as u64;
                let share = compute_share(Resource::IndexMemory, context);
                let share_bytes = share.update_bytes.saturating_sub(used_bytes).min(memory.get_unused_bytes());
                (memory.get_unreserved_bytes(), share_bytes)
            }
            false => (memory.get_unused_bytes(), 0),
        };
        let group_bytes = self.estimate_memory_bytes();
        let proportional_bytes = u128::from(server_bytes) * u128::from(group_bytes)
            / u128::from(memory.get_replica_bytes().max(group_bytes).max(1));
        let part_bytes = (proportional_bytes as u64).midpoint(server_bytes / count_server_replicas(context));
        (server_bytes.max(share_bytes), part_bytes.max(share_bytes))
    }
}
