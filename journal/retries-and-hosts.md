# Timeouts, retries and the host program

## One timeout per call

With all six servers of a pool paused, and zero-copy puts outstanding, C calls failed after these times (one run each, timeout 30 s).

| call | before | after |
|---|---|---|
| flush | 60 s | 30 s |
| commit, abort, close | 90 s | 30 to 31 s |
| open a checkpoint | 41 s | 30 s |

There were five causes. A queued stripe that was admitted when those before it timed out got a new timeout.
A failed write waited a second timeout for its buffer. An abort followed that wait instead of running beside
it. The retry timeout started at the first failure, and each attempt had its own. And, from reading, answers to map checks ended a
server's silence, so a held request lasted up to four timeouts.

A fixed deadline from the start of a call would fail writes that wait in a long queue that advances. So the deadline counts from the
call's start or the session's last served request, whichever is later.

## Releasing a zero-copy buffer

A partly sent frame referenced the caller's buffer until its server resumed. Closing the connection would release it, but fails every
other request on it and reports the server, and requests are also cancelled in ordinary map changes. So the connection copies the
unsent rest of its batch, at most 256 KiB and one frame, and drops the payloads.

## Backoff

A bound of 100 ms makes 40,000 blocked operations retry 400,000 times a second. Plain doubling to 2 s would add up to a failover's whole
duration to it. The mean delay is therefore a sixteenth of the outage so far, between 100 ms and 2 s, and a new map resets it. By
calculation, that is 64,000 retries a second after 10 s and 21,000 after 30 s, and an outage lengthens by at most a tenth. Jitter is
0.5 to 1.5 times the mean. The group protocol keeps its own timer: it retransmits between a few replicas and has no random source.

## Name lookups

The lookup was part of the 5 s connect timeout, so a name server that took 5.01 s blocked every connection. A longer timeout would not
do, because map fetches and failure probes give up sooner still. Lookups now outlive their callers and fill one cache per process, which
serves old addresses while it refreshes them. A server resolves its peers as soon as a map names them.

## Floating-point traps

The first put divided by a rate of zero. Correcting that division is not enough: Rust code assumes the default environment, and a host may
trap even inexact results. Every C call therefore saves, resets and restores the environment, and threads inherit the default one.
