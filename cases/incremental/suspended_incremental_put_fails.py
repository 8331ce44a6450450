"""A job that is suspended during the puts of an incremental variable must continue and commit.

An unrelated byte array of its container is deleted meanwhile. All servers are healthy. The control leaves the deletion out.
Promises: CK15 (a job may be suspended for any time), FM5, OB12. Kind: one ordinary fault, a suspended client.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from support import IS_CONTROL, assert_true, run_case

JOB_COUNT, SUSPENSION_SECONDS = 5, 45

JOB_SOURCE = """
import os, sys
import epochstore, numpy

run, values = epochstore.connect().container("run-" + sys.argv[1]), numpy.ones(16 << 20, "u1")
with run.begin_checkpoint(1) as checkpoint:
    variable = checkpoint.define("total", values.shape, "u1", chunks=(1 << 18,), incremental=True)
    print("writing", flush=True)
    while not os.path.exists("stop"):
        variable[:] = values
"""


def check_behaviour(pool):
    jobs = []
    for index in range(JOB_COUNT):
        pool.open_run(f"run-{index}").open_array("log", create=True).write(0, b"old")
        command = [sys.executable, "-c", JOB_SOURCE, str(index)]
        jobs.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
        jobs[-1].stdout.readline()
        time.sleep(0.5)
        jobs[-1].send_signal(signal.SIGSTOP)
        if not IS_CONTROL:
            pool.run_command("array", "delete", f"run-{index}/log")
    time.sleep(SUSPENSION_SECONDS)
    Path("stop").touch()
    for job in jobs:
        job.send_signal(signal.SIGCONT)
    errors = [job.communicate(timeout=100)[1].strip().splitlines()[-1:] for job in jobs]
    failed_count = sum(job.returncode != 0 for job in jobs)
    assert_true(failed_count == 0, f"{failed_count} of {JOB_COUNT} resumed jobs have failed: {max(errors)}")
    return "all resumed jobs have committed"


if __name__ == "__main__":
    run_case(check_behaviour)
