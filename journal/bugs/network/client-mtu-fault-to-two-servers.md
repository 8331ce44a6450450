# Calls time out if a client's links to two servers drop only large packets

**Found by** a model as a tester.

**Symptom.** With packets above 1,500 bytes dropped on the links to two of eight servers, five of six clients got `Unavailable`.

**Wrong guess.** That the [tunnels](client-mtu-fault.md) open in sequence, and need to restart the call's timeout.

**Cause.** A trace of the connects showed otherwise. The wait for the first tunnel counts as queue time, which postponed the replacement of the second silent connection
from 12 s to over 15 s. By then the connection had ended by itself, presumably at TCP's limit of retransmissions. Only a local close made the next connection send an echo,
so that one was silent for another 12 s.

**Fix.** Any end of a connection that has been silent for 3 s leads to the echo.

**Limit.** If the fault affects the links to all servers, no tunnel can help: `client_mtu_fault_to_all_servers` is an expected failure.

**Test.** The case `client_mtu_fault_to_two_servers`.
