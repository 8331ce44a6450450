"""A cached URL with `snapshot=NAME` must show the snapshot that has this name when the URL is opened.

The name "published" is moved to a newer state between two opens in one process. Without a cache the second open reads
the new state. The control gives the second snapshot another name.
Promises: PY14 (caches are separate per container and snapshot), B2. Kind: plain use.
"""

import fsspec

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_true, run_case

PREFIXES = ("", "simplecache::", "filecache::", "blockcache::")


def read_file(prefix, path, snapshot):
    options = {"epochstore": {"snapshot": snapshot}} if prefix else {"snapshot": snapshot}
    with fsspec.open(f"{prefix}epochstore://run/{path}", **options) as file:
        return file.read()


def check_behaviour(pool):
    run = pool.open_run()
    latest = FileSystem(run)
    latest.pipe({"first": b"day 1", "second": b"day 1"})
    run.create_snapshot("day-1")
    run.create_snapshot("published")
    for prefix in PREFIXES:
        read_file(prefix, "first", "published")
    latest.pipe({"first": b"day 2", "second": b"day 2"})
    run.delete_snapshot("published")
    snapshot = run.create_snapshot("day-2" if IS_CONTROL else "published").name
    # The file "second" has never been read, so no cache has an entry for it.
    results = {(prefix, path): read_file(prefix, path, snapshot) for prefix in PREFIXES for path in ("first", "second")}
    stale = {key: data for key, data in results.items() if data != b"day 2"}
    assert_true(not stale, f"expected b'day 2' at snapshot={snapshot!r}, got {stale}")
    return "every URL shows the new snapshot"


if __name__ == "__main__":
    run_case(check_behaviour)
