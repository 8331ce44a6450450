"""A closed file that another host has shortened can be opened and mapped, also below a renamed directory (FS15).

The mount lacks CAP_SYS_ADMIN, like a user's. A job's working directory is renamed, and the job keeps using relative paths.
Control: no rename. Kind: plain use.
"""

import os
import time

from files_support import mount_container
from support import IS_CONTROL, assert_equal, run_case, run_python

READER_SOURCE = (
    "import mmap, os; print(len(mmap.mmap(os.open('input', os.O_RDONLY), 0, prot=mmap.PROT_READ)[:]), end='')"
)


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        (first / "job").mkdir()
        os.chdir(first / "job")
        name = "job" if IS_CONTROL else "renamed"
        os.rename(first / "job", first / name)
        results = []
        for size in (9000, 5000, 5000):
            (second / name / "input").write_bytes(bytes(size))
            result = run_python("-I", "-c", READER_SOURCE)
            results.append(result.stdout or result.returncode)
            time.sleep(1)  # The kernel releases a file asynchronously.
        os.chdir(first.path.parent)
    assert_equal(results, ["9000", "5000", "5000"], "mapped lengths or exit statuses")
    return "the shortened file is mapped"


if __name__ == "__main__":
    run_case(check_behaviour, needs_mount_namespace=True)
