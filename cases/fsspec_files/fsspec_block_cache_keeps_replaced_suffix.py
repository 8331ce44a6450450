"""`blockcache::` must return one version of a file that `pipe` has replaced by a shorter one.

The file is read, replaced, and read twice. In the control both versions have one length. Promises: PY14, and docs/use/files.md
(a file is replaced atomically). Kind: plain use. The cache writes the new version into the old version's local file, and then
serves that whole file.
"""

from pathlib import Path

import fsspec

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_true, run_case


def check_behaviour(pool):
    tree, versions = FileSystem(pool.open_run()), [b"old old old", b"new new new" if IS_CONTROL else b"new"]
    options = {"blockcache": {"cache_storage": str(Path("cache").absolute())}}
    for version in versions:
        tree.pipe_file("values", version)
        for index in range(2):
            with fsspec.open("blockcache::epochstore://run/values", **options) as file:
                data = file.read()
            assert_true(data in versions, f"read {index} after writing {version!r} returned {data!r}")
    return "each read returned one version"


if __name__ == "__main__":
    run_case(check_behaviour)
