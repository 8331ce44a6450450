"""SIGTERM ends a busy mount, also during a `write` whose buffer maps a file of the same mount (FS12).

In each round, two processes copy a file with `write` from a read-only mapping with MADV_RANDOM, and the mount gets
SIGTERM. It must exit within 40 s. Nothing writes or closes the mapped file. Control: the mapped file is local. The case
needs root, and fusectl for its cleanup.
Kind: plain use; the mount exits while one of its threads copies the buffer, and waits for a page whose read it will
never answer.
"""

import mmap
import os
import random
import time
from pathlib import Path

from files_support import PROCESSES, mount_container, open_abort_files
from harness.namespaces import enter_mount_namespace
from support import IS_CONTROL, MIB, CaseFailure, run_case, run_process, wait_until

ROUND_COUNT, FILE_BYTES = 40, 32 * MIB


def copy_repeatedly(source_path, target_path):
    source, target = os.open(source_path, os.O_RDONLY), os.open(target_path, os.O_WRONLY | os.O_CREAT)
    while True:
        with mmap.mmap(source, 0, prot=mmap.PROT_READ) as mapping:
            mapping.madvise(mmap.MADV_RANDOM)
            os.pwrite(target, mapping, 0)
        os.posix_fadvise(source, 0, 0, os.POSIX_FADV_DONTNEED)


def check_behaviour(pool):
    for index in range(ROUND_COUNT):
        with mount_container(pool, f"mount{index}") as mount:
            paths = [
                ((Path() if IS_CONTROL else mount) / f"source{rank}", mount / f"target{rank}") for rank in range(2)
            ]
            for source_path, _ in paths if index == 0 else []:
                source_path.write_bytes(b"x" * FILE_BYTES)
            abort_files = open_abort_files(mount.process.pid)
            processes = [PROCESSES.Process(target=copy_repeatedly, args=arguments) for arguments in paths]
            for process in processes:
                process.start()
            time.sleep(random.uniform(0.1, 0.6))
            mount.process.terminate()
            has_exited = wait_until(lambda: mount.process.poll() is not None, timeout_seconds=40)
            for process in processes:
                process.kill()
            if not has_exited:
                calls = [
                    path.read_text().split()[0] for path in Path(f"/proc/{mount.process.pid}/task").glob("*/syscall")
                ]
                mount.process.kill()
                run_process("umount", "-f", mount.path)
                is_killable = wait_until(lambda: mount.process.poll() is not None, timeout_seconds=5)
                for descriptor in abort_files:
                    os.write(descriptor, b"1")
                raise CaseFailure(
                    f"round {index}: the mount still ran 40 s after SIGTERM, with threads in the system calls {calls}; "
                    f"SIGKILL and `umount -f` {'ended' if is_killable else 'did not end'} it"
                )
    return f"the mount exited in {ROUND_COUNT} rounds"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour)
