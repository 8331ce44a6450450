"""Concurrent Zarr writes to different elements of a chunk on a mount must all be stored, or raise.

In the control each element is a chunk.
"""

import zarr

from files_support import mount_container
from python_support import start_process
from support import IS_CONTROL, assert_equal, run_case

WRITER_COUNT, ELEMENT_COUNT = 2, 200


def write_elements(path, first_index):
    array = zarr.open_array(path, mode="r+")
    for index in range(first_index, ELEMENT_COUNT, WRITER_COUNT):
        array[index] = 1


def check_behaviour(pool):
    with mount_container(pool, "mount") as mount:
        path = str(mount / "field.zarr")
        array = zarr.create_array(
            path, shape=(ELEMENT_COUNT,), dtype="i8", chunks=(1 if IS_CONTROL else ELEMENT_COUNT,)
        )
        writers = [start_process(write_elements, path, index, start_method="spawn") for index in range(WRITER_COUNT)]
        for writer in writers:
            writer.join()
        assert_equal([writer.exitcode for writer in writers], [0] * WRITER_COUNT, "exit statuses")
        assert_equal(int(array[:].sum()), ELEMENT_COUNT, "stored elements")
    return "all elements are stored"


if __name__ == "__main__":
    run_case(check_behaviour)
