# The pool time

## Problem

Each leader took epochs from its own wall clock, and refused epochs more than a year past it. One server that ran two
years ahead for a few seconds issued epochs that every other leader refused, so snapshots and checkpoints failed for good.
The same limit let one writer stop the pool: `Close` at the limit, then commits of 65,536 empty writes, each of which takes
0.26 s of epochs. The pool service expired leases and history windows by its leader's wall clock, and a server expired
credentials by its own. The first two were reproduced on real processes; the others are from reading.

## Options

Only the last was built. The figures of the others are calculated.

| option | why not |
|---|---|
| A server exits if its clock differs from its peers' | It has issued epochs before it notices a step, a wrong clock costs a rebuild, and a damaged pool stays damaged. |
| Median of the wall clocks, plus a stored shift for damaged pools | Each time that most clocks return from 1970 adds 57 years to the shift. Two such faults leave the range of generations. |
| Monotonic time, with the maximum spread by gossip | The fastest oscillator sets the rate: 53 minutes a year at 100 ppm. One step of a monotonic clock moves the whole pool. |
| Step to the median wall clock of five random servers | With 3 wrong clocks among 512, each of them draws both others once in 22,000 rounds, or 12 hours, and epochs cannot return. |
| Median of the peers' pool times, slewed towards the median wall clock | Chosen. A running pool ignores even a step of all wall clocks. |

A round costs each server eight datagrams per 2 s, beside the sixteen of failure detection. A sample is an interval, from
the request to the reply, and counts as the value in it that is closest to the local clock. The midpoint would turn every
asymmetric delay, such as a busy receiver's, into drift.

## Limits of requests

A limit of minutes would keep the times shown for epochs true whatever a client does. The limit stays at a year, plus a
day, because that is what released servers accept, and epochs ahead of the time are now harmless: clients, expiry fences
and the limit itself no longer follow them. Snapshots take two rounds meanwhile, and aggregation uses the age of a request.

Raising the pool time to each group's last epoch at a failover looked like the simple way to repair a damaged pool. It
would let a client add a year per failover. So only state that no request can have produced raises it.

## Wrong guesses

- A starting server first accepted only a time that a recent round had confirmed. A round needs two other started servers,
  so a leader that was alone for 30 s would have blocked every start. This was found by reading.
- Moving expiry times when the leader's id changes is not enough: the same voter can lead again after a restart with
  another time. Each term now begins with an explicit entry.

## Results

Pools of six servers were written by the previous release with one server 5 hours, 100 days, 2 years and 40 years ahead.
That release could no longer commit a checkpoint in the last two. All four now commit and read checkpoints, and 100 s later
store only their live stripes. 2,500 simulator seeds with 15,876 wall clock steps had no violation.

Not repaired: state from 2100 or later, because generations end in 2106.
