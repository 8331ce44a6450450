"""The settings that the clients and the checks share."""

from __future__ import annotations

import os
import random
import time
from dataclasses import dataclass, field
from pathlib import Path

import epochstore
from audit.history import CallLog

HISTORY_WINDOW_SECONDS = 2.0
"""Short, so that aggregation runs throughout."""
JOB_TIMEOUT_SECONDS = 30.0
"""The default timeout. A commit waits this long for a rank that has flushed inside a `with` block."""
CHUNK_BYTES = 16 << 20
KEEP_COUNT = 3
INITIAL_SNAPSHOT = "initial"
"""The empty run, whose retention setting is 1."""
GUEST_POOL_FILE_NAME = "guest.toml"
STOP_FILE_NAME = "stop"
COMPRESSIBLE_FILE_NAME = "compressible"
"""If the history's directory has this file, the values of checkpoints compress."""
SHARED_FILE_KINDS = tuple(f"{verb}_shared" for verb in ("create", "append", "truncate", "replace", "remove", "read"))


@dataclass
class Client:
    """What one client process needs."""

    directory: Path
    pool_path: Path
    container_prefix: str
    seed: int
    log: CallLog
    timeout: float | None = None
    parent_process_id: int = field(default_factory=os.getppid)

    def open_container(self, suffix: str) -> epochstore.Run:
        with self.log.record_call("connect"):
            pool = epochstore.connect(self.pool_path, timeout=self.timeout)
            return pool.container(f"{self.container_prefix}-{suffix}")

    def create_generator(self, thread_index: int = 0) -> random.Random:
        return random.Random(f"{self.seed}/{self.log.client}/{thread_index}")

    def is_running(self) -> bool:
        return os.getppid() == self.parent_process_id and not (self.directory / STOP_FILE_NAME).exists()

    def wait_while_running(self, seconds: float) -> bool:
        """Sleep for `seconds` or until the run stops, and return whether it is still running."""
        deadline = time.monotonic() + seconds
        while self.is_running() and (remaining_seconds := deadline - time.monotonic()) > 0:
            time.sleep(min(remaining_seconds, 0.1))
        return self.is_running()


def get_object_container(client_name: str) -> str:
    """Return the suffix of a client's container. Rollbacks have their own, because they would hide lost writes."""
    return "rollback" if "rollback" in client_name else "objects"


def draw_tag(generator: random.Random) -> int:
    return generator.randrange(1, 2**64)
