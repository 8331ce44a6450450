"""A local pool whose servers are children of this process, and whose events are logged in the history."""

from __future__ import annotations

import contextlib
import os
import re
import shutil
import signal
import time
from collections import Counter
from collections.abc import Iterable
from datetime import datetime

from audit.history import CallLog
from harness.data_directories import SAVED_DIRECTORY_NAME, erase_disk
from harness.loopback_links import limit_ports
from harness.namespaces import enter_network_namespace
from harness.pool import LocalPool, PoolDirectory
from harness.servers import ServerProcesses

_RECOVERY_TIMEOUT_SECONDS = 120
_VOTER_COUNT = 5
_LOG_FILTER = "info,openraft=off,epochstore_group::context=debug"
_RARE_EVENT_PATTERN = re.compile(r'rare event name="([^"]+)"')


def wait_for_recovery(log: CallLog, pool: PoolDirectory, *flags: str) -> None:
    with log.record_call("recover"):
        pool.run_command("wait", "--timeout", _RECOVERY_TIMEOUT_SECONDS, *flags)


class LocalServers(ServerProcesses):
    """The stopped servers of the new `pool`.

    With `is_partitionable`, which needs root, this process first enters a new network namespace, so that its packet
    filters affect nothing else.
    """

    def __init__(self, log: CallLog, pool: LocalPool, is_partitionable: bool, *cluster_flags: object) -> None:
        super().__init__(pool)
        self.count, self._log = pool.server_count, log
        self.environment = {"EPOCHSTORE_LOG": _LOG_FILTER, **os.environ}
        self.has_group_ids = is_partitionable
        if is_partitionable:
            enter_network_namespace()
        pool.create_cluster(*cluster_flags)
        pool.stop_servers()

    def kill_servers(self, indexes: Iterable[int]) -> None:
        for index, status in self.stop_servers(indexes, signal.SIGKILL).items():
            if status != -signal.SIGKILL:
                self._log.record_event("server_exit", index=index, status=status)

    def empty_disk(self, index: int) -> None:
        erase_disk(self, index)
        self.get_server_directory(index).joinpath("data").mkdir()

    def limit_links(self, mbit_rates: dict[int, int]) -> contextlib.AbstractContextManager[None]:
        """`mbit_rates` maps a server's index to Mbit/s."""
        return limit_ports({self.get_port(index): rate for index, rate in mbit_rates.items()})

    def save_disk(self, index: int) -> None:
        with self.pause_servers([index]):
            directory = self.get_server_directory(index)
            shutil.copytree(directory / "data", directory / SAVED_DIRECTORY_NAME)

    def run_pool_command(self, *arguments: object) -> None:
        self.pool.run_command("pool", *arguments)

    def wait_for_recovery(self) -> None:
        """Wait for full redundancy, and for the return of all servers if all are running."""
        wait_for_recovery(self._log, self.pool, *["--all-up"] * (len(self.processes) == self.count))

    def wait_for_down_count(self, expected_count: int) -> None:
        """Wait until that many servers are down, and for all voters if none is. Rebuild is not awaited."""
        deadline = time.monotonic() + _RECOVERY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            status = self.pool.get_status()
            has_voters = expected_count > 0 or len(status["service_voters"]) == _VOTER_COUNT
            if status["servers_down"] == expected_count and has_voters:
                return
            time.sleep(0.1)
        raise TimeoutError(f"servers_down did not reach {expected_count} within {_RECOVERY_TIMEOUT_SECONDS} s")

    def wait_for_slow_state(self, index: int, timeout: float) -> None:
        """Wait until the pool marks the server slow, and log that. A lightly loaded pool may not within `timeout`."""
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            if index in self.pool.get_status()["slow_servers"]:
                self._log.record_event("slow_state", index=index)
                return
            time.sleep(0.1)

    def find_service_leader(self) -> int:
        """Return the index of the pool service's leader. A local server's id is its index."""
        return int(self.pool.get_status()["service_leader"])

    def select_failing_servers(self, indexes: list[int], count: int) -> list[int]:
        """Return the first `count` of `indexes`, but at most two voters, which is what the pool service tolerates."""
        voters = self.pool.get_status()["service_voters"] if count > _VOTER_COUNT // 2 else []
        spared_voters = [index for index in indexes if index in voters][_VOTER_COUNT // 2 :]
        return [index for index in indexes if index not in spared_voters][:count]

    def close(self) -> None:
        self.kill_servers(list(self.processes))
        event_counts: Counter[str] = Counter()
        for index in range(self.count):
            self._record_pressure(index)
            event_counts.update(_RARE_EVENT_PATTERN.findall(self.read_log(index)))
        self._log.record_event("server_events", counts=event_counts)

    def _record_pressure(self, index: int) -> None:
        """Log the Unix times in which the server was short of space, which suspends the history window."""
        start_time = None
        for line in self.read_log(index).splitlines():
            if "retention_pressure=" in line or " listening " in line:
                line_time = datetime.fromisoformat(line.split()[0]).timestamp()
                if start_time is not None:
                    self._log.record_event("pressure", period=[start_time, line_time])
                start_time = (
                    line_time if "retention_pressure=" in line and "retention_pressure=None" not in line else None
                )
        if start_time is not None:
            self._log.record_event("pressure", period=[start_time, time.time()])
