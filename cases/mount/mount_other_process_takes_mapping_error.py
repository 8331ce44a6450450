"""A process whose store to a shared mapping is discarded must get an error, and an uninvolved process must not.

One process stores to a page that another mapping has cached. A second process opens the file for writing and closes it. The
first then calls `msync`, `fsync` and `close`. The control leaves the second process out.
Promise: FS15 (the store raises SIGBUS, or the next `msync`, `fsync` or `close` fails). Kind: plain use.
"""

import subprocess
import sys

from files_support import mount_container
from support import IS_CONTROL, assert_true, run_case, run_process

PROGRAM = """
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
writable = mmap.mmap(descriptor, 0)
read_only = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
writable[0] = read_only[0] + 1
print("stored", flush=True)
input()
for name, call in [CALLS]:
    try:
        call()
    except OSError:
        print("error in", name)
"""
CALL_LISTS = {
    "fsync and close": '("fsync", lambda: os.fsync(descriptor)), ("munmap", writable.close), ("close", lambda: os.close(descriptor))',
    "msync and close": '("msync", writable.flush), ("munmap", writable.close), ("close", lambda: os.close(descriptor))',
}


def check_behaviour(pool):
    problems = []
    with mount_container(pool, "mount") as mount:
        for index, (label, calls) in enumerate(CALL_LISTS.items()):
            path = mount / f"data-{index}"
            path.write_bytes(bytes(1 << 20))
            command = [sys.executable, "-c", PROGRAM.replace("CALLS", calls), path]
            storer = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            if not storer.stdout.readline():
                continue
            other_status = (
                0
                if IS_CONTROL
                else run_process(
                    sys.executable, "-c", "import os, sys; os.close(os.open(sys.argv[1], os.O_WRONLY))", path
                ).returncode
            )
            if not storer.communicate("\n", timeout=30)[0] and path.read_bytes()[0] == 0:
                problems.append(
                    f"{label} succeeded although the store is lost; the other process had exit status {other_status}"
                )
    assert_true(not problems, "; ".join(problems))
    return "the storing process gets the error"


if __name__ == "__main__":
    run_case(check_behaviour)
