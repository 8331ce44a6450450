# A read beside paused holders failed only after four timeouts

**Found by** a model's comparison of the times at which calls fail, before and after [one rule for timeouts](../../one-timeout-rule.md).

**Symptom.** With three of eight servers paused and a prompt network, a read failed after 85 s instead of 17 s. With a timeout of 15 s it took 60 to 67 s.

**Cause.** While a handshake is pending after a silent connection, the client tests small packets with further connects. The kernel of a paused server accepts each at once.
Each counted as the answer to the connection's oldest request, so it added queue time and ended the server's silence. A read's deadline had ignored that time before.

**Fix.** Only a connection's first accepted connect is an answer. Those reads now fail after 45 s and about 20 s. With the default timeout, a second attempt begins after the first handshakes have timed out.

**Cost.** None.

**Test.** `paused_holders_extend_failing_read`.
