# A `pool recover` request ran after its command had ended

**Found by** reading the code.

**Cause.** The request had no deadline, and the server has no pool time before the recovery.

**Fix.** The command sends it on a new connection, and the server refuses it if that connection is over 10 s old by its own monotonic clock. The command waits for longer.

**Rejected.** Checking whether the connection is closed: the close can be as late as the request.

**Limit.** A recovery that has begun in time continues if its command is interrupted.

**Test.** `late_recovery_is_refused`.
