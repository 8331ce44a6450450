# Failure detection and the spread of maps

Writes must resume within 0.5 s of a crash and 3 s of a pause, an idle server has 0.2% of a core, and 1,000 busy
processes on 32 cores must exclude nobody. All figures are from a shared 32-core host at a load average of 50 to 300.
The timeouts below are the first ones; [overload.md](overload.md#measured-delay-replaces-the-load-factor) has their successors.

## Own probes instead of a SWIM library

foca was the candidate, and was not built. It keeps a membership list and spreads it by gossip, but here the Raft leader
decides membership, so only the probing would remain. It also has no notion of the prober's own scheduling delay, of
refused connections or of reports from clients.

Each server pings its successor and a random server in turn, every 250 ms, over authenticated UDP. Voters also ping the
leader. A missed ping or a report starts an investigation, and the leader checks the finding before it changes the map.

| finding | evidence | the leader's check |
|---|---|---|
| crashed | a TCP connect is refused | its own connect |
| silent | 1.1 s without a direct or relayed answer, while the relays answer | 200 ms of its own pings |
| unreachable | only relayed pings are answered | the end with two broken links; else, after its own relayed pings, the end that reaches fewer servers |
| not serving | pings are answered, but a request on a new connection is not, for 4 s | its own request |
| disk hung | its own stall is 2 s, and peers finish a durable write 10 times sooner | none |

Comparing stall times alone would not do for disks: when a shared disk stalls, the idle peers report no stall at all.

## Time from the fault until eight sampled servers have the new map

| fault | 20 servers | 800 servers |
|---|---|---|
| SIGKILL, reported once | 17 to 49 ms | 44 ms |
| SIGKILL of the Raft leader, reported once | 25 to 181 ms | 165 ms |
| SIGKILL, not reported | 364 to 488 ms | |
| SIGSTOP, not reported | 1.9 to 2.1 s | 2.2 s |
| SIGSTOP of the Raft leader, not reported | 1.9 to 2.3 s | 2.0 s |

With nftables rules in a network namespace, 20 servers, one run each, until the leader's commit: a server that receives
nothing 1.9 s; the leader receives nothing 2.0 s; the leader sends no datagrams or replies 2.0 s; one server cut from three
others 2.0 s; one broken link 3.1 s. Each time exactly one server went down and stayed down until the rules were removed,
because readmission needs a relayed ping through the servers that reported it.

## What went wrong

- **One leader kill took 469 ms instead of 50.** The report went to a restarted server that still held the state of a
  replaced voter. It told only itself, and the real voters found out from their own probes. Now every reporter tells all
  voters.
- **A pause took about 3 s.** Timeouts are multiplied by 1 + peak scheduling delay / D. D was 150 ms, which was a guess,
  and too cautious on a busy host. With 300 ms the six later runs took 1.9 to 2.3 s. The load differed between the runs,
  so the gain is not isolated.
- **A server that could not send deposed a healthy leader.** To it everybody was silent, and its TCP connections still
  worked. An investigation now pings its relays too, and reports silence only if they answer. This followed from the
  log of the namespace run, which was not repeated afterwards.

## Overload

A timeout counts ping intervals, not wall time, so time in which the prober did not run is not held against the suspect.
During a 6 GiB checkpoint of 8,000 ranks on 1,000 servers, at a load average of 300, no server was reported, and no
investigation waited as long as 300 ms (later answers are logged). Idle, with 800 servers, the control thread's median
was 0.105% of a core. The followers used 0.2% and the leader 0.36%, plus 0.05% each in the data thread, so the five
voters miss the target. The two largest processes had 78 and 26 MB resident against a median of 14 MB; the leader
sends the whole map to every server that registers, which is the likely cause.

## Spreading the map

A tree needs repair when an inner server is dead but not yet detected, which is exactly when maps change. Instead each
server forwards a change once to its four successors in a de Bruijn graph: 4 datagrams per server, 5 hops for 1,000. The
first and last of eight sampled servers among 800 got a map 3 to 19 ms apart. Deltas above 1,400 bytes are fetched over TCP
from the sender, and every probe carries versions, which repairs any loss.

I assumed that the graph survives any two failures. A test showed otherwise for 6 servers, and an exhaustive search up to
49 also for 8 and 12. The Imase-Itoh graph fails at the same sizes, and an added ring edge still fails at 8. Pools of up to
12 servers now announce to all.
