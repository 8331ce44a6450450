# Stopped drained servers count towards the limit of down servers (open)

**Found by** reading the code. With three of twelve drained and stopped, a fourth server is not marked down.

**Considered, not built.** The pool service could omit empty servers from the count. But the limit also bounds the servers that have an old map. The stopped ones and three further down servers
could then be the majority that [starts old voters](old-voters.md). A safe change needs a start rule that ignores drained servers' answers too, and a new log entry, because old logs must replay unchanged.

Two variants were rejected too. If the leader excluded empty servers by itself, it would lift the same bound without the operator. If empty servers counted only towards that bound, which is half of
the pool less two, a pool of twelve would tolerate one further failure, and a smaller one none.

**The way out** is one `pool exclude` of the drained servers. It is accepted while groups are unserved, and the failed servers are then marked down.

**Tests.** The expected failure `stopped_drained_servers_pause_exclusion`, and the case `exclusion_of_drained_servers_ends_pause`.
