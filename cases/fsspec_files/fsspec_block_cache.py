"""`blockcache::` in front of a URL must read the file, or refuse with a message about the cache.

Control: `simplecache::`.
Kind: the file class lacks attributes of fsspec's AbstractBufferedFile.
"""

import fsspec

from epochstore.files import FileSystem
from support import assert_equal, assert_true, capture_refusal, run_case


def check_read(protocol):
    with fsspec.open(f"{protocol}::epochstore://run/state", **{protocol: {"cache_storage": protocol}}) as file:
        assert_equal(file.read(), b"values", f"contents through {protocol}")


def check_behaviour(pool):
    FileSystem(pool.open_run()).pipe_file("state", b"values")
    check_read("simplecache")
    error = capture_refusal(lambda: check_read("blockcache"), AttributeError, NotImplementedError, ValueError)
    assert_true(not isinstance(error, AttributeError), f"blockcache raised {error!r}")
    return "blockcache reads the file or is refused"


if __name__ == "__main__":
    run_case(check_behaviour)
