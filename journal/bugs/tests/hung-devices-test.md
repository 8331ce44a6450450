# The test of hung devices required unreadable stripes that rebuild can prevent

**Found by** a run of the suite under load, in which `writes_continue_and_nothing_is_lost_while_a_device_hangs_on_every_server` timed out with
203 stripes rebuilt and none unreadable. A model diagnosed it.

**Cause.** The test was wrong. Its fault blocks only `fdatasync`, so rebuild can read a hung device, and races with the detachments on the other servers.
With the faults 0, 0.7 and 2 s apart, 15, 11 and no stripes stayed unreadable. With simultaneous faults, rebuild won in 14 of 21 pools in one series, and in none of
34 in others. What distinguishes those series is unknown.

**Fix.** The test adds the fault `HungReads`, and requires unreadable stripes. Direct reads bypass the C library, so the fault blocks the reader
thread in the `close` after its next read. The test issues that read itself when the hang starts.

`nothing_is_lost_while_rebuild_reads_devices_whose_syncs_hang` keeps the former fault and accepts either outcome. If everything is rebuilt, it restarts the pool without
the hung devices and audits every fragment. A second pool then takes the assertions about the end of the hang.

**Rejected.** Requiring unreadable stripes in one of five pools, which failed three times. Having only the second test, which can pass without any.
