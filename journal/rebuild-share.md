# Rebuild's share of a saturated server

## Problem

Rebuild yielded only above 8 MiB/s of client traffic per target, and then still had 4 or 16 MiB in flight. Behind links of 50 Mbit/s it never yielded,
and a killed domain took a checkpoint from 10 s to 16 to 18 s.

## Options

| option | outcome |
|---|---|
| a lower threshold | Not built. Any fixed rate is heavy for some hardware and light for other. |
| a fraction of the peak rate | Not built. A throttled rebuild never shows that the hardware could do more. |
| a tenth whenever a link has a backlog | Not built. Rebuild causes that backlog itself, beside a few light reads. |
| a tenth while a resource has a backlog and clients cause a quarter of its bytes | Chosen. |

An operation then waits until the clients have transferred nine times its bytes. Stripes without redundancy get all of that credit. One operation starts every 10 s
however slowly the clients advance. The server that decodes decides from its own link and devices; it does not see those of its sources.

In a model of a link of 6 MB/s, 100 MB/s or 25 GB/s, rebuild gets 9% to 11% beside clients that saturate it, and over 89% beside clients that need a tenth.

## Cost

A rebuild that begins after an idle period waits 0.2 s for its second sample. Under load that never ends, a rebuild takes about ten times its idle duration.
