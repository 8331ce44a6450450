"""An HDF5 float16 or long double dataset must be imported with its values, or be refused by name without a crash.

Kind: an unsupported type is not detected; the NetCDF library reports it as a string variable.
"""

import h5py
import numpy

from support import assert_true, describe_process, is_command_refusal, run_case, run_python


def check_behaviour(pool):
    run, failures = pool.open_run(), {}
    for dtype in ("float16", "longdouble"):
        with h5py.File("input.h5", "w") as file:
            file["weights"] = numpy.array([1, 2, 3], dtype)
        result = run_python("-m", "epochstore", "import-netcdf", "input.h5", "run")
        if result.returncode == 0:
            if (stored := run.open_checkpoint()["weights"][:].tolist()) != [1, 2, 3]:
                failures[dtype] = f"expected [1, 2, 3], got {stored}"
        elif not (is_command_refusal(result) and "weights" in result.stderr):
            failures[dtype] = describe_process(result)
    assert_true(not failures, str(failures))
    return "each dataset is imported or refused by name"


if __name__ == "__main__":
    run_case(check_behaviour)
