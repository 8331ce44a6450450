"""Time a checkpoint alone, and beside ranks that read another one as fast as they can. Prints one JSON line per case.

Needs `epochstore` on PATH and the C library in PKG_CONFIG_PATH. Modelled disks need `--features discarding-device`.
"""

import argparse
import os
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.ranks.hosts import HostGroup
from bench.ranks.job import Job, add_job_options, build_program, start_job
from bench.ranks.servers import Servers, subtract_counters
from bench.results import MEBIBYTE, print_result
from bench.routed.pool import read_checkpoint, write_checkpoint
from harness.pool import LocalPool, Record

READ_STEP = 1
# The readers fill the devices' queues in this time.
START_DELAY_SECONDS = 1


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add_job_options(parser)
    add = parser.add_argument
    add("--readers", type=int, default=48, help="count of the reading ranks")
    add("--read-variables", type=int, default=40, help="count of variables in the checkpoint that they read")
    add("--servers", type=int, default=18)
    add("--device-limits", default="10", metavar="LIMITS", help="of each modelled disk; empty for the real disk")
    add("--directory", type=Path, help="the parent of the pool's directory")
    add("--binary", type=Path, default=Path("epochstore"))
    parser.set_defaults(ranks=32, variables=10, piece_bytes=1_000_000, pid_files=[])
    return parser


def read_until_stopped(readers: Job, stop_event: threading.Event) -> None:
    """Only the last pass is verified, because the devices would be idle meanwhile."""
    while not stop_event.is_set():
        for phase in ("open", "read", "close"):
            readers.run_phase(phase, READ_STEP)
    readers.run_phase("verify", READ_STEP)


def measure_checkpoint(servers: Servers, writers: Job, step: int) -> Record:
    writers.run_phase("generate", step)
    before, start_time = servers.read_counters(), time.monotonic()
    figures = write_checkpoint(writers, step)
    read_bytes = sum(subtract_counters(before, servers.read_counters(), "device_read_bytes"))
    return {
        "seconds": figures["seconds"],
        "phase_seconds": figures["phase_seconds"],
        "device_read_mib_per_second": read_bytes / MEBIBYTE / (time.monotonic() - start_time),
    }


def measure_container(options: argparse.Namespace, servers: Servers, readers: Job, container: str) -> Record:
    stop_event = threading.Event()
    with start_job(options, servers.hosts, options.ranks, container=container) as writers:
        writers.run_phase("connect")
        # The first checkpoint of a job also connects its ranks, and takes the container over.
        measure_checkpoint(servers, writers, READ_STEP + 1)
        alone = measure_checkpoint(servers, writers, READ_STEP + 2)
        with ThreadPoolExecutor(1) as executor:
            task = executor.submit(read_until_stopped, readers, stop_event)
            try:
                time.sleep(START_DELAY_SECONDS)
                shared = measure_checkpoint(servers, writers, READ_STEP + 3)
            finally:
                stop_event.set()
            task.result()
    with start_job(options, servers.hosts, options.ranks, container=container) as job:
        read_checkpoint(job, READ_STEP + 3)
    return {"alone": alone, "beside_readers": shared, "ratio": shared["seconds"] / alone["seconds"]}


def main() -> None:
    options, hosts = build_parser().parse_args(), HostGroup()
    # The readers repeat their passes, which a large cache could serve without the devices.
    os.environ.setdefault("EPOCHSTORE_READ_CACHE_MIB", "32")
    if options.device_limits:
        os.environ["EPOCHSTORE_DEVICE_LIMITS"] = options.device_limits
    with tempfile.TemporaryDirectory(prefix="greedy-readers-", dir=options.directory) as name:
        options.program = build_program(Path(name).resolve() / "rank_checkpoint")
        pool = LocalPool(Path(name).resolve() / "pool", options.servers, options.binary)
        pool.export_variables()
        with pool.run_cluster():
            servers = Servers(options, hosts, pool)
            with start_job(options, hosts, options.ranks, variable_count=options.read_variables) as job:
                job.run_phase("connect")
                measure_checkpoint(servers, job, READ_STEP)
            with start_job(options, hosts, options.readers, variable_count=options.read_variables) as readers:
                readers.run_phase("connect")
                for case, container in [("same-container", options.container), ("other-container", "other")]:
                    print_result({"case": case} | measure_container(options, servers, readers, container))
