"""A call to a group that is not served must fail after about one timeout, on an idle pool with a fast network.

All index replicas of the only group are killed. The control stops all servers.
Promises: OB12, CF11, FM4. Kind: more than two failures in a group.
"""

import signal
import time

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case

CLIENT_TIMEOUT_SECONDS = 10


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    values = pool.open_run(timeout=CLIENT_TIMEOUT_SECONDS).open_object(1)
    values.put("dkey", "akey", b"value")
    time.sleep(2)
    status = servers.get_status()
    replicas = [server["id"] for server in status["servers"] if server["index_memory_bytes"] > 0]
    assert_true(
        len(set(replicas) & set(status["service_voters"])) <= 2, f"unexpected voters among the replicas {replicas}"
    )
    servers.stop_servers(None if IS_CONTROL else replicas, signal.SIGKILL)
    time.sleep(5)
    start_time = time.monotonic()
    try:
        values.get("dkey", "akey")
    except epochstore.Error as error:
        seconds = time.monotonic() - start_time
        description = (
            f"with timeout={CLIENT_TIMEOUT_SECONDS} s, the read failed after {seconds:.0f} s: {str(error)[:150]}"
        )
        assert_true(seconds < 2 * CLIENT_TIMEOUT_SECONDS, description)
        return description
    assert_true(False, "unexpected success of a read without index replicas")


if __name__ == "__main__":
    run_case(check_behaviour, server_count=20, cluster_arguments=("--groups", 1))
