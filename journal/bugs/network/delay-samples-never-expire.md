# Beside late racks, the detector's timeouts stayed high

**Found by** a model's test of failures beside late racks.

**Symptom.** With three racks 2 s late and marked slow, a server whose TCP port was cut was marked down after 82 s instead of 10, and calls timed out. After an MTU fault, a group stayed unserved for 160 s.

**Cause.** Every datagram carries its sender's highest delay samples, which decayed only while a server held them. A sample that had spent 2 s on a late link renewed the receiver's, so
1,948 ms were still 1,693 ms after 39 s, with a half-life of 4 s. Three samples from the first seconds of the delay thus kept every timeout near 5 s, and the pool counted as congested.

**Fix.** A server that is slow or down contributes only the samples of its own unit and of slow ones, which raise no common timeout.

**Rejected.** The receiver aged every sample by its transit time, from the sender's pool time. That also aged the samples of the late server itself. In the simulation, its verdict
then took 10.1 s instead of 9, and a server that was 10 s late was marked down instead of slow.

**Limit.** A link that is late by under 1 s is not marked slow, and still slows the decay.

**Tests.** `slow_server_returns_only_the_samples_of_slow_units`, and the case `late_racks_delay_failure_detection`.
