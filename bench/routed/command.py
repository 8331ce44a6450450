"""Time a checkpoint and a verified restart between hosts that each have their own link. Prints one JSON line per case.

Needs root, ip, tc, nft and nsenter, `epochstore` on PATH, and the C library in PKG_CONFIG_PATH.
"""

import argparse
import sys
from pathlib import Path

from bench.ranks.job import add_job_options
from bench.results import CODING_OVERHEAD, print_result
from bench.routed.backup import measure_backup_rates
from bench.routed.domain_faults import FAULTS, measure_domain_fault
from bench.routed.pool import RoutedPool, add_limit, compute_link_seconds, read_checkpoint, start_pool, write_checkpoint
from bench.routed.shared_pool import measure_shared_pool
from bench.routed.transfer import measure_transfer_faults, measure_transfer_rates
from harness.pool import Record


def measure_client_links(pool: RoutedPool, result: Record) -> None:
    options = pool.options
    total_mbit = min(filter(None, [options.servers * options.server_mbit, options.client_links * options.client_mbit]))
    with pool.start_job(options.ranks, keep_count=1) as job:
        job.run_phase("connect")
        limit_seconds = compute_link_seconds(job.byte_count * CODING_OVERHEAD, total_mbit)
        for step, name in enumerate(["first_checkpoint", "checkpoint"], 1):
            job.run_phase("generate", step)
            result[name] = add_limit(write_checkpoint(job, step), limit_seconds)
    with pool.start_job(options.restart_ranks) as job:
        result["restart"] = add_limit(read_checkpoint(job, step), compute_link_seconds(job.byte_count, total_mbit))


# The function and the options of each case.
CASES = {
    # The main job's proportions: equal link rates, and three client hosts per five servers.
    "client-links": (
        measure_client_links,
        "--servers 20 --client-links 12 --client-mbit 200 --ranks 768 --restart-ranks 600 --workload staggered "
        "--variables 16 --piece-bytes 750000",
    ),
    "shared-pool": (
        measure_shared_pool,
        "--servers 20 --client-links 8 --ranks 512 --restart-ranks 343 --variables 12",
    ),
    "transfer": (
        measure_transfer_rates,
        "--servers 20 --server-mbit 400 --client-links 8 --client-mbit 200 --ranks 128 --restart-ranks 27",
    ),
    "transfer-faults": (
        measure_transfer_faults,
        "--servers 12 --client-mbit 100 --ranks 2048 --restart-ranks 343 --piece-bytes 32000 --timeout 600",
    ),
    "backup": (measure_backup_rates, "--servers 20 --server-mbit 400 --client-links 1 --client-mbit 1000"),
} | {
    f"domain-{fault}": (measure_domain_fault, f"--servers 40 --domains 10 --server-mbit 50 --fault {fault}")
    for fault in FAULTS
}


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES, help="sets of options, which explicit ones override")
    add_job_options(parser)
    add = parser.add_argument_group("hosts").add_argument
    add("--directory", type=Path, help="the parent of the pool's directory; on tmpfs, no disk limits the result")
    add("--servers", type=int, help="count of servers, each on its own host")
    add("--domains", type=int, default=0, help="count of fault domains (default: one per server)")
    add("--server-mbit", type=float, default=200, help="rate of each server's link")
    add("--client-links", type=int, default=4, metavar="COUNT", help="count of hosts that run the ranks")
    add("--client-mbit", type=float, default=0, help="rate of each client host's link (default: no limit)")
    add("--queue-kib", type=int, default=2048, help="the router's queue towards each host; drops packets when full")
    add("--host-qdisc", default="bfifo limit 256m", help="the queue of a host's own interface")
    add("--server-cores", type=int, default=0, help="count of cores that run servers but no ranks (default: shared)")
    add("--log-directory", type=Path, help="keeps the servers' logs")
    add("--fault", choices=FAULTS, help=argparse.SUPPRESS)
    add("--flap-seconds", type=float, nargs=2, default=[2, 1], help="domain-flapping: outage and service durations")
    add("--small-jobs", type=int, default=8, help="shared-pool: count of jobs with 8 ranks and 2 MiB each")
    add("--archive-directory", type=Path, help="transfer, backup: the archive's parent (default: beside the pool)")
    add("--array-mib", type=int, default=1024, help="backup: the size of the array")
    add("--files", type=int, default=20_000, help="backup: count of small files")
    add("--file-bytes", type=int, default=16384, help="backup: the size of each file")
    parser.set_defaults(ranks=256, restart_ranks=216, variables=8, piece_bytes=1_000_000, zero_copy=True, timeout=180)
    return parser


def main() -> None:
    """A failed case prints the figures that it has, and its error."""
    parser, has_failed = build_parser(), False
    for case in parser.parse_args().cases:
        measure_case, arguments = CASES[case]
        options = parser.parse_args([*arguments.split(), *sys.argv[1:]])
        if options.server_mbit <= 0:
            parser.error(f"--server-mbit must be positive, got {options.server_mbit}")
        result: Record = {"case": case}
        try:
            with start_pool(options) as pool:
                measure_case(pool, result)
        except RuntimeError as error:
            result["error"], has_failed = str(error), True
        print_result(result)
    sys.exit(has_failed)
