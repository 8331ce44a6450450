"""SIGTERM ends a busy mount, also while a file is read through a mapping (FS12).

In each round, two processes read a read-only mapping, two others write to the file and close it, and the mount gets
SIGTERM. It must exit within 40 s. Control: the readers use `pread`. The case needs root, and fusectl for its cleanup.
Kind: plain use; the mount exits while one of its threads waits for a page whose read it will never answer.
"""

import mmap
import os
import time

from files_support import PROCESSES, mount_container, open_abort_files
from harness.namespaces import enter_mount_namespace
from support import IS_CONTROL, MIB, CaseFailure, run_case, run_process, wait_until

ROUND_COUNT = 40


def read_repeatedly(path):
    descriptor = os.open(path, os.O_RDONLY)
    mapping = None if IS_CONTROL else mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
    while True:
        for offset in range(0, 16 * MIB, MIB // 8):
            os.pread(descriptor, 1, offset) if IS_CONTROL else mapping[offset]


def write_repeatedly(path):
    while True:
        with open(path, "r+b") as file:
            file.write(b"y")


def check_behaviour(pool):
    for index in range(ROUND_COUNT):
        with mount_container(pool, f"mount{index}") as mount:
            if index == 0:
                (mount / "data").write_bytes(b"x" * (16 * MIB))
            abort_files = open_abort_files(mount.process.pid)
            functions = [read_repeatedly, write_repeatedly] * 2
            processes = [PROCESSES.Process(target=function, args=(mount / "data",)) for function in functions]
            for process in processes:
                process.start()
            time.sleep(1)
            mount.process.terminate()
            has_exited = wait_until(lambda: mount.process.poll() is not None, timeout_seconds=40)
            for process in processes:
                process.kill()
            if not has_exited:
                mount.process.kill()
                run_process("umount", "-f", mount.path)
                is_killable = wait_until(lambda: mount.process.poll() is not None, timeout_seconds=5)
                survivor_count = sum(process.is_alive() for process in processes)
                for descriptor in abort_files:
                    os.write(descriptor, b"1")
                raise CaseFailure(
                    f"round {index}: the mount still ran 40 s after SIGTERM; SIGKILL and `umount -f` "
                    f"{'ended' if is_killable else 'did not end'} it; {survivor_count} of its users survived SIGKILL"
                )
    return f"the mount exited in {ROUND_COUNT} rounds"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour)
