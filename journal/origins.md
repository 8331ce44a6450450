# Origins: two failures, a drain or a restart copy no index

## Problem

A group did not serve while it copied its index after two failures, a drain of two replicas, or a restart of the pool. And a link superseded the former replica's log, so three lost disks
before the backfill lost the index, also with three parities. [Two earlier designs](linked-failover.md#two-failures) were withdrawn: the first left acknowledged writes on two disks, and the
second needed an operator if a paused leader had applied a record that the link had replaced.

## Design

The replicas that a link leaves out keep their logs until the backfill ends, and the witnesses can continue those. Four things differ from the second design.

| problem | solution | rejected |
|---|---|---|
| A running replica cannot undo a record beyond the link. | Such records exist only if the old leader is left out, and it now never applies them: not when it steps down, and not at a restart, because each record says how many before it were uncommitted. | Backups that apply only committed records. An idle one would count freed memory until the next record. Reading the stored log again needs a path from the disk in a running host. |
| The second failure usually comes in a later map, and paused replicas return before the backfill. | A linked replica keeps the list of origins and all records since the first, so any link can add witnesses. | One origin, after which the next failover copies. |
| A former replica must learn when to remove its log. | It already tells the leader about each sealed replica until that is gone. The leader answers with the lowest configuration that is needed. | A flag in the configuration's id, and a second link to clear it. |
| A restart changes the state outside the log, by its gap. | The gap is the first record of the new configuration. The leader serves after it, and until then every replica counts as restarted. | A marker, which a witness that continues an origin would lack. |

One survivor is not linked. If it and the old leader then failed, only backups would remain, which may all have applied a replaced record. A restart links at least three, because a
restarted replica has forgotten its origins. They compare their last epoch and index size first, since logs from another release or a partial restore need not give equal states.

A witness decodes its image on another thread, because every commit waits for its acknowledgment. The leader's repetition of the last chunk collects the result.

## Cost

- Until the backfill ends, every replica keeps the records since the failure in memory, as only the witness did. A returning server holds its old index beside the incoming one.
- A record that follows an uncommitted one has two more bytes. After 1 MiB of records, a leader that becomes idle sends one probe, so that the backups drop them.
- After two failures the state is on two running servers until the backfill, which therefore starts after 1 s. It was on four before the group served.
- The leader still stalls while it encodes the part of the index that is not archived, as for any image.

## Evidence

`crates/group/tests/protocol/origins.rs` requires equal times and bytes for a small and a large index, for every pair of replicas. Its 1,000 seeded runs leave uncommitted records on arbitrary backups,
pause or crash one or two replicas, and then lose all others for good. `double_failover_copies_index` took 0.4 s, and `survivors_fail_after_double_pause`, which ended the second design, passes.
The model checks have no origins. The tiny values of `TAIL_BYTES_MAX` are 0 to 64: two logs rarely differ by more than a record, so no seed exceeded 256 to 4,096.

## Not solved

The attempt after [a link that was not recorded](bugs/recovery/failed-substitute.md) copies the index.

A dead replica that stays up in the map, because automatic exclusion is paused, still stops its groups. Marking it slow would move its index roles, but without a bound a majority could then
leave one by one, and [the cold start relies on that bound](bugs/pool/paused-exclusion.md). This was not built.
