# Hundreds of writers behind one slow link timed out

**Found by** a model in a test.

**Symptom.** Of 400 processes that each wrote 64 KiB through a shared uplink of 4 Mbit/s, 47 to 113 got `Unavailable`. The link dropped 85% of the packets.

**Cause.** A grant that expired admitted another, because its sender might be paused. So about 400 payloads competed for a queue of 50
packets. Each lost packet then made a process dial again, or ask another server for the map: 700 connects per second.

**Fix.** A host is *congested* once eight of its transfers in a row have started late and it loses packets. A paused process shows no loss,
because its kernel acknowledges a probe, and a lossy link without a queue has prompt starts. All late grants count against such a host's window for 6 s.
Its waiting connections are told so, spread over time, and their sessions then poll the map every 4 s.

**What failed.** Each figure is one run:

| change | failed processes |
|---|---|
| loss known only from payloads that stall with a gap; most payloads never began to arrive | 113 |
| and from retransmitted probes; but expiries kept the queue empty, so no timer ran and nothing was probed | 96 |
| a timer from four grants on, and probes of the waiting connections | 24 |
| and a window of at least 64 KiB, and progress reports while only the host's window holds a transfer back | 4; 5 |
| and rare map polls | 0 |
| and a fixed window of 32 KiB instead, which drops a third fewer packets | 1; 1; 0 |

A retransmission is no evidence by itself: busy processes on loopback caused them too, and their host was taken for congested. The probe must still be unacknowledged after 0.3 s.

Without the limit of 6 s, the late grant of one paused process stopped its whole host for as long as the losses went on. A model shows that;
on real processes, no run with 15% to 35% loss stopped for good.

**Cost.** While its host is congested, a session learns of a new map up to 4 s later.

**The last failures.** The link still drops over a third of its packets, because every payload starts with a burst of ten. About one process in 600
then heard nothing for its timeout: only a transfer that waited for a grant got reports. Now every reply to a congested host carries one, also that of a map poll,
and the session counts that time as queue time. Such a session also sends no echo, and a quarter of its map checks.

In one run before, 400 processes made 34,600 map checks and 396 echoes, and 382 stripes expired and were stored again: their fragments arrive up to minutes apart.
Two runs took 213 and 224 s, and one process failed. Without echoes and tunnels, one run took 185 s; also without map checks, six took 153 to 175 s. Three of those seven still had failures.
With the change, six concurrent runs had none, in 118 to 180 s. A stripe that takes over a minute is still stored twice.

A lossy host whose processors are also overloaded is probably taken for congested, for 3 s at a time. With 15% loss, its writers had 2 to 9 times fewer
writes than with 0.5.0 in most intervals of 5 s. Those were single runs on a busy machine, of a build with debug assertions against a release.
On a network that reorders packets, any later stall of 10 ms also counts as a loss, because the kernel's counter is read only at stalls.

**Test.** `link::simulation::network`, and the case `slow_shared_link_fails_ranks`.

**Earlier trials.** With a report in every reply to a congested host, six runs had no failure and took 169 to 199 s. Before, one of seven had three failures.
In release builds, 24 writers beside 40 busy loops on one core, with 15% loss, made 224 to 258 writes, and 268 to 291 with 0.5.0; a debug build made 181.
A verdict that also required late acknowledgments of eight probes gave 268 to 278, and five runs of the case's workload took 112 to 134 s. But three other runs, which
started on overloaded cores, had 35 to 88 failures, so it was dropped.

**With an MTU fault too** (`congested_host_with_mtu_fault`), 58 and 75 of 100 processes failed in two runs. After the changes to [the replacement of silent connections](lost-acknowledgments.md)
and to [the choice of proxies](client-mtu-fault-to-two-servers.md), 2 and 3 failed, with "the pool made no progress". Those failures were not traced, and no further fix was tried.
