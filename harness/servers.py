"""Servers that are children of this process, so that each starts and stops without a wait for the pool."""

import contextlib
import json
import os
import signal
import subprocess
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Self

from harness.assertions import assert_true, wait_until
from harness.pool import LocalPool, PoolDirectory
from harness.processes import Process, Result, signal_processes

FIRST_SERVER_GROUP_ID = 5000


class ServerProcesses(PoolDirectory):
    """Runs the servers of `pool`. `binary` may be that of an earlier release."""

    environment: Mapping[str, str] | None = None
    # If set, server I has the group id FIRST_SERVER_GROUP_ID + I, so that packet rules can select its connections.
    has_group_ids = False

    def __init__(self, pool: LocalPool, binary: str | Path | None = None) -> None:
        super().__init__(pool.directory, binary or pool.binary)
        self.pool, self.variables = pool, pool.variables
        self.processes: dict[int, Process] = {}

    def adopt_cluster(self) -> Self:
        """Stop the servers of `cluster start`, and start them as children."""
        self.run_command("cluster", "stop", "--dir", self.directory)
        self.start_servers(range(self.pool.server_count))
        self.run_command("wait", "--all-up", "--timeout", 90)
        return self

    def run_command(self, *arguments: object, check: bool = True, **options: Any) -> Result:
        if self.binary == self.pool.binary:
            self.upgrade_pool_file()
        return super().run_command(*arguments, check=check, **options)

    def upgrade_pool_file(self) -> None:
        """Register a pool file without `public_key`. This waits only for the key, because the pool may not serve."""
        path, key_path = self.pool_path, self.directory / "server-key.toml"
        if path.exists() and "public_key" not in path.read_text():
            subprocess.Popen([self.pool.binary, "credential", "register", path, "--pool", key_path])
            assert_true(wait_until(lambda: "public_key" in path.read_text(), 30), f"{path} has no `public_key`")

    def get_status(self) -> Any:
        """Return None if the pool does not answer."""
        return json.loads(self.run_command("status", "--json", check=False).stdout or "null")

    def build_command(self, index: int, binary: str | Path) -> list[str | Path]:
        return [binary, "server", "--config", self.get_configuration_path(index)]

    def start_servers(self, indexes: Iterable[int], binary: str | None = None, arguments: Sequence[str] = ()) -> None:
        for index in indexes:
            with self.get_log_path(index).open("a") as log_file:
                self.processes[index] = subprocess.Popen(
                    [*self.build_command(index, binary or self.binary), *arguments],
                    stdout=log_file,
                    stderr=log_file,
                    env=self.environment,
                    group=FIRST_SERVER_GROUP_ID + index if self.has_group_ids else None,
                )

    def stop_servers(self, indexes: Iterable[int] | None = None, signal_number: int = signal.SIGTERM) -> dict[int, int]:
        """Stop the servers, by default all, and return the exit status of each that had been started."""
        indexes = list(self.processes if indexes is None else indexes)
        processes = {index: self.processes.pop(index) for index in indexes if index in self.processes}
        signal_processes(processes.values(), signal_number)
        return {index: process.wait() for index, process in processes.items()}

    @contextlib.contextmanager
    def pause_servers(self, indexes: Iterable[int]) -> Iterator[None]:
        """Enter the block once the servers have stopped, and resume them after it."""
        processes = [self.processes[index] for index in indexes]
        signal_processes(processes, signal.SIGSTOP)
        for process in processes:
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        yield
        signal_processes(processes, signal.SIGCONT)

    def list_exited_servers(self) -> list[int]:
        return [index for index, process in self.processes.items() if process.poll() is not None]


class NetworkServers(ServerProcesses):
    """Servers that packet rules can select. This needs root."""

    has_group_ids = True


def start_server(pool: LocalPool, index: int) -> Process:
    """Start one server of a local cluster without waiting for the pool. `cluster stop` stops it."""
    with pool.get_log_path(index).open("a") as log_file:
        process = pool.spawn_server(f"server-{index}/server.toml", stdout=subprocess.DEVNULL, stderr=log_file)
    (pool.get_server_directory(index) / "pid").write_text(f"{process.pid}\n")
    return process
