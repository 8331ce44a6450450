"""Starts, pauses and kills client processes. Run as a module, it is one such process."""

from __future__ import annotations

import contextlib
import itertools
import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import epochstore
from audit.checkpoint_client import run_jobs
from audit.file_client import read_all_files, run_file_client
from audit.history import CallLog
from audit.object_client import read_all_objects, read_hot_windows, run_bulk_client, run_object_client
from audit.operator_client import run_checkpoint_operator, run_guest, run_object_operator
from audit.reader_client import read_all_checkpoints, run_analyst
from audit.shared_file_client import read_all_shared_files, run_shared_file_client
from audit.workload import GUEST_POOL_FILE_NAME, JOB_TIMEOUT_SECONDS, Client

_ROLES = {
    "objects": run_object_client,
    "rollback_objects": run_object_client,
    "rollback_operator": run_object_operator,
    "bulk": run_bulk_client,
    "files": run_file_client,
    "shared_files": run_shared_file_client,
    "job": run_jobs,
    "operator": run_checkpoint_operator,
    "guest": run_guest,
    "analyst": run_analyst,
    "probe": read_hot_windows,
    "final_objects": read_all_objects,
    "final_rollback_objects": read_all_objects,
    "final_files": read_all_files,
    "final_shared_files": read_all_shared_files,
    "final_checkpoints": read_all_checkpoints,
}
# A probe runs during an outage, which would otherwise have to outlast the default timeout.
_PROBE_TIMEOUT_SECONDS = 3.0
_EXIT_TIMEOUT_SECONDS = 180.0


class ClientProcesses:
    """The running clients by name, which is `ROLE-INDEX`. Each has a process group, which includes its ranks."""

    def __init__(self, log: CallLog, directory: Path, pool_path: Path, container_prefix: str, seed: int) -> None:
        self._log = log
        self._arguments = [str(directory.resolve()), str(pool_path.resolve()), container_prefix, str(seed)]
        self._indexes = itertools.count()
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_client(self, role: str) -> str:
        name = f"{role}-{next(self._indexes)}"
        command = [sys.executable, "-m", "audit.clients", name, *self._arguments]
        self._processes[name] = subprocess.Popen(command, cwd=Path(__file__).parents[1], process_group=0)
        return name

    def list_running(self, role: str = "") -> list[str]:
        for name in [name for name, process in self._processes.items() if process.poll() is not None]:
            self.wait_for_exit(name)
        return [name for name in self._processes if name.startswith(role)]

    def wait_for_exit(self, name: str) -> None:
        with self._log.record_call("client_exit", client=name) as result:
            result["status"] = self._processes[name].wait(_EXIT_TIMEOUT_SECONDS)
        del self._processes[name]

    def kill_client(self, name: str) -> None:
        with self._log.record_call("kill_client", client=name):
            self._send_signal(name, signal.SIGKILL)
            self._processes.pop(name).wait()

    @contextlib.contextmanager
    def pause_client(self, name: str) -> Iterator[None]:
        with self._log.record_call("pause_client", client=name):
            self._send_signal(name, signal.SIGSTOP)
            yield
        self._send_signal(name, signal.SIGCONT)

    def close(self) -> None:
        for name in list(self._processes):
            self._send_signal(name, signal.SIGKILL)
            self._processes.pop(name).wait()

    def _send_signal(self, name: str, signal_number: signal.Signals) -> None:
        # A process that has not been awaited keeps its id.
        if name in self._processes:
            os.killpg(self._processes[name].pid, signal_number)


def run_client(name: str, directory: str, pool_path: str, container_prefix: str, seed: str) -> None:
    role = name.partition("-")[0]
    timeout = {"probe": _PROBE_TIMEOUT_SECONDS, "job": JOB_TIMEOUT_SECONDS}.get(role)
    log = CallLog(Path(directory), name)
    own_pool_path = Path(directory, GUEST_POOL_FILE_NAME) if role == "guest" else Path(pool_path)
    # The log has the error, and the checks decide whether it is allowed.
    with contextlib.suppress(epochstore.Error):
        _ROLES[role](Client(Path(directory), own_pool_path, container_prefix, int(seed), log, timeout))


if __name__ == "__main__":
    run_client(*sys.argv[1:])
