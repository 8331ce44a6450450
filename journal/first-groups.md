# Dealing first groups in turn

## Problem

A connection drew its first group at random, which gave the busiest server 1.03 to 1.3 times the mean's bytes. Where links are the
limit, that server sets the checkpoint's time. The C interface knows no rank.

## Options

Only the last was built.

| source of the turn | judgement |
|---|---|
| a counter at each contact, sent with the map | It needs no message, but each contact leaves a remainder. With as many ranks as servers it is no better than random. |
| a counter of the attempt, drawn by the first put | The rank waits for it, and either one group hears from all ranks or relays delay it by 40 ms each. |
| **a counter at the pool service's leader, drawn in the background after connecting** | Relays add up their children's counts and divide the range that returns, so the leader hears from at most 40 servers. |

The counter is only a hint: it is not stored, and a stream that begins before its arrival uses a random group. Consecutive
connections get consecutive groups, whose members complement each other. Connections that write nothing leave gaps in the turn;
read-only ones draw nothing.

## Measurement

512 ranks with 2 MiB each on 36 servers, from `rank_checkpoint.c`. Device bytes of the busiest server over the mean:

| first groups | runs |
|---|---|
| random | 1.065, 1.079 |
| **in turn** | 1.020, 1.020, 1.014 |

The ranks' sizes vary by 22%, which by arithmetic leaves about 1.02. A size is unknown when its stream begins, so no dealing can remove that.
