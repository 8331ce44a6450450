# A disk that returned left two copies of its fragments

**Found by.** A model, in a test.

**Symptom.** After a disk had hung for 25 s, its server stored a quarter more than its share for good, and its other
disk stayed full.

**Cause.** The index names only the server, so the rebuilt copy and the original both counted as referenced.

**Fix.** After a start and after a disk's return, the server verifies the newer of two copies, makes it durable on the
emptier disk, and deletes the one on the fuller disk.

**Rejected.** Always keeping the newer copy where it is, which leaves the disk full that rebuild has filled. Keeping the
older generation, which a delayed deletion could remove.

**Cost and limits.** A server with several disks compares their inventories in memory after each start.

**Tests.** Case returned_disk_keeps_duplicates.
