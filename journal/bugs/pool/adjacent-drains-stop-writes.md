# Draining a disk on consecutive servers stopped all writes

**Found by** a model in a test.

**Symptom.** One of two disks was drained on servers 0 to 3 of 12. Checkpoints got `NoSpace` while the other servers were 35% free.

**Cause.** The [fix for removed disks](../storage/removed-disk-stops-writes.md) always compared a server with the next five of the map. Three of
server 0's were small too, so it was never marked slow.

**Fix.** Each query is spread over the map and rotates through all peers. The majority is taken over the last answer of each.

**Cost.** The request rate is unchanged, so a complete sample takes 3 s per five peers, and an answer can be that old. Until then, an
unrepresentative sample can delay the mark or set it temporarily.

**Tests.** The case `adjacent_drains_stop_writes`.
