# A suddenly late server stayed down

**Found by** a model's review of the verdicts.

**Symptom.** A rack whose delay began suddenly was marked down as silent, and stayed down while it was late. With one further lost fragment, stripes counted as unreadable, and commits failed.

**Cause.** The first seconds of a delay cannot be told from silence. But nothing corrected the verdict when answers arrived, because a readmission needs prompt ones.

**Fix.** The leader pings a server for 20 s after it has marked it down as silent, and whenever a down server reports itself. If answers keep arriving and none is prompt, it readmits the server as slow.
It then pings it once per second, because a gap in those answers would mark it down again.

**Failed first.** The server's report required a stable link, which a late one never is. It also required knowing that it is down, and [its fetch of that map timed out](late-holder-unreadable.md).
Limiting the verdict on silence by the parities stays rejected: groups fail over only from servers that are down.

**Cost.** Two pings per second and silent server, for 20 s. Such a server is still down for a round trip and about 5 s.

**Test.** `suddenly_late_rack_returns_as_slow`.
