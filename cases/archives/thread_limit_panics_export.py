"""An export and an import must succeed in a process that cannot start another thread (PY8).

The client connects, and then lowers RLIMIT_NPROC to 1, which has the effect of a full `pids.max`. The control keeps the limit.
"""

import os

from support import IS_CONTROL, MIB, assert_equal, run_case, run_python, verify_checkpoint, write_checkpoint

CLIENT_SOURCE = """
import os, resource, sys, threading
import epochstore
pool = epochstore.connect()
run, destination = pool.container("run"), pool.container("destination", create=True)
os.setuid(61234)  # RLIMIT_NPROC does not apply to root.
if sys.argv[1] == "limited":
    resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
    try:
        threading.Thread().start()
        sys.exit("RLIMIT_NPROC=1 has not prevented the start of a thread")
    except RuntimeError:
        pass
run.export_checkpoint("archive")
destination.import_checkpoint("archive")
"""


def check_behaviour(pool):
    write_checkpoint(pool.open_run(), 1, 12 * MIB)
    os.mkdir("output")
    os.chmod("output", 0o777)
    # The export resolves the archive's absolute path as the unprivileged user.
    os.chmod(".", 0o711)
    result = run_python("-c", CLIENT_SOURCE, "unlimited" if IS_CONTROL else "limited", cwd="output", check=False)
    assert_equal((result.returncode, result.stderr.splitlines()[-1:]), (0, []), "the client's status and last error")
    verify_checkpoint(pool.open_run("destination"), 1)
    return "the imported checkpoint has the exported values"


if __name__ == "__main__":
    run_case(check_behaviour)
