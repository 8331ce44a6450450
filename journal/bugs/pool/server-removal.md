# Accepted changes of the pool map ended a quorum or a tolerance

**Found by** models, in tests of the operator's procedures. The last two were leads from reading the code.

| symptom | cause | fix | tests |
|---|---|---|---|
| Voters that were stopped directly after their exclusion stopped the pool service. | Neither `wait` nor `pool exclude` awaited their replacement. | The exclusion waits until no named server that runs is a voter. `wait --all-up` counts only voters that are up. | `excluded_voters_keep_quorum`, `drained_voters_stopped_before_replacement`, `exclusion_returns_after_the_replacement_of_its_voters` |
| An exclusion left three servers. | Mistyped addresses counted as remaining. | Drain and exclusion count only servers that have started, and wait 3 s for new ones. | `exclusion_counts_unstarted_servers` |
| A server's return after an extension put three members in a rack. | The check assumed that down servers leave. | The same log entry drains the replaced server. | `extension_ignores_returning_server` |
| Exclusion, extension and reintegration did the same. | Only the extension was checked. | The reintegration has the same check, unless the pool lacked the tolerance without its later servers. | `reintegration_loses_domain_tolerance` |
| A delayed copy of a refused extension could succeed later. | `Extend` recorded no attempt. | All four commands record it before their checks. | `late_attempt_of_a_refused_extension_adds_no_server` |

The leader checks before the log, so old logs replay unchanged.

**Rejected.** Refusing the extension beside a down server: a pool of five could then not replace a dead one in its rack.

**Cost.** The exclusion of a voter takes about a second longer. Each command takes up to two more log entries.
