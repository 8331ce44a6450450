# The test of hung devices required unreadable stripes that rebuild can prevent

**Found by** a run of the suite under load, in which `writes_continue_and_nothing_is_lost_while_a_device_hangs_on_every_server` timed out with
203 stripes rebuilt and none unreadable. A model diagnosed it.

**Cause.** The test was wrong. Its fault blocks only `fdatasync`, so rebuild can read a hung device, and races with the detachments on the other servers.
With the faults 0, 0.7 and 2 s apart, 15, 11 and no stripes stayed unreadable. With simultaneous faults, rebuild won in 14 of 21 pools in one series, and in none of
34 in others. What distinguishes those series is unknown.

**Fix.** If the pool reports that everything is rebuilt, the test restarts it without the hung devices and audits every fragment. That audit passed in all 14 pools.
A second pool then takes the former assertions about the end of the hang, with or without unreadable stripes.

**Rejected.** Requiring unreadable stripes in one of five pools, which failed three times.

**Cost.** Some runs do not cover the return of unreadable stripes at the end of a hang.
