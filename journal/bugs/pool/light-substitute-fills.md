# A light server filled up as the substitute of another

**Found by** a model's test of weights, before any release.

**Symptom.** One of 19 servers had a twentieth of the weight and of the capacity. During another's maintenance, writes got `NoSpace` in a pool that was 4% full.

**Cause.** Only the writers' moves skipped light servers. The choice of a substitute for a slow or stopped member, and that of a rebuild, ignored weights.

**Fix.** A substitute with under half of the members' mean weight gets no new fragment from anyone.

**Cost.** If no other substitute has room, stripes are narrower meanwhile.

**Tests.** The case `maintenance_fills_light_server`, and `a_light_substitute_takes_no_fragment_of_a_slow_or_failed_holder`.
