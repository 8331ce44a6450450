# Beside late racks, the detector's timeouts stayed high

**Found by** a model's test of failures beside late racks.

**Symptom.** With three racks 2 s late and marked slow, a server whose TCP port was cut was marked down after 82 s instead of 10, and calls timed out. After an MTU fault, a group stayed unserved for 160 s.

**Cause.** Every datagram carries its sender's highest delay samples, which decayed only while a server held them. A sample that had spent 2 s on a late link renewed the receiver's, so
1,948 ms were still 1,693 ms after 39 s, with a half-life of 4 s. Three samples from the first seconds of the delay thus kept every timeout near 5 s, and the pool counted as congested.

**Fix.** A datagram with samples carries its sender's pool time, and the receiver ages them by the difference. The clocks' offsets cancel on any path that returns a sample.

**Rejected.** Ignoring the samples of slow servers would leave the fault beside a late server that is not marked.

**Cost.** About 10 bytes in those datagrams. Timeouts fall sooner after an overload.

**Tests.** `samples_expire_while_they_circulate_over_a_late_link`, and the case `late_racks_delay_failure_detection`.
