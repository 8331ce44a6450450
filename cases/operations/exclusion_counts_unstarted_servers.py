"""`pool exclude` must be refused if fewer than five servers would remain, not counting addresses that have never run a server.

A pool of five is extended by two mistyped addresses. Two servers then stop, and the operator excludes them. The control has no extension.
Promises: OP8, OP1. Kind: an operator's mistake and two stopped servers.
"""

from support import (
    IS_CONTROL,
    assert_true,
    choose_free_ports,
    describe_process,
    is_command_refusal,
    run_case,
    wait_until,
)


def check_behaviour(pool):
    if not IS_CONTROL:
        pool.run_command("pool", "extend", *(f"127.0.0.1:{port}@" for port in choose_free_ports(2)))
    for index in (0, 1):
        pool.kill_server(index)
    assert_true(
        wait_until(lambda: {0, 1} <= set(pool.get_status()["down_servers"]), 60), "unexpected: no server is marked down"
    )
    result = pool.run_command("pool", "exclude", 0, 1, check=False)
    states = [(server["state"], server["incarnation"]) for server in pool.get_status()["servers"]]
    assert_true(
        is_command_refusal(result),
        f"`pool exclude` has {describe_process(result)}; states and incarnations are {states}",
    )
    return "the exclusion is refused"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 10))
