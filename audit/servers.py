"""A local pool whose servers are children of this process, and the packet filters that partition or slow them."""

from __future__ import annotations

import contextlib
import ctypes
import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Iterable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

from audit.history import CallLog

_CLONE_NEWNET = 0x4000_0000
# All servers use one address, so packet filters tell their sockets apart by group id.
_FIRST_GROUP_ID = 60_000
_RECOVERY_TIMEOUT_SECONDS = 120
_CORRUPT_BYTES_PER_FILE = 20
_VOTER_COUNT = 5
_THROTTLED_PAUSE_SECONDS = 0.16
_THROTTLED_RUN_SECONDS = 0.04
_LOG_FILTER = "info,openraft=off,epochstore_group::context=debug"
_RARE_EVENT_PATTERN = re.compile(r'rare event name="([^"]+)"')

_PARTITION_RULES = {
    "isolate": ["meta skgid {groups}", "th sport {ports}", "th dport {ports}"],
    "mute": ["meta skgid {groups}", "th sport {ports}"],
    # Clients still reach both sides, so a deposed leader could serve them stale data.
    "split": ["meta skgid {groups} th dport {other_ports}", "meta skgid {other_groups} th dport {ports}"],
}
PARTITION_KINDS = tuple(_PARTITION_RULES)


def run_command(binary: Path, *arguments: object) -> str:
    """Run the command line, and return its output or raise its error message."""
    result = subprocess.run([binary, *map(str, arguments)], capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} ended with status {result.returncode}: {result.stderr}")
    return result.stdout


def get_status(binary: Path, pool_path: Path) -> Any:
    return json.loads(run_command(binary, "--pool", pool_path, "status", "--json"))


def wait_for_recovery(log: CallLog, binary: Path, pool_path: Path, *flags: str) -> None:
    with log.record_call("recover"):
        run_command(binary, "--pool", pool_path, "wait", "--timeout", _RECOVERY_TIMEOUT_SECONDS, *flags)


class LocalServers:
    """The servers of a new pool in `directory`.

    With `is_partitionable`, which needs root, this process first enters a new network namespace, so that its packet
    filters affect nothing else.
    """

    def __init__(
        self, log: CallLog, binary: Path, directory: Path, count: int, is_partitionable: bool, *cluster_flags: object
    ) -> None:
        self.count = count
        self.pool_path = directory / "pool.toml"
        self._log, self._binary, self._directory = log, binary, directory
        self._is_partitionable = is_partitionable
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        if is_partitionable:
            if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNET) != 0:
                raise OSError(ctypes.get_errno(), "partitions need the privilege to create a network namespace")
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        run_command(binary, "cluster", "start", "--dir", directory, "--servers", count, *cluster_flags)
        run_command(binary, "cluster", "stop", "--dir", directory)

    def start_servers(self, indexes: Iterable[int]) -> None:
        for index in indexes:
            self._get_path(index, "data").mkdir(exist_ok=True)
            with self._get_path(index, "log").open("ab") as output:
                self._processes[index] = subprocess.Popen(
                    [self._binary, "server", "--config", self._get_path(index, "server.toml")],
                    stdout=output,
                    stderr=output,
                    env={"EPOCHSTORE_LOG": _LOG_FILTER, **os.environ},
                    group=_FIRST_GROUP_ID + index if self._is_partitionable else None,
                )

    def kill_servers(self, indexes: Iterable[int]) -> None:
        processes = {index: self._processes.pop(index) for index in indexes}
        for process in processes.values():
            process.kill()
        for index, process in processes.items():
            if process.wait() != -signal.SIGKILL:
                self._log.record_event("server_exit", index=index, status=process.returncode)

    @contextlib.contextmanager
    def pause_servers(self, indexes: list[int]) -> Iterator[None]:
        for index in indexes:
            self._processes[index].send_signal(signal.SIGSTOP)
        for index in indexes:
            os.waitid(os.P_PID, self._processes[index].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        yield
        for index in indexes:
            self._processes[index].send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def throttle_server(self, index: int) -> Iterator[None]:
        """Pause the server five times per second, each time for less than the failure detector's timeout."""
        stop_event = threading.Event()

        def repeat_pauses() -> None:
            while not stop_event.wait(_THROTTLED_RUN_SECONDS):
                with self.pause_servers([index]):
                    time.sleep(_THROTTLED_PAUSE_SECONDS)

        thread = threading.Thread(target=repeat_pauses)
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()

    @contextlib.contextmanager
    def limit_links(self, mbit_rates: dict[int, int]) -> Iterator[None]:
        """Limit each direction of the connections that a server accepts. `mbit_rates` maps its index to Mbit/s."""
        assert self._is_partitionable, "rate limits belong in this process's own network namespace"
        commands = ["qdisc add dev lo root handle 1: htb"]
        for index, rate in mbit_rates.items():
            for direction, field in enumerate(("dport", "sport")):
                class_id, match = f"1:{2 * index + direction + 1:x}", f"ip {field} {self._get_port(index)} 0xffff"
                commands += [
                    f"class add dev lo parent 1: classid {class_id} htb rate {rate}mbit burst 256k quantum 65536",
                    f"qdisc add dev lo parent {class_id} bfifo limit 4m",
                    f"filter add dev lo parent 1: protocol ip prio 1 u32 match {match} flowid {class_id}",
                ]
        subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)
        yield
        subprocess.run(["tc", "qdisc", "delete", "dev", "lo", "root"], check=True)

    def lose_packets(self, index: int, percent: int) -> contextlib.AbstractContextManager[None]:
        condition = f"{self._get_port(index)} numgen random mod 100 <= {percent - 1}"
        return self._drop_packets([f"th {field} {condition}" for field in ("dport", "sport")])

    def partition_servers(self, kind: str, indexes: list[int]) -> contextlib.AbstractContextManager[None]:
        sets = {}
        for prefix, side in [("", indexes), ("other_", [index for index in range(self.count) if index not in indexes])]:
            sets[f"{prefix}groups"] = str({_FIRST_GROUP_ID + index for index in side})
            sets[f"{prefix}ports"] = str({self._get_port(index) for index in side})
        return self._drop_packets([rule.format(**sets) for rule in _PARTITION_RULES[kind]])

    @contextlib.contextmanager
    def _drop_packets(self, matches: list[str]) -> Iterator[None]:
        assert self._is_partitionable, "packet filters belong in this process's own network namespace"
        rules = "".join(f"{match} meta mark set 1;" for match in matches)
        # Packets are dropped on arrival, because a drop on output is reported to the sender.
        table = f"""table inet audit {{
            chain marking {{ type filter hook output priority 0; {rules} }}
            chain dropping {{ type filter hook input priority 0; meta mark 1 drop; }}
        }}\n"""
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        yield
        subprocess.run(["nft", "delete", "table", "inet", "audit"], check=True)

    def save_disk(self, index: int) -> None:
        with self.pause_servers([index]):
            shutil.copytree(self._get_path(index, "data"), self._get_path(index, "saved"))

    def restore_disk(self, index: int) -> None:
        self.erase_disk(index)
        self._get_path(index, "saved").rename(self._get_path(index, "data"))

    def erase_disk(self, index: int) -> None:
        shutil.rmtree(self._get_path(index, "data"))

    def corrupt_disk(self, index: int, generator: random.Random) -> None:
        for path in sorted(self._get_path(index, "data").glob("segment-*")):
            with path.open("r+b") as file:
                size = path.stat().st_size
                for offset in generator.sample(range(size), min(size, _CORRUPT_BYTES_PER_FILE)):
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)

    def run_pool_command(self, *arguments: object) -> None:
        run_command(self._binary, "--pool", self.pool_path, "pool", *arguments)

    def wait_for_recovery(self) -> None:
        """Wait for full redundancy, and for the return of all servers if all are running."""
        wait_for_recovery(self._log, self._binary, self.pool_path, *["--all-up"] * (len(self._processes) == self.count))

    def wait_for_down_count(self, expected_count: int) -> None:
        """Wait until that many servers are down, and for all voters if none is. Rebuild is not awaited."""
        deadline = time.monotonic() + _RECOVERY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            status = get_status(self._binary, self.pool_path)
            has_voters = expected_count > 0 or len(status["service_voters"]) == _VOTER_COUNT
            if status["servers_down"] == expected_count and has_voters:
                return
            time.sleep(0.1)
        raise TimeoutError(f"servers_down did not reach {expected_count} within {_RECOVERY_TIMEOUT_SECONDS} s")

    def wait_for_slow_state(self, index: int, timeout: float) -> None:
        """Wait until the pool marks the server slow, and log that. A lightly loaded pool may not within `timeout`."""
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            if index in get_status(self._binary, self.pool_path)["slow_servers"]:
                self._log.record_event("slow_state", index=index)
                return
            time.sleep(0.1)

    def find_service_leader(self) -> int:
        """Return the index of the pool service's leader. A local server's id is its index."""
        return int(get_status(self._binary, self.pool_path)["service_leader"])

    def get_address(self, index: int) -> str:
        return str(tomllib.loads(self._get_path(index, "server.toml").read_text())["listen"])

    def close(self) -> None:
        self.kill_servers(list(self._processes))
        event_counts: Counter[str] = Counter()
        for index in range(self.count):
            self._record_pressure(index)
            event_counts.update(_RARE_EVENT_PATTERN.findall(self._get_path(index, "log").read_text()))
        self._log.record_event("server_events", counts=event_counts)

    def _record_pressure(self, index: int) -> None:
        """Log the Unix times in which the server was short of space, which suspends the history window."""
        start_time = None
        for line in self._get_path(index, "log").read_text().splitlines():
            if "retention_pressure=" in line or " listening " in line:
                line_time = datetime.fromisoformat(line.split()[0]).timestamp()
                if start_time is not None:
                    self._log.record_event("pressure", period=[start_time, line_time])
                start_time = (
                    line_time if "retention_pressure=" in line and "retention_pressure=None" not in line else None
                )
        if start_time is not None:
            self._log.record_event("pressure", period=[start_time, time.time()])

    def _get_path(self, index: int, name: str) -> Path:
        return self._directory / f"server-{index}" / name

    def _get_port(self, index: int) -> int:
        return int(self.get_address(index).rpartition(":")[2])
