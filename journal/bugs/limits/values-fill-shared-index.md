# A container with a quota exhausted the index memory

**Found** by a model, in a test.

**Symptom.** 9,600 values of 2 KiB under a quota of 1 MiB gave another container `NoSpace`.

**Cause.** A quota counts fragments, and nothing else bounded a container's index.

**Fix.** From three quarters of its index memory on, a replica reports the level `Scarce`. Its leaders then refuse new data of a
container with a quota that has more in the group than the group's part of the remainder. A pool's only container is exempt.

**Rejected.** Counting values towards the quota: any realistic quota exceeds the memory, and 0.4.0 promises that they do not
count. A fixed part per group: a large directory is in one group, and would get 2% of the memory.

**Cost.** Beside other containers, one with a quota gets about 75% of the index memory instead of all. One without a quota can
still take all.

**Tests.** `a_container_with_a_quota_leaves_index_memory_to_the_others`, and the case `values_fill_shared_index`.
