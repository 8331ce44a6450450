"""Each of `SIGNALS` ends a mount while it copies a `write` buffer that maps one of its own files (FS12).

The buffer is a sparse file's mapping with MADV_RANDOM, so the copy takes a request for each page. The servers are
paused, so that one such request is unanswered. The write must stay atomic. Control: no write. The case needs root.
Kind: plain use; the exit waits for the whole copy, or the copying thread keeps open the connection that could fail its request.
"""

import contextlib
import mmap
import os
import signal
import time
from pathlib import Path

from files_support import PROCESSES, mount_container, open_abort_files
from harness.namespaces import enter_mount_namespace
from harness.process_faults import pause_servers
from support import IS_CONTROL, MIB, LocalPool, assert_true, run_case, wait_until

SOURCE_BYTES = 256 * MIB
SIGNALS = (signal.SIGTERM, signal.SIGKILL, signal.SIGQUIT, signal.SIGABRT)
# On x86-64 and AArch64.
PROCESS_VM_READV_NUMBERS = ("310 ", "270 ")


def copy_file(source_path: Path, target_path: Path) -> None:
    mapping = mmap.mmap(os.open(source_path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    # The kernel needs these pages for the first request.
    mapping.read(MIB)
    mapping.madvise(mmap.MADV_RANDOM)
    os.write(os.open(target_path, os.O_WRONLY), mapping)


def is_copying(pid: int) -> bool:
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if Path(f"/proc/{thread_id}/syscall").read_text().startswith(PROCESS_VM_READV_NUMBERS):
                return True
    return False


def check_exit(pool: LocalPool, signal_number: signal.Signals) -> bool:
    """Return whether the mount exits after `signal_number`."""
    with mount_container(pool, signal_number.name, "--timeout", "300") as mount:
        abort_files = open_abort_files(mount.process.pid)
        try:
            if not IS_CONTROL:
                PROCESSES.Process(target=copy_file, args=(mount / "source", mount / "target")).start()
                has_started = wait_until(lambda: is_copying(mount.process.pid), timeout_seconds=60)
                assert_true(has_started, "unexpected absence of a thread in process_vm_readv")
            with pause_servers(pool):
                time.sleep(0.5)
                mount.process.send_signal(signal_number)
                return wait_until(lambda: mount.process.poll() is not None, timeout_seconds=40)
        finally:
            for descriptor in abort_files if mount.process.poll() is None else []:
                os.write(descriptor, b"1")


def check_behaviour(pool: LocalPool) -> str:
    # A shell's background job inherits SIG_IGN.
    signal.signal(signal.SIGQUIT, signal.SIG_DFL)
    with mount_container(pool, "observer") as mount:
        for name in ("source", "target"):
            (mount / name).touch()
        os.truncate(mount / "source", SOURCE_BYTES)
        names = [number.name for number in SIGNALS if not check_exit(pool, number)]
        assert_true(not names, f"the mount's process still existed 40 s after {names}")
        size = (mount / "target").stat().st_size
        assert_true(size in (0, SOURCE_BYTES), f"the interrupted write has stored size={size} of {SOURCE_BYTES} bytes")
    return f"the mount exited after each signal, and the target has size={size}"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour)
