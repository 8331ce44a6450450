"""A local pool with the measurements that several benchmarks share."""

from __future__ import annotations

import contextlib
import itertools
import json
import tempfile
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from bench.results import print_record
from harness.pool import LocalPool, Record
from harness.processes import run_command

TRACE_HEADER = "phase,rank,op,array,offset,length,snapshot\n"
WAIT_TIMEOUT_SECONDS = 900


class MeasuredPool(LocalPool):
    def time_start(self, *arguments: object) -> float:
        """Start the servers that are not running. Return the seconds until the pool serves."""
        start_time = time.monotonic()
        self.start_servers(*arguments)
        return time.monotonic() - start_time

    def read_resident_bytes(self, index: int) -> int:
        """Return a server's anonymous resident memory, which excludes the binary that all servers share."""
        lines = self.read_process_file(index, "status").decode().splitlines()
        return sum(int(line.split()[1]) << 10 for line in lines if line.startswith("RssAnon:"))

    def sum_resident_bytes(self) -> int:
        return sum(map(self.read_resident_bytes, range(self.server_count)))

    def sum_file_bytes(self) -> int:
        return int(run_command("du", "-s", "--block-size=1", self.directory).split()[0])

    def wait_until_settled(self) -> float:
        """Return the seconds that `epochstore wait` took."""
        start_time = time.monotonic()
        self.run_command("wait", "--timeout", WAIT_TIMEOUT_SECONDS)
        return time.monotonic() - start_time

    def replay_rows(self, rows: Iterable[str], *arguments: str | int) -> list[Record]:
        """Replay CSV lines and return the phases. A failed operation or a wrong byte raises HarnessError."""
        with tempfile.NamedTemporaryFile("w", suffix=".csv", dir=self.directory.parent) as trace:
            trace.writelines(itertools.chain([TRACE_HEADER], rows))
            trace.flush()
            output = self.run_command("bench", "replay", trace.name, "--json", *arguments).stdout
        phases: list[Record] = json.loads(output)["phases"]
        return phases

    def print_usage(self, label: str, **fields: float | str) -> Record:
        """Print the pool's index size, space and memory, and return its status."""
        status: Record = self.get_status()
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


def start_measured_pool(
    binary: Path, directory: Path, server_count: int, *arguments: object
) -> contextlib.AbstractContextManager[MeasuredPool]:
    return MeasuredPool(directory / "pool", server_count, binary).run_cluster(*arguments)
