# One broken link between a client and a server failed the client's calls

**Found by** models, in a review and in a test.

**Symptom.** A client that could not reach one of six servers failed after 30 s, although cutting that server off from everybody failed nothing.

**Cause.** The pool rightly kept the server, and the client had no other path to it.

**Fix.** Once its connects have failed for 3 s while the map lists the server as reachable, the client also asks a random other server for a tunnel.
That server checks the credential and the address, and then only copies bytes. The client makes its usual handshake through the tunnel, so
the destination sees its claims. A tunnel ends when the map marks its proxy down.

**Rejected.** Marking the server down, which would let any client evict servers. Forwarding requests, which would need delegated claims
and a second flow control.

**Cost.** The call waits 4 s, or 16 s if an open connection falls silent. A tunnel takes two connections and 64 KiB at its proxy, loads that
server's link, and stays in use after the direct link has recovered. `status` and `pool scrub` still need direct connections.

**Few proxies.** A model's test cut a client from 16 of 20 servers, and its calls timed out. It drew its proxies also from the servers that it could not reach, and each failure doubled the delay.
It now prefers servers without a silent connection, a failed tunnel or a pending connect, and among those the ones that it has reached.

**Tests.** `a_proxy_is_drawn_from_the_servers_with_the_best_links`, `tunnel_needs_a_valid_credential_and_a_server_of_the_map_and_adds_no_rights`, and the cases `client_link_fault_fails_calls` and
`client_link_fault_during_job`.
