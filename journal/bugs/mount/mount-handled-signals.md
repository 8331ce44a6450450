# Handled signals ended calls that cannot be repeated

**Found by.** A model, in a test.

**Symptom.** During a stall, a timer signal duplicated an append on a mount in its own PID namespace, and failed a `pwrite`
from a mapping with `EFAULT`.

**Cause.** An unreadable signal mask counted as a fatal signal. Page reads were interrupted like calls, but a page fault
inside a system call cannot return `EINTR`.

**Fix.** Only a signal that is known to be fatal interrupts an append, a change of names, or a page read of a live mount.

**Cost.** A killed caller that the mount cannot see waits for such a call's end or timeout.

**Tests.** The cases `mount_signal_duplicates_append` and `mount_signal_fails_mapped_buffer`.
