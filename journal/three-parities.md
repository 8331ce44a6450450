# Three parities

## Problem

A large checkpoint uses every group, so one stripe with three losses makes all retained checkpoints unreadable. With 512 servers in 16 racks,
a group has two members in two of the racks. While one rack is down, one more failure then hits such a group with a probability of 58%.

## Which code

Computed from the layouts of 512 servers:

| failures at once | 16+2 | **15+3** | 16+3 | 16+4 |
|---|---|---|---|---|
| 5 servers | 16% | 0.27% | 0.35% | 0.003% |
| 1 of 16 racks and 1 server | 58% | 0 | 0 | 0 |
| the same and 2 servers | 92% | 6% | 10% | 0 |

15+3 keeps 18 members, so no placement, map or connection count changes. 16+3 would need a 19th member in every group, for all containers.
A fourth parity would outlast the four index replicas. R has the factors 4^i, so P and Q stay those of RAID-6, and a test decodes
all patterns of three losses for every k.

## Where the count is stored

| place | choice | rejected |
|---|---|---|
| shapes, container options, fragment headers, retention steps | the high bit of the byte that had `data_count`, so every old byte keeps its meaning and no log entry changes | a new field, which needs a second decoder for each of them |
| archived stripes, which store only a holder list | in the holder list, as a trailing marker | in the container's record: the index is a function of its log and cannot consult the catalog |

Rebuild, `status` and the search for unreadable data already select stripes by holder list, so they get the count without a scan, and remain right even
if a faulty client mixes counts in a container.

## Encoding

`coding_throughput`, changed to report the median time per stripe because the host had a load of 65 on 32 cores. One core, input from memory, payload
GiB/s as the median and range of 9 alternating runs; the third column has 4.

| payload bytes | 16+2 before | 16+2 | 15+3, without the kernel's tail | **15+3** |
|---|---|---|---|---|
| 65,536 | 5.1 (4.4-6.0) | 4.9 (4.7-6.3) | 3.0 (2.9-3.0) | 4.6 (4.3-5.6) |
| 70,001 | 4.7 (3.8-5.2) | 5.8 (3.9-6.3) | 1.8 (1.7-2.6) | 5.0 (4.2-5.7) |
| 1,000,003 | 7.3 (6.5-8.6) | 8.0 (7.4-9.5) | 6.4 (6.2-6.9) | 7.7 (7.0-8.3) |
| 4,194,304 | 7.7 (7.3-9.3) | 8.0 (7.4-9.2) | 7.2 (6.7-7.9) | 7.4 (6.6-9.1) |

15+3 costs 1.04 to 1.16 times as much as 16+2. The guess was that the third parity's arithmetic would matter. It does not: with GFNI it is two instructions per
64 bytes, and the kernel waits for memory. What mattered is that a power of two divided by 15 is no multiple of 64, so the last row of each stripe left the
[fused kernel](fused-encoding.md) for the library's scalar tail. The kernel now ends with a masked vector, which also helps 16+2 at odd lengths.
Decoding three fragments of a 4 MiB stripe runs at 5.9 GiB/s, and two of 16+2 at 7.7, as before.

The portable encoder, with rows of 16 KiB per fragment from memory, ran at 5.0, 5.1 and 5.0 GiB/s for 16+2, and 4.1, 4.4 and 4.6 for 15+3. The processors that have AVX-512 and
VPCLMULQDQ, from Ice Lake and Zen 4 on, all have GFNI too, so that requirement moves none of them to it.

## Stripe sizes

Writes were cut at 256 KiB per data fragment, which is 3.75 MiB at 15+3. Every 4 MiB unit of a checkpoint therefore became two stripes, with twice the messages
and index entries, and no test failed. The limit now scales with the full data count, so fragments have 273 KiB. A unit of 8 MiB exceeds the
largest 15+3 stripe of 7.5 MiB, so it is two stripes of 4 MiB, and 15+3 does not get the saving of long units unless they compress.

## A wrong parity

A reader used to discard the first parity of a decoding that failed the writer's checksums. With two lost data fragments and a wrong Q, it would discard P,
then Q, and give up although P and R suffice. The first choice is now withdrawn if the next failure shares another parity with it.

## The tolerance that `status` shows

It first showed 3 for such a container, although three voters stop the pool, and 2 in a pool of five, although two failures leave too few servers for a write.
Operators stop servers on that figure, so it now holds for any servers and for writes, and is at most 2. A second figure reaches 3, and names its condition.
A witness already lowered both by one.

## What stays at two

- **Placement and administration** keep a domain's members, and the losses of an exclusion, within two, since a 16+2 container can be created at any time.
- **Four index replicas** survive three failures, because one replica that has not restarted is complete. If it has restarted too, its disk could be old, and the
  group waits for an operator.
- **Five voters.** Seven would cover the last case, three voters at once, which has a probability of 5e-7 at 512 servers and loses no data. But every rule for cold
  starts, restores and recovery counts on five, and each catalog change waits for all voters. Not built.
- **A slow server** is avoided only while the others can hold the narrowest stripe, which is now four servers for some containers and three for others.
