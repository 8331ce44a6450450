# Three checkpoints took a whole small target

**Found by** runs of all tests on a loaded host.

**Symptom.** With `capacity = 128MiB` and checkpoints of 32 MiB per server, the third one sometimes got `NoSpace`: after a killed job, or in every
repetition for 45 s after a reader had closed an old checkpoint.

**Wrong guess.** The first entry blamed a reclamation that outlasts the client's 5 s of retries. But the old checkpoint had been deleted at once, and after the kills at most 3 MiB per server were left to reclaim.

**Cause.** Such a target had segments of 2 MiB. A long unit's fragment has 512 KiB and its checksums, so only three fit, and compaction cannot reclaim the rest.
The 96 MiB therefore took 118 or 120 MiB, depending on the order in which fragments arrived, and a client is refused at 120.

**Fix.** From 128 MiB of capacity and 16 MiB of data on, segments have 4 MiB. The reserve of 8 MiB then holds two, as in every larger target. The same checkpoints take 108 to 112 MiB.

| failures on a loaded host | before | after |
|---|---|---|
| `retention_needs_successful_commit` | 5 of 158 | 0 of 131 |
| `restart_after_kill_gets_no_space`, with four to nine pools on four cores | 9 of 11 | 0 of 72 |

**Rejected.**

| option | reason |
|---|---|
| Punch a hole into a sealed segment's end | The files' lengths would exceed the capacity, and a free segment would no longer be allocated space. |
| Segments slightly above a power of two | It helps only incompressible data, and other lengths pack worse. |
| Count the head's room as available | It gains under 2 MiB. |

**Cost.** Such a target frees space in steps of 4 MiB. A rebuild into a full one exceeded 128 MiB by 4 MiB instead of 2. A smaller target can still lose a quarter.

**Tests.** `the_largest_fragments_fill_over_70_percent_of_a_small_capacity`, and the cases `restart_after_kill_gets_no_space` and `retention_needs_successful_commit`.
