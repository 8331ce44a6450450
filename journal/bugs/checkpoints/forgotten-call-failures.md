# A call that failed before it was queued did not fail the commit

**Found** by a model's tests of the clients, with `RLIMIT_AS` and with a paused pool. One put returned an error, all later calls succeeded, and the
checkpoint had zeros or the previous step's values. After a failed define, retention deleted the only complete checkpoint. A wait for gets
succeeded with unfilled buffers in the same way.

**Cause.** The failure guard began after the memory check, the lookup of the variable and the opening of an incremental array. Fortran's
copies, Python's conversions and attachments, and a C call from a signal handler failed before the library saw the call.

**Fix.** Each layer has one wrapper around the whole call. Only a refused argument is exempt.

| layer | writes | started gets |
|---|---|---|
| Rust | `Output::run_call` | `GetQueue::start_get`, which takes the result of the preparation |
| C | `run_write_call` | `run_get_start` |
| Fortran | `write_array`, through `epochstore_record_failure` | `read_array`, likewise |
| Python | `_record_failure` | `Variable.start_get` |

Recording the failure in the handle is not enough. An attached handle without an open stream has no trace in the pool, so a commit that does not count it would
succeed. Such a handle now stores its failure: within the call, or after an outage in the background and again at its close. A Python copy that could not attach leaves
its failure with the process's other copies. A signal handler can take no lock, so it stores the handle in one atomic variable, which the next call reads.
If handlers leave two different handles there, all open ones fail.

**Corrections.** A model's test of this fix found two faults. A Python worker that could not attach in an outage stored nothing unless it made another call, so its normal exit
after the outage lost the failure (`worker_exits_after_outage`). A thread now attaches and stores it, and the exit waits up to 3 s for that thread. Attributes that were no
mapping, and a malformed dtype, raised `AttributeError` and `SyntaxError`, and so failed the commit (`test_argument_of_a_wrong_type_changes_nothing`).

**Limits.** Python takes `ValueError`, `TypeError`, `IndexError` and `OverflowError` for refused arguments, also if a lazy array raises them. A writer that never
reaches the pool again is detected only by the writer count.

**Cost.** One more uncontended lock per call. A lookup that fails during an outage can no longer be repeated in the same attempt.

**Tests.** `every_failed_call_is_recorded` and `test_failed_calls.py` fail each entry point in turn, and refuse one that they do not list. The cases
`put_refused_for_memory_commits`, `put_with_failed_lookup_commits`, `failed_declaration_commits`, `fortran_put_without_copy_memory_commits`,
`python_worker_put_raises_and_commits`, `wait_for_gets_hides_failed_start` and `fortran_collective_gets_hide_failed_start` showed it.
