# Link faults that the tunnel did not bypass

**Found** by a model, in a test of the tunnel around a broken link.

| case | cause | state |
|---|---|---|
| `short_timeout_keeps_silent_connection` | Only a call that had itself waited 12 s closed a silent connection, which none with a shorter timeout does. | Fixed: a call that times out also closes a connection that has been silent for that long. |
| `client_mtu_fault_fails_calls` | A link that drops only large packets completes each handshake, so it never counts as broken. | [Fixed](client-mtu-fault.md). |
| `server_mtu_fault_stops_writes` | All probes were small, so none confirmed the clients' reports. | [Fixed](server-mtu-fault.md). |
