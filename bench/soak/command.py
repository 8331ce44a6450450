"""Run the long-running scenarios of docs/operations/aggregation.md on local pools, and print one JSON line per result.

A failed operation or a wrong byte ends the run with an error. The figures are printed, not asserted.
"""

from __future__ import annotations

import argparse
from pathlib import Path

from bench.replay.trace import parse_size
from bench.results import BENCH_DIRECTORY, print_record
from bench.soak.damage import run_damage
from bench.soak.extents import run_extents, run_hidden, run_memory, run_pressure
from bench.soak.space import run_full, run_rotation

SCENARIOS = {
    "extents": run_extents,
    "hidden": run_hidden,
    "pressure": run_pressure,
    "memory": run_memory,
    "rotation": run_rotation,
    "full": run_full,
    "damage": run_damage,
}
DEFAULT_BINARY = BENCH_DIRECTORY.parent / "target/release/epochstore"


def parse_arguments() -> argparse.Namespace:
    epilog = "scenarios:\n" + "\n".join(f"  {name:10}{run.__doc__}" for name, run in SCENARIOS.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=epilog, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenarios", nargs="*", metavar="SCENARIO", help="default: all")
    parser.add_argument("--directory", type=Path, required=True, help="where the pools store their data")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--extents", type=int, default=10_000_000, help="extents: write count")
    parser.add_argument("--array-bytes", type=parse_size, default="64MiB", help="extents: size of each of four arrays")
    parser.add_argument("--fragments", type=int, default=1_000_000, help="memory: fragment count per server")
    parser.add_argument("--fragment-bytes", type=int, default=8, help="memory: size of one")
    parser.add_argument("--servers", type=int, default=18, choices=range(5, 19), help="memory: server count")
    parser.add_argument("--checkpoints", type=int, default=50, help="rotation: checkpoint count")
    parser.add_argument("--checkpoint-bytes", type=parse_size, default="1GiB", help="rotation: size of one")
    parser.add_argument("--full-fraction", type=float, default=0.7, help="rotation: share of three checkpoints")
    parser.add_argument("--capacity", default="64MiB", help="full: bytes per server; empty for the file system's")
    parser.add_argument("--targets", type=int, default=1, help="damage: target count per server")
    parser.add_argument("--repair", choices=["requested", "background"], default="requested", help="damage: the scrub")
    arguments = parser.parse_args()
    if unknown := set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenarios {sorted(unknown)}; expected some of {list(SCENARIOS)}")
    arguments.directory, arguments.binary = arguments.directory.resolve(), arguments.binary.resolve()
    return arguments


def main() -> None:
    arguments = parse_arguments()
    for name in arguments.scenarios or SCENARIOS:
        print_record("started", scenario=name)
        SCENARIOS[name](arguments)
