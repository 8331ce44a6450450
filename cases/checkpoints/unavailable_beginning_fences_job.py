"""A `begin_checkpoint` that fails with `Unavailable` must not have fenced the job that is running.

Expected: after a second job's beginning has failed with `UnavailableError`, the first job writes its next checkpoint.
Promises: CK24 and OB11 (`Unavailable` means that nothing changed).
Fault: the pool service has no quorum for longer than the second job's timeout, while the only group serves. With
CASE_CONTROL=1 the second job calls `list_checkpoints` instead.
"""

from concurrent.futures import ThreadPoolExecutor

import epochstore
from support import IS_CONTROL, assert_success, run_case, write_checkpoint

RUN_COUNT = 4


def is_unavailable(run):
    try:
        run.list_checkpoints() if IS_CONTROL else run.begin_checkpoint(2)
    except epochstore.Error as error:
        return isinstance(error, epochstore.UnavailableError)
    return False


def check_behaviour(pool):
    first_jobs = [pool.open_run(f"run-{index}") for index in range(RUN_COUNT)]
    second_jobs = [pool.open_run(run.name, timeout=10) for run in first_jobs]
    with ThreadPoolExecutor(RUN_COUNT) as executor:
        list(executor.map(lambda run: write_checkpoint(run, 1), first_jobs))
        for index in pool.get_status()["service_voters"][2:]:
            pool.kill_server(index)
        results = list(executor.map(is_unavailable, second_jobs))
    pool.start_servers()
    for run in (run for run, has_failed in zip(first_jobs, results, strict=True) if has_failed):
        with assert_success("after the second job's UnavailableError, the first job's checkpoint"):
            write_checkpoint(run, 2)
    return f"{sum(results)} calls failed with UnavailableError, and none fenced the first job"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=20, cluster_arguments=("--groups", 1))
