# Upgrades that are safe to try

## Problem

A server wrote the new disk format version into its superblocks before it contacted any peer. An operator who tried the new
binary on one server of a running pool found that it could not join, because the wire formats differ, and that the old binary
now refused the directories. Three such attempts made data unreadable until the whole pool was upgraded.

## Options

| option | verdict |
|---|---|
| Keep the old version until the first write to the log | Not built. A voter appends to its Raft log, and a start moves replicas between devices, both before the registration. Every such write would have to stay readable by the old release, for ever. |
| Convert after the registration | Not built, for the same reason. Also, three upgraded voters of 512 servers register each other. |
| Probe once, and exit if an old server answers | Not built. It converts a server that is tried while the pool is stopped. |
| A command that finalizes the upgrade | Not built. It adds a step to every upgrade, and needs servers that can run both formats. |
| Wait before any directory is opened | Chosen. Nothing is written, so a test can require equal bytes. |

## Design

A waiting server listens, answers pings, and refuses everything else with its reason. No message is new. A voter probes all
servers, and converts when most servers and most voters answer with this wire format, and at most two with another. Two is the
count of failures that the pool tolerates, so one forgotten host does not block the upgrade. Other servers probe 16 random peers
per round, and follow the first that has converted.

The majority is of all servers that are not excluded, rather than of those that the stored map has up. Otherwise each server
that an operator tries, and that the old pool marks down, would lower the threshold for the next.

## Measurements

Single runs with 40 servers, a dev build and a loaded host. The old release is fbaf202.

| case | result |
|---|---|
| 1 new server and 39 old; 37 new and 3 old; 20 new and 20 stopped | No conversion. After the first two, the old binary started on the same directories. |
| all stopped, then all new | The first and last conversion are 0.4 to 0.5 s apart. The pool served after 1.5 s, against 1.4 s for a start without conversion. |
| the same, soon after the old pool had restarted 37 servers | The pool served after 6.7 s. The cause was not examined. |

## Left

A server without any data does not wait, because `pool format` needs it. So a new binary on an empty disk writes the new version.
