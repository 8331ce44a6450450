# Measuring and testing on separate machines

`docs/scaling.md` has the current figures and the hardware. This entry has the decisions and the wrong turns.

## One replay from many hosts

The hosts need a barrier and a way to return results. A coordinator with its own port would need authentication and a
firewall rule, so they use values in the pool. With one shared key, 128 waiting hosts would poll one leader 12,800 times a
second during the checkpoint, so each host polls its own dkey and host 0 writes to all. Neither alternative was built.

Clocks are not compared. Host 0 times the checkpoint, and other hosts send row times relative to their own barrier. The
check for stale reads allows for the longest possible delay of that barrier, so it gives no false alarm.

## Which TCP figure is the limit

I expected one number. On the first 20 one-core servers, streams that sent for 5 s delivered 4.4 GB/s, and streams with
equal amounts 2.6 to 2.9 GB/s, since the slowest stream sets the time. The checkpoint ran at 1.8 to 2.1 GB/s. Both are
reported, and against the higher one the target is missed.

Those servers' only core was 90% busy, 14 points of it in the server process and the rest in the tunnel and the virtual disk.
Later runs have two cores. A bound of 16 MiB in flight instead of 64 gave 1.6 GB/s, and one client process per machine instead
of two 1.8 to 1.9 GB/s, against 2.0.

At 256 servers plain TCP delivered less than the checkpoint: 31 and 41 MB/s per server with two streams per pair, 46 and 52
with one, against 68 on the wire for epochstore. Fewer streams did better, which points to congestion. A paced baseline would
be the right limit there, and was not built. One unconstrained run on 64 servers took 19 s instead of 5 to drain, for a
reason that I did not find.

## What grows with the pool

Requests per server stayed within 3% from 20 to 256 servers, but CPU and memory grew 1.7 times. The likely cause is that the
same requests arrive on 256 connections instead of 20, with fewer per system call; it was not profiled. The pool service's
leader got 139, 517 and 3,354 requests per replay. They were not counted by kind: every process opens the container in every
phase, and every server asks for horizons. Both could be answered or merged by the forwarding server.

One machine of the 256 had packet delays of 0.3 to 1.3 s under any load, plain TCP included. Clients reported it to their
own contacts, each of which probed it, up to 1,600 datagrams a second. It was marked down as unreachable three times. No
client saw an error, but two checkpoints took 10.4 and 9.2 s instead of 7.6 to 9.0. Sending all reports about one server to
a few fixed investigators would bound that traffic.

## Destroying a machine at 40%

The first attempt, on 64 servers, hit at about 90% of the bytes, because the trigger took 2 s and most bytes are written in
3 s. The run on 256 used a checkpoint three times as large. A peer's device counter stood at 42% about 1.9 s before the
machine was marked down, which is the usual detection time, so the 42% is an estimate.

## Following the operations page

- `wait` returns when the data is rebuilt elsewhere, even if the restarted server never came back, so a rolling restart
  could have stopped server after server. `wait --all-up` now exists. Each step took 5 to 29 s under load.
- `pool create` had no way to make metrics reachable from another host, and `status` showed their address as `0.0.0.0`.
- `status` counted a shared file system's free space once per server. Targets now report a hash of the boot id and the device.
- The machines had no running systemd, so the unit's command ran as its user by hand. The unit's sandbox settings and the
  Slurm job have not been run.

An extension and a replaced disk then left 6 and 12 groups unserved for minutes, and a checked history reported them as
unavailable. The cause was my own: those two servers ran a newer build, in which a failover message had gained a field under
the same wire version. They logged "dropped a peer message" and waited. With one build everywhere the pool recovered, and
the procedures passed. Nothing yet fails a build whose messages change without a new version.

## Power loss and partitions

Six checked histories with 72,352 operations found no violation. The checker also kills its clients every few seconds, so
calls during the two 60 s outages ended as interrupted, not as timeouts. With servers returning in id order and one voter
gone, the pool service had its third voter only after 50 s, and served nothing until then.
