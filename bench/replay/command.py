"""Run the single-machine benchmark table, and write it as JSON, Markdown and a plot. README.md has examples."""

from __future__ import annotations

import argparse
import dataclasses
import importlib.util
import json
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

from bench.limits import measure_disk
from bench.replay.cases import CASES
from bench.replay.report import Sample, compute_sample, format_table, plot_samples
from bench.replay.systems import Ceph, Epochstore, write_trace
from bench.results import BENCH_DIRECTORY

REPOSITORY_DIRECTORY = BENCH_DIRECTORY.parent


def run_cases(args: argparse.Namespace, directory: Path) -> Iterator[Sample]:
    """Alternate the systems within each case. One disk measurement ends a replay's window and starts the next."""

    def measure_limits() -> list[dict[str, float]]:
        return [] if args.skip_limit else [measure_disk(directory)]

    variants = [Epochstore.parse(text, args.binary) for text in args.variant or ["epochstore"]]
    disks_before = measure_limits()
    for _ in range(args.repeats):
        for name in args.cases:
            case, trace_path = CASES[name], directory / f"{name}.csv"
            if not trace_path.exists():
                write_trace(case, trace_path)
            systems: list[Epochstore | Ceph] = [*variants]
            if args.ceph and case.is_ceph_comparable:
                systems.append(Ceph())
            for system in systems:
                phases = system.replay_trace(case, trace_path, directory)
                disks_after = measure_limits()
                for row in case.rows:
                    if args.only in (None, row.get_operation()):
                        yield compute_sample(row, system.label, phases, disks_before + disks_after)
                disks_before = disks_after


def write_results(samples: list[Sample], output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    records = [dataclasses.asdict(sample) for sample in samples]
    (output_directory / "results.json").write_text(json.dumps(records, indent=1) + "\n")
    (output_directory / "results.md").write_text(format_table(samples))
    if importlib.util.find_spec("matplotlib"):
        plot_samples(samples, output_directory / "results.svg")
    else:
        print("warning: results.svg needs matplotlib, which is not installed", file=sys.stderr)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"any of {', '.join(CASES)} (default: all)")
    parser.add_argument("--repeats", type=int, default=3, help="replays of each case on each system (default: 3)")
    parser.add_argument("--binary", type=Path, default=REPOSITORY_DIRECTORY / "target/release/epochstore")
    parser.add_argument(
        "--variant",
        action="append",
        metavar="'LABEL [FLAGS]'",
        help="settings to alternate with the others: --binary, --groups, --replicate-below or flags of bench replay",
    )
    parser.add_argument("--ceph", action="store_true", help="also replay on Ceph, which needs 26 GB of disk")
    parser.add_argument("--skip-limit", action="store_true", help="do not measure the disk around each replay")
    parser.add_argument("--only", choices=["write", "read"], help="report only the rows of this operation")
    parser.add_argument(
        "--data-directory", type=Path, default=REPOSITORY_DIRECTORY / "target", help="a directory on the disk to test"
    )
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY_DIRECTORY / "target/suite")
    args = parser.parse_args()
    args.cases = args.cases or list(CASES)
    if unknown := [name for name in args.cases if name not in CASES]:
        parser.error(f"unknown case {unknown[0]!r}; choose from {', '.join(CASES)}")
    if args.repeats < 1:
        parser.error(f"--repeats must be at least 1, got {args.repeats}")
    return args


def main() -> None:
    args = parse_arguments()
    args.data_directory.mkdir(parents=True, exist_ok=True)
    samples = []
    try:
        with tempfile.TemporaryDirectory(prefix="suite-", dir=args.data_directory.resolve()) as directory:
            for sample in run_cases(args, Path(directory)):
                print(sample.format_line(), flush=True)
                samples.append(sample)
    finally:
        if samples:
            write_results(samples, args.output_directory)
            print(f"results are in {args.output_directory}", file=sys.stderr)
