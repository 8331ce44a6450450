# Three fragments of 15+3 in one rack counted as an imbalance

**Found by** a model's review of the deferral of balancing moves, before its release.

**Symptom.** On nine racks, stripes that are written while one rack is down have three fragments in some others. After its return,
`status` listed no problem, and `pool maintain` accepted another rack at once. One more failed server then made data unreadable.

**Cause.** A stripe counted as concentrated only if it tolerated fewer whole domains than its group's members. With three parities, two
and three fragments per rack both tolerate one, although only two leave a parity for a further server. Other misplaced stripes may wait
for an idle pool, and do not prevent a maintenance.

**Fix.** A stripe is concentrated if one domain has more of its holders than the group has members in any, and the parities cover that many.

**Test.** `three_parities_regain_spread_before_maintenance` failed 3 of 3 runs without the fix and passed 3 of 3 with it.
`a_third_fragment_in_a_rack_is_concentrated_with_any_parity_count` checks the rule.
