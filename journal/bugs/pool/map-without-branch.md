# Servers logged `refused a pool map` after a restart of the pool

**Found by** a model's check of a release, and explained in a review.

**Cause.** A server that had missed a new leader's first catalog version installed that leader's maps, but not their branch of the history. It passed them on, and its peers found no proof of their descent.

**Fix.** Such a map is skipped, and the fetch that follows brings the catalog and the map together.

**Test.** `relay_installs_no_map_without_its_branch`.
