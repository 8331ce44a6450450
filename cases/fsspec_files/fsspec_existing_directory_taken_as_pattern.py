"""A path below an existing directory `member[1]` must never select the files of the directory `member1`.

Zarr stores a chunk of fill values by deleting its key, which is missing in a new array. A mapper looks up and pops a missing key.
The control names the directory `member(1)`. Promises: PY15 (an existing name is never a pattern), PY9. Kind: plain use.
Only the whole path is tested for existence, so the existing directory of a missing file becomes a pattern.
"""

import zarr

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    tree, name = FileSystem(pool.open_run()), "member(1)" if IS_CONTROL else "member[1]"
    other_array = zarr.create_array("epochstore://run/member1", shape=4, chunks=2, dtype="i4")
    other_array[:] = 5
    tree.pipe_file("member1/state", b"other")

    zarr.create_array(f"epochstore://run/{name}", shape=4, chunks=2, dtype="i4")[:] = 0
    popped = tree.get_mapper(name).pop("state", None)

    actual = {
        "other array": other_array[:].tolist(),
        "popped": popped,
        "other file exists": tree.exists("member1/state"),
    }
    assert_equal(
        actual, {"other array": [5] * 4, "popped": None, "other file exists": True}, f"after calls below {name}"
    )
    return "the other directory is unchanged"


if __name__ == "__main__":
    run_case(check_behaviour)
