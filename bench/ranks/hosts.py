"""The barrier of the hosts of a rank benchmark. It carries measurements and the exported handle, over TCP."""

from __future__ import annotations

import json
import socket
import time
from dataclasses import asdict, dataclass, field, replace

from harness.pool import Record

CONNECT_RETRY_SECONDS = 0.2
# A host whose ranks time out must still reach the barrier.
BARRIER_MARGIN_SECONDS = 30


class PhaseError(RuntimeError):
    """A phase failed on some host. Every host raises this at the same barrier, so later barriers still work."""


@dataclass
class Report:
    """One host's contribution to a barrier, or the reduction of all."""

    sums: dict[str, float] = field(default_factory=dict)
    maxima: dict[str, float] = field(default_factory=dict)
    # The checkpoint handle in hexadecimal. A reduction keeps that of host 0, which has rank 0.
    handle: str = ""
    errors: list[str] = field(default_factory=list)
    # These reach only host 0.
    records: list[Record] = field(default_factory=list)

    def merge_report(self, other: Report) -> None:
        self.sums |= {name: self.sums.get(name, 0) + value for name, value in other.sums.items()}
        self.maxima |= {name: max(self.maxima.get(name, value), value) for name, value in other.maxima.items()}
        self.errors += other.errors
        self.records += other.records


def connect_with_retries(address: tuple[str, int], timeout_seconds: float) -> socket.socket:
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return socket.create_connection(address, timeout_seconds)
        except OSError as error:
            if time.monotonic() > deadline:
                raise RuntimeError(f"no coordinator at {address} within {timeout_seconds} s: {error}") from error
            time.sleep(CONNECT_RETRY_SECONDS)


class HostGroup:
    """Host 0 listens on `coordinator`, and each other host keeps one connection to it."""

    def __init__(self, index: int = 0, count: int = 1, coordinator: str = "", timeout_seconds: float = 0) -> None:
        self.index = index
        connections = []
        if count > 1:
            host, _, port = coordinator.rpartition(":")
            if index == 0:
                with socket.create_server((host, int(port)), backlog=count) as listener:
                    listener.settimeout(timeout_seconds)
                    connections = [listener.accept()[0] for _ in range(count - 1)]
            else:
                connections = [connect_with_retries((host, int(port)), timeout_seconds)]
        for connection in connections:
            connection.settimeout(timeout_seconds + BARRIER_MARGIN_SECONDS)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.peers = [(connection, connection.makefile()) for connection in connections]

    def send_report(self, report: Report) -> None:
        line = json.dumps(asdict(report)).encode() + b"\n"
        for connection, _ in self.peers:
            connection.sendall(line)

    def receive_reports(self) -> list[Report]:
        reports = []
        for connection, stream in self.peers:
            if not (line := stream.readline()):
                raise RuntimeError(f"the host at {connection.getpeername()[0]} has ended; its stderr has the cause")
            reports.append(Report(**json.loads(line)))
        return reports

    def reduce_reports(self, report: Report) -> Report:
        """Wait until every host has called this, and return the same reduction on each."""
        if self.index != 0:
            self.send_report(report)
            return self.receive_reports()[0]
        for other in self.receive_reports():
            report.merge_report(other)
        self.send_report(replace(report, records=[]))
        return report

    def wait_for_hosts(self) -> None:
        self.reduce_reports(Report())
