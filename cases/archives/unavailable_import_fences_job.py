"""An import that raises `Unavailable` must not have fenced the running job, because that error means that nothing was changed.

Promises: OB11. Fault: the pool service has no quorum for longer than the import's timeout, while the only group serves.
The control omits `take_over`, so its import is refused before it changes anything.
"""

import epochstore
from support import IS_CONTROL, assert_true, capture_refusal, describe_error, run_case, write_checkpoint


def check_behaviour(pool):
    job, importer = pool.open_run(), pool.open_run(timeout=10)
    write_checkpoint(job, 1)
    job.export_checkpoint("archive")
    for index in pool.get_status()["service_voters"][2:]:
        pool.kill_server(index)
    import_error = capture_refusal(
        lambda: importer.import_checkpoint("archive", take_over=not IS_CONTROL), epochstore.Error
    )
    assert_true(import_error is not None, "the import has succeeded without the pool service")
    pool.start_servers()
    job_error = capture_refusal(lambda: write_checkpoint(job, 2))
    description = f"the import raised {describe_error(import_error)}"
    is_consistent = job_error is None or isinstance(import_error, epochstore.OutcomeUnknownError)
    assert_true(is_consistent, f"the job raised {type(job_error).__name__}, although {description}")
    return description


if __name__ == "__main__":
    run_case(check_behaviour, server_count=20, cluster_arguments=("--groups", 1))
