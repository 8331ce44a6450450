"""While the pool is unavailable, a cached file system must raise, and not report that a stored file is absent.

All servers are paused for longer than `timeout`. Without a cache the same calls raise. The control pauses nothing.
Promises: FM11, B5, PY14 (failures of the pool are `epochstore.Error`s). Kind: an outage of the pool.
"""

import signal

import fsspec

import epochstore
from epochstore.files import FileSystem
from support import IS_CONTROL, assert_true, run_case


def check_behaviour(pool):
    FileSystem(pool.open_run()).pipe_file("restart", b"state")
    lookups = {}
    for prefix in ("simplecache::", "filecache::"):
        mapper = fsspec.get_mapper(f"{prefix}epochstore://run/", epochstore={"timeout": 2})
        lookups[f"{prefix}exists"] = lambda mapper=mapper: mapper.fs.exists("/restart")
        lookups[f"{prefix}in"] = lambda mapper=mapper: "restart" in mapper
    assert_true(all(look_up() for look_up in lookups.values()), "the file is absent before the outage")
    for index in range(0 if IS_CONTROL else pool.server_count):
        pool.signal_server(index, signal.SIGSTOP)
    results = {}
    try:
        for label, look_up in lookups.items():
            try:
                results[label] = look_up()
            except epochstore.Error as error:
                results[label] = type(error).__name__
    finally:
        for index in range(pool.server_count):
            pool.signal_server(index, signal.SIGCONT)
    assert_true(False not in results.values(), f"expected True or an error, got {results}")
    return f"results: {results}"


if __name__ == "__main__":
    run_case(check_behaviour)
