#!/usr/bin/env python3
"""Alternate placement by writer (tile count 0) and by tile, and print one line per run."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from soak_pool import LocalPool, start_pool

CASES = {
    "large": "--ranks 125 --variables 16 --piece-bytes 1061208 --restart-ranks 64",
    "small": "--ranks 125 --variables 268 --piece-bytes 64000 --restart-ranks 64",
} | {
    workload: f"--ranks 120 --variables {variable_count} --piece-bytes 280000 --restart-ranks 70 --workload {workload}"
    for workload, variable_count in [("records", 64), ("particles", 64), ("mixed", 105), ("scattered", 64)]
}
FIGURES = {
    "seconds": ".2f",
    "client_cpu_seconds": ".1f",
    "server_cpu_seconds": ".1f",
    "device_bytes_per_byte": ".2f",
    "mean_sockets": ".0f",
    "busiest_bytes_over_mean": ".1f",
}


def measure_run(pool: LocalPool, server_count: int, tile_count: str, arguments: list[str]) -> str:
    """Return the figures of a checkpoint and of a restart. The servers are not restarted between them."""
    command = [sys.executable, str(Path(__file__).with_name("run_ranks.py")), *arguments, "--limit", "none"]
    command += ["--idle-seconds", "0", "--program", "target/ranks", "--pool", pool.environment["EPOCHSTORE_POOL"]]
    command += ["--pid-files", *(str(pool.get_server_directory(index) / "pid") for index in range(server_count))]
    result = json.loads(subprocess.check_output(command, env=os.environ | {"EPOCHSTORE_TILE_COUNT": tile_count}))
    phases = result["checkpoints"][-1], result["restart"]
    return "|".join(" ".join(format(phase[name], spec) for name, spec in FIGURES.items()) for phase in phases)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", choices=CASES, required=True)
    parser.add_argument("--servers", type=int, default=36)
    parser.add_argument("--tile-counts", nargs="+", required=True)
    options, rank_arguments = parser.parse_known_args()
    with (
        tempfile.TemporaryDirectory(dir="target") as directory,
        start_pool(Path("epochstore"), Path(directory).resolve(), "--servers", options.servers) as pool,
    ):
        measure_run(pool, options.servers, "0", ["--container", "warm-up", "--ranks", "125", "--variables", "8"])
        for index, tile_count in enumerate(options.tile_counts):
            arguments = [*CASES[options.case].split(), "--container", f"run-{index}", *rank_arguments]
            figures = measure_run(pool, options.servers, tile_count, arguments)
            print(options.case, options.servers, tile_count, figures, sep="|", flush=True)


if __name__ == "__main__":
    main()
