# The independent check

`epochstore check` and the simulator were written with knowledge of the implementation, so they can share its wrong
assumptions. `audit/` was written from the documents and the public interfaces, without reading either of them.

## The promises, and how each is checked

This is the first version's list; [a later section](#rollback-commit-rules-and-streams) extends it.
Names in the last column are those under which `python -m audit` reports a violation.

| promise | how | reported as |
|---|---|---|
| P1: an acknowledged write survives any two server failures | One array is never overwritten, and each of its writes is read at the end, as are all snapshots and checkpoints. Pairs of servers are killed, or return with empty, old or corrupt disks. | P2, P1 |
| P1: acknowledged means durable, also if all servers lose power and two never return | SIGKILL keeps the page cache, so this needs the run on separate machines below. | P2 |
| P1 with a witness: any two failures are survived before the backfill too | `--large-index` writes 120,000 extents per group, which are read at the end. A server restarts or starts to drain 0.5 to 2 s before each fault. `staggered` kills a second server 0.05 to 2 s after the first, and both return with old or empty disks. The summary counts links and witnesses from the servers' logs. | P2, availability |
| P2: a read at an epoch or snapshot is exactly the writes up to it, and is repeatable | Every received byte is compared with a model built from the returned epochs. A snapshot's epoch never changes. | P2 |
| P3: a latest read, write or snapshot is ordered after earlier acknowledged writes | Epochs are compared with the start and end times of overlapping calls. | P3, I6 |
| A write is atomic across chunks and groups, and applied at most once | 30% of the extents cross a chunk boundary, and a quarter of the writes have three extents. A write without a result needs one epoch that explains all reads. | I4, P2 |
| No two writes share an epoch | directly | epoch |
| Every error but `OutcomeUnknown` means that nothing changed | A refused write, snapshot or commit must never be visible. | P2, snapshot, commit |
| `put_if` replaces only the expected version, and fails only if that has changed | from the order of each value's epochs | condition |
| P4: a stale map is refused and retried | Every server fault, drain and reintegration changes the map under running clients. None may see an error, and the data must survive the later faults. Where a fragment lies is not visible from outside. | availability, P2 |
| No error with two servers dead, paused or cut off, also one way, or with two more after rebuild | Any error outside a recorded outage is a violation, unless the history has its cause (a deleted snapshot, an old epoch, a newer job). So is a call that never returns, or a server that exits. | availability |
| P5: beyond the redundancy calls fail loudly, and everything recovers when the servers return | Three servers to half the pool are killed for up to 40 s. Reads must be right, or raise one of three errors. | P2, availability |
| P5: corruption is never returned | 20 random bytes are inverted in every segment file of two servers. | P2 |
| P6: nobody waits for another client | A client is stopped for 6 s. No other call may be pending from 4 s before its resumption until after it. | P6 |
| Aggregation keeps what snapshots and the history window need | The window is 2 s. `EpochReclaimed` is accepted only for an older epoch, or while a server's log shows pressure. | availability, P2 |
| Servers rebuild and rejoin by themselves, and `wait` returns | After every fault, under load, within 120 s | availability |
| A commit is atomic, and fails if a rank has unflushed puts | In 15% of the attempts a rank kills itself after a put, and the job commits anyway. | commit |
| Variables are exact under any decomposition, with ordered overlaps, fill values, attributes and incremental bases | Two to four forked or unpickled ranks write three 3-D variables. Readers log digests of strided boxes. | contents |
| Latest is the complete checkpoint that began last | Steps are random. Jobs are killed, and restart from one of the last two checkpoints. | restart |
| A new job fences the earlier ones | A job is stopped, replaced and resumed. | fence |
| Retention keeps the last N, pinned and open checkpoints, and no others | Listings are checked, and readers keep a checkpoint open for up to 6 s while newer ones displace it. | retention, availability |

Not checked here:

| promise | why |
|---|---|
| checkpoint time, scale, space overhead, bounded memory and index | These are measurements, not properties of a history. `bench/` has them. |
| calls resume within 3 s of a partition; a linked failover's time does not depend on the index | measurements too; `faults partitions` and `faults resumption` print them |
| parity is never updated in place; fragments are immutable; frame limits | not observable through the interfaces |
| a hung disk, a full pool, extension, fault domains, expiry of snapshots and credentials | The recorder has no such fault. The Rust suites test them. |
| rollback (also that an array without a name accepts no write), diff, array deletion, background commits, other element types, C, Fortran, Zarr, xarray, NetCDF | Their own tests cover them, mostly without faults. Rollback, diff and credentials were only tried by hand. |

## Design

A digest of each read would not do for byte arrays, because a killed client's write has no known epoch, and the checker
must see where it is visible. Logging the bytes would take gigabytes. So each 8-byte cell holds the write's random tag
XOR a hash of its position, and the log has the run-length encoding of the tags. That is lossless, also for writes that
start inside a cell. Checkpoints have no undecided contents, so a digest suffices there.

Partitions need to tell 20 servers apart on one loopback address. Each server runs under its own group id, and nftables
matches `meta skgid`, in a network namespace that the recorder creates for itself.

`test_audit.py` alters a recorded history in 19 ways, and requires the matching violation for each.

## What it found

| finding | cause | change |
|---|---|---|
| A read at an epoch 0.64 s old got `EpochReclaimed`, with a window of 2 s. | The host's file system was over 90% full, and pressure suspends the window by design. Three documents promised the window without that exception. | The documents name it. The checker now accepts the error only inside a period of pressure that a server logged. |
| `list_checkpoints`, `begin_checkpoint` and Python's `read()` without a length could fail with `EpochReclaimed` (3 of 433 reads in a test with no window). | Followed from the first: each took an epoch from one latest request and used it in a second. A pool that is over 60% full has no window, so this would have ended real jobs. | All such sequences restart, as `get` already did. The test stops a reader between its requests, and failed in each of three runs without the changes. Its first version did not, because it gave the group of the attempt records nothing to aggregate. |
| `wait` timed out after 120 s under load, and the same pool settled in 2 s without load. | Sampling a second run showed the lowest pending epoch jumping back by up to 86 s, again and again: overwrites and snapshot deletions create work on old epochs. `wait` needed an instant without such work in any group. The failing run itself was not sampled, and the host's load average was 170, so slow rewriting may have contributed. | Each group has to be seen without awaited work only once. |
| A trace with CR line ends replayed nothing, and succeeded. | It was one header with further columns. | It is refused. The other 62 variants of a small trace were read correctly, or refused with the line and cause. |
| P6 was reported once: a commit took 4.9 s, and ended 0.7 s after a stopped reader resumed. | Judged to be the host: single writes took up to 2.9 s then, a commit 12 s earlier took 4.5 s with nobody stopped, and the reader had no call in progress. | None. The limit stays at 4 s, so this check needs a host that is not overloaded. |

Installing with `cargo install --git` and `pip install git+...`, the README's commands, the examples of `docs/use/python.md`
that need no extra, and about 70 mostly invalid commands and calls showed nothing else. Arguments of a wrong Python type
can raise `TypeError`, which is not an `epochstore.Error`.

## Runs

The host was shared, with load averages of 30 to 200.
"All" is each of the 16 faults once. Every run that ended also read back all cold writes, snapshots and checkpoints.

| code | servers, seed | faults | calls | result |
|---|---|---|---|---|
| before the changes above | 20, 1 | 9 of all | 67,800 | failed: `wait`, the history window and P6, as above |
| the same | 8, 2; 6, 3; 6, 4; 10, 5 | 48 in total | 57,671 | no violation |
| the same, on a less loaded host | 20, 1 | all | 87,438 | no violation |
| `d46a38e` | 20, 1; 7, 9 | all; 9 outages and disk faults | 231,213 | Early `EpochReclaimed` errors were reported, because the log field for pressure had been renamed. No violation once the recorder read the new one. |
| `d46a38e` | 18, 10 | 19 partitions, pauses and kills | 74,143 | Stopped to free disk space. 198 early `EpochReclaimed` errors could not be judged, because the servers' logs were deleted. Repeated below. |
| `d46a38e` | 5, 8 | | | The pool rightly refused a drain, which needs six servers. Repeated below with six. |
| `8baedf1` | 20, 1 | all | 90,588 | no violation |
| `8baedf1` | 18, 10 | 25 partitions, pauses and kills | 103,637 | no violation, and no error for lack of servers |
| `3c2b1b5` | 20, 1 | all | 104,516 | no violation in 7.7 GB and 724 checkpoints |
| `3c2b1b5`, with `3x` | 6, 8 | all | 168,731 | no violation |

`3c2b1b5` differs from `8baedf1` in how a client chooses its contact for the pool service.

### On separate machines

Twenty one-core virtual machines ran one server each, and a four-core one ran the clients, which were also killed and
stopped every few seconds. A power loss discarded the unsynced writes. The faults were, in order:

1. power loss of two servers, one of them the pool service's first leader;
2. two servers cut off for 10 s, and then two others in one direction;
3. power loss of all servers, of which two lost their disks and stayed down until the others had rebuilt;
4. two servers cut off from the other servers, but not from the clients;
5. another power loss of all servers;
6. in the second run only: ten clocks set back by 2 minutes, and a power loss of two servers while 1% of the packets were
   lost, 2% duplicated and 5% reordered.

| code | calls | bytes compared | checkpoints | client faults | result |
|---|---|---|---|---|---|
| `6f3f00c` | 42,066 | 3.9 GB | 111 | 42 | no violation |
| `8baedf1` | 52,821 | 5.0 GB | 146 | 54 | no violation |

The 10 s after each total power loss were declared as outages. Only `connect` failed in them, four times and twice: with
every server down it fails at once, while the calls of connected clients waited and succeeded. Between the faults, `wait`
had 17 s. Once per run that was too short for aggregation under load, with no stripe degraded, and the next power loss came
anyway.

## The check after linked failovers

### Review

A model-labelled review read the changes to the product from `a4dc0e08` to `6fcd3ff`: links and witnesses, partitions in
clients, rollback, reads, rebuild, relays, staging, pacing and socket reading. That model had written none of them. It found nothing
that loses data or returns wrong bytes, and this:

| finding | cause | change |
|---|---|---|
| With one old disk, an intact witness and both other replicas down, a group refused to serve, and advised deleting snapshots whose data the witness had. | The newest snapshot was compared with the old log before the witness had continued it. The existing test had no snapshot. | The comparison follows the continuation. A test tries 1,295 combinations of six states of the four replicas, and failed before the change. Another requires that an old witness is still refused. |
| The protocol's limits omitted that an intact witness cannot serve when the three other replicas are down or have lost the state. | This takes three failures. | documented |

That change had no review. The checks of the audit are unchanged.

The audit did not reach a linked failover before: with a million extents over the default 132 groups, the servers logged none.
`--large-index` therefore also uses one group per server.

### Local runs

Data was on a memory file system, with the dev profile on 12 shared cores. Each run had all 17 faults once, and none had a
violation. The last two columns count the leaders that stepped down, and the witnesses that restarted, before a backfill.

| code | servers, seed | `--large-index` | calls | links | leaders | witnesses |
|---|---|---|---|---|---|---|
| `18d864e` with the change above | 20, 101 | yes | 144,491 | 206 | 112 | 9 |
| the same | 6, 102 | yes | 115,253 | 142 | 88 | 9 |
| the same | 10, 103 | yes | 114,848 | 172 | 93 | 8 |
| `8c65b88` | 20, 111 | no | 73,827 | 0 | 0 | 0 |
| `8c65b88`, with `3x` | 7, 112 | yes | 178,834 | 161 | 107 | 8 |
| `8c65b88` | 18, 113 | yes | 182,812 | 221 | 120 | 5 |
| `6fcd3ff` | 20, 121 | yes | 140,873 | 226 | 119 | 4 |
| `6fcd3ff` | 8, 122 | yes | 131,096 | 182 | 108 | 6 |
| `6fcd3ff` | 20, 123 | no | 95,365 | 0 | 0 | 0 |

No run continued an old log with a witness's records. That needs three failures, so only the directed tests and the simulator
reach it. Also at `6fcd3ff`:

| check | result |
|---|---|
| `epochstore check`, seeds 201 to 206, 60 s each, 6 to 20 servers | 323,515 operations, 132 faults of servers and 197 of single clients, no violation |
| simulator, seeds 20,000 to 21,499 | no violation |
| `faults -- --ignored`, all 8 tests at once | passed. Beside the 9 GB checkpoints, two partitions missed the target of 3 s: 6.6 s for one link, and 4.0 s for a minority. Alone they took 2.7 and 2.2 s. |

### On separate machines, with witnesses

The same machines as above ran `6fcd3ff` with 20 groups, `--large-index` and seed 131, for 325 s. The faults were, in order:

1. power loss of two servers;
2. two servers cut off for 10 s, and then two others in one direction;
3. a drain, and 3 s later a power loss of all servers, of which two lost their disks and stayed down for 40 s;
4. a restart after a power loss, and 5 s later a power loss of all servers;
5. two servers cut off from the other servers, but not from the clients;
6. power loss of two servers 3 s apart, which returned with old disks, under the packet faults above;
7. as 4, but two servers lost their disks and stayed down for 32 s.

| calls | bytes compared | checkpoints | client faults | links | backfills | result |
|---|---|---|---|---|---|---|
| 82,561 | 7.6 GB | 243 | 72 | 86 | 28 | no violation |

After each of the three total power losses, three witnesses restarted without their backfill. The 10 s after each were declared
as outages, as above. One `connect` failed in them, while every server was down.

## After the last change

Commit `304ca4a` releases an idle target's last staging page. On it, the local audit with seed 901 (93,584 calls, release build of
the servers) and `epochstore check` with seeds 901 and 902 (109,196 operations) found no violation.

## Rollback, commit rules and streams

The runs above found no wrong byte, yet ordinary programs lost checkpoints. The audit had one kind of failed rank, slabs of
three variables, random steps with explicit bases, and no rollback. [guarantees.md](../docs/use/guarantees.md) lists what it
checks now. The model that wrote this extension had written none of the product, but had read parts of `crates/dataset`.

| question | chosen | rejected, and why |
|---|---|---|
| Where do rollbacks of objects run? | In a container of their own, with the same clients. | The existing container, where they would hide the loss of a write that is never overwritten. |
| A rollback of unknown outcome | It is repeated until acknowledged. Contents read in between are not judged. | A search for its epoch, which multiplies with that for undecided writes. |
| The order of different ranks' puts | Puts are disjoint between barriers, so start times give the order. | Accepting any order of racing puts, which needs more than a digest. |
| A rank dies at a random time in a synchronous put. | The commit fails, or has all of the put or nothing. 9 of 12 failed in the last four runs. | Requiring failure: the pool cannot see a death before the first request or after the last. |
| How is a check shown to work? | 26 short constructed histories, each accepted as it is and rejected after one change, and 17 alterations of a recording. | Alterations alone: a recording of seconds lacks most preconditions. The checks of fencing and of the latest checkpoint moved for that reason. |

Against the previous release, `101a3bc`, 100 s without faults gave 41 violations: a commit after a rank's exception, two
listings without a checkpoint, and 38 reads of a restored retention setting.

### Findings

The audit found the first one. The others came from short programs written as users would, after which the audit's jobs
were also made to go back while running.

| finding | change |
|---|---|
| Opening another rank's variable during a rollback reported corrupt data, in 18 of 60 tries of a directed test. | It is reported as not found: 0 of 60. |
| An incremental variable silently got another base: after a running job opened an older step, after the job's base was deleted, and after a restart with a lower step counter. | The definition is refused. |
| After retention deleted the only checkpoint with an omitted incremental variable, a partial put committed zeros. | The commit fails, unless the variable has a fill value. |
| A variable that was incremental, plain, and incremental again showed the first checkpoint's data. | A plain definition ends the inheritance. |
| While an older attempt was open, a put after the commit succeeded and was in no checkpoint. | It fails with `Fenced`. |
| A Python worker that dies in its `with` block directly after a flush does not fail the commit. | Only the document changed, because MPI ranks flush and commit inside their blocks. The coverage rule still applies. |

These showed nothing: 330 random layouts compared with NumPy (up to 8 dimensions and 90 attached handles), Fortran sections,
components and pointers under floating-point traps, C zero-copy buffers made unreadable after each call that releases them,
conversions, replacing `put`, truncated NetCDF and unusual HDF5 files, concurrent Zarr writes, checkpoints in signal handlers,
server lists, concurrent exclusions, and a revoked credential across a restart.

### Runs

The dev profile ran on a memory file system, at load averages of 50 to 100. All 15 violations were the false report of
corruption. The first runs of seeds 301 to 303 had no jobs that go back while running.

| seed | servers | faults | code | calls | violations | calls at `e68a82d` | violations |
|---|---|---|---|---|---|---|---|
| 301 | 8 | all 19 | `9892ae0` | 82,320 | 5 | 94,615 | 0 |
| 302 | 20 | the service's leader, jobs, kills, empty disks, `split`; 240 s | `ca47ad8` | 79,321 | 4 | 45,216 | 0 |
| 303 | 6, with `3x` | the service's leader, jobs, clients, pauses; 300 s | `168ffa3` | 99,463 | 5 | 52,268 | 0 |
| 304 | 10 | all 19 | `e6535ce` | 137,449 | 1 | 114,252 | 0 |

At `e68a82d` the four audits had 306,351 calls and 94 faults. They compared 23.8 GB, and had 725 rollbacks, 194 commits and 142
refused ones. `epochstore check` with seed 301 and 8 servers had 22,344 calls, 54 faults and no violation.

## Inline writes, files and power loss

This check follows inline stripes, packed commits across groups, array read-ahead, the holder cache, window grants, device
failures and files. The audit had no file, no array write over 1 MiB per extent and no regular read pattern, so it got two kinds
of client. No existing check changed.

| client | calls | check |
|---|---|---|
| `files`, two processes | Each appends 8 bytes to 6 MB with a sync after every write, and renames half of its files over earlier ones. | Every path is read at the end. Synced bytes are present, and a rename's target equals one whole source. A target is also read before each rename, which would otherwise hide a lost one. |
| `bulk` | It writes up to 24 MiB that are never overwritten, and scans with a constant stride the ranges that others overwrite. | The existing model, in which stale read-ahead violates P2 or P3. |

### Runs

All used the dev profile, and none had a violation. Local runs had each of the 19 faults once, on a memory file system. The
others had eight two-core virtual machines with one server each on ext4, and one for the clients, which were killed and stopped
every few seconds.

| seed | code | pool | server faults | client faults | calls | bytes compared | checkpoints | file syncs |
|---|---|---|---|---|---|---|---|---|
| 401 | `5fc6aad` | local, 8 servers, without the new clients | 15 | 4 | 124,480 | 7.7 GB | 79 | 0 |
| 402 | `5fc6aad` | local, 8 servers | 15 | 4 | 191,745 | 15.4 GB | 174 | 5,696 |
| 403 | `46ab5f4` | local, 20 servers | 15 | 4 | 312,913 | 25.1 GB | 303 | 9,776 |
| 411 | `2cef76f` | one directory per server | power loss of one, of two, and 6 times of all | 47 | 82,083 | 7.3 GB | 40 | 2,832 |
| 412 | `2cef76f` | two directories, `--large-index` | power loss of one, of two, and 7 times of all | 42 | 66,021 | 6.0 GB | 34 | 2,332 |
| 413 | `46ab5f4` | two directories | power loss of all, 8 times; 3 of them with disks limited to 1,500 operations per second | 37 | 46,099 | 4.1 GB | 7 | 1,455 |

- File syncs include the creations.
- After one total power loss each in 411 and 413, two servers lost their disks and stayed down for about 30 s. After one in 412,
  two servers lost one of their two directories. One in 411 came 3 s after the restart from the previous one.
- 412 had 20 links, and 7 restarts of a witness before its backfill.
- `epochstore check` ran on the same pools during 412 and 413: 62,090 operations, no error and no violation.
- The declared outage was from each total power loss until 8 s after the restart. 18 calls that overlapped one failed: 16 `connect`,
  a read-only client's rollback with `OutcomeUnknown`, and the read below.
- In 411 and 413, waiting calls usually resumed 1 to 2 s after the restart. It took 6 s once, and 7 and 13 s when two servers
  stayed down. These delays were not analysed.

### Finding

In 411, a checkpoint read failed with `DataUnreadable` after 15 s of its 30 s, just as the other calls resumed. That is allowed in
an outage, but the data was intact. A read repeats a failed fetch only if another attempt fits in the timeout, and the estimate
included the repeated lookup, which had waited for the pool. The estimate now excludes lookups, for arrays, values and streams.
`read_is_retried_after_its_lookup_waited_for_half_the_timeout` failed before the change. The change had no second review.

### Does this power loss test `fdatasync`?

It keeps completed direct writes, which servers use, so a pass might have shown nothing. A control run used servers with the
deliberate bug `skip-sync`. After the first power loss, all eight found the end of their log damaged. No group served at the end, and
the audit reported failures outside the outages. That run was stopped before its final reads. With the normal build, no server
logged a damaged end in 21 total power losses.

### Not covered

- A torn 4 KiB block, or a disk's volatile cache. On these machines any `fsync` also persists all creations and renames, so a missing
  directory sync would not show.
- Power loss of a client's host, or with more than eight servers, where stripes reach 16+2.
- A device that fails while its server runs, which `epochstore check` injects.
- Files through a mount, C or MPI-IO; several writers of one file; truncation, removal and rollback of files; a killed file client.

## Grants, slow servers and hung devices

The audit had no limited link and no slow server, and neither checker had a hung device. They got these faults. No check changed.

| fault | what it does |
|---|---|
| `slow-process`, `lossy-link`, `slow-link` | One server runs a fifth of the time, loses 15% of its packets, or has a tenth of the others' rate. Two others then lose their disks. |
| `congestion` | Every link has 200 Mbit/s, while clients and a job are paused and killed. |
| `flap` | Two servers are paused or cut off six times, for 0.2 to 2.5 s each. |
| `pause-job` | A job is paused for three history windows, and continues. |
| `hang-device`, in `epochstore check` | One of three devices blocks in `fdatasync`, is rebuilt, and must return by itself. |

### Runs

The release profile ran on a shared host, at load averages of 25 to 120. All but the first two rows have the product of `d86d5e6`.

| check | servers | faults | calls | bytes compared | violations |
|---|---|---|---|---|---|
| audit, seed 501, on a shared disk | 10 | the five new ones of servers | 21,259 | 1.9 GB | 1, of P6 |
| the same on a memory file system | 10 | the same | 33,959 | 3.2 GB | 0 |
| audit, seed 503 | 10 | all 25 | 276,756 | 24.1 GB | 0 |
| audit, seed 504 | 6 | 14 of `pause-job` | 53,362 | 5.7 GB | 0 |
| `epochstore check`, seed 511 | 8 | two each of hung and slow devices, kills and pauses; 19 of clients | 29,900 | | 0 |
| simulator: 250 seeds from 700,000, and 100 from 710,000 | | | | | 2 |
| with limited links: 250 from 500,700,000, and 125 from 500,710,000 | | | | | 0 |
| with files: 300 from 1,000,700,000 | | | | | 0 |

### Findings

| finding | cause |
|---|---|
| In seeds 700,143 and 710,053, a read of intact data failed with `DataUnreadable`. | A client whose selection exceeds a gather's span limit requests whole blocks, and the holder applied the limit to those too. That takes the limit's tiny value, because a fragment has far fewer blocks than the default of 8,192. Holders now always serve whole blocks. |
| P6: a `begin` took 10.6 s under `congestion`, across another client's pause. | Judged to be the host, without proof. It ended 5.9 s after the resumption. The median of small calls was 0.1 to 0.7 s then, and up to 0.4 s with no fault. On the memory file system it fell to 0.01 s during a pause. The limit stays at 4 s. |
| A test filled a pool of six servers through a mount, which once accepted 16 MiB after `ENOSPC`. | Probably a server was down or slow. 22 undisturbed fills all ended at 189 MiB, and accepted nothing more. Twelve with a paused or throttled server ended at 148 to 174 MiB, with five servers full. Five of those then accepted 1 to 11 MiB, as narrow stripes were rewritten. The full 16 MiB was not reproduced. |
| A requested scrub took 199 s under load, although the manual said "at full speed". | It yields to clients by design, which the manual now says. |

### Not covered

- `slow-process` and `lossy-link` made their server slow in all three runs. `slow-link` never did within its 10 s at this light load.
- The three commits that a pause interrupted in seed 504 were all refused, for causes that the model accepts. So that run shows no
  commit that succeeds after a pause.
- No counter shows how many grants expired, or how many replies were cancelled.
- Pools with 16+2 stripes, and power loss on separate machines.

## Limits of the audit

- The load is light: about 300 calls per second, and at most five ranks per attempt. It looks for wrong orderings, not
  for faults that need thousands of clients.
- Links and witnesses have no model check.
- Of the deliberate bugs of the `fault-injection` feature, it has been run only against `skip-sync`.
- With `--pool` it cannot read the servers' logs, so it reports early `EpochReclaimed` errors on a pool that is short of
  space. It does not judge P6 there.
- Check only a finished history. The files of a running one end at different times, which looks like wrong reads.

## Review of the one change to the checker

Accepting an early `EpochReclaimed` under pressure changed the checker after a failure, so it had a separate, model-labelled
review. It was accepted: the exception applies only to reads of unpinned epochs, only while a server logged a shortage
between the epoch and the read, and never to a snapshot or to returned bytes. A run on a nearly full file system therefore
does not check the history window.

## After the changes for congestion

At b689c2b, `epochstore check` had 66,038 calls and no violation. The audit (seed 601, all 25 faults) was interrupted after the pool
had recovered, during the third of five final readers. Its 370,692 calls and 31 GB have no wrong result. Besides the interruption, the
checker reported two violations of P6: refused commits were pending when an unrelated client resumed.

Both match a commit's wait of 5 s for its own ranks to leave their `with` blocks. The first took 5.6 s, and 18 other refused commits
took 5.3 to 6.2 s. The second took 11.6 s, of which its own job was paused for 6 s.

The checker was wrong: it reported that these commits waited for the paused client, and they did not. P6 forbids a wait for a lock or
for another client's write. This wait is for no write, since the rank has flushed; it concerns only the attempt that the call
ends, is bounded, and was in the Python manual. Without it, a barrier as the last statement of the block would make a correct
program's commit fail at random. The failure model's "nobody else waits" did omit it, and now names it.

| option | verdict |
|---|---|
| Raise the limit to 9 s, or skip refused commits | Rejected: a pause lasts 6 s, so either would hide real waits. |
| Shorten the product's wait below 4 s | Rejected: it would serve the test, and fail more correct programs on loaded hosts. |
| Deduct the wait where the history proves it | Chosen. |

The deduction needs a commit that was refused with `ConditionFailedError`, and a rank of its attempt that flushed and never left
its block. The call's whole duration, less 5 s and the pauses of its own process, must be below the same 4 s. Three pairs of
histories in `test_audit.py` check each condition from both sides.

## Before the fourth release

These checks follow packed index sections, distributed rebuild, device failure without a restart, and quotas. All used optimized
builds on a loaded host. The audit's checks did not change.

| check | code | size | violations |
|---|---|---|---|
| audit, seed 701, 8 servers, all 25 faults | `5b705b7` | 170,683 calls, 15.3 GB | 1 |
| the same with seed 702, on a memory file system | `7af56d3` | 431,237 calls, 32.7 GB | 1 |
| simulator | `14c8d72` | 5,780 seeds | 2 |
| | `54d0e9a` | 6,080 seeds | 1 |
| | `212692c` | 14,840 seeds | 6 |
| | `77d6039` | 5,500 seeds | 0 |

The 32,200 seeds are distinct: 9,120 ordinary ones, 8,360 with device faults, 5,740 with limited links and 8,980 with files. They
lie between 900,000 and 980,000 above the first seed of their kind.

Seed 701 first had 1,570 reports of an early `EpochReclaimed`, because the recorder missed a renamed log field. They vanished once
the 95 periods of pressure were read from the same logs. Seed 702 had no pressure, so it checks the history window throughout.

### Findings in the product

| seed | finding | cause | fix |
|---|---|---|---|
| audit 701 | P6: a commit waited 4.3 s, until its own process was paused. A newer job then fenced it. | A rank had flushed, left its block by an exception and reported that. The commit still waited for its `InBlock` state. The documented 5 s are for a rank that is inside its block, so the checker was right. | `8a3a929`: a failed or unflushed rank ends the wait in all groups. |
| audit 702 | A read-only client's `set_retention` got `OutcomeUnknown` within the redundancy. | Its connection was reset, and the denial of the retry counted as no verdict on the first attempt. | `5c66f1f`: no commit of a read-only credential is ambiguous. |
| 500,900,179 and 500,900,985 | A server panicked. | A transfer stalled for over 5 s, and ended after the congestion window was reset. The unset base delay overflowed. | `54d0e9a` |
| 500,901,312 | A refusal took 7.2 s, with a limit of 7 s. | The first counted `NoSpace` came after 1.6 s on a limited link, and a whole retry delay followed the last refusal within the timeout. | `212692c` limits that delay. The 7 s still have no term for a link's rate. |
| 1,000,903,416 | A removed file kept a stripe. | A pending write committed above its object's destruction, after the horizon had removed the tombstone. | `2b5c565`: the horizon stays below that tombstone. The first version limited it when a step is applied, which would have changed the replay of existing logs. |
| 1,000,904,725 | A file call failed with `EpochReclaimed`. | All ten restarts chose the same latest epoch of one group, which was below another's horizon. | `77d6039`: a restart uses at least that horizon. Only the seed verified it. |

### Findings in the simulator's checks

`35ef4b5` corrects both.

| seed | report | why the check was wrong |
|---|---|---|
| 923,876, 500,903,584 and 1,000,904,876 | I8: a sweep deleted a referenced copy. | In each, the pool service had already deleted the container, and the group had not yet dropped its index. |
| 1,000,903,201 | A read ended at a file size that was 7 s old. | An attached handle uses the size at the export for 1 s, as the manual says. The check now allows a state from the start of the export during that second. |

### Not covered

- No audit ran after the last four fixes.
- A rank that raises an exception only after the commit has closed its group still costs the commit 5 s.
- A read-only client's interrupted update of the pool service, as opposed to a commit, could still end as `OutcomeUnknown`, which is [mostly fixed](bugs/security/denied-update-was-applied.md).

### Power loss with the fourth release

At `f03aa1b`, eight two-core machines lost power together five times, once with the loss of two disks, and one of them once more.
The audit with seed 703 compared 8.8 GB in 109,648 calls, and found no violation. The 10 s after each total loss were declared as
outages, as above. Four `connect` calls failed in them, while every server was down.
