"""Samples the kernel's counters of this host: processor time, network, TCP and disks."""

from __future__ import annotations

import contextlib
import os
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# The columns of /proc/stat for each state. Interrupts, which carry packets, count as the kernel's time.
CPU_STATES = {"user": (0, 1), "kernel": (2, 5, 6), "stolen": (7,), "disk_wait": (4,), "idle": (3,)}
TCP_COUNTERS = {
    "received_packets": "InSegs",
    "sent_packets": "OutSegs",
    "retransmissions": "RetransSegs",
    "tcp_timeouts": "TCPTimeouts",
    "opened_connections": "ActiveOpens",
}
SECTOR_BYTES = 512
SAMPLER_NICENESS = -20

# Cumulative counters by name, and "time" in seconds.
Sample = dict[str, float]


def read_tcp_counters() -> Sample:
    counters: dict[str, str] = {}
    for name in ("snmp", "netstat"):
        lines = Path(f"/proc/thread-self/net/{name}").read_text().splitlines()
        for header, values in zip(lines[::2], lines[1::2], strict=True):
            if header.startswith("Tcp"):
                counters |= zip(header.split(), values.split(), strict=True)
    return {name: int(counters.get(kernel_name, 0)) for name, kernel_name in TCP_COUNTERS.items()}


def read_interface_counters() -> Sample:
    """The names are `received_bytes:INTERFACE` and `sent_bytes:INTERFACE`."""
    lines = Path("/proc/thread-self/net/dev").read_text().splitlines()[2:]
    rows = [row for line in lines if (row := line.replace(":", " ").split())[0] != "lo"]
    columns = {"received_bytes": 1, "sent_bytes": 9}
    return {f"{name}:{row[0]}": int(row[column]) for row in rows for name, column in columns.items()}


def read_disk_counters() -> Sample:
    """Partitions and virtual devices have no such directory, so no byte counts twice."""
    rows = [(path.parent / "stat").read_text().split() for path in Path("/sys/block").glob("*/device")]
    columns = {"disk_read_bytes": 2, "disk_written_bytes": 6}
    return {name: SECTOR_BYTES * sum(int(row[column]) for row in rows) for name, column in columns.items()}


def read_sample() -> Sample:
    ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    cpu_ticks = {state: sum(int(ticks[column]) for column in columns) for state, columns in CPU_STATES.items()}
    return (
        {"time": time.monotonic()} | cpu_ticks | read_tcp_counters() | read_interface_counters() | read_disk_counters()
    )


def subtract_first_sample(samples: list[Sample]) -> list[Sample]:
    """Keep only the interface that carried most bytes, because a tunnel's bytes also pass a second one."""
    first, *_, last = samples = sorted(samples, key=lambda sample: sample["time"])
    interface_bytes = {
        interface: sum(last.get(key, first[key]) - first[key] for key in (name, f"received_bytes:{interface}"))
        for name in first
        if (interface := name.partition("sent_bytes:")[2])
    }
    interface = max(interface_bytes, key=interface_bytes.__getitem__, default="")
    keys = {name: name for name in first if ":" not in name}
    keys |= {name: f"{name}:{interface}" for name in ("received_bytes", "sent_bytes")}
    return [{name: sample.get(key, 0) - first.get(key, 0) for name, key in keys.items()} for sample in samples]


@contextlib.contextmanager
def call_periodically(action: Callable[[], object], interval_seconds: float) -> Iterator[None]:
    """Repeat `action` during the block, in a thread that precedes the ranks if this process may raise its priority."""
    is_finished = threading.Event()

    def repeat_action() -> None:
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), SAMPLER_NICENESS)
        while not is_finished.wait(interval_seconds):
            action()

    with ThreadPoolExecutor(1) as executor:
        task = executor.submit(repeat_action)
        try:
            yield
        finally:
            is_finished.set()
        task.result()
