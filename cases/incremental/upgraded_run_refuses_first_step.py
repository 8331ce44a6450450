"""A restarted job must be able to repeat the first step of a run that 0.4.0 began. That step has no base to name.

After the upgrade, a job commits step 1000, and repeats step 0: first with one element, which must fail, then with all. Nothing is deleted.
Promise: CK16. Fault: none. With CASE_CONTROL=1 the current release begins the run.
"""

from support import IS_CONTROL, assert_equal, assert_success, assert_true, capture_refusal, run_case, run_process
from upgrade_support import get_fixture_path


def write_elements(run, step, element_count):
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("total", (4,), "i8", incremental=True)[:element_count] = step + 1


def check_behaviour(pool):
    pool.directory.mkdir()
    run_process("tar", "-xf", get_fixture_path("killed"), cwd=pool.directory, check=True)
    pool.start_servers()
    if IS_CONTROL:
        write_elements(pool.open_run("control"), 0, 4)
    run = pool.open_run("control" if IS_CONTROL else "first")
    write_elements(run, 1000, 4)
    assert_true(IS_CONTROL or capture_refusal(lambda: write_elements(run, 0, 1)), "the partial write committed")
    with assert_success("step 0"):
        write_elements(run, 0, 4)
    write_elements(run, 1, 1)
    assert_equal(run.open_checkpoint(1)["total"][:].tolist(), [2, 1, 1, 1], "`total` in the repeated step 1")
    return "the first step was repeated"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
