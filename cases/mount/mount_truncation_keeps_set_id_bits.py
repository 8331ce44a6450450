"""An `ftruncate` to the current size clears the set-ID bits and updates the modification time (FS9).

The mount may not trace its callers, as in a container or under Yama.
Control: the mount shares the program's PID namespace. Kind: plain use. The case needs root.
"""

import os

from mount_support import mount_without_tracing
from support import assert_equal, run_case, run_process


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    with mount_without_tracing("--allow-other") as first:
        path = first / "file"
        path.write_text("data")
        os.chown(path, 1234, 1234)
        path.chmod(0o4755)
        os.utime(path, (1, 1))
        run_process("truncate", "--size=4", path.name, cwd=first, check=True, user=1234, group=1234)
        status = path.stat()
    assert_equal((oct(status.st_mode & 0o7777), status.st_mtime > 1), ("0o755", True), "mode and change of mtime")
    return "the truncation changes the attributes"


if __name__ == "__main__":
    run_case(check_behaviour)
