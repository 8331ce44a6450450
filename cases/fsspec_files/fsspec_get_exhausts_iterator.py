"""`get` and `copy` must accept an iterator of sources, as fsspec's local file system does. The control passes a tuple.

Promise: PY14. Kind: plain use.
"""

import os

from fsspec.implementations.local import LocalFileSystem

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    convert = tuple if IS_CONTROL else iter
    for label, tree in (("local", LocalFileSystem()), ("container", FileSystem(pool.open_run()))):
        tree.pipe({"a": b"1", "b": b"2"})
        tree.makedirs("copies")
        os.mkdir(label)
        tree.get(convert(["a", "b"]), f"{label}/")
        assert_equal(sorted(os.listdir(label)), ["a", "b"], f"the downloads from the {label} tree")
        tree.copy(convert(["a", "b"]), "copies/")
        assert_equal(len(tree.ls("copies")), 2, f"the count of the copies in the {label} tree")
    return "both calls copy the iterator's files"


if __name__ == "__main__":
    run_case(check_behaviour)
