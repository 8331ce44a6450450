# A signal failed a page fault on a snapshot mount

**Found by** a model's test of paused servers.

**Symptom.** A `write` from a mapping of a snapshot's file failed with `EFAULT` in a program with a timer.

**Cause.** In a snapshot `read` uses pages too, so every page read was interruptible.

**Fix.** A handled signal interrupts a page read only if the caller is in a call that reads that file.

**Tests.** `snapshot_mount_signal_fails_page_fault`.
