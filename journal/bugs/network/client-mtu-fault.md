# A client's link that dropped only large packets failed its calls

**Found by** a model in a test.

**Symptom.** With packets above 1,500 bytes dropped between a client and one server, a checkpoint timed out.

**Cause.** Each new connection completed its handshake and then fell silent, so the client never tried a tunnel.

**Fix.** After a client has closed a silent connection, the next ones to that server count as open only after an echo of 10 KiB. The
existing tunnel then replaces a direct connection whose echo does not return. A direct echo that returns ends the suspicion. A handshake of over
0.5 s shows congestion, and gets no echo.

**Rejected.** A tunnel after any connection that ends with unacknowledged bytes. That misses lost replies, and moves congested clients to proxies.

**Cost.** The first call waits about 16 s. The echo is new in wire format 5.

**Test.** The case `client_mtu_fault_fails_calls`.
