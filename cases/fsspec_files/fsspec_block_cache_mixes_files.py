"""A file that is open through `blockcache::` must return its own bytes, or fail, after a rename has replaced it.

The control opens it without a cache.
Promises: FS3 (a read fails once the file is replaced), B2, PY14. Kind: plain use.
"""

import time

import fsspec

import epochstore
from epochstore.files import FileSystem
from support import IS_CONTROL, MIB, assert_equal, run_case


def check_behaviour(pool):
    file_system = FileSystem(pool.open_run())
    file_system.pipe({"state": b"a" * 12 * MIB, "state.tmp": b"b" * 12 * MIB})
    with fsspec.open(("" if IS_CONTROL else "blockcache::") + "epochstore://run/state") as file:
        head = file.read(4)
        file_system.replace("state.tmp", "state")
        time.sleep(1.5)
        try:
            file.seek(11 * MIB)
            tail = file.read(4)
        except (OSError, epochstore.Error) as error:
            return f"the read fails: {error}"
    assert_equal(head + tail, b"a" * 8, "head and tail from one open file")
    return "both reads are from the old file"


if __name__ == "__main__":
    run_case(check_behaviour)
