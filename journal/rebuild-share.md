# Rebuild's share of a saturated server

## Problem

Rebuild yielded only above 8 MiB/s of client traffic per target, and then still had 4 or 16 MiB in flight. Behind links of 50 Mbit/s it never yielded,
and a killed domain took a checkpoint from 10 s to 16 to 18 s.

## Options

| option | outcome |
|---|---|
| a lower threshold | Not built. Any fixed rate is heavy for some hardware and light for other. |
| a fraction of the peak rate | Not built. A throttled rebuild never shows that the hardware could do more. |
| a tenth whenever a link has a backlog | Not built. Rebuild causes that backlog itself, beside a few light reads. |
| a tenth while a resource has a backlog and clients cause a quarter of its bytes | Chosen. |

An operation then waits until the clients have transferred nine times its bytes. Stripes without redundancy get all of that credit. One operation starts every 10 s
however slowly the clients advance. The server that decodes decides from its own link and devices; it does not see those of its sources.

In a model of a link of 6 MB/s, 100 MB/s or 25 GB/s, rebuild gets 9% to 11% beside clients that saturate it, and over 89% beside clients that need a tenth.

## Cost

A rebuild that begins after an idle period waits 0.2 s for its second sample. Under load that never ends, a rebuild takes about ten times its idle duration.

## Moves that only balance the pool

With 40,000 ranks, a starved machine was down for 9 s. After its return it received 130 to 175 MB/s of stripes that had full redundancy, and then was the next checkpoint's tail.
The share did not prevent that. It is a limit only while clients wait at the executing server, and under 8 MiB/s per target, which a starved server never reaches, the load counts as light.

Relocation now has three passes: stripes without redundancy, those that lack a fragment or a tolerance or are being drained, and the rest. The last one ends as soon as
the leader or a destination has a heavy load or waiting clients, or is in [the tail of that](aggregation-during-bursts.md#bursts-of-large-writes), and starts again a second later. Its orders say so, because only the destination knows its own load.

| bound | outcome |
|---|---|
| none | Rejected. An extension would never end under continuous load. |
| a time per group and pass | Rejected. Each step of the table's change would wait again. |
| a time per server: the wait for a down server, but at least 60 s; none while the space of the leader or a holder is short | Chosen. It starts again after a minute without such moves. |

## Rebuild in a job's tail

The machines sent each other 15% of a restart's bytes. A server that decodes sees only its own link, which is idle in the tail, so it runs at full speed. The slow sources'
links still give servers a tenth, so the excess falls on idle servers; it matters where they share a network or processors with the busy ones. Letting each source return a delay to the
leader was designed, and not built.

With two machines down, 31% of all stripes have no redundancy, and are decoded at once. That is right even if the machines are only late: readers do not use a server that is down,
and a copy from it would load the slowest machine. The remedy is to mark such a server slow instead of down.

## Open: slow links

On 20 servers with links of 16 Mbit/s and 24 writers, 37 and 48 stripes still moved in the 9 s after a return, against 10 in 0.6.0 (single runs on a loaded host, before a load's tail counted).
Such a load is light by its rate, so it is seen only while a link has a backlog for three quarters of a sample. The moves included those of vacated substitutes.
