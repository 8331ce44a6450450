# A change took effect after `EINTR`

**Found by.** A model, by reading, and then reproduced.

**Symptom.** With paused servers and a handled signal, `write`, `ftruncate` and `fchmod` failed with `EINTR`, and changed the file later.

**Cause.** The mount interrupted every call that is safe to repeat. But `EINTR` states that nothing has changed, and a program need not
repeat the call.

**Fix.** Only a signal that terminates the caller ends a change, as for appends. The outage test in `test_mount.py` expected `EINTR` for
a write; it now expects that write to complete, and ends another with SIGTERM.

**Cost.** During an outage, a signal handler, and so Python's Ctrl-C, waits for the change or its timeout.

**What cannot be fixed.** Each has an expected failure.

- `mount_timed_out_write_takes_effect`: a client without an answer cannot know whether its commit has arrived. Only waiting without a
  timeout would decide that. The error is `EIO`, which leaves the outcome open.
- `mount_kernel_answers_are_stale`: the kernel serves a mapped page, and the end of an AIO read or copy, without a request. A writer would
  have to wait until every other host has invalidated its cache, which B6 forbids.
- `mount_local_locks_ignore_other_hosts`: the kernel grants these locks without a request. Locks between hosts contradict B6, and the
  default refuses all locks.
- `mount_position_after_append`: the kernel takes the position from its size before the first request, and adds only the returned count.
  Refusing each append at an outdated size would fail the shared logs of all programs that do not repeat a write.
- `mount_parent_of_moved_directory`: the kernel resolves `..` from its own tree without a lookup.

**Tests.** The case `mount_interrupted_change_takes_effect`; `test_calls_during_an_outage_end_at_a_signal_or_the_timeout`.
