"""A `multiprocessing` worker that exits with status 0 must have synced its open fsspec files.

Each worker writes to a file that a global variable keeps open, as after a pool's initializer. The start method "fork",
which is the default on Linux, and "forkserver" are the trigger. The control uses "spawn".
Promise: FS1 (a successful Python exit syncs open files, or exits with 1). Kind: plain use.
"""

import time

from epochstore.files import FileSystem
from python_support import start_process
from support import IS_CONTROL, assert_true, run_case

DATA = b"result\n" * 1000
open_files = []


def write_result(file_system, path, mode):
    open_files.append(file_system.open(path, mode))
    open_files[-1].write(DATA)


def check_behaviour(pool):
    file_system, failures = FileSystem(pool.open_run()), []
    for start_method in ("spawn",) if IS_CONTROL else ("fork", "forkserver"):
        for mode in ("wb", "ab"):
            path = f"{start_method}-{mode}"
            worker = start_process(write_result, file_system, path, mode, start_method=start_method)
            worker.join()
            time.sleep(1.5)
            if worker.exitcode == 0 and (data := file_system.cat_file(path)) != DATA:
                failures.append(f"start_method={start_method} mode={mode}: {len(data)} of {len(DATA)} bytes")
    assert_true(not failures, f"workers exited with status 0, but their files have {'; '.join(failures)}")
    return "every worker synced its file or failed"


if __name__ == "__main__":
    run_case(check_behaviour)
