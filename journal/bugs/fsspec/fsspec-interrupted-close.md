# After Ctrl-C in an outage, closing an fsspec file waits for timeouts (open)

**Found** by a model. With paused servers and a timeout of 4 s, the `with` block ended 4.1 s after Ctrl-C between writes, 7.6 s after Ctrl-C in a write,
and 11.7 s after that with `fsspec.open`.

**Cause.** The close waits for the queued writes, and after a cancelled write [updates the modification time](../files/interrupted-write-keeps-time.md).
`fsspec.open` flushes before it closes, so it tries that update twice.

**Open.** Two changes were rejected without being built, because each turns a delay into a worse fault. The 1 s limit of other cleanups would abandon returned writes
on a healthy but slow pool, also those of a handler that saves its state. Omitting the update would leave changed contents with their old time after a short outage.
The case `fsspec_interrupted_close_waits_for_timeout` is expected to fail.
