# Retransmission bounds that follow the queue

## Problem

A connection that opened in a calm network had a retransmission timeout of at most 1 s for life, so that it resumes soon after a partition.
In the job of 40,000 ranks, a machine with 60,000 connections that had once fallen behind stayed at 25,000 TCP timeouts per second: its queue's delay exceeded the bound, and the copies kept it full.
A model's analysis of that job found it, and `bounded_backoff_floods_link` shows it on one host.

## Options

| option | restart, s | retransmissions per connection | |
|---|---|---|---|
| the fixed bound (4 runs) | 58 to 75 | 57 to 76 | |
| no upper bound (3 runs) | 37 to 40 | 18 | After a partition, a connection sleeps for up to its duration. On a lossy link some stay [silent beyond any timeout](congestion-budgets.md). |
| no bound, and the probing connects of older kernels | not built | | Under a queue they succeed, and replace connections that advance. |
| a bound per connection, from its own round trip | not built | | A connection's first late acknowledgment arrives after the copies were sent. |
| **a bound per server or session** (2 runs) | 42 to 43 | 23 to 24 | |

## Design

A queue has late acknowledgments, and a partition has none. When a connection's task runs anyway, it reads the kernel's round trip, at most once per 2 ms among all connections.
A rising estimate above 0.5 s raises the bound of all to eight times that, as a power of two up to 64 s. The bound returns after at most 20 s without such a measurement.
A server's limit for unacknowledged bytes, 6 s, becomes half of the bound if that is more.

A checkpoint ended this long after a client's partition, in seconds:

| partition | 2 | 4 | 7 | 10 | 20 |
|---|---|---|---|---|---|
| the fixed bound (3 runs) | 0.95 to 1.07 | 0.94 to 0.98 | 1.02 to 1.03 | 0.11 to 0.56 | 0.06 to 0.11 |
| now (1 run) | 1.07 | 0.99 | 1.05 | 0.14 | 0.11 |

## Costs

- One late peer raises the bound towards all peers. A partition during that time ends with TCP's backoff, or with the replacement of a silent connection after 12 s or more.
- A peer whose acknowledgments are lost raises it too, and its connections then [sleep in the backoff](bugs/network/lost-acknowledgments.md) until the client sends a probe.
- Without TCP timestamps the kernel measures no round trip of a repeated packet, so the bound rises later or not at all.
- A change of the bound wakes every connection's task once.
