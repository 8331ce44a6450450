# `pool exclude` and `pool extend` ended the promised redundancy

**Found** by a model, in a test of the operator's procedures.

**Exclusion.** Two servers had empty disks while a third rebooted. `pool exclude` of the third succeeded, and the checkpoint became
unreadable. The check capped a stripe's losses at the count of excluded holders, so that other down servers, which may return, did not
count. That also omitted running holders that lack their fragments. Groups now report those, and unverified holders count too. While a
group is unserved or still verifies, the exclusion of a down server is retried until the client's timeout, and then refused.
The cost: directly after a crash, `pool exclude` waits for the new leaders' verification.

**Extension.** Nine racks of one server survived the loss of a rack. After two more servers in one rack they did not, because up to 18
servers every server is in every group. The leader now computes the layouts before and after, and refuses an extension that ends the
tolerance. It does so before the log, so old logs replay unchanged. Another placement would have moved the data of existing pools.
A further test found that a pool of five could then not replace a dead server in its rack (`dead_server_cannot_be_replaced_in_its_rack`).
With fewer than five servers up, the check now assumes that the down ones leave.

Tests: the cases `exclusion_ignores_replaced_disks` and `extension_loses_domain_tolerance`, and the unit tests in
`crates/pool/src/leader/{redundancy,extension}.rs`.
