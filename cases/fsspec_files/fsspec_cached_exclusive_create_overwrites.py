"""Mode "xb" never replaces an existing file, also through `simplecache::` or `filecache::`.

Promises: FS7, PY14. Kind: plain use. The control uses the URL without a cache.
"""

import contextlib

import fsspec

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    for prefix in [""] if IS_CONTROL else ["simplecache::", "filecache::"]:
        tree.pipe("result", b"old")
        with contextlib.suppress(FileExistsError), fsspec.open(f"{prefix}epochstore://run/result", "xb") as file:
            file.write(b"new")
        assert_equal(tree.cat("result"), b"old", f"contents after an exclusive creation with prefix={prefix!r}")
    return "the existing file is unchanged"


if __name__ == "__main__":
    run_case(check_behaviour)
