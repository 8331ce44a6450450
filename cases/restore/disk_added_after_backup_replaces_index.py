"""After a restore from a backup, a disk that the backup lacks must not replace the current index replicas.

All stopped servers' directories are copied, and one server then gets a second disk. Later the directories and configurations are
restored, and the pool acknowledges new writes. During the next full stop, the operator adds that disk again, with its old contents. The
server may refuse it. The control empties it first.
Promises: B1, B3, OP10, FM2, FM11. Kind: one old disk on one server; no failure.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case

ARRAY_COUNT = 16


def put_arrays(pool, text):
    for index in range(ARRAY_COUNT):
        pool.run_command("put", f"run/array-{index}", "-", input=text)


def check_behaviour(pool):
    servers = ServerProcesses(pool)
    pool.run_command("container", "create", "run", "--history-window", "1h")
    put_arrays(pool, "backup")
    pool.stop_servers()
    for directory in pool.list_data_directories():
        shutil.copytree(directory, directory.with_name("backup"))
    servers.update_configuration(0, directories=["data", "added"])
    pool.start_servers()
    for _ in range(4):
        put_arrays(pool, "discarded")
    pool.stop_servers()

    for directory in pool.list_data_directories():
        shutil.rmtree(directory)
        directory.with_name("backup").rename(directory)
    servers.update_configuration(0, directories=["data"])
    pool.start_servers()
    put_arrays(pool, "current")
    pool.stop_servers()

    if IS_CONTROL:
        shutil.rmtree(servers.get_server_directory(0) / "added")
    servers.update_configuration(0, directories=["data", "added"])
    servers.start_servers(range(pool.server_count))
    pool.run_command("wait", "--timeout", 15, check=False)
    with ThreadPoolExecutor(ARRAY_COUNT) as executor:
        results = executor.map(
            lambda index: pool.run_command("get", f"run/array-{index}", check=False), range(ARRAY_COUNT)
        )
    wrong_texts = [result.stdout or result.stderr[:25] for result in results if result.stdout != "current"]
    assert_true(
        not wrong_texts,
        f"{len(wrong_texts)} of {ARRAY_COUNT} arrays read {sorted(set(wrong_texts))} instead of the acknowledged 'current', "
        f"with health={pool.get_status()['health']}",
    )
    return "every array has its acknowledged contents"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 10))
