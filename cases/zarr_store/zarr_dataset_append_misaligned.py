"""After concurrent `to_zarr(append_dim=...)` calls, each acknowledged record must have its own values in every variable.

Two processes append records whose variables all equal their time. A call may be refused. In the control the second
process starts after the first has ended.
Promise: PY11 (appends are atomic across processes). Kind: plain use, two processes.
"""

import multiprocessing
import random
import time

import xarray
import zarr

from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, assert_true, run_case

NAMES = ("time", "a", "b", "c")


def build_record(value):
    return xarray.Dataset({name: ("time", [value]) for name in NAMES[1:]}, {"time": [value]})


def append_records(store, first_value, queue):
    acknowledged = []
    for value in range(first_value, first_value + 10):
        try:
            build_record(value).to_zarr(store, append_dim="time")
            acknowledged.append(value)
        except Exception:
            pass
        time.sleep(random.SystemRandom().uniform(0, 0.1))
    queue.put(acknowledged)


def check_behaviour(pool):
    for round_index in range(8):
        store, queue = ZarrStore(pool.open_run(f"run-{round_index}")), multiprocessing.Queue()
        build_record(1).to_zarr(store, encoding={name: {"chunks": (1,)} for name in NAMES})
        for first_value in (100, 200):
            process = start_process(append_records, store, first_value, queue)
            if IS_CONTROL:
                process.join()
        acknowledged = queue.get(timeout=60) + queue.get(timeout=60)
        group = zarr.open_group(store, mode="r", use_consolidated=False)
        columns = {name: group[name][:].tolist() for name in NAMES}
        records = set(zip(*columns.values()))
        misaligned = [value for value in acknowledged if (value,) * len(NAMES) not in records]
        assert_true(
            not misaligned,
            f"round {round_index}: {len(misaligned)} of {len(acknowledged)} acknowledged records are at different "
            f"indexes of the variables: {columns}",
        )
    return "every acknowledged record is aligned"


if __name__ == "__main__":
    run_case(check_behaviour)
