"""Like mount_path_descriptor_fails_after_rename, but the descriptor comes from `openat2`, whose flags the mount does not read (FS7).

Control: the same host renames the file. Kind: plain use.
"""

import ctypes
import os
import struct
from pathlib import Path

from files_support import mount_container
from support import IS_CONTROL, LocalPool, assert_equal, run_case

SYS_OPENAT2 = 437


def check_behaviour(pool: LocalPool) -> str:
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        (first / "old").write_text("contents")
        other = first if IS_CONTROL else second
        os.rename(other / "old", other / "new")
        options = struct.pack("<QQQ", os.O_PATH, 0, 0)
        descriptor = ctypes.CDLL(None).syscall(
            SYS_OPENAT2, -1, os.fsencode(os.path.abspath(first / "new")), options, ctypes.c_size_t(len(options))
        )
        try:
            result = Path(f"/proc/self/fd/{descriptor}").read_text()
        except OSError as error:
            result = error.strerror
    assert_equal(result, "contents", "result of the reopening")
    return "the descriptor is reopened"


if __name__ == "__main__":
    run_case(check_behaviour)
