"""A failed `begin_checkpoint` must raise `OutcomeUnknown` if it has fenced the running job, and `Unavailable` only if not.

Promises: CK24 and OB11. Fault: the pool service has no quorum for longer than the second job's timeout, while the only group
serves. A beginning with a default base then fails after its fence, and one with `base_step` before it. The case requires both
outcomes. The control makes only the second call.
"""

from concurrent.futures import ThreadPoolExecutor

import epochstore
from support import IS_CONTROL, assert_equal, capture_refusal, run_case, write_checkpoint

# The errors of the second job's beginning and of the first job's next checkpoint, by `base_step`.
EXPECTED_ERRORS = {1: ("UnavailableError", None)} | (
    {} if IS_CONTROL else {None: ("OutcomeUnknownError", "FencedError")}
)


def get_error_name(function):
    error = capture_refusal(function, epochstore.Error)
    return None if error is None else type(error).__name__


def check_behaviour(pool):
    first_jobs = {base_step: pool.open_run(f"run-{base_step}") for base_step in EXPECTED_ERRORS}
    second_jobs = {base_step: pool.open_run(run.name, timeout=10) for base_step, run in first_jobs.items()}
    for run in first_jobs.values():
        write_checkpoint(run, 1)
    for index in pool.get_status()["service_voters"][2:]:
        pool.kill_server(index)

    def begin_second_job(base_step):
        return get_error_name(lambda: second_jobs[base_step].begin_checkpoint(2, base_step=base_step))

    def continue_first_job(base_step):
        return get_error_name(lambda: write_checkpoint(first_jobs[base_step], 2))

    with ThreadPoolExecutor() as executor:
        second_errors = list(executor.map(begin_second_job, EXPECTED_ERRORS))
    pool.start_servers()
    errors = list(zip(second_errors, map(continue_first_job, EXPECTED_ERRORS), strict=True))
    assert_equal(errors, list(EXPECTED_ERRORS.values()), "the errors of the second and the first job")
    return f"the errors of the second and the first job are {errors}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=20, cluster_arguments=("--groups", 1))
