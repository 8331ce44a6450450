"""A directory can be renamed after another host has moved it (FS7).

The mount may not trace its callers, as in a container or under Yama. All calls are sequential.
Control: the mount shares the program's PID namespace. Kind: plain use. The case needs root.
"""

import os

from files_support import mount_container
from mount_support import mount_without_tracing
from support import assert_equal, run_case, run_process


def check_behaviour(pool):
    with mount_container(pool, "second") as second, mount_without_tracing() as first:
        for name in ("queued", "running", "done", "queued/job"):
            (first / name).mkdir()
        os.rename(second / "queued/job", second / "running/job")
        result = run_process("mv", first / "running/job", first / "done/job")
        assert_equal(result.stderr.rpartition(": ")[2].strip(), "", "error of mv")
        assert_equal(os.listdir(second / "done"), ["job"], "listing")
    return "the directory is renamed"


if __name__ == "__main__":
    run_case(check_behaviour)
