"""A disk from an earlier format of the pool must be refused or ignored, and must not replace the current index replicas.

A trial pool is retired, and a new one is formatted on new disks with the same key and addresses. Neither has had a restart or a
failure. During a full stop the trial's disks are added as second disks without being erased. Reads must give the current values, at
the latest after these disks have been removed from the configurations again. The control erases them before it adds them.
Promises: OP11, B1, B5. Kind: an operator's mistake, without a failure.
"""

import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case, run_python

OBJECT_IDS = range(1, 201)
WRITER_SOURCE = f"""
import sys, epochstore
container = epochstore.connect().container(sys.argv[1], create=True)
for object_id in {OBJECT_IDS}:
    container.open_object(object_id).put("dkey", "akey", sys.argv[2].encode())
"""


def write_values(container_name, value):
    """Write in another process, so that this one has no map of the earlier format."""
    run_python("-c", WRITER_SOURCE, container_name, value, check=True)


def count_read_results():
    def read_value(object_id):
        try:
            value = container.open_object(object_id).get("dkey", "akey").value
            return value and value.value
        except epochstore.Error:
            return "error"

    try:
        container = epochstore.connect(timeout=5).container("run")
    except epochstore.Error:
        return {"error": len(OBJECT_IDS)}
    with ThreadPoolExecutor(len(OBJECT_IDS)) as executor:
        return dict(Counter(executor.map(read_value, OBJECT_IDS)))


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool), range(pool.server_count)

    def restart_with_directories(directories):
        servers.stop_servers()
        for index in indexes:
            servers.update_configuration(index, directories=directories)
        servers.start_servers(indexes)
        time.sleep(2)

    # The trial's logs are the longer ones.
    for _ in range(3):
        write_values("trial", "trial")
    pool.stop_servers()
    restart_with_directories(["new"])
    (pool.directory / "servers.txt").write_text(
        "".join(servers.load_configuration(index)["listen"] + "\n" for index in indexes)
    )
    pool.run_command("pool", "format")
    write_values("run", "current")
    time.sleep(4)
    for index in indexes if IS_CONTROL else ():
        shutil.rmtree(servers.get_server_directory(index) / "data")
    restart_with_directories(["new", "data"])
    pool.run_command("wait", "--all-up", "--timeout", 15, check=False)
    first_counts, health = count_read_results(), (servers.get_status() or {}).get("health")
    restart_with_directories(["new", "data"] if IS_CONTROL else ["new"])
    pool.run_command("wait", "--all-up", "--timeout", 15, check=False)
    second_counts = count_read_results()
    description = f"with the added disks, health={health} and the reads give {first_counts}; afterwards {second_counts}"
    assert_true(set(first_counts) <= {b"current", "error"} and set(second_counts) == {b"current"}, description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour, server_count=6)
