"""When all servers start together, no voter may depose the leader that has just been elected.

The pool then has no leader until Raft's timeout, about 7 s. Promise: OP5. Kind: a race in a plain restart.
"""

import re

from harness.servers import ServerProcesses
from support import assert_true, run_case

# Under load, an election can time out and be repeated.
IS_EXCLUSIVE = True
RESTART_COUNT = 60


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)
    deposed_count = 0
    for _ in range(RESTART_COUNT):
        servers.stop_servers()
        offsets = [len(servers.read_log(index)) for index in indexes]
        servers.start_servers(indexes)
        while pool.run_command("wait", "--all-up", "--timeout", 60, check=False).returncode != 0:
            assert_true(not servers.list_exited_servers(), "unexpected exit of a server")
        log = "".join(servers.read_log(index)[offsets[index] :] for index in indexes)
        led_terms = set(re.findall(r"leading the pool service term=(\d+)", log))
        assert_true(led_terms, "unexpected absence of a leader in the logs")
        deposed_count += bool(led_terms & set(re.findall(r"starting an election term=(\d+)", log)))
    assert_true(deposed_count == 0, f"a new leader was deposed in {deposed_count} of {RESTART_COUNT} starts")
    return f"{RESTART_COUNT} starts kept their first leader"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 1))
