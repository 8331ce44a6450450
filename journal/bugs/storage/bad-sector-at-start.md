# One unreadable block made a server exit at every start

**Found** as a recorded limit, and reproduced by a model, in a test.

**Symptom.** A server with a bad sector in a segment's header stayed down until an operator replaced the file.

**Cause.** Recovery [discards nothing](../../read-errors.md) after a read error, because the same fault may affect other servers.

**Fix.** The server asks the pool. If that serves every group and has redundancy without it, it replaces the file with a copy of the readable
blocks (`server/src/devices/salvage.rs`). The original keeps another name, so its blocks are not allocated again.

**Rejected.** Deciding by retries or by the count of bad blocks alone: a short fault on all servers would drop all replicas.

**Cost.** Without that confirmation, the exit comes 15 s later. Each original takes its space, outside `capacity`, until an operator deletes it.

**Tests.** The cases `bad_sector_prevents_start` and, for the refusal, `transient_read_error`.
