"""Like models/analyst_get.c, through xarray, Dask or a local HDF5 file.

usage: xarray|dask|hdf5 CONTAINER_OR_FILE GET...
Gets of several steps become one selection of the whole run. The imports are not timed.
"""

import json
import os
import sys
import time
from pathlib import Path
from typing import Any

import numpy
from numpy.typing import NDArray


def compute_values(step: int, variable: int, shape: tuple[int, ...], key: tuple[slice, ...]) -> NDArray[numpy.float32]:
    """Equals compute_value() in usage.h."""
    index = numpy.zeros((), "u4")
    for length, part in zip(shape, key, strict=True):
        index = index[..., None] * numpy.uint32(length) + numpy.arange(length, dtype="u4")[part]
    index += numpy.uint32(variable * 40503 + step * 7919)
    for _ in range(3):
        index *= numpy.uint32(2654435761)
        index ^= index >> 15
    index[index >> 23 & 255 == 255] ^= 1 << 23
    return index.view("f4")


def parse_get(text: str) -> tuple[int, int, tuple[slice, ...]]:
    step, variable, *parts = text.split("/")
    ranges = [map(int, part.split(":")) for part in parts]
    return (
        int(step),
        int(variable),
        tuple(slice(start, start + count * stride, stride) for start, count, stride in ranges),
    )


def read_process_field(file_name: str, key: str) -> int:
    return int(Path("/proc/self", file_name).read_text().split(f"\n{key}:")[1].split()[0])


def count_sockets() -> int:
    return sum(os.readlink(entry).startswith("socket:") for entry in os.scandir("/proc/self/fd"))


def main() -> None:
    reader, source, *texts = sys.argv[1:]
    gets = [parse_get(text) for text in texts]
    is_series = gets[0][0] != gets[-1][0]
    if reader == "hdf5":
        import h5py
    else:
        import dask.array
        import xarray

        xarray.backends.list_engines()
        xarray.DataArray(dask.array.zeros(1)).compute()
    base_kib, base_read_bytes = read_process_field("status", "VmRSS"), read_process_field("io", "read_bytes")
    start_time, start_cpu_seconds = time.monotonic(), time.process_time()
    if reader == "hdf5":
        dataset = h5py.File(source)
    else:
        options: dict[str, Any] = {"chunks": {} if reader == "dask" else None} | (
            {} if is_series else {"step": gets[0][0]}
        )
        dataset = xarray.open_dataset(f"epochstore://{source}", engine="epochstore", **options)
    figures = {"open_seconds": time.monotonic() - start_time}
    if reader == "hdf5":
        results = [(array := dataset[f"{step}/v{variable}"])[key] for step, variable, key in gets]
    elif is_series:
        results = list((array := dataset[f"v{gets[0][1]}"])[(slice(None), *gets[0][2])].values)
    else:
        array = dataset[f"v{gets[0][1]}"]
        results = [array[key].values for _, _, key in gets if key[0].stop > key[0].start]
    figures |= {
        "seconds": time.monotonic() - start_time,
        "cpu_seconds": time.process_time() - start_cpu_seconds,
        "peak_mib": (read_process_field("status", "VmHWM") - base_kib) / 1024
        - sum(result.nbytes for result in results) / 2**20,
        "sockets": count_sockets(),
    }
    if reader == "hdf5":
        figures["device_mib"] = (read_process_field("io", "read_bytes") - base_read_bytes) / 2**20
    for (step, variable, key), result in zip(gets, results, strict=False):
        if not numpy.array_equal(result, compute_values(step, variable, array.shape[-len(key) :], key)):
            sys.exit(f"step={step} variable={variable} key={key} differs from the expected values")
    dataset.close()
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
