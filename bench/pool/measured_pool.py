"""A local pool for the long-running scenarios, and the measurements that they share."""

from __future__ import annotations

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

from suite_systems import run_command

MEBIBYTE = 1 << 20
TRACE_HEADER = "phase,rank,op,array,offset,length,snapshot\n"
WAIT_TIMEOUT_SECONDS = 900

# One JSON object of `status`, of `bench replay`, or of a scenario's results.
Record = dict[str, Any]


def print_record(label: str, **fields: float | str | bool | list[str]) -> None:
    """Print one result line, with the load average that its times must be read against."""
    rounded = {name: round(value, 3) if isinstance(value, float) else value for name, value in fields.items()}
    print(json.dumps({"result": label, **rounded, "load_average": round(os.getloadavg()[0])}), flush=True)


class LocalPool:
    """The servers of `epochstore cluster start` in `directory`."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory / "pool"
        self.trace_path = directory / "trace.csv"
        self.environment = {"EPOCHSTORE_POOL": str(self.directory / "pool.toml")}

    def run_command(self, *arguments: str | int | float | Path) -> str:
        return run_command([self.binary, *map(str, arguments)], self.environment)

    def try_command(self, *arguments: str | int | Path) -> subprocess.CompletedProcess[bytes]:
        """Run a command that may fail, or whose output is binary."""
        command = [str(self.binary), *map(str, arguments)]
        return subprocess.run(command, capture_output=True, env=os.environ | self.environment, check=False)

    def start_servers(self, *arguments: str | int) -> float:
        """Start the servers that are not running. Return the seconds until the pool serves."""
        start_time = time.monotonic()
        self.run_command("cluster", "start", "--dir", self.directory, *arguments)
        return time.monotonic() - start_time

    def stop_servers(self) -> None:
        self.run_command("cluster", "stop", "--dir", self.directory)

    def list_server_indexes(self) -> range:
        return range(len(list(self.directory.glob("server-*/server.toml"))))

    def get_server_directory(self, index: int) -> Path:
        return self.directory / f"server-{index}"

    def read_process_file(self, index: int, name: str) -> str:
        """Return /proc/PID/NAME of a server, or an empty string if it is not running."""
        try:
            process = Path("/proc") / (self.get_server_directory(index) / "pid").read_text().strip()
            is_server = str(self.get_server_directory(index)) in (process / "cmdline").read_text()
            return (process / name).read_text() if is_server else ""
        except (FileNotFoundError, ProcessLookupError):
            return ""

    def signal_servers(self, indexes: Sequence[int], signal_number: signal.Signals) -> None:
        for index in indexes:
            if stat := self.read_process_file(index, "stat"):
                os.kill(int(stat.split()[0]), signal_number)

    def kill_servers(self, indexes: Sequence[int]) -> None:
        self.signal_servers(indexes, signal.SIGKILL)
        while any(self.read_process_file(index, "stat") for index in indexes):
            time.sleep(0.01)

    def read_resident_bytes(self, index: int) -> int:
        """Return a server's anonymous resident memory, which excludes the binary that all servers share."""
        lines = self.read_process_file(index, "status").splitlines()
        return sum(int(line.split()[1]) << 10 for line in lines if line.startswith("RssAnon:"))

    def read_cpu_seconds(self, index: int) -> float:
        user_ticks, system_ticks = self.read_process_file(index, "stat").rpartition(")")[2].split()[11:13]
        return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")

    def sum_resident_bytes(self) -> int:
        return sum(map(self.read_resident_bytes, self.list_server_indexes()))

    def sum_file_bytes(self) -> int:
        return int(run_command(["du", "-s", "--block-size=1", self.directory]).split()[0])

    def get_status(self) -> Record:
        status: Record = json.loads(self.run_command("status", "--json"))
        return status

    def wait_until_settled(self) -> float:
        """Return the seconds that `epochstore wait` took."""
        start_time = time.monotonic()
        self.run_command("wait", "--timeout", WAIT_TIMEOUT_SECONDS)
        return time.monotonic() - start_time

    def replay_rows(self, rows: Iterable[str], *arguments: str | int) -> list[Record]:
        """Replay CSV lines and return the phases. A failed operation or a wrong byte raises RuntimeError."""
        with self.trace_path.open("w") as trace:
            trace.write(TRACE_HEADER)
            trace.writelines(rows)
        phases: list[Record] = json.loads(self.run_command("bench", "replay", self.trace_path, "--json", *arguments))[
            "phases"
        ]
        return phases

    def print_usage(self, label: str, **fields: float | str) -> Record:
        """Print the pool's index size, space and memory, and return its status."""
        status = self.get_status()
        counts = {name: status[name] for name in ("servers_up", "index_entry_count", "stripe_count")}
        sizes = {f"{name}_mib": status[f"{name}_bytes"] >> 20 for name in ("live", "stored", "used", "rewritten")}
        print_record(label, **fields, **counts, **sizes, resident_mib=self.sum_resident_bytes() >> 20)
        return status

    @contextlib.contextmanager
    def sample_usage(self, interval_seconds: float) -> Iterator[None]:
        """Print the usage periodically while the block runs."""
        is_finished, start_time = threading.Event(), time.monotonic()

        def print_samples() -> None:
            while not is_finished.wait(interval_seconds):
                self.print_usage("sample", seconds=round(time.monotonic() - start_time))

        thread = threading.Thread(target=print_samples)
        thread.start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()


@contextlib.contextmanager
def start_pool(binary: Path, directory: Path, *arguments: str | int) -> Iterator[LocalPool]:
    """Start a new pool. Its data is deleted afterwards; after a failure the servers' logs are kept."""
    pool = LocalPool(binary, directory)
    if pool.directory.exists():
        raise FileExistsError(f"{pool.directory} exists; expected an unused --directory")
    directory.mkdir(parents=True, exist_ok=True)
    try:
        pool.start_servers(*arguments)
        yield pool
    finally:
        pool.stop_servers()
        pool.trace_path.unlink(missing_ok=True)
        for data_directory in pool.directory.glob("server-*/data"):
            shutil.rmtree(data_directory)
    shutil.rmtree(pool.directory)
