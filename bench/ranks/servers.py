"""The servers of a rank benchmark: their counters, their restart, and the fault during a checkpoint."""

from __future__ import annotations

import argparse
import contextlib
import http.client
import itertools
import json
import os
import random
import signal
import statistics
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.ranks.host_counters import call_periodically
from bench.ranks.hosts import HostGroup, PhaseError, Report
from bench.ranks.timeline import SAMPLE_SECONDS, Recorder, summarize_traces
from bench.ranks.unequal_racks import UnequalRacks
from bench.results import CODING_OVERHEAD
from harness.loopback_links import BASE_PORT, LoopbackLinks
from harness.packet_filters import list_loss_matches, replace_table
from harness.pool import LocalPool, Record
from harness.processes import read_cpu_seconds, run_command

SCRAPE_TIMEOUT_SECONDS = 5
SCRAPE_THREAD_COUNT = 32
MAP_POLL_SECONDS = 0.5
MAP_METRICS = ("map_version", "servers_down", "servers_slow")
FAULT_POLL_SECONDS = 0.01
LINK_FAULTS = ["slow", "lossy", "silent"]
SLOW_RATE_DIVISOR = 4
LOSS_PERCENT = 15

# The value of each counter, by its name and then by server id or process id.
Counters = dict[str, dict[int, float]]


def scrape_metrics(server: Record, timeout_seconds: float) -> dict[str, float]:
    """Return the metrics of an entry of `status --servers` without their prefix, or none if it is unreachable."""
    host = server["address"].rpartition(":")[0]
    metrics_host, _, port = (server.get("metrics_address") or "").rpartition(":")
    if not port or (metrics_host.startswith("127.") and metrics_host != host):
        return {}
    try:
        with contextlib.closing(http.client.HTTPConnection(host, int(port), timeout_seconds)) as connection:
            connection.request("GET", "/metrics")
            lines = connection.getresponse().read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        return {}
    entries = (line.rpartition(" ") for line in lines if line.startswith("epochstore_"))
    return {name.removeprefix("epochstore_"): float(value) for name, _, value in entries}


def scrape_metric(server: Record, name: str) -> float | None:
    return scrape_metrics(server, SCRAPE_TIMEOUT_SECONDS).get(name)


def summarize_counters(before: Counters, after: Counters, direction: str, byte_count: float) -> dict[str, float]:
    """Compare the servers that have both samples. `direction` is "write" or "read"."""
    device_bytes, requests = (
        subtract_counters(before, after, name) for name in (f"device_{direction}_bytes", "requests")
    )
    figures = {"device_bytes_per_byte": sum(device_bytes) / byte_count}
    figures["new_map_count"] = sum(subtract_counters(before, after, "map_version"))
    if requests:
        figures["requests"] = sum(requests)
    for name, values, average in [
        ("busiest_requests_over_median", requests, statistics.median),
        ("busiest_bytes_over_median", device_bytes, statistics.median),
        ("busiest_bytes_over_mean", device_bytes, statistics.mean),
    ]:
        if values and average(values) > 0:
            figures[name] = max(values) / average(values)
    return figures


def subtract_counters(before: Counters, after: Counters, name: str) -> list[float]:
    return [value - before[name][key] for key, value in after[name].items() if key in before[name]]


class Servers:
    """A pool that this host started (`local_pool`), or an existing one. EPOCHSTORE_POOL names its pool file."""

    def __init__(
        self,
        options: argparse.Namespace,
        hosts: HostGroup,
        local_pool: LocalPool | None,
        links: LoopbackLinks | None = None,
        racks: UnequalRacks | None = None,
    ) -> None:
        self.options = options
        self.hosts = hosts
        self.local_pool = local_pool
        self.links = links
        self.racks = racks
        # Host 0's latest entries of `status --servers` for the servers that responded, and its latest pool map.
        self.responding_servers: list[Record] = []
        self.map_metrics: dict[str, float] = {}
        # The ranks are divided among these.
        self.rank_prefixes = [host.command_prefix for host in racks.client_hosts] if racks else [[]]
        self.victim_index = options.servers // 2
        self.stored_bytes_per_byte = CODING_OVERHEAD
        self.pid_paths: list[Path] = options.pid_files
        self.victim_pid_paths = self.pid_paths if hosts.index == options.hosts - 1 else []
        if racks:
            self.victim_pid_paths = self.pid_paths[-options.servers_per_rack :]
        if local_pool:
            self.pid_paths = [local_pool.get_server_directory(index) / "pid" for index in range(options.servers)]
            self.victim_pid_paths = [self.pid_paths[self.victim_index]]

    def get_status(self) -> Record:
        status: Record = json.loads(run_command(self.options.binary, "status", "--json", "--servers"))
        return status

    def list_responding_servers(self) -> list[Record]:
        return [server for server in self.get_status()["servers"] if server.get("storage")]

    def read_cpu_seconds(self) -> Counters:
        """Sample the running servers of this host."""
        seconds = {}
        for path in self.pid_paths:
            with contextlib.suppress(OSError):
                pid = int(path.read_text())
                seconds[pid] = read_cpu_seconds(pid)
        return {"cpu_seconds": seconds}

    def read_counters(self) -> Counters:
        """Sample every server of the pool, on host 0 alone."""
        if self.hosts.index == 0:
            status = self.get_status()
            self.responding_servers = [server for server in status["servers"] if server.get("storage")]
            values = [status["map_version"], len(status["down_servers"]), len(status.get("slow_servers", []))]
            self.map_metrics = dict(zip(MAP_METRICS, values, strict=True))
        servers = self.responding_servers
        with ThreadPoolExecutor(SCRAPE_THREAD_COUNT) as executor:
            counts = executor.map(lambda server: (server["id"], scrape_metric(server, "requests_total")), servers)
        requests = {server_id: count for server_id, count in counts if count is not None}
        return {"requests": requests, "map_version": {0: self.map_metrics.get("map_version", 0)}} | {
            name: {server["id"]: server["storage"][name] for server in servers}
            for name in ("device_write_bytes", "device_read_bytes")
        }

    @contextlib.contextmanager
    def record_timeline(self, direction: str, figures: Record) -> Iterator[Recorder]:
        """Add the timeline of the block's phases to host 0's `figures`, also if one fails. Needs `read_counters`."""
        recorder = Recorder(self.hosts.index, has_servers=bool(self.pid_paths))
        servers = itertools.cycle(random.sample(self.responding_servers, len(self.responding_servers)))

        def add_map_sample(metrics: dict[str, float]) -> None:
            if metrics.get("map_version", -1) >= self.map_metrics.get("map_version", 0):
                self.map_metrics = {name: int(metrics.get(name, 0)) for name in MAP_METRICS}
                recorder.map_samples.append(self.map_metrics | {"time": time.monotonic()})

        def poll_map() -> None:
            add_map_sample(scrape_metrics(next(servers, {"address": ""}), MAP_POLL_SECONDS))

        def gather_traces() -> None:
            if traces := self.hosts.reduce_reports(Report(records=[recorder.export_trace()])).records:
                figures["timeline"] = summarize_traces(traces, direction)
                # With racks this process samples the router, which has neither ranks nor servers.
                for phase in figures["timeline"].values() if self.racks else []:
                    phase.pop("client_hosts", None)

        add_map_sample(self.map_metrics)
        try:
            with call_periodically(recorder.add_sample, SAMPLE_SECONDS), call_periodically(poll_map, MAP_POLL_SECONDS):
                yield recorder
        except PhaseError:
            gather_traces()
            raise
        finally:
            figures["phase_seconds"] = {name: report.maxima["seconds"] for name, report in recorder.reports.items()}
        gather_traces()

    @contextlib.contextmanager
    def measure_usage(self, direction: str, byte_count: float, figures: Record) -> Iterator[None]:
        """Add the servers' work during the block to `figures`. All hosts enter the block together."""
        before = self.read_counters()
        self.hosts.wait_for_hosts()
        before |= self.read_cpu_seconds()
        with self.racks.run_schedule(direction, figures) if self.racks else contextlib.nullcontext():
            yield
        cpu_seconds = sum(subtract_counters(before, self.read_cpu_seconds(), "cpu_seconds"))
        figures |= self.hosts.reduce_reports(Report({"server_cpu_seconds": cpu_seconds} if self.pid_paths else {})).sums
        figures |= summarize_counters(before, self.read_counters(), direction, byte_count)
        if self.options.fields and direction == "write":
            reduced = self.hosts.reduce_reports(Report({"ratio": figures["device_bytes_per_byte"]}))
            self.stored_bytes_per_byte = reduced.sums["ratio"]

    def compare_with_limit(self, figures: Record, stored_bytes: float) -> Record:
        return self.racks.compare_with_limit(figures, stored_bytes) if self.racks else {}

    def inject_fault(self) -> None:
        """Apply --link-fault to the victim, or else send --kill-signal."""
        fault = self.options.link_fault
        if not (self.links and self.local_pool and fault):
            for path in self.victim_pid_paths:
                os.kill(int(path.read_text()), signal.Signals[self.options.kill_signal])
        elif fault == "slow":
            self.links.set_server_rate(self.victim_index, self.options.link_mbit / SLOW_RATE_DIVISOR)
        else:
            if fault == "silent":
                # The signal also silences the connections that the server has opened.
                self.local_pool.signal_server(self.victim_index, signal.SIGSTOP)
            matches = list_loss_matches(BASE_PORT + self.victim_index, LOSS_PERCENT if fault == "lossy" else 100)
            replace_table("faults", input=[f"{match} drop" for match in matches])

    @contextlib.contextmanager
    def inject_fault_at(self, fraction: float, byte_count: float, figures: Record) -> Iterator[None]:
        """Inject the fault once one server has written `fraction` of its share, or else at the end of the block."""
        is_finished, report = threading.Event(), Report()

        def wait_and_inject(server: Record, share_bytes: float) -> None:
            progress = 0.0
            # A server can exceed the mean share before the commit.
            while (progress < fraction or fraction == 1) and not is_finished.wait(FAULT_POLL_SECONDS):
                if (written_bytes := scrape_metric(server, "device_written_bytes_total")) is None:
                    raise RuntimeError(f"timing the fault needs the metrics of the server at {server['address']}")
                progress = (written_bytes - server["storage"]["device_write_bytes"]) / share_bytes
            self.inject_fault()
            figure_name = "link_fault_at" if self.options.link_fault else "killed_at"
            report.maxima[figure_name] = 1.0 if is_finished.is_set() else progress

        with ThreadPoolExecutor(1) as executor:
            task = None
            if self.victim_pid_paths:
                servers = self.list_responding_servers()
                share_bytes = byte_count * self.stored_bytes_per_byte / len(servers)
                task = executor.submit(wait_and_inject, servers[len(servers) // 2], share_bytes)
            try:
                self.hosts.wait_for_hosts()
                yield
            finally:
                is_finished.set()
            if task:
                task.result()
        figures |= self.hosts.reduce_reports(report).maxima

    def restart_servers(self, down_count: int) -> None:
        """Restart the servers, so that no read is served from memory. `down_count` of a local pool stay down."""
        self.hosts.wait_for_hosts()
        # Limited links bound reads from memory too, and a restart would end their fault.
        if self.links and not down_count:
            return
        if self.local_pool:
            skipped = ",".join(str(self.victim_index + offset) for offset in range(down_count))
            self.local_pool.stop_servers()
            self.local_pool.start_servers(*(["--skip", skipped] if skipped else []))
        elif self.options.restart_command:
            subprocess.run(self.options.restart_command, shell=True, check=True, stdout=subprocess.DEVNULL)
        is_restarted = bool(self.local_pool or self.options.restart_command)
        restart_count = self.hosts.reduce_reports(Report({"count": is_restarted})).sums["count"]
        if restart_count and self.hosts.index == 0 and not down_count:
            run_command(self.options.binary, "wait", "--all-up", "--timeout", str(self.options.timeout))
