# The costs of a checkpoint that do not follow its bytes

The times are from 6 servers on tmpfs and a heavily loaded host, with 0.5.0 optimized and this version in the dev profile. So only large
ratios mean anything.

## At full counts

`fixed_costs` in `crates/cli/examples` ran 40,000 ranks in waves, with 400 variables, `all_ranks_define` and 512 servers, on an idle 32-core EPYC. This is one run, in seconds.

| | first checkpoint | second |
|---|---|---|
| begin | 0.030 | 0.030 |
| one rank's 400 defines, with its registration; its close | 0.003; 0.006 | 0.004; 0.004 |
| commit (its process's CPU time, on one thread) | 0.93 (0.81) | 0.61 (0.60) |
| of that: the fence and reading the records; the merge; storing the manifest; the rest | 0.46; 0.16; 0.13; 0.18 | 0.24; 0.14; 0.10; 0.13 |

The sum is under the target of 1 s, in the first checkpoint narrowly. The rank was timed alone, so 40,000 simultaneous registrations are not included.

After a killed rack, a commit over links of 200 Mbit/s took 1.96 s, of which each step had 0.06 to 0.6 s. So no single timeout causes it. Its round trips probably wait behind the rebuild; that was not confirmed.

## Defines

**Problem.** Each define of the process that began the attempt was a durable write, which waited behind its own earlier puts. The disks were
idle for 22 to 32% of a short checkpoint, and a loop of defines and puts advanced at the link's rate.

| 400 defines in Python, medians of three alternating runs | 0.5.0 | now |
|---|---|---|
| before the export, which is included | 431 to 589 ms | 24 to 31 ms |
| after the export | 415 to 632 ms | 649 to 825 ms |
| after the export, with `all_ranks_define` | | 11 to 14 ms |

In `defines_wait_for_queued_puts` the loop now blocks for 0.2 s of a checkpoint of 13 s.

| option | result |
|---|---|
| Publish in the background | Rejected earlier: a [paused owner](bugs/checkpoints/paused-owner.md) blocks lookups. |
| Publish once, at the export | Chosen. No other process can ask before then. |
| An asynchronous `export_handle` in Rust | It would break programs. That handle carries the definitions instead. C's has a fixed size, so C and Python publish. |
| Infer that all ranks define | A rank that does not would fail or not, depending on timing. So it is an option. |

**Limit.** The MPI helper exports at the beginning, so without the option its first rank still writes once per define. That write has no priority
over data at a server's disk.

## Schemas

**Problem.** With one attribute of its own per writer, a commit took 0.2 CPU s for 1,000 writers and 10 s for 8,000. Each distinct schema had its own
listing, which returned all later keys of its group.

The commit now lists each group once: 0.18 s and 0.28 s. With one variable of its own per writer, it takes 0.03 s and 0.14 s.
Variables and attributes are also stored under separate digests. Otherwise one such attribute gives each writer its own list of all
variables, in the commit and in the manifest that every reader loads.

**Limit.** A writer with both shared variables and one of its own still has such a list, and the same holds for attributes. Cutting the lists into
chunks by their contents would share the equal parts; it needs a change of the manifest, and was not built. With 1,000 writers and 400 shared variables,
the commit takes 55 MiB (`own_variables_multiply_schemas`).

## Tickets

**Problem.** Each flush waited for a ticket from the pool service, whose overload failed a job of 6,000 ranks.

A ticket makes a later put win over a flush that has returned. No put has to win over the flush that a commit makes, so its pieces take the
highest possible ticket without a request. That covers the first process's commit, every attached rank of a shared commit, and all but rank 0 in
`epochstore_mpi_commit`. The tickets that are drawn some time after a put remain, but nothing waits for them.

An explicit flush or close still needs one: the program may let another rank overwrite afterwards, and the two share no group.
[writer-streams](writer-streams.md) has the alternatives. A leader lease would save the quorum round, but the order would then depend on clocks.

No design can omit that request. If ranks A and B contact no common server, the pool receives the same messages whether A's flush precedes B's put, or
B's flush precedes A's put. Only clocks could tell those apart. These variants were rejected on paper:

| variant | objection |
|---|---|
| Return from the flush, and draw afterwards | The other rank's later put can get the lower ticket, which is a wrong answer. |
| Draw only for overlapping puts | A rank does not know the others' regions, and the commit learns of an overlap too late. |
| Flush without a ticket if none arrives, and refuse the commit if such pieces overlap others | It needs a new kind of piece and exact overlaps at the commit, which needs the pool service anyway. |
| A group's leader issues the tickets | One late rack stops that as well, and a group needs all four replicas where the pool service needs three of five. |

Instead, [a late leader is replaced](late-servers.md), and [overload only delays a ticket](bugs/pool/cancelled-rounds.md). A flush still fails if the pool service has no quorum for its timeout.

## Round trips

A beginning that follows the job's own commit no longer reads the last beginning before its conditional put, nor lists the incremental
arrays a second time. By counting, that saves three dependent round trips, and up to 33 requests.

A commit still takes two log entries in every group, which are most of an empty checkpoint's syncs. The first makes the writers' states final, and
a rank that is not counted can be in any group. The second closes the snapshot's epoch, which every group must do. Neither was removed.
