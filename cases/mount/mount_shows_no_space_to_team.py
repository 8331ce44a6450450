"""`df` on a mount with a container's credential must show free space, because programs check it before they write.

The control mounts with the administrator's credential.
Promises: "`df` shows the pool's raw space" in docs/use/files.md. Kind: plain use.
"""

import shutil

from mount_support import mount_container
from support import IS_CONTROL, MIB, assert_true, run_case


def check_behaviour(pool):
    pool.run_command("container", "create", "team", "--quota", "200MiB")
    arguments = [] if IS_CONTROL else ["--pool", pool.create_credential("team")]
    with mount_container("team", "mount", *arguments):
        usage = shutil.disk_usage("mount")
    detail = f"an empty container with a quota of 200 MiB has {usage}"
    assert_true(usage.free >= 100 * MIB, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
