"""An `O_PATH` descriptor can be reopened through `/proc/self/fd`, also if another host has renamed its file earlier (FS7).

Control: the same host renames it. Kind: plain use; the descriptor keeps a temporary node id, which refuses every open.
"""

import os
from pathlib import Path

from files_support import mount_container
from support import IS_CONTROL, LocalPool, assert_equal, run_case


def check_behaviour(pool: LocalPool) -> str:
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        (first / "old").write_text("contents")
        other = first if IS_CONTROL else second
        os.rename(other / "old", other / "new")
        descriptor = os.open(first / "new", os.O_PATH)
        try:
            result = Path(f"/proc/self/fd/{descriptor}").read_text()
        except OSError as error:
            result = error.strerror
    assert_equal(result, "contents", "result of the reopening")
    return "the descriptor is reopened"


if __name__ == "__main__":
    run_case(check_behaviour)
