# A server that was added after a backup keeps the restored pool stopped (open)

**Found by** a model, in a test.

**Symptom.** If that server runs before the restored pool's first election, the pool does not start, even after that server is stopped
and erased. The voters' message names no server, and advises `--accept-loss`. A restart of all servers without it helps.

**Cause,** from reading. Before the election, the discarded map and catalog continue the backup's, so the restored servers adopt them.
`has_committed_entry` in `compare_voters` then stays false until the process ends.

**No fix has been tried.** The same evidence stops voters with old disks from undoing an extension. Ignoring a server that the voters'
map lacks, or forgetting its evidence when it stops, would let that old state win.

**Test.** The expected failure `added_server_blocks_restored_start`, which also checks the remedy.
