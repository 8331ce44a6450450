"""Mounts of containers. They need /dev/fuse, and root or fusermount3. Two mounts of one container act as two hosts."""

import contextlib
import os
import subprocess
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from harness.assertions import assert_true, wait_until
from harness.processes import Process, run_process


@dataclass(eq=False)
class Mount:
    path: Path
    process: Process

    def __truediv__(self, name: str) -> Path:
        return self.path / name

    def terminate_process(self) -> None:
        self.process.terminate()
        self.process.wait()

    def kill_and_detach(self) -> None:
        self.process.kill()
        self.process.wait()
        run_process("fusermount3", "-u", "-z", self.path)

    def terminate_and_detach(self) -> None:
        """Kill the process if it does not end within 10 s."""
        self.process.terminate()
        try:
            self.process.wait(10)
        except subprocess.TimeoutExpired:
            self.process.kill()
        run_process("fusermount3", "-u", "-z", self.path)


@contextlib.contextmanager
def start_mount(
    container_name: str, directory: str | Path, *arguments: str, stop_mount: Callable[[Mount], None]
) -> Iterator[Mount]:
    """Mount a container of the default pool on the new `directory`, and call `stop_mount` after the block."""
    path = Path(directory).absolute()
    path.mkdir()
    # The runner sets this for the cases of write_back.tsv.
    if os.environ.get("CASE_WRITE_BACK") == "1" and "--snapshot" not in arguments:
        arguments = (*arguments, "--write-back")
    mount = Mount(path, subprocess.Popen(["epochstore", "mount", container_name, path, *arguments]))
    try:
        assert_true(wait_until(path.is_mount, 30), f"unexpected failure to mount {directory} within timeout=30 s")
        yield mount
    finally:
        stop_mount(mount)
