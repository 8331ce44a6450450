"""The documented removal of servers (drain, wait, exclude, stop) must not cost the pool service its quorum.

The drained servers are three voters that hold no fragments, so `wait --all-up` returns at once. The procedure is
repeated up to eight times, because it races with the replacement of the voters. A refused exclusion is repeated, and
must succeed within 30 s.

Promises: OP7 and OP8 (a drain keeps full redundancy; any number of drained servers can be excluded), OP13.
Kind: a documented procedure, no fault. CASE_CONTROL=1 waits 3 s before it stops the servers.
"""

import signal
import time

import epochstore
from support import IS_CONTROL, assert_success, assert_true, run_case, wait_until

ATTEMPT_COUNT = 8


def check_behaviour(pool):
    pool.open_run().open_object(1).put("dkey", "akey", b"value")
    for attempt in range(ATTEMPT_COUNT):
        status = pool.get_status()
        voters = [index for index in status["service_voters"] if index != status["service_leader"]][:3]
        pool.run_command("pool", "drain", *voters)
        pool.run_command("wait", "--all-up", "--timeout", 60)
        is_excluded = wait_until(lambda: pool.run_command("pool", "exclude", *voters, check=False).returncode == 0, 30)
        assert_true(is_excluded, f"attempt {attempt}: the drained servers {voters} cannot be excluded")
        time.sleep(3 if IS_CONTROL else 0)
        for index in voters:
            pool.signal_server(index, signal.SIGTERM)
        wait_until(lambda: not any(map(pool.is_server_running, voters)), 10)
        description = f"attempt {attempt}: after servers {voters} were drained, excluded and stopped"
        with assert_success(f"{description}, opening a container"):
            epochstore.connect(timeout=20).container("run")
        pool.run_command("pool", "reintegrate", *voters)
        pool.start_servers()
        pool.run_command("wait", "--all-up", "--timeout", 60)
    return f"the pool service survived {ATTEMPT_COUNT} removals of three voters"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8)
