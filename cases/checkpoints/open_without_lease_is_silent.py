"""If other readers hold all leases, an open must warn, and xarray must raise. Transfers must still keep their source.

Control: the other readers hold 100 leases. Promises: CK18, CK38, LI11, PY12. Kind: plain use at a limit.
"""

import warnings
from concurrent.futures import ThreadPoolExecutor

import xarray

import epochstore
from epochstore.netcdf import export_cdf5
from support import IS_CONTROL, assert_equal, capture_refusal, run_case, write_checkpoint

READER_COUNT = 100 if IS_CONTROL else 1250


def check_behaviour(pool):
    run = pool.open_run()
    for step in range(8):
        write_checkpoint(run, step)
    with warnings.catch_warnings(action="ignore"), ThreadPoolExecutor(32) as threads:
        readers = list(threads.map(run.open_checkpoint, [0] * READER_COUNT))
    with warnings.catch_warnings(record=True, action="always") as caught_warnings:
        checkpoint = run.open_checkpoint(1)
    has_warning = any("without a lease" in str(warning.message) for warning in caught_warnings)
    assert_equal(has_warning, not IS_CONTROL, "the warning of the open")
    for step in (None, 1, [1, 2]):
        refusal = capture_refusal(lambda step=step: xarray.open_dataset(run, step=step), epochstore.NoSpaceError)
        assert_equal(refusal is not None, not IS_CONTROL, f"the refusal of a dataset with {step=}")
    assert_equal(export_cdf5(checkpoint, "output.nc").is_complete, True, "the completeness of the CDF-5 export")
    assert_equal(run.export_checkpoint("archive", 2, part=(0, 2)).is_complete, False, "the completeness of one part")
    run.set_retention(1)
    assert_equal(run.export_checkpoint("archive", 2, part=(1, 2)).is_complete, True, "the completeness of both parts")
    return f"beside {len(readers)} readers, each call has its lease or reports the refusal"


if __name__ == "__main__":
    run_case(check_behaviour)
