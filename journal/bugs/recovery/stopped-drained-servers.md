# Stopped drained servers count towards the limit of down servers (open)

**Found by** reading the code. With three of twelve drained and stopped, a fourth server is not marked down.

**Considered, not built.** The pool service could omit empty servers from the count. But the limit also bounds the servers that have an old map. The stopped ones and three further down servers
could then be the majority that [starts old voters](old-voters.md). A safe change needs a start rule that ignores drained servers' answers too, and a new log entry, because old logs must replay unchanged.

**Test.** The expected failure `stopped_drained_servers_pause_exclusion`.
