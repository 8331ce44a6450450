# A server whose link dropped only large packets stopped all writes

**Found by** a model in a test.

**Symptom.** With packets above 1,500 bytes dropped at one of eight servers, every checkpoint timed out, and `status` was `healthy`.

**Cause.** Clients and groups reported the server, but all probes were small and refuted the reports.

**Fix.** A report also starts a test with 10 KiB in each direction. The suspect fails it if not even their first packet passes on any of four connections
for 4 s or more, while it answers 32 small requests in time, transfers no payloads in that direction, and the tester exchanges 24 such bursts with
another peer. The leader repeats the test before an exclusion and a readmission. If it passes there, repeated reports count as a broken link.
A tester whose bursts reach nobody asks three peers to test it.

**Rejected.** Padding the ordinary service check. A slow or lossy server would fail it, and the faulty server would report healthy ones.

**Cost.** Two new requests in wire format 5. A reported server gets four connections and 20 KiB from each reporter, at most every 4 s. Calls wait 10 to 20 s for the
exclusion. A server that still transfers payloads in the faulty direction, with a client on its own host for example, is not excluded.
A policer that small packets saturate has the same effect as the fault: behind one of 20 kB/s, with 24 clients, a server was marked down in two of three runs of 50 s.
That bug is open and has no test: four runs of 25 to 45 s, with 24 writers in one process, did not reproduce it.

**Tests.** `reports_exclude_only_the_server_that_receives_no_large_requests`, and the cases `server_mtu_fault_stops_writes` and
`leader_mtu_fault_stops_pool`. With 24 clients for 50 s, no server failed the test or was marked down under 20% loss, 50% loss of large packets,
a policer of 100 kB/s, or a shared link of 8 Mbit/s with a queue of 8 KiB (one run each).
