# The expiry fence and the deduplication table

## Problem

Results must be dropped some time, and so must fragments that no commit ever names. Both are safe once a logged fence
refuses their generation forever. But generations come from clocks that may be an hour apart, clients post-date them for
long writes, and an idle group must have no timer.

## What should the fence follow?

These were compared by counterexample, not by measurement.

| rule | failure |
|---|---|
| the leader's clock minus 60 s | a leader that is an hour fast refuses everybody, and an idle group needs a timer |
| the highest generation seen 60 s ago | one post-dated or absurd id expires every other client's open writes |
| **the lower of that generation and the group's clock, both as of 60 s ago** | an id from the future stays in the table until the clock reaches it |

The third was chosen: its failure costs one table entry. The group's clock is the highest of the leader's clock and the
last epoch extrapolated by monotonic time, which is how clients derive generations too.

With skew the fence can still jump past a slow client's generation. If results were dropped as soon as they fell below the
fence, that client's retry one second later would get `OutcomeUnknown`. So an `Expire` entry also names a log position from
60 s ago, and drops only results that were recorded by then.

## Absurd epochs

An epoch of `u64::MAX` as `minimum_epoch` would end a group's ascending epochs for good. A limit relative to the last epoch
can be ratcheted by repeated requests. A tight limit relative to the clock refuses honest clients under skew. The protocol
itself is correct under any jump, so the limit is loose and absolute: one year past the leader's clock. A client with write
or read access can still move epochs up to that far ahead, which changes no result but delays aggregation: the pool service
measures history windows by its own clock, so only space or memory pressure then advances the horizon.

## Size

A client's `completed_below` drops its earlier results, so the table holds about one result per client that wrote to the
group in the last 75 s. It is empty after that, and the timer stops. At 2 million entries new commits get a retriable
refusal.
