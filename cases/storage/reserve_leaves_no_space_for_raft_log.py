"""A pool that its own data has filled must accept snapshots or refuse them with NoSpace, and keep serving.

Each server has its own file system of 200 MiB, which nothing else uses. A job writes until NoSpace, and then creates named snapshots,
within the catalog's limit. The control writes only one block.
Promises: LI3, LI2, FM8. Kind: plain use.
"""

import contextlib
import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor

import epochstore
from harness.data_directories import mount_file_systems
from support import IS_CONTROL, MIB, assert_true, make_values, run_case

SNAPSHOT_COUNT = 3500


def check_behaviour(pool):
    mount_file_systems(pool, 200)
    run = pool.open_run(timeout=15)
    array, indexes = run.open_array("array", create=True), itertools.count(1)
    array.write(0, make_values(0, MIB).tobytes())
    for byte_count in (8 * MIB, MIB):
        with contextlib.suppress(epochstore.NoSpaceError):
            while not IS_CONTROL:
                array.write(next(indexes) << 24, make_values(1, byte_count).tobytes())
    free_bytes = min(shutil.disk_usage(directory).free for directory in pool.list_data_directories())
    # The assertions below detect a stopped pool.
    with contextlib.suppress(epochstore.Error), ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: run.create_snapshot(f"{index:x>200}"), range(SNAPSHOT_COUNT)))
    exited_servers = [index for index in range(pool.server_count) if not pool.is_server_running(index)]
    pool.stop_servers()
    result = pool.start_servers(check=False)
    summary = f"the writes left {free_bytes >> 10} KiB free; servers {exited_servers} exited; a restart prints {result.stderr[-70:]!r}"
    assert_true(not exited_servers and result.returncode == 0, summary)
    assert_true(bytes(array.read(0, MIB).value) == make_values(0, MIB).tobytes(), "the first block is wrong")
    return summary


if __name__ == "__main__":
    run_case(check_behaviour, needs_mount_namespace=True)
