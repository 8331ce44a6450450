"""Assigns jobs to cores by their measured costs. It performs no I/O, and the time is a parameter.

The cores form sets of four. A light job reserves a share of one set, and any other job whole sets, so a job's bursts
delay only light jobs in its own set. The product's timeouts assume that its threads get a core, so a job reserves more
than its mean usage. journal/test-duration.md has the measurements.
"""

import itertools
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

from .costs import DEFAULT_COST
from .job import Cost, Job

CORES_PER_SET = 4
RESERVED_CORES_PER_USED_CORE = 1.3
RESERVED_CORE_COUNT_MIN = 0.25


@dataclass(eq=False)
class Reservation:
    """`share` of each of `set_count` core sets."""

    job: Job
    cost: Cost
    set_count: int
    share: float
    set_indexes: list[int] = field(default_factory=list)
    end_time: float = math.inf


class Scheduler:
    """Starts the longest jobs first. With `job_count`, that many jobs share all cores, whatever their CPU time is."""

    def __init__(
        self,
        jobs: Sequence[Job],
        costs: Mapping[str, Cost],
        cores: Sequence[int],
        memory_budget_mib: int,
        job_count: int | None = None,
    ) -> None:
        set_count = 1 if job_count else max(1, len(cores) // CORES_PER_SET)
        bounds = [index * len(cores) // set_count for index in range(set_count + 1)]
        self.core_sets = [cores[start:end] for start, end in itertools.pairwise(bounds)]
        self.memory_budget_mib, self.job_count = memory_budget_mib, job_count
        self.running: list[Reservation] = []
        self.pending = [self.create_reservation(job, costs.get(job.name, DEFAULT_COST)) for job in jobs]
        # A set rarely becomes empty once light jobs share it, so the jobs that need whole sets precede the short ones.
        self.pending.sort(key=lambda entry: (entry.share < 1, -entry.set_count, -entry.cost.wall_seconds))

    def create_reservation(self, job: Job, cost: Cost) -> Reservation:
        if cost.memory_mib > self.memory_budget_mib:
            job, cost = replace(job, needs_disk=True), replace(cost, memory_mib=self.memory_budget_mib)
        if self.job_count:
            return Reservation(job, cost, 1, 1 if job.dedicated_core_count else 1 / self.job_count)
        core_count = job.dedicated_core_count or max(
            RESERVED_CORE_COUNT_MIN, RESERVED_CORES_PER_USED_CORE * cost.cpu_seconds / cost.wall_seconds
        )
        set_count = core_count / min(CORES_PER_SET, len(self.core_sets[0]))
        return Reservation(job, cost, min(max(1, round(set_count)), len(self.core_sets)), min(1, set_count))

    def list_reservations(self, set_index: int) -> list[Reservation]:
        return [entry for entry in self.running if set_index in entry.set_indexes]

    def get_load(self, set_index: int) -> float:
        return sum(entry.share for entry in self.list_reservations(set_index))

    def predict_free_time(self, set_index: int, share: float, now: float) -> float:
        """Return when the set will have room for `share`."""
        load = share
        for entry in sorted(self.list_reservations(set_index), key=lambda entry: -entry.end_time):
            load += entry.share
            if exceeds_capacity(load):
                return max(now, entry.end_time)
        return now

    def start_jobs(self, now: float) -> list[tuple[Job, list[int]]]:
        """Return the jobs that start now, with their cores.

        A later job passes the first waiting one only if it does not delay that job's predicted start.
        """
        started_jobs = []
        deadlines: dict[int, float] = {}
        all_indexes = range(len(self.core_sets))
        loads = [self.get_load(index) for index in all_indexes]
        free_memory_mib = self.memory_budget_mib - sum(entry.cost.memory_mib for entry in self.running)
        for entry in list(self.pending):
            end_time = now + entry.cost.wall_seconds
            indexes = [
                index
                for index in sorted(all_indexes, key=loads.__getitem__)
                if not exceeds_capacity(loads[index] + entry.share) and end_time <= deadlines.get(index, math.inf)
            ]
            if len(indexes) >= entry.set_count and entry.cost.memory_mib <= free_memory_mib:
                entry.set_indexes, entry.end_time = indexes[: entry.set_count], end_time
                self.pending.remove(entry)
                self.running.append(entry)
                free_memory_mib -= entry.cost.memory_mib
                for index in entry.set_indexes:
                    loads[index] += entry.share
                started_jobs.append(
                    (entry.job, [core for index in entry.set_indexes for core in self.core_sets[index]])
                )
            elif not deadlines:
                free_times = {index: self.predict_free_time(index, entry.share, now) for index in all_indexes}
                indexes = sorted(all_indexes, key=free_times.__getitem__)[: entry.set_count]
                deadlines = dict.fromkeys(indexes, free_times[indexes[-1]])
                free_memory_mib -= entry.cost.memory_mib
        assert self.running or not self.pending, f"job {self.pending[0].job.name} does not fit an idle host"
        return started_jobs

    def finish_job(self, job: Job) -> None:
        self.running = [entry for entry in self.running if entry.job is not job]


def exceeds_capacity(load: float) -> bool:
    return round(load, 6) > 1
