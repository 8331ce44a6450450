"""An export in a process that cannot start another thread must succeed or raise an `epochstore.Error` (PY8).

The client connects, and then lowers RLIMIT_NPROC to 1, which has the effect of a full `pids.max`. The control keeps the limit.
"""

import os

from support import IS_CONTROL, assert_equal, run_case, run_python, write_checkpoint

CLIENT_SOURCE = """
import os, resource, sys
import epochstore
run = epochstore.connect().container("run")
os.setuid(61234)  # RLIMIT_NPROC does not apply to root.
if sys.argv[1] == "limited":
    resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
try:
    run.export_checkpoint("/proc/self/cwd/archive")
except epochstore.Error as error:
    print(error)
"""


def check_behaviour(pool):
    write_checkpoint(pool.open_run(), 1)
    os.mkdir("output")
    os.chmod("output", 0o777)
    result = run_python("-c", CLIENT_SOURCE, "unlimited" if IS_CONTROL else "limited", cwd="output", check=False)
    assert_equal((result.returncode, result.stderr.splitlines()[-1:]), (0, []), "the client's status and last error")
    return f"the export returned {result.stdout!r}"


if __name__ == "__main__":
    run_case(check_behaviour)
