"""A pool's files and command line, and the servers that `epochstore cluster start` runs."""

import contextlib
import json
import math
import os
import shutil
import signal
import subprocess
import tomllib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, Self

from harness.assertions import assert_true, wait_until
from harness.processes import Process, Result, read_cpu_seconds, run_process

# One JSON object, such as the output of `status`.
Record = dict[str, Any]


class PoolDirectory:
    """The pool whose files are in `directory`, and the `binary` that administers it."""

    def __init__(self, directory: Path, binary: str | Path = "epochstore", pool_path: Path | None = None) -> None:
        self.directory, self.binary = directory, binary
        self.pool_path = pool_path or directory / "pool.toml"
        # These are added to the environment of each command.
        self.variables = {"EPOCHSTORE_POOL": str(self.pool_path)}

    def export_variables(self) -> None:
        """Make this the default pool of this process and its children. Commands then follow `os.environ`."""
        os.environ.update(self.variables)
        self.variables.clear()

    def run_command(self, *arguments: object, check: bool = True, **options: Any) -> Result:
        environment = (options.pop("env", None) or os.environ) | self.variables
        return run_process(self.binary, *arguments, check=check, env=environment, **options)

    def run_binary_command(self, *arguments: object) -> subprocess.CompletedProcess[bytes]:
        """Run a command whose output is not text. It may fail."""
        command = [self.binary, *map(str, arguments)]
        return subprocess.run(command, capture_output=True, env=os.environ | self.variables, check=False)

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json").stdout)

    def get_live_bytes(self, container_name: str) -> int:
        return sum(entry["live_bytes"] for entry in self.get_status()["containers"] if entry["name"] == container_name)

    def get_server_directory(self, index: int) -> Path:
        return self.directory / f"server-{index}"

    def get_configuration_path(self, index: int) -> Path:
        return self.get_server_directory(index) / "server.toml"

    def get_log_path(self, index: int) -> Path:
        return self.get_server_directory(index) / "log"

    def read_log(self, index: int) -> str:
        return self.get_log_path(index).read_text(errors="replace")

    def load_configuration(self, index: int) -> Record:
        return tomllib.loads(self.get_configuration_path(index).read_text())

    def write_configuration(self, index: int, **settings: object) -> None:
        lines = [f"{name} = {json.dumps(value, default=str)}\n" for name, value in settings.items()]
        self.get_configuration_path(index).parent.mkdir(exist_ok=True)
        self.get_configuration_path(index).write_text("".join(lines))

    def update_configuration(self, index: int, **settings: object) -> None:
        self.write_configuration(index, **self.load_configuration(index) | settings)

    def list_directories(self, index: int) -> list[Path]:
        """Return the data directories of one server."""
        parent_directory = self.get_configuration_path(index).parent
        return [parent_directory / path for path in self.load_configuration(index)["directories"]]

    def get_address(self, index: int) -> str:
        return str(self.load_configuration(index)["listen"])

    def get_port(self, index: int) -> int:
        return int(self.get_address(index).rpartition(":")[2])


class LocalPool(PoolDirectory):
    """The servers of `epochstore cluster start`, on loopback. A server's id is its index."""

    def __init__(self, directory: Path, server_count: int, binary: str | Path = "epochstore") -> None:
        super().__init__(directory, binary)
        self.server_count = server_count

    def create_cluster(self, *arguments: object, **options: Any) -> None:
        self.start_servers("--servers", self.server_count, *arguments, **options)

    def start_servers(self, *arguments: object, **options: Any) -> Result:
        """Start the servers that are not running, and wait until the pool serves."""
        return self.run_command("cluster", "start", "--dir", self.directory, *arguments, **options)

    def stop_servers(self) -> None:
        self.run_command("cluster", "stop", "--dir", self.directory)

    def spawn_server(self, configuration_name: str, environment: Any = None, **options: Any) -> Process:
        command: list[str | Path] = [self.binary, "server", "--config", self.directory / configuration_name]
        return subprocess.Popen(command, env=environment, **options)

    def list_data_directories(self) -> list[Path]:
        return [self.get_server_directory(index) / "data" for index in range(self.server_count)]

    def get_server_pid(self, index: int) -> int:
        return int((self.get_server_directory(index) / "pid").read_text().split()[0])

    def read_process_file(self, index: int, name: str) -> bytes:
        """Return /proc/PID/`name` of a server, or no bytes if that process does not exist."""
        try:
            return Path(f"/proc/{self.get_server_pid(index)}/{name}").read_bytes()
        except (OSError, IndexError):
            return b""

    def is_server_running(self, index: int) -> bool:
        return bool(self.read_process_file(index, "cmdline"))

    def select_running_servers(self, indexes: Iterable[int]) -> list[int]:
        """Omit the servers that have ended, also if another process has reused their pid."""
        return [it for it in indexes if bytes(self.get_server_directory(it)) in self.read_process_file(it, "cmdline")]

    def signal_server(self, index: int, signal_number: int) -> None:
        os.kill(self.get_server_pid(index), signal_number)

    def signal_servers(self, indexes: Iterable[int], signal_number: int) -> None:
        for index in indexes:
            self.signal_server(index, signal_number)

    def kill_server(self, index: int) -> None:
        self.signal_server(index, signal.SIGKILL)
        wait_until(lambda: not self.is_server_running(index), timeout_seconds=10)

    def kill_running_servers(self, indexes: Iterable[int]) -> None:
        indexes = self.select_running_servers(indexes)
        self.signal_servers(indexes, signal.SIGKILL)
        wait_until(lambda: not self.select_running_servers(indexes), math.inf, poll_seconds=0.01)

    @contextlib.contextmanager
    def run_cluster(self, *arguments: object) -> Iterator[Self]:
        """Create the cluster, and delete it after the block. After an error, its logs are kept."""
        assert_true(shutil.which(self.binary), f"binary={self.binary} is missing; `cargo build --release` builds it")
        assert_true(not self.directory.exists(), f"{self.directory} exists; expected an unused directory")
        self.directory.parent.mkdir(parents=True, exist_ok=True)
        try:
            self.create_cluster(*arguments)
            yield self
        finally:
            if self.directory.exists():
                self.stop_servers()
            for data_directory in self.directory.glob("server-*/data"):
                shutil.rmtree(data_directory)
        shutil.rmtree(self.directory)

    def read_cpu_seconds(self, index: int) -> float:
        return read_cpu_seconds(self.get_server_pid(index))
