"""Two concurrent writes to a chunk must both be stored. Zarr's local store loses one, on a mount as in a local directory.

One write runs between the other's read and its replacement of the chunk. In the control each element is a chunk.
"""

import asyncio

import zarr
from zarr.storage import LocalStore

from files_support import mount_container
from support import IS_CONTROL, assert_equal, run_case


class InterleavingStore(LocalStore):
    async def set(self, key, value):
        await asyncio.to_thread(lambda: zarr.open_array(self.root, mode="r+").set_basic_selection(1, 1))
        await super().set(key, value)


def write_concurrently(path):
    array = zarr.create_array(path, shape=(2,), dtype="i8", chunks=(1 if IS_CONTROL else 2,))
    zarr.open_array(InterleavingStore(path), mode="r+")[0] = 1
    return array[:].tolist()


def check_behaviour(pool):
    with mount_container(pool, "mount") as mount:
        elements, local_elements = map(write_concurrently, [str(mount / "field.zarr"), "local.zarr"])
    assert_equal(elements, [1, 1], f"elements on the mount (in a local directory: {local_elements})")
    return "both writes are stored"


if __name__ == "__main__":
    run_case(check_behaviour)
