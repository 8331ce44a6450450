# Starved machines, on separate hosts

**Questions.** Did the fixes since 0.6.0 slow the main job? Which code takes the processor time of client and server machines? Why does a starved machine collapse instead of slowing down?
One host cannot show this: it has neither 80,000 threads, nor machines that lose processor time independently. [main-job-time](main-job-time.md) has the final runs at full size.

**Method.** Most runs had a quarter of the size, with the same load per core: 10,000 ranks on 16 machines with 8 cores, and 128 servers in 32 fault domains on 64 cores. A rank puts 400 pieces of 19,200 bytes
of the storm's fields. Packets pass a tunnel in software on the machines' own cores, and the machines differed between the sections. Times are those of a pool's first and second checkpoint, in seconds.

## The fixes cost no time

| alternating runs, 32 server machines with 2 cores | 1 | 2 | 3 |
|---|---|---|---|
| 29d6ec18, with the fixes and no work on speed | 18.5; 17.4 | 21.3; 22.0 | 26.3; 20.4 |
| 0.6.0 | 20.7; 16.2 | 20.2; 28.0 | 20.9; 20.5 |

All commits took 0.4 to 0.8 s. The spread would hide a difference of a tenth.

## Where the processor time went

- **Client machines sent almost nothing for the first 4 s**, with 75% of their time in the kernel. A rank touched 20 MiB of new memory for 7.7 MB of puts: two buffers of copies, two encoder outputs of different
  size classes, and the stored unit's buffer. A first touch costs about 3 CPU s per GiB in these virtual machines. Now only the copies are touched in advance, and the outputs share a class. That was not timed alone.
- **Server machines** spent 45% in the tunnel, 28% in the servers' event loops, 15% in their writers and 5% in failure detection. No function of the servers had over 1%, so I left them.
- **A restart's first 10 s** spent 35% of a server machine on first touches, mostly for the read cache's growth. That remains. I had suspected the handshakes' signatures, which take 1.5%.

## A starved machine collapses under handshakes

A first run at full size, of 45c8e46c, **failed**. Nine of 32 server machines lost 40% to 70% of their processor time. Plain TCP moved at least 110 MB/s to each, but the job only 4 to 16 MB/s to those, and 4 GB/s in all against 9.2.
Their limit is packets. Each had 22,500 handshakes, and stayed at 8,000 TCP timeouts per second for 20 s after the ranks had stopped sending. Five ranks failed because their contact was on such a machine.

To repeat that, 8 server machines with 8 cores had 16 servers each, and a real-time process took 70% of every core of one.

| build | checkpoints | |
|---|---|---|
| 031b0e44 | failed | The machine handled 12,000 packets per second, and repeated 10,000 SYN-ACKs per second. It received about 35 packets per connect. |
| the same, with an upper bound of TCP's retransmission timeout of 30 s | failed | No change. I had blamed [that bound](retransmission-bounds.md). |
| **with the changes below**; other machines | **17.4; 14.6** | 4 maps and none, and no server down. Commits took 0.4 and 0.9 s. |
| 0.6.0, on those | 56.4; 44.6 | 17 and 9 maps, and up to 16 servers down. Commits took 12.8 and 0.8 s. |
| no starved machine: with the changes | 16.3; 16.8 | With 128 readers beside the second. The restart on 6,750 ranks took 28.8 s. |
| no starved machine: 0.6.0 | 21.5; 24.0 | The restart took 34.6 s. |

Each row is one run. Plain TCP moved 4.0 GB/s on the machines of the last four. The changes were made together, and their gains are not divided:

- Writers [abandon connects](moving-fragments.md) that no fragment needs, and dial fewer substitutes. Tunnels and second SYNs [back off](waiting-ranks.md), and slow servers get [fewer probes](few-maps.md).
- A request to the pool service [no longer depends on one contact](bugs/network/late-contact.md).

The machine still collapses during a job's first checkpoint, for about 15 s. The job merely no longer waits for it.

| option against the collapse | judgement, on paper |
|---|---|
| one repetition of a SYN-ACK | The half-open connection expires after 3 s, so a queue of that length resets every connect. |
| a short backlog, so that the kernel uses SYN cookies | A cookie limits the server's segments to 1,460 bytes for the connection's life. |
| connects at the first put | They would all start within a second, instead of within ten. |
| ranks of one host share their connections | It would remove most handshakes and small packets, but needs a process per host. |
