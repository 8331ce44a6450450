# SIGQUIT or SIGABRT left a mount's process unkillable

**Found by** a model, in a test.

**Symptom.** After such a signal during a `write` from a mapping of a mounted file, the mount and its callers survived
SIGKILL and `umount -f`.

**Cause.** Before a core dump, even with `RLIMIT_CORE=0`, the kernel waits for all threads with `/dev/fuse` still open. The
thread that copied the buffer waited for a request to the mount itself; see [mount-exit](mount-exit.md).

**Fix.** A handler for each signal that dumps core clears the dumpable flag and raises the signal again, so the kernel skips
that wait. The exit status still names the signal.

**Cost.** `epochstore mount` writes no core dump, and a stack overflow ends it with SIGSEGV, without Rust's message.

**Test.** The case `mount_exits_during_buffer_copy`, with SIGQUIT and SIGABRT.
