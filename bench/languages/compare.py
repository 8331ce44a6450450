"""Time the same puts and gets from C, Fortran and Python, alternately, on a new local pool.

Each process writes a checkpoint of its own, then reads it with blocking and with non-blocking gets.
Needs `epochstore` on PATH, the C library in PKG_CONFIG_PATH, the Python package and gfortran.
"""

from __future__ import annotations

import argparse
import contextlib
import itertools
import statistics
import sys
import tempfile
import uuid
from collections import defaultdict
from pathlib import Path
from subprocess import PIPE, Popen

from bench.pool.measured_pool import MeasuredPool, start_measured_pool
from bench.results import BENCH_DIRECTORY, print_record
from harness.compilers import get_link_flags, query_pkg_config
from harness.processes import run_command

PLANE_KIB = 8
PHASES = ["put", "get", "start_get"]

Command = list[str | Path]


def build_commands(directory: Path) -> dict[str, Command]:
    sources, flags = BENCH_DIRECTORY / "languages", get_link_flags()
    module = Path(query_pkg_config("--variable=sourcedir"), "epochstore.F90")
    run_command("cc", "-O2", sources / "pieces.c", *flags, "-o", directory / "c")
    run_command("gfortran", "-O2", "-J", directory, module, sources / "pieces.f90", *flags, "-o", directory / "f")
    return {"c": [directory / "c"], "fortran": [directory / "f"], "python": [sys.executable, sources / "pieces.py"]}


def time_processes(pool: MeasuredPool, command: Command, arguments: list[str], count: int) -> list[tuple[float, float]]:
    """Return the mean wall and CPU seconds of each phase, over `count` concurrent processes."""
    containers = [uuid.uuid4().hex for _ in range(count)]
    with contextlib.ExitStack() as stack:
        processes, outputs = [], [""] * count
        for name in containers:
            process = Popen([*command, name, *arguments], stdin=PIPE, stdout=PIPE, text=True)
            processes.append(stack.enter_context(process))
        for phase in [*PHASES, None]:
            for index, process in enumerate(processes):
                outputs[index] += "".join(itertools.takewhile(lambda line: line != "ready\n", process.stdout or []))
            for process in processes if phase else []:
                print(file=process.stdin, flush=True)
    if any(process.returncode for process in processes):
        sys.exit(f"{command[-1]} failed")
    clocks = [statistics.mean(map(float, column)) for column in zip(*map(str.split, outputs), strict=True)]
    for name in containers:
        pool.run_command("container", "delete", name, "--yes")
    pool.wait_until_settled()
    return [(clocks[index + 2] - clocks[index], clocks[index + 3] - clocks[index + 1]) for index in (0, 4, 8)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--piece-kib", type=int, nargs="+", default=[64, 1024], help=f"multiples of {PLANE_KIB}")
    parser.add_argument("--variables", type=int, default=400)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--directory", type=Path, help="a directory on the disk to use")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        start_measured_pool(Path("epochstore"), Path(directory), 20) as pool,
    ):
        pool.export_variables()
        commands = build_commands(Path(directory))
        for piece_kib in options.piece_kib:
            arguments, samples = [str(options.variables), str(piece_kib // PLANE_KIB)], defaultdict(list)
            for _, language in itertools.product(range(options.rounds), commands):
                times = time_processes(pool, commands[language], arguments, options.processes)
                for phase, sample in zip(PHASES, times, strict=True):
                    samples[phase, language].append(sample)
            for phase, language in itertools.product(PHASES, commands):
                seconds, cpu_seconds = zip(*samples[phase, language], strict=True)
                print_record(
                    f"{piece_kib} KiB {phase} {language}",
                    share_of_c=statistics.median(wall for wall, _ in samples[phase, "c"]) / statistics.median(seconds),
                    ms=f"{1000 * statistics.median(seconds):.1f} ({1000 * min(seconds):.1f}-{1000 * max(seconds):.1f})",
                    cpu_ms=round(1000 * statistics.median(cpu_seconds)),
                )
