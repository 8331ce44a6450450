# Writes during a mount's exit kept the old modification time

**Found by** a model, in a test.

**Symptom.** Writes just after SIGTERM succeeded and the mount exited with 0, but their files kept the old time.

**Cause.** `close_files` stored the times once, and the mount committed writes until its process ended.

**Fix.** New writes fail with `ENOTCONN`, and the exit waits 1 s for the commits in progress. A write whose commit ends later
fails too.

**A regression,** found in a further test. The first fix waited without a limit, so in an outage SIGTERM took a whole
further `--timeout`.

**Cost.** In an outage the exit takes 1 s longer. A write that failed at the exit could be stored with the old time, until
[the time preceded the write](../../file-write-times.md) (`mount_kill_keeps_modification_time`).

**Tests.** The cases `mount_termination_keeps_modification_time` and `mount_termination_waits_for_write`.
