"""Where the time of a checkpoint or restart goes: each host records a trace, and host 0 summarizes all of them.

A host measures times from its own return from the preceding barrier, so the hosts' clocks need not agree.
"""

from __future__ import annotations

import bisect
import socket
import statistics
from collections.abc import Sequence
from dataclasses import dataclass

from bench.ranks.host_counters import CPU_STATES, Sample, read_sample, subtract_first_sample
from bench.ranks.hosts import Report
from bench.ranks.job import Job
from harness.pool import Record

SAMPLE_SECONDS = 0.25
# A phase gets the hosts' usage if it lasts this long, or is the longest.
DETAILED_PHASE_SECONDS = 1
# A server host has finished once it has moved this share of its bytes of the phase.
FINISHED_BYTE_SHARE = 0.95
LISTED_HOST_COUNT = 3
PERCENTILES = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1}


class Recorder:
    """Records one host's trace of one checkpoint or restart."""

    def __init__(self, host_index: int, has_servers: bool) -> None:
        self.identity = {"index": host_index, "name": socket.gethostname(), "has_servers": has_servers}
        self.samples = [read_sample()]
        self.phases: dict[str, Record] = {}
        self.reports: dict[str, Report] = {}
        # The newest pool maps that host 0 has seen, with "time", "map_version", "servers_down" and "servers_slow".
        self.map_samples: list[Sample] = []

    def add_sample(self) -> Sample:
        self.samples.append(sample := read_sample())
        return sample

    def run_phase(self, job: Job, name: str, step: int) -> None:
        """A phase that fails is recorded too, with the ranks of the hosts that finished it."""
        start_time, origin_time = self.add_sample()["time"], self.samples[0]["time"]
        try:
            self.reports[name] = job.run_phase(name, step)
        finally:
            self.phases[name] = {
                "start_time": start_time - origin_time,
                "end_time": self.add_sample()["time"] - origin_time,
                "rank_seconds": [round(end_time - start_time, 3) for end_time in job.rank_end_times],
            }

    def export_trace(self) -> Record:
        map_samples = [sample | {"time": sample["time"] - self.samples[0]["time"]} for sample in self.map_samples]
        samples = subtract_first_sample([*self.samples, read_sample()])
        return self.identity | {"samples": samples, "map_samples": map_samples, "phases": self.phases}


@dataclass
class HostPhase:
    """One host's part of one phase. Arguments in seconds count from the phase's start."""

    trace: Record
    start_time: float
    end_time: float
    rank_seconds: list[float]

    def interpolate_counter(self, name: str, time: float) -> float:
        samples: list[Sample] = self.trace["samples"]
        index = min(max(1, bisect.bisect(samples, time, key=lambda sample: sample["time"])), len(samples) - 1)
        before, after = samples[index - 1], samples[index]
        return before[name] + (after[name] - before[name]) * (time - before["time"]) / (after["time"] - before["time"])

    def measure_increase(self, name: str, seconds: float = float("inf")) -> float:
        end_time = min(self.end_time, self.start_time + seconds)
        return self.interpolate_counter(name, end_time) - self.interpolate_counter(name, self.start_time)

    def measure_cpu_shares(self, seconds: float) -> dict[str, float]:
        ticks = {state: self.measure_increase(state, seconds) for state in CPU_STATES}
        return {state: count / (sum(ticks.values()) or 1) for state, count in ticks.items()}


def get_percentiles(values: Sequence[float]) -> dict[str, float]:
    values = sorted(values)
    return {name: values[min(len(values) - 1, int(share * len(values)))] for name, share in PERCENTILES.items()}


def find_seconds_until_share(hosts: Sequence[HostPhase], counter_name: str, share: float) -> float:
    """Return when the hosts' sum of a counter had made `share` of its increase during the phase, within 10 ms."""
    step_count = int(100 * max(host.end_time - host.start_time for host in hosts)) + 1

    def sum_increases(step: int) -> float:
        return sum(host.measure_increase(counter_name, step / 100) for host in hosts)

    return bisect.bisect_left(range(step_count), share * sum_increases(step_count), key=sum_increases) / 100


def summarize_usage(hosts: Sequence[HostPhase], cpu_seconds: float) -> Record:
    """Return the mean shares of the processor states during the first `cpu_seconds`, and the whole phase's counts."""
    shares = [host.measure_cpu_shares(cpu_seconds) for host in hosts]
    names = [name for name in hosts[0].trace["samples"][0] if name != "time" and name not in CPU_STATES]
    counts = {name: round(sum(host.measure_increase(name) for host in hosts)) for name in names}
    return {"cpu_shares": {state: statistics.mean(it[state] for it in shares) for state in CPU_STATES}} | counts


def describe_hosts(entries: Sequence[tuple[HostPhase, float]]) -> list[Record]:
    """Each entry has a host and the seconds after which it had finished."""
    return [
        {"index": host.trace["index"], "name": host.trace["name"], "seconds": seconds}
        | summarize_usage([host], seconds)
        for host, seconds in entries[:LISTED_HOST_COUNT]
    ]


def summarize_servers(servers: Sequence[HostPhase], direction: str) -> Record:
    counter_name = "received_bytes" if direction == "write" else "sent_bytes"
    entries = [(host, find_seconds_until_share([host], counter_name, FINISHED_BYTE_SHARE)) for host in servers]
    return {
        "byte_seconds": {
            name: find_seconds_until_share(servers, counter_name, PERCENTILES[name]) for name in ("p50", "p90")
        },
        "server_host_seconds": get_percentiles([seconds for _, seconds in entries]),
        "slowest_server_hosts": describe_hosts(sorted(entries, key=lambda entry: -entry[1])),
        "most_stolen_server_hosts": describe_hosts(sorted(entries, key=lambda it: -it[0].measure_increase("stolen"))),
    }


def summarize_maps(host: HostPhase) -> Record:
    """Cover the map at the phase's start, and those that followed until its end."""
    samples = [sample for sample in host.trace["map_samples"] if sample["time"] <= host.end_time]
    samples = samples[max(0, bisect.bisect(samples, host.start_time, key=lambda sample: sample["time"]) - 1) :]
    if not samples:
        return {}
    maxima = {f"{name}_max": max(sample[name] for sample in samples) for name in ("servers_down", "servers_slow")}
    return {"new_map_count": samples[-1]["map_version"] - samples[0]["map_version"]} | maxima


def summarize_phase(hosts: Sequence[HostPhase], direction: str, is_detailed: bool) -> Record:
    """`hosts` begins with host 0."""
    clients = [host for host in hosts if host.rank_seconds]
    servers = [host for host in hosts if host.trace["has_servers"]]
    figures = summarize_maps(hosts[0])
    cpu_seconds = float("inf")
    if clients:
        figures["rank_seconds"] = get_percentiles([seconds for host in clients for seconds in host.rank_seconds])
        figures["client_host_seconds"] = get_percentiles([max(host.rank_seconds) for host in clients])
        cpu_seconds = figures["client_host_seconds"]["p90"]
    if not is_detailed:
        return figures
    if clients:
        figures["client_hosts"] = summarize_usage(clients, cpu_seconds)
    if len(clients) > 1:
        entries = sorted(((host, max(host.rank_seconds)) for host in clients), key=lambda entry: -entry[1])
        figures["slowest_client_hosts"] = describe_hosts(entries)
    if servers and len(hosts) > 1:
        figures |= {"server_hosts": summarize_usage(servers, cpu_seconds)} | summarize_servers(servers, direction)
        if not any(host.rank_seconds for host in servers):
            client_bytes = sum(host.measure_increase("sent_bytes") for host in hosts if not host.trace["has_servers"])
            figures["bytes_between_servers"] = round(figures["server_hosts"]["received_bytes"] - client_bytes)
    return figures


def summarize_traces(traces: Sequence[Record], direction: str) -> Record:
    """Return the figures of each phase. `traces` begins with host 0's, and `direction` is "write" or "read"."""
    durations = {name: phase["end_time"] - phase["start_time"] for name, phase in traces[0]["phases"].items()}
    detailed_seconds = min(DETAILED_PHASE_SECONDS, max(durations.values(), default=0))
    return {
        name: summarize_phase(
            [HostPhase(trace, **trace["phases"][name]) for trace in traces], direction, seconds >= detailed_seconds
        )
        for name, seconds in durations.items()
    }
