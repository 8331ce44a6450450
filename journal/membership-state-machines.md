# Investigations and clock rounds without I/O

## Problem

Investigations and confirmations were async tasks, so the simulator ran a model of them. The model had no indirect pings, heartbeats or witnesses,
and a change of the product could not fail it.

## Options

| option | outcome |
|---|---|
| the async tasks on a simulated socket and a paused runtime | Not built. They need a whole pool node, with Raft and files. |
| a state machine that receives each acknowledgment | Not built. A silent rack's confirmation would wake its task for each of hundreds of answers. |
| a state machine that is polled once per ping interval, with the counts of acknowledgments | Chosen. Only the suspect's first answer wakes it early. |

One timer replaces the nested timeouts. It omits the time in which the thread did not run. Tests over TCP, for refusals, requests and large packets, stay in `pool`.
`PoolClock` stays in `protocol`, because sessions read it; the choice of its peers and the end of its rounds moved.

## Result

The simulation's existing bounds held unchanged with the product's code. With a flapping rack, the first checkpoint takes 7.1 s at the median and 10.3 s at most, and a later small one 0.2 and 1.2 s.
[The earlier table](flapping-links.md) is from the model.
