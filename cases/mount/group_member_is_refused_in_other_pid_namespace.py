"""With `--allow-other`, a member of a file's group keeps its access after another host's `chmod 640`.

The mount has its own PID namespace, and the caller has the group as a supplementary one. A change from 600 must grant the
access, and one from 644 must keep it. Control: the mount shares the caller's PID namespace. The case needs root.
Promise: FS12. Kind: plain use.
"""

import os

from files_support import mount_container
from mount_support import mount_without_tracing
from support import assert_true, run_case, run_process

USER_ID, GROUP_ID = 65534, 4242


def check_behaviour(pool):
    with mount_container(pool, "second") as second, mount_without_tracing("--allow-other") as first:
        for mode in (0o600, 0o644):
            name = f"{mode:o}"
            (second / name).write_bytes(b"data")
            os.chown(second / name, 0, GROUP_ID)
            (second / name).chmod(mode)
            with open(first / name, "rb"):
                (second / name).chmod(0o640)
                result = run_process("cat", name, cwd=first, user=USER_ID, group=USER_ID, extra_groups=[GROUP_ID])
                assert_true(result.returncode == 0, f"the member is refused after a change from mode {name}")
    return "the member reads both files"


if __name__ == "__main__":
    run_case(check_behaviour)
