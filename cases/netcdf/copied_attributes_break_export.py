"""A checkpoint that copies the global attributes of an imported classic file must survive an export and an import.

The model adds attributes of types that the classic formats lack. The control copies only the attribute `title`.
Promise: NC7 (importing an export restores types and attributes). Kind: plain use.
"""

import netCDF4
import numpy

import epochstore
from epochstore.netcdf import export_netcdf, import_netcdf
from support import IS_CONTROL, assert_true, run_case

ADDED_ATTRIBUTES = {"iteration": 5, "is_restart": True, "rotation": numpy.eye(2)}


def check_behaviour(pool):
    with netCDF4.Dataset("initial.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.title = "initial conditions"
        file.createDimension("x", 2)
        file.createVariable("t", "f4", ("x",))[:] = [1, 2]
    run, failures = pool.open_run(), []
    import_netcdf("initial.nc", run)
    initial = run.open_checkpoint()
    for step, (name, value) in enumerate(ADDED_ATTRIBUTES.items(), 1):
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.attrs.update({"title": initial.attrs["title"]} if IS_CONTROL else initial.attrs)
            checkpoint.attrs[name] = value
            checkpoint.define("t", 2, "f4", dims="x")[...] = step
        try:
            export_netcdf(original := run.open_checkpoint(step), f"{name}.nc")
        except epochstore.Error as error:
            failures.append(f"{name}={value}: {str(error)[-110:]}")
            continue
        import_netcdf(f"{name}.nc", restored_run := pool.open_run(name))
        if repr(restored := restored_run.open_checkpoint().attrs[name]) != repr(original.attrs[name]):
            failures.append(f"{name}={original.attrs[name]!r} is restored as {restored!r}")
    assert_true(not failures, "; ".join(failures))
    return "every attribute is restored"


if __name__ == "__main__":
    run_case(check_behaviour)
