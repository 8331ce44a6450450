"""Computes the time of a checkpoint or a restart: that of the slowest resource, plus the fixed parts."""

from __future__ import annotations

import tomllib
from dataclasses import dataclass, replace
from pathlib import Path

from bench.results import CODING_OVERHEAD

GIGABYTE = 1e9


@dataclass(frozen=True)
class Job:
    """The sizes of a job and the nominal rates of its hardware. The defaults are the main job's."""

    rank_count: int = 40_000
    restart_rank_count: int = 27_000
    rank_bytes: float = 3 * GIGABYTE
    ranks_per_host: float = 64
    server_count: int = 512
    link_bytes_per_second: float = 25 * GIGABYTE
    device_bytes_per_second: float = 25 * GIGABYTE
    restart_ranks_per_host: float = 64
    ranks_per_core: float = 1

    def get_byte_count(self) -> float:
        return self.rank_count * self.rank_bytes


@dataclass(frozen=True)
class Payload:
    """The unit costs that depend on the data."""

    ratio: float
    slowest_host_ratio: float
    write_cpu_seconds_per_gigabyte: float
    """Of the slowest rank, for its copy, its encoding and its sockets, per raw byte."""
    read_cpu_seconds_per_gigabyte: float
    read_amplification: float
    """Bytes that a restart on another decomposition fetches, per stored byte."""


@dataclass(frozen=True)
class Costs:
    """The other unit costs. unit_costs.toml explains each."""

    write_share: float
    read_share: float
    start_cpu_seconds: float
    open_seconds: float
    device_bytes_per_stored_byte: float
    busiest_server_load: float
    server_write_gigabytes_per_second: float
    server_read_gigabytes_per_second: float
    begin_seconds: float
    commit_seconds_per_rank: float
    rack_stall_seconds: float


@dataclass(frozen=True)
class Estimate:
    """The seconds that each resource needs, and those that overlap with none."""

    resource_seconds: dict[str, float]
    fixed_seconds: float

    def find_bottleneck(self) -> str:
        return max(self.resource_seconds, key=self.resource_seconds.__getitem__)

    def compute_seconds(self) -> float:
        return max(self.resource_seconds.values()) + self.fixed_seconds


def load_costs(path: Path) -> tuple[Costs, dict[str, Payload]]:
    """Read a file in which each cost is a table with a `value` and the `command` that measures it."""
    document = tomllib.loads(path.read_text())

    def read_values(tables: dict[str, dict[str, float]]) -> dict[str, float]:
        return {name: table["value"] for name, table in tables.items()}

    payloads = {name: Payload(**read_values(tables)) for name, tables in document.pop("payload").items()}
    return Costs(**read_values(document)), payloads


def estimate_checkpoint(job: Job, costs: Costs, payload: Payload) -> Estimate:
    server_bytes = job.get_byte_count() / payload.ratio / job.server_count * costs.busiest_server_load
    rank_sent_bytes = job.rank_bytes / payload.slowest_host_ratio * CODING_OVERHEAD
    link_rate, device_rate = (
        rate * costs.write_share for rate in (job.link_bytes_per_second, job.device_bytes_per_second)
    )
    rank_cpu_seconds = job.rank_bytes / GIGABYTE * payload.write_cpu_seconds_per_gigabyte
    resource_seconds = {
        "servers' links": server_bytes * CODING_OVERHEAD / link_rate,
        "servers' devices": server_bytes * costs.device_bytes_per_stored_byte / device_rate,
        "servers' processors": server_bytes * CODING_OVERHEAD / GIGABYTE / costs.server_write_gigabytes_per_second,
        "hosts' links": job.ranks_per_host * rank_sent_bytes / link_rate,
        "ranks' processors": rank_cpu_seconds * job.ranks_per_core,
    }
    commit_seconds = job.rank_count * costs.commit_seconds_per_rank
    return Estimate(
        resource_seconds, costs.begin_seconds + costs.start_cpu_seconds * job.ranks_per_core + commit_seconds
    )


def estimate_restart(job: Job, costs: Costs, payload: Payload) -> Estimate:
    server_bytes = job.get_byte_count() / payload.ratio / job.server_count * costs.busiest_server_load
    server_sent_bytes = server_bytes * payload.read_amplification
    rank_bytes = job.get_byte_count() / job.restart_rank_count
    rank_received_bytes = rank_bytes / payload.slowest_host_ratio * payload.read_amplification
    link_rate, device_rate = (
        rate * costs.read_share for rate in (job.link_bytes_per_second, job.device_bytes_per_second)
    )
    rank_cpu_seconds = rank_bytes / GIGABYTE * payload.read_cpu_seconds_per_gigabyte
    resource_seconds = {
        "servers' links": server_sent_bytes / link_rate,
        "servers' devices": server_bytes / device_rate,
        "servers' processors": server_sent_bytes / GIGABYTE / costs.server_read_gigabytes_per_second,
        "hosts' links": job.restart_ranks_per_host * rank_received_bytes / link_rate,
        "ranks' processors": rank_cpu_seconds * job.ranks_per_core,
    }
    return Estimate(resource_seconds, costs.open_seconds)


def estimate_rack_cost(job: Job, costs: Costs, payload: Payload, rack_server_count: int) -> float:
    """Return the seconds that a checkpoint takes longer if a rack fails at its start."""
    remaining = replace(job, server_count=job.server_count - rack_server_count)
    healthy, degraded = (estimate_checkpoint(each, costs, payload).compute_seconds() for each in (job, remaining))
    return degraded - healthy + costs.rack_stall_seconds
