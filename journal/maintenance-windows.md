# Maintenance windows

## Problem

A planned stop of a rack was a failure like any other. Its groups and the pool service failed over while jobs waited. With under 18 racks some stripes lose both parities, and
those are rebuilt at once, whatever the [wait for a reboot](distributed-rebuild.md#the-wait). The pool read 12 to 16 times the rack's data, and copied all of it back after the return.

## Options

Only the chosen design was built.

| option | outcome |
|---|---|
| a deadline that only delays the rebuild | The stop still causes failovers. Spares take the slots, so whatever is written meanwhile is copied back. |
| the rack leaves its groups as in a drain, without moving data | No stall, but the same copy, and the spares can give a group a third member in one domain. |
| new server states for a running and a stopped server in maintenance | Every test for `Down` and for a slow state would need a second variant, and the end time has no place in an entry. |
| a record in the placement table, whose running servers are [slow](slow-members.md) | Chosen. Slow servers already lose their leaderships, index replicas, voters and relay roles, readers decode around them, and substitutes take their new fragments. |

## Design

- A stopped server keeps its slots, but is no member, so all members are still up. A stripe's remaining holders are substitutes. The list of substitutes counts stopped servers, or their
  return would end the membership of the last ones, and move those fragments.
- A stripe without a parity left is urgent only if a holder outside the window is missing. The repair leaves the window's fragments alone, although the decoding has read
  enough for them: with 9 or 18 domains they have no destination, so the stripe would be rewritten.
- The window ends in two map versions: the servers become backups, and lead once they have their indexes. The slow servers' own reports would have needed one version per server.
  They end as `Recovered`, so the substitutes keep their fragments.
- The end is an absolute pool time. Pins instead keep their remaining lifetime through an outage of the pool, which would prolong the reduced redundancy.
- A window is allowed although the rack holds both parities of some stripes. Otherwise no pool of 16+2 with under 18 racks could have one. The data is then unreadable
  during a further failure, but not lost.
- The leader checks before the log, without a comparison of the map version. A failure between the check and the commit is the same as one just after it, and the command
  does not return until that is rebuilt.

## Results

`bench/run maintenance` has 48 servers in 16 racks, with 108 MiB on the rack of the pool service's leader, which stops for 20 s. One client repeats a write, a snapshot and a read.
The runs alternated, with the dev profile, on tmpfs and on four cores of a host with a load average of 53 to 126.

| stop | | MiB read from the devices, including the client's reads | rebuilt stripes | longest round of the client, s |
|---|---|---|---|---|
| SIGTERM | unannounced | 1,782, 1,783, 1,782 | 3,267, 3,269, 3,223 | 1.06, 1.27, 1.12 |
| | in a window | 35, 32, 31 | 0, 0, 0 | 0.08, 0.15, 0.17 |
| silent | unannounced | 1,781, 1,777, 1,779 | 3,244, 3,126, 3,185 | 1.38, 3.69, 1.99 |
| | in a window | 33, 29, 31 | 0, 0, 0 | 0.08, 0.49, 0.23 |

The longest round includes the commands that begin and end the window. The indexes were small.

The simulator's seeds with windows found an older defect. A handle's validation at the pool time counted that epoch as seen before any group had closed it. After a power loss it was in
a restart gap of all groups, so a read at the session's seen epoch was refused. The validation now closes it first.

An independent test on real processes found two defects in the admission:

- The leader omits its checks while a window exists, because the request then prolongs it or is refused. If that window was removed between the check and the commit, a
  rack with three holders of a stripe was told that it can stop. The steps that end a window now take the lock of the checks.
- While the rack still ran, a drain counted its servers among the five that must remain. Voters then returned to the rack, and with 15+3 too few servers were left for a stripe.

With 2,000,000 index entries on 16 servers, with the dev profile on four shared cores, each command took 21 to 24 s. The longest checkpoint meanwhile took 1.3 s at a
window's start and the stop, and 2.9 s at its end. An unannounced stop of another rack delayed a read of the stored data by 22 s.

## Limits

- The groups of a `Recovered` server keep up to 18 more members, until it fails or is reintegrated. Then the fragments on its substitutes move. [One rule](stripe-placement-rule.md) decides which may stay until then.
- A server that returns after the end of its window gets a copy of what was written meanwhile, as after any failure.
