# A busy restart decoded around running holders without a bound

**Found by** the [main job](../../main-job-time.md#restarts) at full size, which fetched 3.9 times the stored bytes.

**Cause.** Decoding around a slow holder had no bound. Nor had the hedges by backlogs: all ranks decide before their hedges raise any backlog. Clients also tunnelled to slow servers, and dialled backups for most of their first lookups.

**Fix.** Both kinds of decoding share an allowance, beyond which a read first waits. [The measurements](../../restart-overload.md) show what that gains, and that a starved machine still collapses.

**Cost.** `slow_rack_delays_restart` takes 11.0 to 11.4 s, against 9.7 s in an earlier run.

**Tests.** `a_busy_pool_gets_at_most_a_quarter_more_for_a_slow_holder`, `a_backlog_is_not_hedged_before_its_admission`, `a_long_silence_needs_no_gap`,
and `a_server_resets_a_connection_that_its_peer_has_closed`. The delay of lookups and the rule for late connects have none.
