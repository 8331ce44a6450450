"""Restart an MPI job from a checkpoint of the rank benchmark with each method, and verify every element.

Prints one JSON line per method, each from a new pool whose servers have been restarted. Needs Open MPI.
"""

from __future__ import annotations

import argparse
import json
import os
import tempfile
from pathlib import Path

from bench.ranks.fields import write_fields
from bench.ranks.hosts import HostGroup
from bench.ranks.job import add_job_options, build_program, start_job
from bench.ranks.servers import Servers
from bench.results import BENCH_DIRECTORY, GIBIBYTE, print_result
from harness.compilers import get_link_flags, query_pkg_config
from harness.loopback_links import BASE_PORT, LoopbackLinks
from harness.pool import LocalPool, Record
from harness.processes import run_command

METHODS = ["blocking", "started", "collective"]
QUEUE_KIB = 2048
# Ranks exchange their messages through shared memory, so those take no capacity of the limited links.
MPI_ARGUMENTS = (
    "--allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 --mca plm isolated --mca pml ob1 "
    "--mca btl self,vader --mca btl_vader_single_copy_mechanism none --mca oob_tcp_if_include lo"
)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_job_options(parser)
    add = parser.add_argument
    add("--methods", nargs="+", choices=METHODS, default=METHODS, help="gets that block, are started, or are exchanged")
    add("--fields", type=Path, metavar="DIRECTORY", help="put a model's fields instead of incompressible bytes")
    add("--servers", type=int, default=18)
    add("--servers-down", type=int, default=0, help="repeat the restart with this many servers down")
    add("--link-mbit", type=float, help="Mbit/s of each server's link, in each direction")
    add("--host-links", type=int, default=0, metavar="COUNT", help="divide the ranks among hosts with such links")
    add("--device-limits", metavar="LIMITS", help="give each server a modelled disk, such as 20")
    add("--directory", type=Path, help="a directory on the disk to measure")
    add("--binary", type=Path, default=Path("epochstore"))
    parser.set_defaults(workload="columns", ranks=100, restart_ranks=64, variables=40, piece_bytes=519168)
    parser.set_defaults(pid_files=[], restart_command=None)
    options = parser.parse_args()
    if options.fields and options.workload != "columns":
        parser.error("--fields needs --workload columns")
    if options.host_links and not options.link_mbit:
        parser.error("--host-links needs --link-mbit")
    return options


def build_mpi_program(path: Path) -> Path:
    sources = [BENCH_DIRECTORY / f"{name}.c" for name in ("restart/mpi_restart", "ranks/values", "ranks/workload")]
    sources += [
        BENCH_DIRECTORY / "ranks/host_address.c",
        Path(query_pkg_config("--variable=sourcedir")) / "epochstore_mpi.c",
    ]
    flags = ["-O2", "-Wall", "-Wextra", "-Werror", "-lm", "-Wl,--wrap=epochstore_receive_message"]
    run_command("mpicc", *sources, *get_link_flags(), *flags, "-o", path)
    return path


def measure_restart(options: argparse.Namespace, servers: Servers, method: str, byte_count: float) -> Record:
    command = ["mpirun", *MPI_ARGUMENTS.split(), "-n", options.restart_ranks, options.mpi_program, method]
    command += [options.container, options.fields_path, options.workload, options.ranks, options.piece_bytes]
    command += [options.record_bytes, options.variables, options.host_links]
    figures: Record = {}
    with servers.measure_usage("read", byte_count, figures):
        figures |= json.loads(run_command(*command, timeout=options.timeout))
    for side in ("client", "server"):
        figures[f"{side}_cpu_seconds_per_gib"] = figures.pop(f"{side}_cpu_seconds") * GIBIBYTE / byte_count
    if options.link_mbit:
        link_count = min(options.servers, options.host_links or options.servers)
        figures["link_share"] = 8 * byte_count / figures["seconds"] / (link_count * options.link_mbit * 1e6)
    return figures


def measure_method(options: argparse.Namespace, directory: Path, method: str) -> Record:
    hosts = HostGroup(0, 1, "", options.timeout)
    pool = LocalPool(directory / "pool", options.servers, options.binary)
    os.environ["EPOCHSTORE_POOL"] = str(pool.pool_path)
    with pool.run_cluster(*(["--base-port", BASE_PORT] if options.link_mbit else [])):
        with start_job(options, hosts, options.ranks) as writers:
            for phase in ("connect", "generate", "begin", "attach_define", "put_flush", "commit", "close"):
                writers.run_phase(phase, 1)
        servers, result = Servers(options, hosts, pool), {}
        for down_count in sorted({0, options.servers_down}):
            servers.restart_servers(down_count)
            figures = measure_restart(options, servers, method, writers.byte_count)
            result["degraded_restart" if down_count else "restart"] = figures
    return {"method": method, **result}


def main() -> None:
    options = parse_options()
    if options.link_mbit:
        LoopbackLinks(options.servers, options.host_links, options.link_mbit, QUEUE_KIB)
    if options.device_limits:
        os.environ["EPOCHSTORE_DEVICE_LIMITS"] = options.device_limits
    with tempfile.TemporaryDirectory(prefix="restart-", dir=options.directory) as name:
        directory = Path(name).resolve()
        options.program = build_program(directory / "rank_checkpoint")
        options.mpi_program = build_mpi_program(directory / "mpi_restart")
        if options.fields:
            options.fields_path = directory / "fields"
            write_fields(options.fields, options.fields_path)
        for method in options.methods:
            with tempfile.TemporaryDirectory(dir=directory) as pool_directory:
                print_result(measure_method(options, Path(pool_directory), method))
