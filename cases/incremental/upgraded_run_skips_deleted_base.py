"""In a run that 0.4.0 began, a job whose first attempt repeats the oldest remaining step must not skip a deleted base.

Promise: CK16. Fault: none. With CASE_CONTROL=1 the current release begins the run.
"""

from support import IS_CONTROL, assert_equal, capture_refusal, list_complete_steps, run_case, run_process
from upgrade_support import get_fixture_path

FIRST_STEP = 1000
RUN_NAME = "control" if IS_CONTROL else "first"


def write_element(run, index):
    with run.begin_checkpoint(FIRST_STEP + index) as checkpoint:
        checkpoint.define("total", (4,), "i8", incremental=True)[index] = index + 1


def check_behaviour(pool):
    pool.directory.mkdir()
    run_process("tar", "-xf", get_fixture_path("killed"), cwd=pool.directory, check=True)
    pool.start_servers()
    run = pool.open_run(RUN_NAME)
    for index in range(3):
        write_element(run, index)
    for step in sorted(list_complete_steps(run))[:-2]:
        run.delete_checkpoint(step)
    if error := capture_refusal(lambda: write_element(pool.open_run(RUN_NAME), 1)):
        return f"refused: {error}"
    assert_equal(run.open_checkpoint(FIRST_STEP + 1)["total"][:].tolist(), [1, 2, 0, 0], "`total` in the repeated step")
    return "the variable continued"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
