# Calls time out if a client's links to two servers drop only large packets

**Found by** a model as a tester.

**Symptom.** With packets above 1,500 bytes dropped on the links to two of eight servers, five of six clients got `Unavailable`.

**Probable cause.** The [tunnel for such a link](client-mtu-fault.md) opens after about 16 s. A call encounters the links in sequence, and an
opened tunnel does not restart its timeout.

**Open.** No fix was tried. Counting a tunnel as progress changes the timeout of every call, and needs a bound for tunnels that open
repeatedly. If the fault affects the links to all servers, no tunnel can help.

**Test.** The case `client_mtu_fault_to_two_servers` is expected to fail.
