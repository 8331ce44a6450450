"""A `to_zarr(append_dim=...)` that raises `UnavailableError` must have added no record, so that it can be repeated (PY11, OB11).

All servers are paused when xarray starts to consolidate the metadata. The wrapper of
`zarr.consolidate_metadata` only selects that time. The program finds the old length with `open_zarr`, and repeats the append.
The control pauses nothing.
"""

import contextlib
from unittest import mock

import numpy
import xarray
import zarr

import epochstore
from epochstore.zarr_store import ZarrStore
from harness.process_faults import pause_servers
from support import IS_CONTROL, assert_equal, run_case


def build_records(*times):
    return xarray.Dataset({"field": ("time", numpy.array(times) * 10)}, {"time": list(times)})


def check_behaviour(pool):
    store, consolidate_metadata = ZarrStore(pool.open_run(timeout=2)), zarr.consolidate_metadata
    build_records(1, 2).to_zarr(store)

    def consolidate_during_outage(*arguments, **options):
        with contextlib.nullcontext() if IS_CONTROL else pause_servers(pool):
            return consolidate_metadata(*arguments, **options)

    error_name = None
    try:
        with mock.patch("zarr.consolidate_metadata", consolidate_during_outage):
            build_records(3).to_zarr(store, append_dim="time")
    except epochstore.Error as error:
        error_name = type(error).__name__
    pool.run_command("wait", "--all-up", "--timeout", 60)
    store = ZarrStore(pool.open_run())
    visible_times = xarray.open_zarr(store, chunks=None)["time"].values.tolist()
    if 3 not in visible_times:
        build_records(3).to_zarr(store, append_dim="time")
    times = xarray.open_zarr(store, chunks=None)["time"].values.tolist()
    assert_equal(times, [1, 2, 3], f"the times after {error_name}, a read of {visible_times} and a repetition")
    return f"each record exists once; the first append raised {error_name}"


if __name__ == "__main__":
    run_case(check_behaviour)
