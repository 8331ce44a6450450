"""A refused rename succeeds when it is repeated after its target has been moved to the source's name (FS7).

All calls are sequential, through one mount. Control: the target is removed instead. Kind: plain use.
"""

import ctypes
import errno

from files_support import mount_container
from support import IS_CONTROL, assert_equal, run_case, run_process

AT_FDCWD, RENAME_NOREPLACE = -100, 1


def check_behaviour(pool):
    libc = ctypes.CDLL(None, use_errno=True)
    with mount_container(pool, "first") as first:
        source, target = first / "pending", first / "active"

        def rename_exclusively():
            result = libc.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(target), RENAME_NOREPLACE)
            return errno.errorcode[ctypes.get_errno()] if result else "success"

        source.touch()
        target.touch()
        results = [rename_exclusively()]
        run_process(*(["rm", target] if IS_CONTROL else ["mv", target, source]), check=True)
        results += [rename_exclusively(), rename_exclusively()]
    assert_equal(results, ["EEXIST", "success", "ENOENT"], "results of the renames")
    return "the repeated rename succeeds"


if __name__ == "__main__":
    run_case(check_behaviour)
