"""A write that fits its container's quota must not fail with `NoSpace` because one server pauses during its commit.

Each attempt uses a new container. The delay of the pause converges on the end of the write, where its commit is.

Promises: FM1 (no call fails if a server pauses), LI7 (only a write beyond a quota fails).
Kind: one paused server. CASE_CONTROL=1 doubles the quota, so that bytes which are counted twice still fit.
"""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import epochstore
from support import IS_CONTROL, MIB, assert_success, make_values, run_case, wait_until

# The write stores 123 MiB in 8+2 stripes.
WRITE_BYTES = 96 * MIB
QUOTA_BYTES = (300 if IS_CONTROL else 150) * MIB
DURATION_SECONDS = 140


def check_behaviour(pool):
    connection, data, executor = epochstore.connect(), make_values(1, WRITE_BYTES), ThreadPoolExecutor(1)
    deadline, delay_seconds, attempt_count = time.monotonic() + DURATION_SECONDS, 0.1, 0
    while time.monotonic() < deadline:
        attempt_count += 1
        name = f"run-{attempt_count}"
        pool.run_command("container", "create", name, "--quota", QUOTA_BYTES)
        array = connection.container(name).open_array("array", create=True)
        time.sleep(0.3)
        leader = pool.get_status()["service_leader"]
        paused_server = random.choice([index for index in range(pool.server_count) if index != leader])
        result = executor.submit(array.write, 0, data)
        time.sleep(delay_seconds)
        pool.signal_server(paused_server, signal.SIGSTOP)
        delay_seconds *= 0.93 if wait([result], timeout=0.3).done else 1.07
        with assert_success(f"attempt {attempt_count}: with one server paused, a write within the quota"):
            result.result()
        pool.signal_server(paused_server, signal.SIGCONT)
        connection.delete_container(name)
        wait_until(lambda: pool.get_status()["servers_up"] == pool.server_count, 30)
    return f"{attempt_count} writes succeeded"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=10)
