"""One disk from after a restored backup must not keep the other four servers from starting the pool.

A server gets a second disk after the backup, and a container is created. The backup is restored, and the pool acknowledges new writes.
During the next full stop, the disk is added again with its old contents. Only that server may fail. The control empties the disk first.
Promises: FM2, OP5, and docs/operations/operations.md: such a server exits. Kind: one old disk on one server; no failure.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case, wait_until

ARRAY_COUNT = 16


def put_arrays(pool, text, container="run"):
    for index in range(ARRAY_COUNT):
        pool.run_command("put", f"{container}/array-{index}", "-", input=text)


def start_discarded_disk(pool, discarded_restart_count=0):
    """Restore a backup, write and stop. Then start only server 0, with a disk from the discarded history."""
    servers = ServerProcesses(pool)
    pool.run_command("container", "create", "run", "--history-window", "1h")
    put_arrays(pool, "backup")
    pool.stop_servers()
    for directory in pool.list_data_directories():
        shutil.copytree(directory, directory.with_name("backup"))
    servers.update_configuration(0, directories=["data", "added"])
    pool.start_servers()
    pool.run_command("container", "create", "later")
    put_arrays(pool, "discarded", "later")
    for _ in range(4):
        put_arrays(pool, "discarded")
    pool.stop_servers()
    for _ in range(discarded_restart_count):
        pool.start_servers()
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
    # Otherwise the voters can start before this server answers.
    start_count = servers.read_log(0).count("listening")
    servers.start_servers([0])
    wait_until(lambda: servers.read_log(0).count("listening") > start_count, 30)
    return servers


def verify_arrays(pool, servers):
    result = pool.run_command("wait", "--timeout", 45, check=False)
    cause = servers.read_log(1).rpartition("cause=")[2][:170].strip()
    assert_true(
        result.returncode == 0,
        f"the pool does not start, servers {servers.list_exited_servers()} exited, cause={cause}",
    )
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


def check_behaviour(pool, discarded_restart_count=0):
    servers = start_discarded_disk(pool, discarded_restart_count)
    servers.start_servers(range(1, pool.server_count))
    return verify_arrays(pool, servers)


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 10))
