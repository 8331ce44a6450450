"""An h5py file's Boolean datasets must be imported as Boolean, also if the file has an unrelated named Boolean type.

The control has no named type. Promises: NC1, NC4. Kind: plain use. One such type disables h5py's Boolean mapping for the file.
"""

import h5py
import numpy

from epochstore.netcdf import import_netcdf
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    run = pool.open_run()
    with h5py.File("state.h5", "w") as file:
        file["mask"], file["values"] = numpy.array([False, False, True]), numpy.array([10, 20, 30])
        if not IS_CONTROL:
            file["flag_type"] = numpy.dtype(bool)
    import_netcdf("state.h5", run)
    checkpoint = run.open_checkpoint()
    mask = checkpoint["mask"][:]
    assert_equal(checkpoint["values"][:][mask].tolist(), [30], f"values selected by the mask of dtype={mask.dtype}")
    return "the mask is Boolean"


if __name__ == "__main__":
    run_case(check_behaviour)
