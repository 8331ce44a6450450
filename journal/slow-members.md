# Writing around a slow member, or waiting for it

A stripe needs all its receipts, and on 20 servers 90% of the stripes include any one server. With every disk limited to
50 MiB/s and one to 5 MiB/s, a 10 GiB checkpoint took 117 s instead of 12. Figures are from separate virtual machines:
20 servers, 10 client machines, 1,560 ranks at queue depth 1.

## Telling a slow server from a busy pool

The first idea was to compare receipt latencies. It fails on paper: ranks wait for their writes, so the whole queue collects
at the slowest server even if that is only 10% slower, and its latency is then many times its peers'. Comparing current
rates fails too, because every server then delivers the slow one's rate. Releasing the in-flight budget does not open that
loop, since at queue depth 1 the ranks themselves are the window.

What differs is the rate that the peers *have shown*. A checkpoint starts with a burst, which they absorb at full speed. So
a member is slow if most waiting stripes wait for it alone for three ticks (0.6 s), and it meanwhile delivers a small
fraction of that peak. A member that delivers nothing gets 3 s: it may be paused, and then a new map means sending one
fragment again, not whole stripes.

The stripes that wait for it are encoded again without it, and the connection is closed. Otherwise the fragments in the
socket buffers would delay the commits of the groups that it leads. The slow server stays an index replica. I expected to
have to move those too, but without fragments its disk has little to do: its commit latency was 0.6 ms. That holds for a
limit on bandwidth. A disk with a high latency per operation was not measured, and would delay 4 of every 20 groups' commits.

## Results

| | first checkpoint, s | second, s | stored / live |
|---|---|---|---|
| healthy | 11.83, 12.04; 11.83 | 11.77; 11.66 | 1.1250 |
| healthy, avoidance off | 12.01 | | 1.1250 |
| slow disk, avoidance off (one run) | 117.35 | | 1.1250 |
| slow disk, divisor 4, one-core servers | 14.81, 15.02, 14.52 | 12.44, 12.48, 12.47 | 1.1325 |
| slow disk, divisor 8 (chosen), two-core servers | 14.15, 14.23, 14.31 | 12.41, 12.48, 12.43 | 1.1325 |

The second checkpoint is at its limit: 19 disks write 17/15 bytes per byte, or 1.06 times as long. The first also sends
the waiting stripes again, and writes 1.29 device bytes per byte instead of 1.14. The last two rows differ in machines and
in other changes to the write path, so the divisor does not explain their difference. After `wait`, aggregation had
rewritten nothing more: 15+2 wastes 0.7%, and avoidance is refused where it would waste over 1/32, that is below 10 servers.

## The first threshold was too low

With "below a quarter of the peak", nothing triggered on equal machines. Another set had two machines with a third of the
others' TCP rate, and there it did, because a single tick overstates the peak.

| unequal machines, checkpoint seconds | divisor 4 | avoidance off |
|---|---|---|
| 20 servers | 4.92, 4.95, 5.37, 6.34, 6.90, 7.70 | 6.69, 7.55 |
| 64 servers | 6.10, 6.20, 6.31, 6.63, 6.73, 6.73 | 5.85, 5.90 |

A gain at 20 and a loss at 64 do not justify narrower stripes on a pool with nothing broken, so the divisor is 8. On the next
machines, stored / live was then 1.1250 at 20 servers, and at most 1.1252 at 64 and 256. The unequal set was not available
for a repeat.

## Limits

Each client process learns for itself, and again after 60 s of activity, so a job's first checkpoint always pays. A process
with one rank has only its own stripe as evidence; that case was not measured. A flag in the pool map, set from the servers'
own disk counters, would cover both, and would let `status` keep listing a server that clients have made idle.
