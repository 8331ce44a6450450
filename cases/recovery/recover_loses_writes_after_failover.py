"""After `pool recover`, a read must return the acknowledged value or fail, and must not return an older one.

Two of five servers are down while the other three fail over and acknowledge writes. Those three then lose only `pool/`; their
fragments and index replicas are intact. The two return, and `pool recover` continues from their logs. The pool then restarts.
A refusal is accepted. In the control the two return, and catch up, before the loss.
Promises: B1, B5, FM11. Kind: the loss of three voters' state, which the command exists for.
"""

import shutil
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import epochstore
from harness.servers import ServerProcesses
from recovery_support import describe_exits, get_pool_directory, run_recovery
from support import IS_CONTROL, assert_true, is_command_refusal, run_case, run_python

OBJECT_COUNT = 200
RESTART_COUNT = 3
WRITER_SOURCE = f"""
import sys, epochstore
container = epochstore.connect().container("run", create=True)
for index in range(1, {OBJECT_COUNT} + 1):
    container.open_object(index).put("dkey", "akey", sys.argv[1].encode())
"""


def write_values(value):
    """Write in another process, so that this one has no map from before the recovery."""
    run_python("-c", WRITER_SOURCE, value, check=True)


def count_read_results():
    container = epochstore.connect(timeout=5).container("run")

    def read_value(index):
        try:
            value = container.open_object(index).get("dkey", "akey").value
            return value and value.value
        except epochstore.Error:
            return "error"

    with ThreadPoolExecutor(OBJECT_COUNT) as executor:
        return dict(Counter(executor.map(read_value, range(1, OBJECT_COUNT + 1))))


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    write_values("first")
    time.sleep(4)
    servers.stop_servers([3, 4], signal.SIGKILL)
    write_values("second")
    if IS_CONTROL:
        servers.start_servers([3, 4])
        pool.run_command("wait", "--all-up", "--timeout", 60)
    time.sleep(4)
    servers.stop_servers()
    for index in (0, 1, 2):
        shutil.rmtree(get_pool_directory(servers, index))
    servers.start_servers(range(pool.server_count))
    time.sleep(3)
    result = run_recovery(pool)
    if is_command_refusal(result) and not IS_CONTROL:
        return f"the recovery is refused: {result.stderr}"
    # Groups that know a later map version than the recovered one do not serve until restarts have raised it.
    for _ in range(RESTART_COUNT):
        time.sleep(4)
        servers.stop_servers()
        servers.start_servers(range(pool.server_count))
    pool.run_command("wait", "--all-up", "--timeout", 10, check=False)
    counts = count_read_results()
    description = (
        f"`pool recover` has exit status {result.returncode}, {describe_exits(servers)}, and the reads give {counts}"
    )
    assert_true(
        set(counts) <= ({b"second"} if IS_CONTROL else {b"second", "error"}),
        f"b'second' was acknowledged, but {description}",
    )
    return description


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
