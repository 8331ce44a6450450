"""`to_zarr(append_dim=...)` "grows all variables in one commit, or raises `ConditionFailedError`", also for Dask data.

Processes append one record at a time, and repeat a call that raises. Expected: each record is stored once, and there is no other.
The control appends NumPy data. Promises: PY11, docs/use/python.md. Kind: plain use, a race. A Dask write into a chunk that the
next append shares raises `ConditionFailedError` after the shapes have grown.
"""

import numpy
import xarray

import epochstore
from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, assert_equal, assert_true, capture_refusal, run_case

PROCESS_COUNT = 4
RECORD_COUNT = 10
RECORD_LENGTH = 20_000


def build_dataset(index):
    values = numpy.random.default_rng(index).random((1, RECORD_LENGTH))
    values[0, 0] = index
    return xarray.Dataset({"field": (("time", "x"), values)}, {"time": [index]})


def append_records(first_index):
    store = ZarrStore(epochstore.connect().container("run"))
    for index in range(first_index, first_index + RECORD_COUNT):
        dataset = build_dataset(index) if IS_CONTROL else build_dataset(index).chunk()
        while capture_refusal(lambda: dataset.to_zarr(store, append_dim="time"), epochstore.ConditionFailedError):
            pass


def check_behaviour(pool):
    store, end = ZarrStore(pool.open_run()), 1 + PROCESS_COUNT * RECORD_COUNT
    build_dataset(0).to_zarr(store, encoding={"field": {"chunks": (50, RECORD_LENGTH)}})
    processes = [start_process(append_records, index, start_method="spawn") for index in range(1, end, RECORD_COUNT)]
    for process in processes:
        process.join()
        assert_equal(process.exitcode, 0, "unexpected exit status")
    stored = xarray.open_zarr(store, consolidated=False)["field"][:, 0].values
    detail = f"{end} records were appended; the dataset has {len(stored)}, of which {numpy.isnan(stored).sum()} are NaN"
    assert_true(sorted(stored) == list(range(end)), detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
