# Blocked Python threads starved the client's own threads

**Found by** CI, where `descriptor_exhaustion_fails_devices` gave no result within 300 s beside other cases. A model diagnosed it.

**Symptom.** With 1,536 blocked threads in four processes, calls with `timeout=10` took up to 106 s on two cores, and a `connect` took 184 s on one.
No run reached 300 s or hung for good, so the cause of CI's failure is inferred.

**Cause.** Every 50 ms, each blocked thread started a [temporary thread](../../python-conversions-and-signals.md#signal-handlers) and took the GIL to run
signal handlers, although Python runs them only in its main thread. That is up to 30,000 thread starts per second. The runtime's threads then ran late, and
timeouts count at most 0.5 s for a late tick.

**Fix.** Only the main thread checks for signals. The others sleep until their call can continue.

The case itself also waited forever at its barrier if one of its processes had failed. It now reports that failure.

| the case on a loaded host, one run each | before | after |
|---|---|---|
| two cores | 133 s | 70 s |
| one core | 211 s | 84 s |

**Cost and limits.** The first version [misidentified the main thread](embedded-python-signals.md) of an embedded interpreter.
Under overload a refused call can still take [four timeouts](../network/extended-timeouts.md), because a slow connect is queue time.

**Test.** `test_blocked_worker_threads_start_no_threads`.
