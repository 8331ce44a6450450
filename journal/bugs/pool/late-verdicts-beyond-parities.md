# Late servers were marked down beyond the parities

**Found by** a model's test of weights and exclusions.

**Symptom.** A read failed with `DataUnreadable`, although at least 17 of 18 fragments were on running servers.

**Cause.** The estimate of a stripe's down holders ignored weights, drained domains, and excluded servers whose data was not yet rebuilt.
And a late server that had become slow instead was still marked down as silent once its delay exceeded 6 s.

**Fix.** The estimate uses the table's limit per domain and the domains that remain, and counts an excluded server until it is logged as unused. A late slow server is not marked down as silent while its answers arrive.

**Not fixed.** In `late_server_beside_heavy_rack` the verdicts are now right. But its link has no spare capacity, so the reads themselves lengthen the delay to 12 s, and the sixth failed when the slow server's access lease expired.
A server that has returned with an empty disk does not count as a loss.

**Tests.** `late_rack_beside_excluded_server`, and the tests of `membership::lateness`.
