# A server that was added after a backup kept the restored pool stopped

**Found by** a model, in a test.

**Symptom.** If that server runs before the restored pool's first election, the pool does not start, even after that server is stopped
and erased. The voters' message names no server, and advises `--accept-loss`. A restart of all servers without it helps.

**Cause,** from reading. Before the election, the discarded map and catalog continue the backup's, so the restored servers adopt them.
`has_committed_entry` in `compare_voters` then stays false until the process ends.

**Fix.** An unregistered server applies no update from an unregistered one that its map lacks. Its voter asks that server instead, waits only while it answers
with a later entry, and names it in the log. A restarted voter pings all members of its membership, so that they learn of an added voter at once.

**Why old state cannot win by that.** The start never relied on unlisted servers, which are heard only by chance. It needs most servers of the stored map, and one of those with the extension stops it.

**Test.** `added_server_blocks_restored_start`.
