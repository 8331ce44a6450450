# `check_detects_a_skipped_sync` could miss its deliberate bug

**Found** by a run of the tests on 2 cores, once.

SIGKILL, unlike a power loss, keeps unsynced writes. The deliberate bug therefore held writes back in the server for 40 of every 50 ms.
An acknowledged write was lost only if the kill found it held back on all four index replicas at once. On slow cores the servers die one
after another and few writes are in flight, so a run could lose nothing, and the checker rightly reported nothing.

With the bug, a server now always withholds its latest 16 batches of log records, so every kill of all servers loses a short tail,
whatever the timing. My first version withheld all records; a model's review found that this tested the checker less strictly. The test
itself is unchanged.
