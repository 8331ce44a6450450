"""The subcommands of bench/run. Each is a module whose `main` parses `sys.argv`, and is imported only when it runs."""

import argparse
import importlib
import resource
import signal
import subprocess
import sys

from harness.assertions import HarnessError

# The module and the summary of each subcommand.
SUBCOMMANDS = {
    "ranks": ("ranks.command", "the main job: checkpoints and a restart with one process per rank"),
    "projection": ("projection.command", "that job's times at full scale, from measured unit costs"),
    "routed": ("routed.command", "that job on separate hosts' links: rack faults, and small jobs beside it"),
    "restart": ("restart.command", "its restart as an MPI job, with independent and collective gets"),
    "full-pool": ("ranks.full_pool", "that job on servers with the index of 100 full-size checkpoints"),
    "greedy-readers": ("ranks.greedy_readers", "a checkpoint beside ranks that read as fast as they can"),
    "models": ("models.checkpoints", "models' decompositions: halos, patches, particles and meshes"),
    "analysts": ("models.analysts", "one process's points, sections, levels and time series"),
    "interfaces": ("interfaces.command", "each interface beside its peers on the local disk"),
    "languages": ("languages.compare", "the same puts and gets from C, Fortran and Python"),
    "python": ("languages.python_and_rust", "the Python binding beside the Rust client"),
    "pool": ("pool.lifecycle", "a pool's start, snapshots, rebuild and idle cost"),
    "rebuild": ("pool.rebuild", "rebuild on an idle pool, under small reads and under writers"),
    "maintenance": ("pool.maintenance", "the stop of a rack, with and without `pool maintain`"),
    "checkpoint-cost": ("pool.checkpoint_cost", "CPU time of a small checkpoint in a shared pool"),
    "soak": ("soak.command", "long runs of aggregation, full pools and damage"),
    "replay": ("replay.command", "trace replays on byte arrays, also on Ceph"),
    "trace": ("replay.trace", "print the standard trace"),
    "irregular-trace": ("replay.irregular_trace", "print a trace with extreme sizes, uneven ranks or overlaps"),
    "plot-scaling": ("plot_scaling", "draw journal/scaling.svg"),
}


def main() -> None:
    summaries = "\n".join(f"  {name:17}{summary}" for name, (_, summary) in SUBCOMMANDS.items())
    parser = argparse.ArgumentParser(
        prog="bench/run", epilog=f"subcommands:\n{summaries}", formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("subcommand", choices=SUBCOMMANDS, metavar="SUBCOMMAND", help="each has its own --help")
    name = parser.parse_args(sys.argv[1:2]).subcommand
    sys.argv[:2] = [f"run {name}"]
    # A rank has up to one socket per server.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    # Servers outlive this process unless it unwinds.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated by SIGTERM"))
    try:
        importlib.import_module(f"bench.{SUBCOMMANDS[name][0]}").main()
    except (HarnessError, RuntimeError, OSError, subprocess.SubprocessError) as error:
        sys.exit("\n".join([f"error: {error}", *getattr(error, "__notes__", [])]))
