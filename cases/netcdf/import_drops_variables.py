"""An import must copy every variable of an HDF5 or NetCDF-4 file, or refuse the file and name the variable.

Kind: the import commits an incomplete copy of its input.
"""

import h5py
import numpy

from epochstore.netcdf import import_netcdf
from support import assert_equal, assert_true, capture_refusal, list_complete_steps, run_case


def check_behaviour(pool):
    dtypes, omitted_labels = {"opaque": "V8", "compound": [("id", "i4"), ("name", h5py.string_dtype())]}, []
    for label, dtype in dtypes.items():
        run, path = pool.open_run(label), f"{label}.h5"
        with h5py.File(path, "w") as file:
            file["plain"] = numpy.arange(3.0)
            file.create_dataset("station_records", (3,), dtype)
        if refusal := capture_refusal(lambda: import_netcdf(path, run)):
            assert_true("station_records" in str(refusal), f"the refusal does not name the variable: {refusal}")
            assert_equal(list_complete_steps(run), [], "steps after the refusal")
        elif not any(name.startswith("station_records") for name in run.open_checkpoint()):
            omitted_labels.append(label)
    assert_true(not omitted_labels, f"a successful import omitted the variables of types {omitted_labels}")
    return "each variable is imported or refused by name"


if __name__ == "__main__":
    run_case(check_behaviour)
