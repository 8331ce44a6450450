"""On a mount without CAP_SYS_ADMIN, `ftruncate` after a store to a shared mapping returns or fails (FS15, FS17, FM8).

A program reads a page through a read-only mapping, stores to it through a writable one, and extends the file. Such a store
is documented to make a later call fail. Any exit of the program passes. Control: it makes no store.
Kind: plain use by an unprivileged user; a deadlock between the mount's page invalidation and the kernel's truncation.
"""

import subprocess
import sys

from files_support import mount_container
from support import IS_CONTROL, CaseFailure, run_case, run_process, wait_until

PROGRAM = """
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
writable = mmap.mmap(descriptor, 0)
read_only = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
value = read_only[0]
if sys.argv[2] == "store":
    writable[0] = value + 1
os.ftruncate(descriptor, 2 << 20)
"""


def check_behaviour(pool):
    with mount_container(pool, "first") as mount:
        (mount / "data").write_bytes(bytes(1 << 20))
        process = subprocess.Popen([sys.executable, "-c", PROGRAM, mount / "data", "none" if IS_CONTROL else "store"])
        if wait_until(lambda: process.poll() is not None, timeout_seconds=45):
            return f"the program exited with status {process.returncode}"
        process.kill()
        has_exited = wait_until(lambda: process.poll() is not None, timeout_seconds=10)
        # This aborts the FUSE connection, which releases the program and the mount's threads.
        run_process("umount", "-f", mount.path)
    raise CaseFailure(f"ftruncate was still blocked after 45 s; SIGKILL {'ended' if has_exited else 'did not end'} it")


if __name__ == "__main__":
    # Root of a user namespace may mount, but may not use FUSE passthrough.
    run_case(check_behaviour, needs_mount_namespace=True)
