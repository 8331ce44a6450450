# The pool service: Raft, voters and restarts

All times were taken on a shared 32-core host with one disk, with other builds and benchmarks running (load average
50 to 300). `crates/pool/examples/measure_pool_service.rs` produced the commit and detection figures.

## Library and log

openraft 0.10, for its maintenance, joint consensus and storage conformance suite. A snapshot is two commits and should
take about 10 ms, so a commit may cost one `fdatasync` and no timer.

The whole state fits in memory, so the log is one append-only file of checksummed records with its own writer thread,
and not an embedded database (not measured: the file is about 300 lines and passes the suite). Each Raft snapshot and
each restart rewrites it. The file is extended with zeros ahead of its end, so that a commit changes no metadata. Median
`fdatasync` of 100 bytes, three alternating runs: 1.34, 7.49 and 1.00 ms when appending; 10.43, 1.32 and 0.55 ms when
overwriting. Other users of the disk dominated the first two pairs; only the third says that preallocation gains 0.45 ms.

`BeginSnapshot` + `RecordSnapshot` through a server, median of 20: 6.6 ms on 20 servers and 17 ms on 800. Three later
runs on 20 servers gave 36 to 52 ms. The commit path had not changed, so the shared disk is the likely cause. There is
no figure from a quiet machine yet.

## Formatting

Initializing five voters at once leaves partial states after a crash, each with its own repair. Instead one server
founds a group of one, and the code that replaces failed voters recruits the other four. Registration waits until there
are five. The server that receives `Format` founds nothing unless every listed server says that it belongs to no pool.

| servers | `cluster start`, new | of which from the election to all `Up` | cold start | map versions per start |
|---|---|---|---|---|
| 20 | 0.3 to 0.5 s | 0.23 s | | 1 |
| 800 | 5.7 s | 0.19 s | 2.2 s | 1 |
| 1,000 | 7.5 s | 0.15 s | 4.0 s | 1 |

The rest is the start of the processes and the inspection of each server.

A registration is a compare-and-swap on the incarnation. With a plain increment, a delayed request of a dead process
would displace its live successor.

## A restarted voter may have an old disk

Raft is safe only if a voter forgets nothing, and a voter cannot tell from its own disk that it has.

1. **Discard the state at every restart and rejoin under a new id.** Rejected on paper: until the replacement commits,
   a plain restart costs one of the two tolerated failures, and a cold start has no leader to rejoin.
2. **Catch up with a live leader before voting.** Not enough, also on paper. A voter that forgot its vote for a new
   leader completes the quorum of the deposed one, which then confirms itself as live.
3. **Compare with the other voters before sending or answering any Raft message** (chosen), like recovery in Viewstamped
   Replication. The voter adopts the highest vote that it finds, and elects no log shorter than the longest. The
   comparison ends when all voters have answered, when three others are running and current, or when a majority has
   answered for 5 s. It also waits for a log that contains the entry of the newest map that it can find on any server.

With option 3 an old disk needs no detection and no new id, and a log with a damaged record is just an old disk that
ends at that record. This makes openraft's `allow_log_reversion` safe. Only a voter without a readable file gets a new id.

`change_that_survives_on_one_voter_is_not_lost` commits on three voters, reverts two of them, and starts the last holder
one second late. With the grace period set to 1 ms, the acknowledged container is lost; with 5 s it survives.

That is also the limit. If two disks are old, two other voters missed the change, and the fifth is more than 5 s late, a
change that did not create a map is lost. A longer grace period narrows this and lengthens every cold start without two
voters, which now takes 6.4 s on 20 servers. Servers with a newer map refuse a service that has gone back.

## Elections

Short Raft timers cost idle CPU and cause elections under load. With the first heartbeat of 500 ms, openraft's lease and
timeout add up to 4.5 to 6 s (from the configuration, not measured), and a crash must be handled in 0.5 s. So the failure
detector starts the election: the voter with the longest log sends itself a leadership transfer in the dead leader's
name, which overrides the lease. Reads never use the lease, so a wrong suspicion is harmless. The new leader was in
office 3 to 50 ms after such a start. A cold start uses the same path.

## A test found a misleading status

On two cores, `voters_with_empty_corrupt_or_old_disks_count_again_after_catching_up` lost its quorum in 4 of 6 runs.
The status listed five voters while two of them had no state and awaited the next 500 ms check, so the test killed two
more. An operator could have done the same. The status now lists only voters that have answered from their own log, and
the first refusal starts the replacement. 16 of 16 runs passed afterwards.

## Horizons and clocks

- Freezing the horizon while any provisional pin exists would let overlapping snapshots starve it. A blocked advance is
  remembered, and new pins freeze the remembered value.
- Expiry times are on the leader's clock. The first entry of a new leader shifts them to its own, so an hour of skew
  expires nothing early.
- A `limit` that was first requested one history window ago counts as urgent, so a slow clock does not delay aggregation.
