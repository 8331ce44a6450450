//! Proves from stored index replicas that a directory has this server's fragments, which needs no other server.

use epochstore_group::DecodedReplica;
use epochstore_placement::{HomeCounts, HomePlacement};
use epochstore_protocol::{Generation, PoolMap, ServerId};
use epochstore_storage::Target;

/// Upper bound of the copies that are checked per container and group.
const SCOPE_SAMPLE_COUNT_MAX: usize = 2048;

pub(super) struct StoredIndexes {
    server: ServerId,
    homes: HomePlacement,
    replicas: Vec<DecodedReplica>,
}

impl StoredIndexes {
    /// `replicas` may be outdated, and may come from any directory of the pool.
    pub(super) fn new(server: ServerId, map: &PoolMap, replicas: Vec<DecodedReplica>) -> Self {
        let replicas = replicas.into_iter().map(DecodedReplica::apply_all_records).collect();
        Self { server, homes: HomePlacement::new(map), replicas }
    }

    /// Returns whether the server is the holder of most indexed copies in a sample of `target`, and the home of most copies.
    ///
    /// A rebuilt copy does not count as held, because an outdated index would assign a substitute's copy to this server.
    pub(super) fn proves_ownership(&self, target: &Target) -> bool {
        let (mut home_counts, mut indexed_count, mut held_count) = (HomeCounts::default(), 0, 0);
        for scope in target.list_scopes() {
            let replicas = self.replicas.iter().filter(|replica| replica.key.group == scope.group);
            let indexes = Vec::from_iter(replicas.filter_map(DecodedReplica::get_index));
            for copy in target.iter_copies(scope, Generation(0)).take(SCOPE_SAMPLE_COUNT_MAX) {
                let (fragment, is_rebuilt) = (copy.fragment, copy.generation != copy.fragment.stripe.generation);
                home_counts.add_sample(1, self.homes.list_homes(scope.group, fragment));
                for stripe in indexes.iter().filter_map(|index| index.get_stripe(scope.container, fragment.stripe)) {
                    indexed_count += 1;
                    let holder = stripe.holders.get(usize::from(fragment.index));
                    held_count += usize::from(holder == Some(&self.server) && !is_rebuilt);
                }
            }
        }
        2 * held_count > indexed_count && home_counts.is_at_home(self.server)
    }
}
