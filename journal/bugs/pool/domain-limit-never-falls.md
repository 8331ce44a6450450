# A limit of three members per rack never fell back to two

**Found by** a model's test of membership changes, and the planner's seeded histories.

**Symptom.** After an extension whose servers started in an unlucky order, or a drain and its reversal, the loss of one rack made data unreadable. Five of 100,000 seeded events also
removed a tolerance that a pool had by chance.

**Cause.** The table recorded only its current limit. One map in which two was infeasible raised it, and it fell only if that cost no balance.

**Fix.** The table [remembers the tolerance](../../stripe-placement-rule.md#remembering-the-tolerance), and returns to it once that is feasible. An incomplete extension adds no third member to a domain.
Rows and spares that have the tolerance under a higher limit keep it.

**Limit.** In 5,000 seeds, a change still removed it in 34 events, all with down servers during an incomplete extension. Rows that reach 18 members take any spare for the down ones, until those return.

**Tests.** `stripe_histories.rs` and `arbitrary_tables.rs` of the placement crate, and the cases `extension_start_order_ends_rack_tolerance`, `reintegration_does_not_restore_rack_tolerance` and
`upgrade_lowers_raised_domain_limit`.
