"""`pool recover` must take the quotas of the newest catalog that a running server has, as it takes its containers.

Promises: OP14 (recovery continues with the newest catalog of any running server), LI7 (a write beyond a quota fails).
Kind: four voters lose their state, and the survivor has an old disk. CASE_CONTROL=1 leaves its disk current.
"""

import shutil
import signal
import time

from harness.data_directories import restore_disk, save_disk
from harness.servers import start_server
from support import IS_CONTROL, MIB, assert_equal, run_case, wait_until


def check_behaviour(pool):
    pool.run_command("container", "create", "raised", "--quota", MIB)
    time.sleep(4)
    survivor, *lost_voters = pool.get_status()["service_voters"]
    save_disk(pool, survivor)
    pool.run_command("container", "set-quota", "raised", 64 * MIB)
    pool.run_command("container", "create", "new", "--quota", 8 * MIB)
    time.sleep(1)
    # All voters stop before any can be marked down, because recovery refuses a log that is older than the pool map.
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for index in (survivor, *lost_voters):
            pool.signal_server(index, signal_number)
    wait_until(lambda: not any(map(pool.is_server_running, (survivor, *lost_voters))), 10)
    time.sleep(0.5)
    if not IS_CONTROL:
        restore_disk(pool, survivor)
    for index in lost_voters:
        shutil.rmtree(pool.directory / f"server-{index}" / "data" / "pool")
    for index in (survivor, *lost_voters):
        start_server(pool, index)
    time.sleep(3)
    pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml")
    pool.run_command("wait", "--all-up", "--timeout", 60)
    quotas = {container["name"]: container["quota_bytes"] for container in pool.get_status()["containers"]}
    assert_equal(quotas, {"raised": 64 * MIB, "new": 8 * MIB}, "quotas after the recovery")
    return "the quotas are kept"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=7)
