"""Records clients under faults, and checks the record against the promises. Run it at the repository root."""

from __future__ import annotations

import argparse
import json
import shutil
import signal
import sys
import traceback
from pathlib import Path

from audit.checker import find_violations, summarize_history
from audit.faults import CLIENT_FAULTS, SERVER_FAULTS
from audit.history import load_calls
from audit.recorder import Settings, record_history

_PRINTED_VIOLATION_COUNT_MAX = 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="record a run and check it")
    record.add_argument("directory", type=Path, help="a new directory for the history and the local pool")
    record.add_argument("--binary", type=Path, default=Path("target/release/epochstore"))
    record.add_argument("--pool", type=Path, help="use this pool, whose server faults you inject yourself")
    record.add_argument("--servers", type=int, default=20, help="the size of the local pool")
    record.add_argument("--duration", type=float, default=0, help="repeat the faults for this many seconds")
    record.add_argument("--seed", type=int, default=1)
    record.add_argument(
        "--redundancy",
        default="16+2",
        help="as for `epochstore container create`; with K+3 or 4x, three servers fail together",
    )
    record.add_argument("--replicate-below", default="0", help="as for `epochstore container create`")
    record.add_argument("--compression", default="auto", help="as for `epochstore container create`")
    record.add_argument("--compressible", action="store_true", help="write checkpoints whose values compress")
    record.add_argument(
        "--large-index",
        action="store_true",
        help="fill every group's index until failovers link logs; a local pool then has one group per server, "
        "and a failover just before each server fault, so that the fault meets witnesses",
    )
    record.add_argument(
        "--faults",
        nargs="*",
        choices=CLIENT_FAULTS + SERVER_FAULTS,
        help="default: all; network faults need root, nft and tc",
    )
    check = commands.add_parser("check", help="check a recorded run")
    check.add_argument("directory", type=Path)
    check.add_argument(
        "--outage",
        nargs=2,
        type=float,
        action="append",
        metavar=("START", "END"),
        help="the Unix times between which you exceeded the redundancy, so that calls may fail",
    )
    parser.set_defaults(outage=None)
    arguments = parser.parse_args()
    if arguments.command == "record":
        if arguments.directory.exists():
            parser.error(f"directory={arguments.directory} exists")
        if arguments.faults is None:
            arguments.faults = list(CLIENT_FAULTS if arguments.pool else CLIENT_FAULTS + SERVER_FAULTS)
        if arguments.pool and not set(arguments.faults) <= set(CLIENT_FAULTS):
            parser.error(f"with --pool, the faults are limited to {', '.join(CLIENT_FAULTS)}")
    elif not (arguments.directory / "recorder.jsonl").exists():
        parser.error(f"directory={arguments.directory} has no history")
    return arguments


def run_audit() -> int:
    arguments = parse_arguments()
    directory = arguments.directory
    if arguments.command == "record":
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        settings = Settings(
            directory,
            arguments.binary,
            arguments.pool,
            arguments.servers,
            arguments.faults,
            arguments.duration,
            arguments.seed,
            (
                "--redundancy",
                arguments.redundancy,
                "--replicate-below",
                arguments.replicate_below,
                "--compression",
                arguments.compression,
            ),
            arguments.large_index,
            arguments.compressible,
            3 if arguments.redundancy.lower().endswith(("+3", "4x")) else 2,
        )
        try:
            record_history(settings)
        except Exception:
            # The history has the failure too, so the checks report it with whatever preceded it.
            traceback.print_exc()
    calls = load_calls(directory)
    violations = find_violations(calls, [(start, end) for start, end in arguments.outage or []])
    for violation in violations[:_PRINTED_VIOLATION_COUNT_MAX]:
        print(violation, file=sys.stderr)
    print(json.dumps(summarize_history(calls) | {"violation_count": len(violations)}))
    if arguments.command == "record" and not arguments.pool and not violations:
        shutil.rmtree(directory / "pool")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(run_audit())
