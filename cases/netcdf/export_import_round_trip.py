"""Export then import of a checkpoint must keep its step, and the types, shapes and values of its variables.

Kind: a round trip changes metadata.
"""

import numpy

from epochstore.netcdf import export_netcdf, import_netcdf
from support import assert_equal, run_case


def describe_variables(variables):
    return {name: (variable.dtype.str, variable.shape) for name, variable in variables.items()}


def check_behaviour(pool):
    run, restored_run = pool.open_run(), pool.open_run("restored")
    variables = {
        "spectral": numpy.array([1 + 2j, 3j]),
        "mask": numpy.array([True, False]),
        "date": numpy.array([b"20000101", b"2001"]),
        "weight": numpy.array([0.5, 2], "f2"),
        "sst": numpy.array([288, 289], "f4"),
    }
    with run.begin_checkpoint(4800) as checkpoint:
        for name, values in variables.items():
            checkpoint.define(name, values.shape, values.dtype, dims="k")[:] = values
    export_netcdf(run.open_checkpoint(), "archive.nc")
    import_netcdf("archive.nc", restored_run)
    restored = restored_run.open_checkpoint()
    assert_equal((restored.step, describe_variables(restored)), (4800, describe_variables(variables)), "step and types")
    for name, values in variables.items():
        assert_equal(restored[name][:].tolist(), values.tolist(), name)
    return "the step, types and values are kept"


if __name__ == "__main__":
    run_case(check_behaviour)
