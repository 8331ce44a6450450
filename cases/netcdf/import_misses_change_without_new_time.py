"""An import must refuse a file that is rewritten meanwhile, or commit one state of it, also if its modification time is unchanged.

A process on another host keeps storing a counter in the first and then in the last element, so the last never exceeds the first.
It keeps the file open on a mount, which advances the time only at a sync or close. The control calls `fsync` after each write.
Promises: NC1, NC2 (changing files are refused). Kind: plain use.
"""

import itertools
import os

import h5py
import numpy

import epochstore
from epochstore.netcdf import import_netcdf
from file_job_support import mount_container
from python_support import start_process
from support import IS_CONTROL, MIB, assert_true, run_case

ELEMENT_COUNT = 8 * MIB


def rewrite_counters(path, offset):
    descriptor = os.open(path, os.O_WRONLY)
    for counter in itertools.takewhile(lambda _: not os.path.exists("stop"), itertools.count(1)):
        for index in (0, ELEMENT_COUNT - 1):
            os.pwrite(descriptor, counter.to_bytes(8, "little"), offset + 8 * index)
            if IS_CONTROL:
                os.fsync(descriptor)


def check_behaviour(pool):
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        with h5py.File(first / "values.h5", "w") as file:
            offset = file.create_dataset("field", data=numpy.zeros(ELEMENT_COUNT, "<i8")).id.get_offset()
        writer, run = start_process(rewrite_counters, first / "values.h5", offset), pool.open_run("imported")
        try:
            for step in range(4):
                import_netcdf(second / "values.h5", run, step=step, worker_count=1)
                head, tail = run.open_checkpoint(step=step)["field"][[0, -1]].tolist()
                assert_true(
                    head - tail in (0, 1), f"the import has committed first={head} and last={tail}, a mix of states"
                )
        except epochstore.InvalidArgumentError as error:
            return f"the import is refused: {error}"
        finally:
            open("stop", "w").close()
            writer.join()
    return "each import has one state"


if __name__ == "__main__":
    run_case(check_behaviour)
