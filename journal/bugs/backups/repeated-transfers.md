# Late and repeated parts of transfers failed, copied twice or kept their source

**Found** by a model's tests of batch jobs, and by reading the code.

| symptom | cause | fix | case |
|---|---|---|---|
| A part of a complete export, copy or CDF-5 export failed after retention had deleted the source. | Only the open source could identify the result. | Each result records its source's pool, container, step and id: in the archive's title, the destination's import record, or the file's export record. A part without a source looks there. | `late_part_fails_after_retention`, `late_part_refuses_other_result` |
| A repeated `checkpoint copy --step N --take-over` within one run copied its own result, and fenced the job. | The result is the latest checkpoint with that step. | If the step selects a copy from the same run, its source is selected instead. | `repeated_copy_within_run_changes_nothing` |
| A copy that was repeated after its attempt's deletion kept its source for 7 days. | The lease's key had the attempt's serial number. | It has the destination's pool and container. | `repeated_copy_keeps_first_lease` |

A model's test of the first fix found a false success. A job repeated a transferred step, retention deleted both checkpoints, and a new transfer with
`--step` accepted the earlier one's result. The run keeps no record of deleted checkpoints, so a whole transfer now needs `--id` for this, and otherwise fails with `NotFound`.
Parts already need `--id` if a step may repeat. A model's test of that fix found that `export-netcdf --part 0/1` still counted as a part; it is now a whole transfer, as in the other commands. The case is `transfer_of_deleted_step_accepts_earlier_result`.

**Rejected.** Comparing the run's name and the step: the archive of an earlier container with that name would pass for the new one's.

**Cost.** An import record of a copy has about 20 more bytes. Results of release 0.6 lack the source, so their late parts still need it, and a copy that
release began keeps its lease for 7 days. A CDF-5 export that it began continues with its header.
