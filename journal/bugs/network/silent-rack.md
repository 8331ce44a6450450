# A silent rack failed checkpoints and new clients

**Found** by a model, in a test, on pools of 178 to 999 servers.

## Failure detection

With 111 of 999 servers silent, puts timed out. The pool service's leader ran at most 16 confirmations at a time, and each lasts about 3 s
in a mass failure, so the last server was marked down after 20 to 47 s.

Confirmations of silent servers now have no bound but one per server. Beyond 16 they ping less often, down to a fifth of the rate,
which still gives each suspect 20 direct and 20 indirect pings. The cost: congestion that silences many servers for the whole
extended timeout marks them all down together, up to the quarter of the pool at which exclusion pauses.

That still failed on a loaded host, with 67 to 84 of the 111 marked down after 24 to 30 s. Each confirmation pinged its witnesses at the
full rate until they answered, and six of them were neighbours in the same rack: by arithmetic, 26,000 pings per second on the leader's control thread,
whose delay then stretched every timeout. Servers were also found one by one, and each map version cost all others work. The leader now
[confirms a fault domain once](../../flapping-links.md#a-fault-domain-counts-as-one), without witnesses from it, and marks it down in one version.
With 999 servers, all 111 were then marked down about 1 s after the first report. That run had 4 of 32 cores, and one put still timed out,
because the leader of the pool service needed over 20 s for the groups' failovers. Each server also spent [45 ms on spares](../../balanced-spares.md#cost-of-the-computation), which is fixed.
In two runs after that, on a loaded host, the puts took 6.0 and 6.2 s. In the first, all servers together used 30 CPU seconds meanwhile, and the leader 0.5. With 270 on four cores of a host with a load average of 700, the puts took 15 s of the allowed 20 s.

**Starved hosts.** With 32 shared cores at a load average of 30 to 40, the puts took 1.7 and 2.3 s. With all 999 servers of a dev build confined to three cores just before the fault, all puts failed, and no server was marked down in 47 s.
Reports were sent, but the pool service answered no request in time, and the access leases expired. `pool format` also times out there. The likely cause is that the leader gets the same thousandth of
those cores as every other server. Nothing was changed for that, and the threshold between the two was not measured.
[Cancelled rounds](../pool/cancelled-rounds.md) may have contributed. Before that fix, 360 servers on four cores beside 64 busy loops passed in 3.9 s, and 630 could not be formatted, so it was not compared.

Tests: `silent_rack_fails_checkpoint`, and `all_servers_of_a_silent_rack_are_confirmed_at_once`.

## Finding the pool

| cause | fix | case |
|---|---|---|
| The "shuffled" order of seeds had a fixed stride, which is 1 to 4 modulo many pool sizes. 0.5% of the clients asked only servers of the silent rack. | a uniform shuffle | `connect_fails_after_rack_loss` |
| A client gave up after nine silent seeds. | After half of its 10 s it triples the asked seeds per interval, and finally asks all. Earlier growth would add connections under congestion. | `old_pool_file_with_silent_hosts` |
| Three seeds that now belong to another pool ended the search. | A rejected handshake is reported only if no seed answers. A wrong credential therefore takes 10 s to report while a seed is silent. | `old_pool_file_with_reused_hosts` |
| A pool service request only tried the servers of the cached map. | A failed connection requests a map, which also tries the seeds. | `idle_client_ignores_pool_file` |

`one_live_seed_is_found_among_many_silent_or_foreign_ones` and `shuffled_iteration_does_not_stay_among_neighbours` test the first three without a race.
