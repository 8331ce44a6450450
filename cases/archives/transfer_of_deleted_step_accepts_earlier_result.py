"""A whole transfer of a deleted step must not succeed because an earlier checkpoint with that step was transferred.

The job repeats step 1 with other values, and retention deletes both checkpoints. The control omits the earlier transfers.
Promises: CK33, NC8. Fault: none.
"""

import sys

from support import IS_CONTROL, assert_equal, run_case, run_process, write_checkpoint

COMMANDS = [
    ["epochstore", "checkpoint", "export", "run", "archive"],
    ["epochstore", "checkpoint", "copy", "run", "destination"],
    [sys.executable, "-m", "epochstore", "export-netcdf", "run", "output.nc", "--cdf5"],
    [sys.executable, "-m", "epochstore", "export-netcdf", "run", "part.nc", "--part", "0/1"],
]


def check_behaviour(pool):
    run, _ = pool.open_run(), pool.open_run("destination")
    run.set_retention(1)
    write_checkpoint(run, 1)
    for command in [] if IS_CONTROL else COMMANDS:
        run_process(*command, "--step", "1")
    write_checkpoint(run, 1, 128)
    write_checkpoint(run, 2)
    results = [run_process(*command, "--step", "1", check=False) for command in COMMANDS]
    outcomes = [(result.returncode, "no complete checkpoint with step=1" in result.stderr) for result in results]
    assert_equal(outcomes, [(1, True)] * len(COMMANDS), "exit statuses, and whether each error names the step")
    return "all transfers report that the step does not exist"


if __name__ == "__main__":
    run_case(check_behaviour)
