# A pause of automatic exclusion began within one fault domain, and could not be ended

**Found by** models, in tests of the pool service and the operator's procedures.

**Symptom.** A tolerated rack of 8 in a pool of 24 failed, 6 servers were marked down, and groups stayed unserved. In a pool with two retired
servers, every `pool exclude` was refused while a group was unserved, although only an exclusion could end the pause.

**Cause.** The pause counted servers regardless of their domains. Nothing recorded that a server had been rebuilt, so an unserved group was
assumed to have data on every server that had ever started.

**Fix.** One domain counts as one server in the pause, while the down servers and two more are at most half of the pool. Beyond that they could
start the pool from old state, so `status` does not tolerate such a domain, and `pool extend` does not create one. Old logs replay under the old rule.
The leader logs each removed or down server on which every group has reported no data, and that server is no loss until it is up again.
The reports need not be simultaneous, so drained servers can also be excluded while some leader always answers slowly.

**Rejected.** Omitting rebuilt servers from the pause: a majority could then be marked down one by one, and the cold start relies on that bound.

**Cost.** One status request per second and removed server until it is rebuilt. New log entries, and a set in the pool service's snapshot.

**Tests.** The cases `large_domain_loss_pauses_exclusion`, `paused_exclusion_cannot_be_ended` and `past_exclusions_block_exclusion`;
`one_fault_domain_counts_once_in_the_pause_except_in_old_logs` and `server_is_unused_until_it_is_up_again`.
