"""A snapshot reads the same bytes through one handle before and after a rollback to an earlier snapshot.

Promises B2 and FM11 (reads at an epoch are exact and repeatable, never zeros), and OB7 (earlier handles read the
replacement). The write through that handle may be refused, but the reads must return the bytes.
Fault: none. With CASE_CONTROL=1 the rollback is left out.
"""

import contextlib

import epochstore
from array_support import REPLACEMENT_BYTES, replace_array
from support import IS_CONTROL, assert_equal, assert_success, run_case


def read_snapshot(array):
    return array.read(0, 8, snapshot="after").value, array.get_size(snapshot="after").value


def check_behaviour(pool):
    container = pool.open_run()
    array = container.open_array("data", create=True)
    array.write(0, b"previous")
    container.create_snapshot("before")
    replace_array("run/data", b"n")
    container.create_snapshot("after")
    expected = (b"n" * 8, REPLACEMENT_BYTES)
    assert_equal(read_snapshot(array), expected, "unexpected bytes and size of snapshot 'after' before the rollback")

    if not IS_CONTROL:
        container.roll_back("before")
    with contextlib.suppress(epochstore.NotFoundError):
        array.write(8, b"appended")
    with assert_success("the second read of snapshot 'after' through the same handle"):
        actual = read_snapshot(array)
    assert_equal(actual, expected, "bytes and size of snapshot 'after', read again through the same handle")
    return "the snapshot reads the same"


if __name__ == "__main__":
    run_case(check_behaviour)
