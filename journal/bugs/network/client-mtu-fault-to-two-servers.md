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

**On an overloaded host** a client sometimes needed minutes. The guess was that a late handshake omits the echo, but traces showed no such handshake.
The first tunnel went through the other faulty server, and the client then waited for its attempt with small packets, for up to 6 s after late handshakes.
Small packets pass this case's filter only as single retransmissions, in about 4 s, so that attempt succeeded, and all connections were then that slow.
Now a proxy whose connection was silent, or whose tunnel has just failed, is avoided, and the next tunnel does not wait for the attempt with small packets.
Of six concurrent runs on one core, five exceeded the limit of 150 s before. Now all took 85 to 89 s.
It costs about one more tunnel attempt in the first 20 s if none opens.

**Tests.** `a_proxy_is_drawn_from_the_servers_with_the_best_links`, and the cases `client_mtu_fault_to_two_servers` and `client_mtu_fault_to_all_servers`.
