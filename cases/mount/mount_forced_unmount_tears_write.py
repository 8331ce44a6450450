"""An append is stored once and whole, or not at all, also if `umount -f` ends the mount during the call (FS12, FS13).

Four processes append records of 8 MiB, each to its own file. Control: SIGTERM ends the mount. The case needs root.
Kind: a forced unmount; the caller leaves its call, so the mount takes the request in flight for an unidentified write.
"""

import contextlib
import os
import random
from pathlib import Path

from files_support import PROCESSES, mount_container
from harness.namespaces import enter_mount_namespace
from support import IS_CONTROL, MIB, LocalPool, assert_true, run_case, run_process, wait_until

ROUND_COUNT, PROCESS_COUNT = 6, 4
RECORD = random.Random(0).randbytes(8 * MIB)


def append_records(path: Path) -> None:
    with contextlib.suppress(OSError):
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        while os.write(descriptor, RECORD) == len(RECORD):
            pass


def check_behaviour(pool: LocalPool) -> str:
    names = [f"log{rank}" for rank in range(PROCESS_COUNT)]
    with mount_container(pool, "observer") as observer:
        for index in range(ROUND_COUNT):
            for name in names:
                (observer / name).write_bytes(b"")
            with mount_container(pool, f"mount{index}") as mount:
                processes = [PROCESSES.Process(target=append_records, args=(mount / name,)) for name in names]
                for process in processes:
                    process.start()
                has_record = wait_until(lambda: any((observer / name).stat().st_size for name in names), 60)
                assert_true(has_record, "unexpected absence of a record after 60 s")
                mount.process.terminate() if IS_CONTROL else run_process("umount", "-f", "-c", mount.path)
                mount.process.wait(60)
                for process in processes:
                    process.join()
            for name in names:
                data = (observer / name).read_bytes()
                fragment = data.replace(RECORD, b"")
                assert_true(
                    not fragment,
                    f"round {index}: {name} has {data.count(RECORD)} whole records, and a fragment of {len(fragment)} bytes "
                    f"from offset={RECORD.find(fragment)} of a record",
                )
    return f"only whole records in {ROUND_COUNT} rounds"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour)
