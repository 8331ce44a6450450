# Upgrades of killed pools

**Found by** a model, by reading the tests.

**Gap.** `65249ae` replaced the golden layouts of released pools, and one small fixture covered the upgrade of an extended pool.

**Tests.** `layouts_in_every_server_state_are_those_of_format_4` has checksums of the layouts of 0.4.0. The cases
`upgrade_of_*_pool` open four pools whose 0.4.0 servers were killed under load. They verify every acknowledged operation at the first
start, and again after new writes and two failures. They found no bug. Each takes about a minute on a loaded host.

An instrumented build counted the intents after each replica's recovery, in one start with all servers:

| fixture | before the kill | recoveries | with an intent |
|---|---|---|---|
| `killed` | no fault | 96 | 50 |
| `extended` | six servers became ten | 96 | 0 |
| `degraded` | one server was down | 112 | 88 |
| `pending` | one server was paused for 0.2 s | 96 | 16 |

The fixtures of 0.5.0 are `killed`, `extended`, `degraded` and `replaced`. Their load also has a job with an incremental variable and retention, files, and Zarr
arrays in a store and at a URL, which `upgrade_of_*_format_5_pool` verify and then continue. A valid credential must work, and a revoked one must not.
Twelve live pools of 0.5.0, with 6 to 22 servers, were also killed under that load after two random events among a failure, a restart, an empty disk, a drain, an exclusion and an extension. All opened whole.

The stored pool of format 6 adds compressed streams of each setting, a stream with units of both lengths, a shared commit, an unfinished attempt with
both kinds of close records, an unfinished copy, credentials in three states, changed weights, restart gaps, and `15+3` and `4x` arrays from maintenance windows.
It has no open window, because the test would see it expired after seven days at most. Its copy has no completion record, which needs a checkpoint of 32 MiB.
