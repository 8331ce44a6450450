# A commit's memory followed its writers' metadata

**Found** as recorded limits, and reproduced by a model, in tests.

| trigger | cause | fix | before | after | test |
|---|---|---|---|---|---|
| Overlapping scattered puts of 40 million points, without a writer count | The union decoded every list, at 24 to 40 bytes per run. | Above a million runs, each list is decoded in parts into a bitmap of up to 64 MiB. | 689 MiB | 70 MiB | `uncounted_commit_loads_overlapping_points` |
| 1,000 writers with 400 shared variables and one of their own | All distinct schemas were decoded before their merge, at about 140 bytes per variable. | One is decoded at a time. | 55 MiB more | no higher peak | `own_variables_multiply_schemas` |

**Cost.** A variable of over 2^29 elements reads its lists once per bitmap.

**Limits.** The count of runs is estimated from the stored length, so a very regular list still takes the old path. The manifest and the grouping keep about 16 bytes per distinct
schema and variable: 250 MiB for 40,000 x 400, by calculation. Less needs schemas that are stored as differences, which changes the checkpoint format.
