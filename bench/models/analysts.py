"""Time an analyst's reads of a column-decomposed checkpoint. Prints one line of JSON per write and per query.

Each query runs in one new process on restarted servers, and is verified. The queried variables, v0 (2-D) and v1 (3-D),
have tiles of --edge columns. The others are tiny: they give the piece tables their production size without the disk
space. The writers run 256 at a time, so one machine can produce the streams of 40,000 ranks.
"""

import argparse
import math
import os
import sys
from pathlib import Path

from bench.models.analyst_get import compute_values, parse_get
from bench.models.pool import ModelPool, add_pool_options, start_model_pool
from bench.results import print_result

LEVEL_COUNT = 16
STEP_COUNT = 10
STRIDE = 16


def compute_plane_shape(rank_count: int, edge: int) -> tuple[int, ...]:
    """Equals the shape in add_columns() of model_job.c."""
    row_count = next(count for count in range(math.isqrt(rank_count), 0, -1) if rank_count % count == 0)
    return tuple(count * edge + count // 3 for count in (row_count, rank_count // row_count))


def list_queries(height: int, width: int) -> dict[str, list[str]]:
    plane, column = f"0:{height}:1/0:{width}:1", f"{height // 3}:1:1/{width // 3}:1:1"
    steps = range(1, STEP_COUNT + 1)
    return {
        "open": ["1/0/0:0:1/0:0:1"],
        "point": [f"1/1/7:1:1/{column}"],
        "section": [f"1/1/0:{LEVEL_COUNT}:1/{height // 3}:1:1/0:{width}:1"],
        "map": [f"1/0/{plane}"],
        "level": [f"1/1/7:1:1/{plane}"],
        "stride": [f"1/1/7:1:1/0:{height // STRIDE}:{STRIDE}/0:{width // STRIDE}:{STRIDE}"],
        "volume": [f"1/1/0:{LEVEL_COUNT}:1/{plane}"],
        "level_loop": [f"1/1/{level}:1:1/{plane}" for level in range(8)],
        "point_series": [f"{step}/0/{column}" for step in steps],
        "map_series": [f"{step}/0/{plane}" for step in steps],
    }


def write_hdf5(path: Path, plane_shape: tuple[int, ...]) -> None:
    import h5py

    shape, whole = (LEVEL_COUNT, *plane_shape), (slice(None), slice(None))
    with h5py.File(path, "w") as file:
        for step in range(1, STEP_COUNT + 1):
            file[f"{step}/v0"] = compute_values(step, 0, plane_shape, whole)
        volume = file.create_dataset("1/v1", shape, "f4")
        for level in range(LEVEL_COUNT):
            volume[level] = compute_values(1, 1, shape, (slice(level, level + 1), *whole))[0]


def evict_file(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_queries(pool: ModelPool, options: argparse.Namespace, rank_count: int) -> None:
    plane_shape, hdf5_path = compute_plane_shape(rank_count, options.edge), pool.directory / "reference.h5"
    containers = {name: "series" if name.endswith("series") else "single" for name in options.queries}
    for container in sorted(set(containers.values())) if options.readers != ["hdf5"] else []:
        for step in range(1, STEP_COUNT + 1 if container == "series" else 2):
            arguments = f"-n {rank_count} -v {options.variables} -e {options.edge} -l {LEVEL_COUNT} -p {options.puts}"
            arguments += f" -f {1 if container == 'series' else 2} -c 256 -s {step} {container} columns"
            figures = pool.measure_command(pool.build_program("model_job"), *arguments.split())
        print_result({"writers": rank_count, "write": container} | figures)
    if "hdf5" in options.readers:
        write_hdf5(hdf5_path, plane_shape)
    # The first restart compacts partly filled segments, which must not count as a query's reads.
    pool.servers.restart_servers(down_count=0)
    while pool.measure_command("sh", "-c", "sleep 1; echo {}")["device_read_bytes"]:
        continue
    for name, container in containers.items():
        gets = list_queries(*plane_shape)[name]
        useful_mib = (
            sum(math.prod((part.stop - part.start) // part.step for part in parse_get(get)[2]) for get in gets)
            * 4
            / 2**20
        )
        for reader in options.readers:
            if reader == "hdf5":
                evict_file(hdf5_path)
            else:
                pool.servers.restart_servers(down_count=0)
            command = (
                [pool.build_program("analyst_get")]
                if reader == "c"
                else [sys.executable, Path(__file__).with_name("analyst_get.py"), reader]
            )
            figures = pool.measure_command(*command, hdf5_path if reader == "hdf5" else container, *gets)
            if useful_mib:
                figures["device_bytes_per_byte"] = figures["device_read_bytes"] / 2**20 / useful_mib
            print_result({"writers": rank_count, "query": name, "reader": reader, "useful_mib": useful_mib} | figures)


def main() -> None:
    parser, names, readers = (
        argparse.ArgumentParser(description=__doc__),
        list(list_queries(1, 1)),
        ["c", "xarray", "dask", "hdf5"],
    )
    parser.add_argument("rank_counts", nargs="*", type=int, default=[512, 2048, 8000])
    parser.add_argument("--variables", type=int, default=400)
    parser.add_argument("--puts", type=int, default=8, help="puts per 3-D field; 8 gives 2,200 pieces per rank")
    parser.add_argument("--edge", type=int, default=64)
    parser.add_argument("--queries", nargs="+", choices=names, default=names)
    parser.add_argument("--readers", nargs="+", choices=readers, default=readers)
    add_pool_options(parser)
    options = parser.parse_args()
    for rank_count in options.rank_counts:
        with start_model_pool(options) as pool:
            measure_queries(pool, options, rank_count)
