# After a maintenance window or a slow server, data no longer returned to its racks

**Found by** a model's test of membership changes.

**Symptom.** Nine racks had a window, or a server that was briefly slow. One rack then failed and returned, and stored nothing afterwards. The loss of another made data unreadable, although the health
had been `healthy`. Extensions and weights moved little or no data.

**Cause.** A recovered server's groups keep their substitutes as members. Rebuild and `status` accepted a fragment on any member, without the limit per fault domain.

**Fix.** Writers, rebuild and `status` share [one rule](../../stripe-placement-rule.md), which has the options and costs. The health is `impaired` while stripes lack a tolerance that the layout has.

**Tests.** `stripe_histories.rs` of the placement crate, and the cases `rack_outage_after_window_ends_tolerance`, `extension_after_window_moves_no_data`, `rack_outage_after_slow_server_ends_tolerance`,
`drain_after_slow_server_ends_tolerance`, `weight_after_slow_server_moves_no_data` and `upgrade_spreads_concentrated_stripes`.
