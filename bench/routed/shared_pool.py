"""The checkpoints of small jobs alone, during a large checkpoint and during a large restart.

The small jobs' limit is their time alone, plus the time of their bytes on the links: a half share for them together.
`connect_seconds` is the median duration of a TCP connect to a server, and so one round trip under that load.
"""

import contextlib
import random
import socket
import statistics
import time
from concurrent.futures import ThreadPoolExecutor, wait

from bench.ranks.job import Job
from bench.results import CODING_OVERHEAD
from bench.routed.pool import RoutedPool, add_limit, compute_link_seconds, read_checkpoint, write_checkpoint
from harness.pool import Record
from harness.routed_links import METRICS_PORT

SMALL_RANK_COUNT = 8
START_DELAY_SECONDS = 2


def measure_connect_seconds(pool: RoutedPool) -> float:
    start_time = time.monotonic()
    with socket.create_connection((random.choice(pool.servers.hosts).address, METRICS_PORT)):
        return time.monotonic() - start_time


def measure_small_jobs(pool: RoutedPool, jobs: list[Job], step: int) -> Record:
    """Return the figures of the median job."""
    for job in jobs:
        job.run_phase("generate", step)
    with ThreadPoolExecutor(len(jobs)) as executor:
        tasks = [executor.submit(write_checkpoint, job, step) for job in jobs]
        connect_seconds = [measure_connect_seconds(pool)]
        while wait(tasks, timeout=0.02).not_done:
            connect_seconds.append(measure_connect_seconds(pool))
    results = sorted((task.result() for task in tasks), key=lambda figures: figures["seconds"])
    return results[len(results) // 2] | {"connect_seconds": statistics.median(connect_seconds)}


def measure_shared_pool(pool: RoutedPool, result: Record) -> None:
    options = pool.options
    total_mbit, small_hosts = options.servers * options.server_mbit, pool.router.add_hosts(options.small_jobs)

    def start_small_job(index: int) -> contextlib.AbstractContextManager[Job]:
        sizes = {"writer_count": SMALL_RANK_COUNT, "variable_count": 4, "piece_bytes": 64000}
        return pool.start_job(SMALL_RANK_COUNT, [small_hosts[index]], container=f"small-{index}", **sizes)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as executor:
        small_jobs = [stack.enter_context(start_small_job(index)) for index in range(options.small_jobs)]
        for job in small_jobs:
            job.run_phase("connect")
        measure_small_jobs(pool, small_jobs, 1)
        result["small_alone"] = measure_small_jobs(pool, small_jobs, 2)
        small_bytes = sum(job.byte_count for job in small_jobs) * CODING_OVERHEAD
        small_limit_seconds = result["small_alone"]["seconds"] + compute_link_seconds(small_bytes, total_mbit)
        for step, name in [(3, "checkpoint"), (4, "restart")]:
            is_writing = name == "checkpoint"
            with pool.start_job(options.ranks if is_writing else options.restart_ranks) as job:
                for phase in ["connect", "generate"] if is_writing else []:
                    job.run_phase(phase, 1)
                task = executor.submit(write_checkpoint if is_writing else read_checkpoint, job, 1)
                time.sleep(START_DELAY_SECONDS)
                figures = measure_small_jobs(pool, small_jobs, step)
                result[f"small_during_{name}"] = add_limit(figures, small_limit_seconds)
                link_bytes = job.byte_count * (CODING_OVERHEAD if is_writing else 1)
                result[f"large_{name}"] = add_limit(task.result(), compute_link_seconds(link_bytes, total_mbit))
            for index in range(options.small_jobs):
                with start_small_job(index) as job:
                    read_checkpoint(job, step)
