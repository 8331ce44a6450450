# Transport: batching, buffers and stalled peers

## Problem

The whole write path has 1.5 CPU seconds per GiB. A 64 KiB piece becomes 18 fragments of 4 KiB, so one GiB is 262,144
requests and as many replies. A server can have 16,000 connections, and any client can pause in the middle of a frame.

## Method

`cargo run --release -p epochstore-transport --example transport_throughput -- store 4096 18 2000`: one client thread,
18 server threads that do no work, 2,000 requests in flight, loopback, 1 s per run, with a container credential, so
expiry, revocation and role are checked per request. Payloads come from a 512 MiB source, not from the cache. Variants
differ in one constant and ran alternately, three times each. **The 32-core virtual machine was shared with compilers**,
so differences under about 25% are noise. Figures are median (range) of client plus server CPU seconds per GiB.

| variant | operation | CPU s/GiB | GiB/s of one client thread |
|---|---|---|---|
| as committed | store 4 KiB | 1.58 (1.44-1.72) | 1.15 (0.99-1.37) |
| one frame per `sendmsg` | store 4 KiB | 5.14 (4.60-5.99) | 0.43 (0.32-0.48) |
| as committed | store 64 KiB | 0.74 (0.69-0.88) | 2.30 (1.75-2.39) |
| no buffer pool | store 64 KiB | 0.86 (0.79-0.88) | 1.95 (1.84-2.15) |
| no `TCP_NOTSENT_LOWAT` | store 64 KiB | 0.94 (0.85-0.99) | 1.64 (1.57-1.87) |
| 1 MiB send batches, not 256 KiB | store 64 KiB | 0.89 (0.73-0.97) | 1.78 (1.57-2.38) |
| as committed | store 256 KiB | 0.84 (0.69-0.84) | 1.75 (1.73-2.30) |
| as committed | fetch 4 KiB | 1.87 (1.73-2.29) | 1.22 (0.81-1.42) |
| as committed | fetch 64 KiB | 1.46 (1.19-1.48) | 1.52 (0.93-2.02) |
| no buffer pool | fetch 64 KiB | 1.65 (1.51-1.77) | 1.28 (1.27-1.56) |
| as committed | fetch 256 KiB | 1.06 (1.00-1.25) | 2.35 (1.71-2.47) |
| no buffer pool | fetch 256 KiB | 1.65 (1.31-1.77) | 1.14 (0.97-1.49) |

- **Batching** is the largest gain: 3.3x less CPU for 4 KiB fragments.
- **The buffer pool** doubles the rate of large fetches, whose payloads outlive the receive buffer. For stores the gain
  is within the noise.
- **A 128 KiB limit on the kernel's unsent bytes** exists so that commits overtake bulk data. It costs nothing measurable.
- **4 KiB fragments alone use the whole CPU target**, even batched. The remedy is above the transport: fewer, larger
  fragments, by packing queued writes into one stripe.

In a profile of 64 KiB stores the largest entries are the kernel's two copies (15.6% and 6.3%) and wakeups (13.1% in
`_raw_spin_unlock_irqrestore` and `finish_task_switch`); no transport function reaches 1%.

## A wrong guess: BBR pacing

This kernel defaults to BBR, which paces with timers even on loopback. Selecting Reno before `connect` and `listen` gave
0.69 (0.67-0.81) against 0.73 (0.73-0.89) CPU s/GiB for 64 KiB stores, 1.77 (1.65-1.93) against 1.78 (1.51-1.85) for
4 KiB stores, and 1.09 (0.95-1.27) against 1.19 (1.15-1.41) for 64 KiB fetches, with a load average of 20. The ranges
overlap, so the change was dropped and the administrator's choice applies.

## Receive buffers

These options were compared by arithmetic, not measured.

| option | why not |
|---|---|
| a 256 KiB buffer per connection | 4 GiB for 16,000 idle connections |
| read the header, then exactly the body | two system calls per fragment; see the unbatched row above |
| hand out replies as slices of the batch buffer | one 4 KiB reply keeps 512 KiB alive, which defeats the client's memory bound |

A reader therefore borrows a pooled buffer only while it has bytes. Servers handle payloads in place, and clients copy
each reply once into a pooled buffer of its size.

## Stalled peers

The first design charged every partial frame to a budget, and closed the longest-stalled connection after 1 s once
stalled connections held half of it. That bounds memory, but not delay. If a job of 2,000 processes is suspended inside
256 KiB frames, they queue for the budget, and each holds its share for a second: 500 MiB through 64 MiB is about 8 s
during which a healthy client waits behind them.

Now, when the budget is short, the reader sets `SO_RCVLOWAT` to the rest of the frame and asks for memory only when the
kernel has all of it. A paused client then costs only its socket buffer, and can resume later. The test with 300 paused
1 MiB frames, 2.3 times the budget, serves another client and closes nobody. Eviction remains for messages above 1 MiB
and for clients that stop reading replies. It waits 1 s because shorter stalls are normal on an oversubscribed host.

Replies had the same flaw. With a 16 MiB window each, 40 clients that stopped reading needed 640 MiB of a 256 MiB
budget, and a healthy fetch waited for their eviction: the test of this case took 1.01 s. A connection's window now
shrinks to 512 KiB while half of the budget is in use. The same clients are then served 144 MiB instead of 448 MiB, and
the test takes 0.02 s. Its first version passed without the fix: the test's raw sockets lacked `TCP_NODELAY`, so their
requests had not even arrived. It now also asserts a lower bound on the bytes served.

## Connections and authentication

Measured with a throwaway program: one thread opened 8,000 connections to itself in sequence, each with its own
`Connector` and a container credential, and sent 64 KiB on each. Three runs, with a load average above 100.

| cost | both ends together |
|---|---|
| connect, handshake and first request | 152-158 µs |
| resident memory of an idle connection | 11.5-11.8 KiB |
| clock read for expiry, and `authorize` | 34-38 ns per request |

At 262,144 fragments per GiB the per-request check is about 0.01 CPU s/GiB, 0.6% of the transport's cost for that size.
The server's lookup in the revocation list is not included.

## Known limits

- A commit overtakes fragments in the sender, but not those already in the receiver's socket buffer.
- About 250 clients that stop reading at once, each with fetches outstanding at one server, still exhaust its reply
  budget. Other clients' fetches then wait for evictions, which begin after 1 s.
