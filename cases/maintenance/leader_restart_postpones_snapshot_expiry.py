"""A restart of the pool service's leader must not give an expiring snapshot its elapsed lifetime back.

The pool is idle for 30 s after the snapshot's creation, and its leader then restarts. The expiry may move by the duration of that restart,
and 15 s more. The control restarts a server that is not the leader.
Promises: OB2, and `--expires-in` ("Delete the snapshot after this long"). Kind: a rolling restart.
"""

import time
from datetime import datetime

from support import IS_CONTROL, assert_true, run_case

IDLE_SECONDS = 30
MARGIN_SECONDS = 15


def read_expiry_seconds(pool):
    return datetime.fromisoformat(pool.run_command("snapshot", "list", "run").stdout.split()[-1]).timestamp()


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    pool.run_command("snapshot", "create", "run", "hourly", "--expires-in", "1h")
    first_expiry_seconds = read_expiry_seconds(pool)
    time.sleep(IDLE_SECONDS)
    start_time = time.monotonic()
    pool.kill_server((pool.get_status()["service_leader"] + IS_CONTROL) % pool.server_count)
    pool.start_servers()
    time.sleep(1)
    delay_seconds, restart_seconds = read_expiry_seconds(pool) - first_expiry_seconds, time.monotonic() - start_time
    detail = f"a restart of {restart_seconds:.0f} s after {IDLE_SECONDS} idle seconds moves the expiry by {delay_seconds:.0f} s"
    assert_true(delay_seconds <= restart_seconds + MARGIN_SECONDS, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 8))
