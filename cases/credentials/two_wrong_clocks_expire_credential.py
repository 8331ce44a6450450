"""A valid credential must keep working when one of two servers with wrong clocks restarts.

Expected: no write with a credential that expires in an hour fails. Expiry uses the median of the servers' clocks.
Promises: FM7 (docs/use/guarantees.md: wrong clocks on two servers have no effect), FM1, SE5.
Fault: after the pool's start, the clocks of two of five servers are a day ahead, and these servers restart in turn.
The control has one wrong clock.
"""

import subprocess
import threading
import time

import epochstore
from support import IS_CONTROL, assert_true, build_mock_environment, describe_error, run_case, wait_until

TIMEOUT_SECONDS = 600
RESTART_COUNT = 60


def check_behaviour(pool):
    pool.open_run()
    target = epochstore.connect(pool.create_credential("run", "--expires-in", "1h")).container("run").open_object(1)
    environment = build_mock_environment(MOCK_CLOCK_OFFSET_SECONDS=86400)
    leader = pool.get_status()["service_leader"]
    indexes = [index for index in range(pool.server_count) if index != leader][:2]
    errors = []

    def write_values():
        try:
            while True:
                for index in range(100):
                    target.put(str(index), "value", bytes(4096))
        except epochstore.Error as error:
            errors.append(describe_error(error))

    def is_serving(index, old_incarnation):
        status = pool.get_status()
        return status["servers"][index]["incarnation"] > old_incarnation and status["unserved_group_count"] == 0

    threading.Thread(target=write_values, daemon=True).start()
    for restart_index in range(RESTART_COUNT):
        index = indexes[restart_index % 2]
        incarnation = pool.get_status()["servers"][index]["incarnation"]
        pool.kill_server(index)
        time.sleep(0.5)
        has_wrong_clock = index == indexes[0] or not IS_CONTROL
        process = pool.spawn_server(
            f"server-{index}/server.toml", environment if has_wrong_clock else None, stderr=subprocess.DEVNULL
        )
        (pool.directory / f"server-{index}" / "pid").write_text(f"{process.pid}\n")
        assert_true(
            wait_until(lambda: is_serving(index, incarnation), 60), f"unexpected: server {index} does not serve"
        )
        time.sleep(0.3)
        assert_true(not errors, f"after restart {restart_index + 1}, a write with a valid credential failed: {errors}")
    return f"no write failed during {RESTART_COUNT} restarts"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
