"""An fsspec file must accept every contiguous buffer, as a file of `open` does, also one without dimensions.

A program writes a Fortran record, whose markers are NumPy scalars, and reads a marker into a ctypes integer.
In the control, both buffers have one dimension.
Promises: PY14, PY8 (every error is an epochstore.Error).
Kind: plain use. The binding's buffer type refuses a buffer without a shape.
"""

import ctypes

import numpy

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    marker = numpy.int32([4] if IS_CONTROL else 4)
    with tree.open("record", "wb") as file:
        for part in (marker, b"data", marker):
            file.write(part)
    output = (ctypes.c_int32 * 1)() if IS_CONTROL else ctypes.c_int32()
    with tree.open("record", "rb") as file:
        file.readinto(output)
    assert_equal(bytes(output), marker.tobytes(), "record marker")
    return "the file accepts both buffers"


if __name__ == "__main__":
    run_case(check_behaviour)
