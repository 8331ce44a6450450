# Writers move waiting fragments

## Problem

A stripe needs all its holders, so the slowest machine set a checkpoint's time. On 32 racks of which four have 20% to 60% of the rate, that was 2.0 to 2.3 times the
sum of the rates. Verdicts came too late for racks that change every 3 s. [Standing substitutes](standing-substitutes.md) let a writer choose another holder without a map.

In a checkpoint every fragment waits: each server has about 1,400 announcements, and serves a rank at a random time. So a long wait alone says nothing.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| Cancel a fragment that has waited several times as long as the rest, and announce it elsewhere | It loses its position, and a wrong move costs a whole queue. The last ranks' typical wait is the whole checkpoint, so any multiple of it comes too late. |
| Announce every fragment to two servers | It doubles the connections, each of which costs as many packets as a fragment. |
| Answer each announcement with its expected wait | It adds two packets per fragment, and a starved server answers late. |
| **Offer an overdue fragment to a further server, and send it to the first that grants it** | |

## Design

Each grant carries the time that its server's waiting payloads will take. Once half of a stripe has receipts, their grants predict when a third of the servers will be idle.
A fragment that still waits then, plus one transfer or 1/32 of the stripe's wait and 20 ms, is offered to a substitute. It keeps its position at its holder, so a wrong offer costs no time and
no payload, and slow servers stay busy. The prediction may at most triple a wait. Each further offer doubles the timeout, up to four requests.

| case | rule |
|---|---|
| a sent payload without a receipt | It is sent again after 0.8 s and four typical transfers, for at most half of a stripe. The first copy is garbage, like that of a failed write. |
| a substitute without a connection | Connected ones go first. A dial waits for 0.5 s or 1/16 of the stripe's wait. |
| a holder that was overtaken, or whose receipt took four times as long as the others and 50 ms | The session's next stripes begin on a substitute and ignore its window, for twice that wait. That doubles up to 10 s until a receipt. After a late handshake it applies to the whole fault domain. |
| a substitute that refuses, or is full | Its error never fails the write. The fragment returns to its holder. |
| fault domains | Every pending request counts against the limit, so any combination of winners is valid. A move [keeps the stripe's own spread](bugs/pool/moves-concentrate-stripes.md). |
| a new map | Requests that are still well placed continue. A server still refuses an announcement with an older map (I7), which costs a fetch of the map but no position. |
| a connection with only cancelled requests | It is reset if it has unsent payload, or after 1 s without a handshake or an answer. |

## Measurements

`bench/run ranks unequal-racks`, checkpoint only, seeds 1 to 3, alternating, with a development build on four cores of a host with a load of 190 to 270. Those cores were 98% busy or more, also with other work.
A patch turned the moves or the reports of slow servers off. These runs precede the resets and the rules for dials and late receipts.

| time over the limit | whole checkpoint | until the last receipt |
|---|---|---|
| verdicts only | 2.31, 2.01, 2.20 | 2.17, 1.90, 2.08 |
| moves only | 1.80, 1.38, 1.92 | 1.26, 1.24, 1.24 |
| both | 1.42, 1.45, 1.74 | 1.20, 1.23, 1.26 |
| both, seeds 1 and 2, at a load of about 100 | 1.32, 1.30 | 1.18, 1.24 |
| 8 ranks with 18 stripes each, one run: verdicts only; both | 2.15; 1.56 | 2.04; 1.16 |

Of the fragments, 7% to 8% moved, and 0.2% to 1.3% were sent twice. There were 11% to 21% more announcements. The pool published at most two maps in a run, so verdicts did little here.
On equal racks 0.5% moved at a load of 95, and 2% at 265, where one pair of runs took 17.0 s with moves and 17.5 s without. With one rack paused at 40%, the checkpoint took 1.25 times the limit of all 32.

In `slow_racks_lose_fragments_to_substitutes`, three of 16 racks have a tenth of the rate and a fourth is killed. The checkpoint took 10 s against 27 s on 0.6.0, in one run each, and the slow servers stored
0.22 to 0.33 of a fast one's bytes. The resets and the rules for dials have not been measured.

## What went wrong

- **Overtaken payloads.** The commit took up to 3.8 s instead of 0.3 s, in the groups of one server whose rate had dropped. The likely cause is that up to 30 payloads, which substitutes had stored, still drained into its link from the ranks' sockets. Hence the reset.
- **Late handshakes.** At first a cancelled connect continued, so that a server with slow handshakes would get its connection in the end. At full size, nine starved machines collapsed under their handshakes and retransmissions,
  and the ranks opened 1.35 million connections for 720,000 fragments. How many of those were for substitutes is unknown. Hence the reset of connects and the delay of dials.
- **A shorter margin** of 1/32 instead of 1/16 of the wait showed no gain within the noise.

## Costs and limits

- A starved host makes equal servers unequal. With 24 servers and 64 ranks on four overloaded cores, 14% of the fragments moved. Each distinct list of holders costs index memory.
- Nothing moves while over half of a stripe lacks receipts, nor in a pool of up to 18 servers unless the stripe is narrower.
- A fragment whose holder refuses the connection still waits for the map.
- Commits still wait for index replicas on slow servers, whose links the moves keep busy until the end.
- The simulator has no grants on the client's side, so it runs only the second payloads and the avoidance.
