"""A pickled Zarr array at a snapshot that a restore has discarded must fail, and must not return the backup's older values.

One at a snapshot that the backup has must stay readable.
Promise: docs/use/python.md, "Zarr". Kind: a restore of all servers. CASE_CONTROL=1 restarts them without the restore.
"""

import pickle
import shutil
from pathlib import Path

import zarr

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, LocalPool, assert_equal, run_case, run_python

READ_SOURCE = """
import pickle, sys, epochstore
for name in sys.argv[1:]:
    try:
        print(pickle.load(open(name, "rb"))[0])
    except epochstore.EpochReclaimedError:
        print("refused")
"""


def check_behaviour(pool: LocalPool) -> str:
    # Beyond the history window, the servers refuse the epoch themselves.
    pool.run_command("container", "create", "zarr", "--history-window", 3600)
    run = pool.open_run("zarr")
    array = zarr.create_array(ZarrStore(run), shape=(1,), dtype="i4")

    def pickle_snapshot(name: str, value: int) -> None:
        array[0] = value
        run.create_snapshot(name)
        Path(name).write_bytes(pickle.dumps(zarr.open_array(ZarrStore(run, snapshot=name), mode="r")))

    pickle_snapshot("before", 1)
    pool.stop_servers()
    for directory in pool.list_data_directories():
        shutil.copytree(directory, directory.with_name("backup"))
    pool.start_servers()
    pickle_snapshot("after", 2)
    pool.stop_servers()
    for directory in () if IS_CONTROL else pool.list_data_directories():
        shutil.rmtree(directory)
        directory.with_name("backup").rename(directory)
    pool.start_servers()
    results = run_python("-c", READ_SOURCE, "before", "after", check=True).stdout.split()
    assert_equal(results, ["1", "2" if IS_CONTROL else "refused"], "reads of the snapshots before and after the backup")
    return "no handle returns another state than its snapshot's"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
