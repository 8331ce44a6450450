"""An import must refuse a file whose values are rewritten meanwhile, or commit one version of them.

The values are in the target of an external link, which another process rewrites in place during the import. In the control
that process rewrites the imported file itself, and the import is refused.
Promises: NC1, NC2 (changing files are refused). Kind: plain use.
"""

import os
import time

import h5py
import numpy

import epochstore
from epochstore.netcdf import import_netcdf
from python_support import start_process
from support import IS_CONTROL, MIB, assert_true, run_case

VALUE_BYTES = 64 * MIB


def rewrite_values(offset):
    descriptor, version = os.open("values.h5", os.O_WRONLY), 1
    while not os.path.exists("stop"):
        version = version % 255 + 1
        os.pwrite(descriptor, bytes([version]) * VALUE_BYTES, offset)
        time.sleep(0.01)


def check_behaviour(pool):
    with h5py.File("values.h5", "w") as file:
        offset = file.create_dataset("field", data=numpy.ones(VALUE_BYTES, "u1")).id.get_offset()
    with h5py.File("main.h5", "w") as file:
        file["field"] = h5py.ExternalLink("values.h5", "field")
    writer, run = start_process(rewrite_values, offset), pool.open_run()
    try:
        for step in range(5):
            import_netcdf("values.h5" if IS_CONTROL else "main.h5", run, step=step)
            versions = numpy.unique(run.open_checkpoint(step=step)["field"][::4096]).tolist()
            assert_true(len(versions) == 1, f"the import has committed a mix of the versions {versions}")
    except epochstore.InvalidArgumentError as error:
        return f"the import is refused: {error}"
    finally:
        open("stop", "w").close()
        writer.join()
    return "each import has one version"


if __name__ == "__main__":
    run_case(check_behaviour)
