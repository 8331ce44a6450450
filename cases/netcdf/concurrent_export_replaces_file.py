"""An export without `overwrite` must not replace a file that another export has completed meanwhile.

The first export's rename is delayed by 10 s with strace, as by a pause or a slow file system. A second export of another step
to the same path ends meanwhile. The control has no delay. Promise: NC6, and `overwrite=False`. Kind: one paused client.
"""

import subprocess
import sys
from pathlib import Path

from support import IS_CONTROL, assert_true, run_case, run_python, wait_until, write_checkpoint

SOURCE = """
import sys, epochstore
from epochstore.netcdf import export_netcdf
export_netcdf(epochstore.connect().container("run").open_checkpoint(step=int(sys.argv[1])), "output.nc")
"""
NAME_CALLS = "rename,renameat,renameat2,link,linkat"


def check_behaviour(pool):
    run = pool.open_run()
    for step in (1, 2):
        write_checkpoint(run, step)
    delay_arguments = [] if IS_CONTROL else ["-e", f"inject={NAME_CALLS}:delay_enter=10s"]
    first = subprocess.Popen(
        ["strace", "-o", "trace", "-e", f"trace={NAME_CALLS}", *delay_arguments, sys.executable, "-c", SOURCE, "1"]
    )
    assert_true(
        wait_until(lambda: Path("trace").exists() and "output.nc" in Path("trace").read_text(), 60),
        "unexpected timeout of the first export",
    )
    statuses = [run_python("-c", SOURCE, 2).returncode, first.wait(60)]
    assert_true(statuses != [0, 0], "both exports to one path have succeeded without `overwrite`")
    return f"exit statuses {statuses}"


if __name__ == "__main__":
    run_case(check_behaviour)
