"""Without its source, a transfer must succeed only if its result is that of the same container and selection.

Promises: CK33, NC8. Fault: none.
"""

import sys

import epochstore
from support import assert_equal, run_case, run_process, write_checkpoint

NETCDF_COMMAND = [sys.executable, "-m", "epochstore", "export-netcdf", "run", "output.nc", "--cdf5"]
COMMANDS = [
    ["epochstore", "checkpoint", "export", "run", "archive"],
    ["epochstore", "checkpoint", "copy", "run", "destination"],
    NETCDF_COMMAND,
]


def list_successes(*selector):
    return [run_process(*command, *selector, check=False).returncode == 0 for command in COMMANDS]


def check_behaviour(pool):
    run, _ = pool.open_run(), pool.open_run("destination")
    write_checkpoint(run, 1, 1 << 16)
    checkpoint_id = run.list_checkpoints()[0].id
    assert_equal(list_successes("--step", "1"), [True] * 3, "successes with the source")
    run.delete_checkpoint(1)
    assert_equal(list_successes("--id", str(checkpoint_id)), [True] * 3, "successes for the deleted id")
    assert_equal(list_successes("--id", str(checkpoint_id + 1)), [False] * 3, "successes for another id")
    assert_equal(list_successes(), [False] * 3, "successes for the latest checkpoint")
    other_variables = run_process(*NETCDF_COMMAND, "--step", "1", "--variables", "other", check=False)
    assert_equal(other_variables.returncode, 1, "exit status for other variables")
    epochstore.connect().delete_container("run")
    pool.open_run()
    assert_equal(list_successes("--step", "1"), [False] * 3, "successes in a new container with the same name")
    return "only the same selection was accepted"


if __name__ == "__main__":
    run_case(check_behaviour)
