# `pool scrub` waited for a paused server for ever

**Found by.** A model, in a test.

**Symptom.** The command still ran 100 s after a server had paused, although that was marked down and rebuilt.

**Cause.** The client read the map once, and awaited each reply without a bound.

**Fix.** It polls the map meanwhile, and fails once one of the servers is unreachable.

**Rejected.** A timeout: a scrub can take hours.

**Cost and limits.** One map request per second.

**Tests.** Case scrub_waits_for_down_server.
