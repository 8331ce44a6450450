"""The export of an earlier step must be importable into its own run, also if a variable is incremental.

The file has every element, so the import needs no base, and the command has no option to name one.
The control's variable is not incremental.
Promises: NC7, NC3 (`--take-over` imports anyway). Kind: plain use, a restore from a backup.
"""

from support import IS_CONTROL, assert_equal, assert_true, describe_process, run_case, run_python


def check_behaviour(pool):
    run = pool.open_run()
    for step in (1, 2, 3):
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("t", 4, "i4", incremental=not IS_CONTROL)[:] = step
    run_python("-m", "epochstore", "export-netcdf", "run", "backup.nc", "--step", 2, check=True)
    result = run_python("-m", "epochstore", "import-netcdf", "backup.nc", "run", "--take-over")
    assert_true(result.returncode == 0, f"the import of step 2 failed: {describe_process(result)}")
    with pool.open_run().open_checkpoint() as latest:
        assert_equal((latest.step, latest["t"][:].tolist()), (2, [2] * 4), "latest checkpoint")
    return "step 2 is restored"


if __name__ == "__main__":
    run_case(check_behaviour)
