# Another process answered in a server's place

**Found by** models, in tests.

**Symptom.** After two servers exchanged IP addresses, after a replacement with a new name on the old address, after a restart that could not
register, and with `listen = "[::]"` in an IPv4 pool, every server was `Up` and many groups were unserved for good.

**Cause.** A handshake accepted any server at the socket address that was dialed, and any process answered both kinds of ping. Names were
resolved again only after a failed connect. A dual-stack socket sent no datagram to an IPv4 host.

**Fix.** The client sends its proof, and so any request, only to the server that advertises the dialed address. Requests that any server may
answer are exempt, so a seed can be an alias. A failed handshake and an investigation refresh the name. A UDP ping names its target, and every
datagram its sender's incarnation. An answer without the map's incarnation starts a service check, whose request names the instance.
A process refuses fragment and group requests whose map has a later incarnation. Dual-stack sockets send to mapped addresses.
A session's connectors share whether the credential was accepted, so a server of another pool on a reused address is a failed server.

**Rejected.** No answer to UDP pings before the registration: at a cold start, servers that register a second late would be marked down,
and the voters would depose an unregistered leader. The incarnation in the handshake: Raft runs before there is one, and has voter ids.

**Cost.** A ping grows by the address. An unregistered process is marked down after about 8 s. A dual-stack server still prefers a peer's
IPv6 address, so it is marked down if the peers' names have one on which they do not listen.

**Tests.** `request_does_not_reach_another_server_at_the_same_socket_address`, and the cases `swapped_ip_addresses_stop_pool`,
`exchanged_ip_addresses_stop_pool`, `client_keeps_connection_to_wrong_server`, `renamed_replacement_stops_pool`,
`unregistered_restart_stops_pool` and `dual_stack_listener_stops_pool`. The refusal by a replaced process has no test, because it exits at that map.
