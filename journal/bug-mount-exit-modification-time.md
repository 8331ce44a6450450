# Writes during a mount's exit kept the old modification time

**Found by** a model, as a tester.

**Symptom.** Writes just after SIGTERM succeeded and the mount exited with 0, but their files kept the old time.

**Cause.** `close_files` stored the times once, and the mount committed writes until its process ended.

**Fix.** The exit first waits for the commits in progress, and later writes fail with `ENOTCONN`. Appends are exempt, because
their commits include the time.

**Cost.** In an outage the exit also waits for running writes to time out: 5.5 s instead of 2.9 s with `--timeout 3`.

**Test.** The case `mount_termination_keeps_modification_time`.
