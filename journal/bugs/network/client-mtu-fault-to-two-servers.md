# Calls time out if a client's links to two servers drop only large packets

**Found by** a model in a test.

**Symptom.** With packets above 1,500 bytes dropped on the links to two of eight servers, five of six clients got `Unavailable`.

**Wrong guess.** That the [tunnels](client-mtu-fault.md) open in sequence, and need to restart the call's timeout.

**Cause.** A trace of the connects showed otherwise. The wait for the first tunnel counts as queue time, which postponed the replacement of the second silent connection
from 12 s to over 15 s. By then the connection had ended by itself, presumably at TCP's limit of retransmissions. Only a local close made the next connection send an echo,
so that one was silent for another 12 s.

**Fix.** Any end of a connection that has been silent for 3 s leads to the echo.

**All servers.** No tunnel helps if the client's own link has the fault. After a failed tunnel, the client therefore connects directly with `TCP_MAXSEG` at 1,220, which limits
both directions. If that passes the echo, it replaces all its connections. The first version left the others open, and the case did not end within 70 s, presumably because each was silent for its own 12 s.
It now takes 20 s. Connections for maps and pool requests always have small segments, because a large map would otherwise never arrive; no test has such a map.

The case had to turn off segmentation offload. Its filter saw several small segments as one large packet, which no link does.

**Tests.** The cases `client_mtu_fault_to_two_servers` and `client_mtu_fault_to_all_servers`.
