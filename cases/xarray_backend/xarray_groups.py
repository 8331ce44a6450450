"""The xarray backend must refuse an unknown group, support open_datatree, and return names that to_netcdf accepts.

Kind: the xarray backend differs from xarray's NetCDF backend.
"""

import xarray

from support import assert_equal, assert_true, capture_refusal, describe_error, run_case


def check_behaviour(pool):
    run, failures = pool.open_run(), []
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("ocean/t", 2, "f4", dims="x")[:] = 1

    def open_group(group):
        return xarray.open_dataset(run.open_checkpoint(), engine="epochstore", group=group)

    assert_equal(open_group("ocean")["t"].values.tolist(), [1, 1], "values in group 'ocean'")
    if "ocaen" not in str(capture_refusal(lambda: open_group("ocaen"), KeyError, OSError, ValueError)):
        failures.append("the unknown group 'ocaen' is not refused by name")
    try:
        tree = xarray.open_datatree(run.open_checkpoint(), engine="epochstore")
        assert_equal(tree["ocean/t"].values.tolist(), [1, 1], "values in the tree")
    except NotImplementedError:
        failures.append("open_datatree raises NotImplementedError")
    try:
        open_group(None).to_netcdf("output.nc")
    except ValueError as error:
        failures.append(f"to_netcdf raises {describe_error(error)[:120]}")
    assert_true(not failures, "; ".join(failures))
    return "groups behave as in the NetCDF backend"


if __name__ == "__main__":
    run_case(check_behaviour)
