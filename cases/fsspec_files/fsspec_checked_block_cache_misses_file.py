"""`blockcache::` with `check_files=True` must open an existing file more than once.

On c6b619c both reads succeed. The control omits `check_files`. Promise: PY14. Kind: plain use.
"""

import fsspec

from epochstore.files import FileSystem
from support import IS_CONTROL, CaseFailure, assert_equal, run_case


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    tree.pipe_file("data", b"contents")
    cache = fsspec.filesystem("blockcache", fs=tree, cache_storage="cache", check_files=not IS_CONTROL)
    for index in range(2):
        try:
            with cache.open("data") as file:
                assert_equal(file.read(), b"contents", f"read {index}")
        except FileNotFoundError as error:
            raise CaseFailure(f"open {index} of an existing file raised FileNotFoundError: {error}") from error
    return "both reads returned the contents"


if __name__ == "__main__":
    run_case(check_behaviour)
