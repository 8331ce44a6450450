# A client's broken link to a slow server failed reads

**Found by** a model's review of the [changes for overloaded restarts](../../restart-overload.md).

**Symptom.** A read failed after 30 s if it needed a slow server whose large packets did not reach the client. It had taken 22 s. If no packet passed, it took 20 s instead of 9 s.

**Cause.** No tunnel was tried beside a connect to a slow server, and neither were small packets. The silence of 12 s and the echo's timeout of 20 s exceed the call's timeout.
A server can stay slow for days, for example while it lacks space.

**Fix.** The change is undone: a slow server gets a tunnel after 9 s of silence. It had shown no gain in the restarts for which it was made.

**Cost.** Clients again try tunnels to a server that has collapsed, at most every 8 s.

**The delay applied twice.** The read of the test took 26 s of its 30 s. The replacement of a silent connection first opens a second one, which found the tunnel after 16 s.
The next connection then waited another 9 s for its own. That delay now applies only until a tunnel has opened, and the read takes 16 to 17 s.

**Tests.** `client_link_fault_to_slow_server`, and `a_tunnel_to_a_slow_server_is_delayed_unless_the_last_one_opened`.
