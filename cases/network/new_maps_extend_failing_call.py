"""A call that makes no progress must fail within three timeouts, also while unrelated servers cause new pool maps.

All index replicas of one group are killed, so a read cannot succeed. Another thread reads from another group, and another server
restarts every 2 s. The control omits the restarts.
Promises: OB12, CF11, FM4. Kind: more than two failures in a group, and one server in a restart loop.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor, as_completed

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case

CLIENT_TIMEOUT_SECONDS = 10


def measure_failure(values):
    start_time = time.monotonic()
    try:
        values.get("dkey", "akey")
    except epochstore.Error as error:
        return time.monotonic() - start_time, error
    assert_true(False, "unexpected success of a read without index replicas")


def write_value_without_voter_majority(servers, container):
    """Return an object whose index replicas include at most two voters, those replicas, and the status."""
    for object_id in range(100, 130):
        old_bytes = [server["index_memory_bytes"] for server in servers.get_status()["servers"]]
        values = container.open_object(object_id)
        values.put("dkey", "akey", b"value")
        time.sleep(2)
        status = servers.get_status()
        replicas = [
            server["id"] for server in status["servers"] if server["index_memory_bytes"] > old_bytes[server["id"]]
        ]
        if len(replicas) == 4 and len(set(replicas) & set(status["service_voters"])) <= 2:
            return values, replicas, status
    assert_true(False, f"unexpected replicas {replicas}")


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    client = epochstore.connect(timeout=CLIENT_TIMEOUT_SECONDS)
    container = client.container("run", create=True)
    values, replicas, status = write_value_without_voter_majority(servers, container)
    other = max(set(range(pool.server_count)) - set(replicas) - set(status["service_voters"]))
    servers.stop_servers(replicas, signal.SIGKILL)
    time.sleep(5)
    with ThreadPoolExecutor(10) as executor:
        reads = {executor.submit(container.open_object(index).get, "dkey", "akey"): index for index in range(2, 8)}
        served_values = container.open_object(reads[next(as_completed(reads))])
        future = executor.submit(measure_failure, values)
        while not future.done():
            if not IS_CONTROL:
                servers.stop_servers([other])
                servers.start_servers([other])
            time.sleep(2)
            served_values.get("dkey", "akey")
    seconds, error = future.result()
    description = f"with timeout={CLIENT_TIMEOUT_SECONDS} s, the read failed after {seconds:.0f} s: {str(error)[:150]}"
    assert_true(seconds < 3.6 * CLIENT_TIMEOUT_SECONDS, description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour, server_count=20)
