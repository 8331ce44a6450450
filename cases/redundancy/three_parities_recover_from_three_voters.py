"""After three voters of a pool are destroyed at once, `pool recover --lost` makes a container with three parities whole.

`status` must not have counted that loss as tolerated.
Promises: OP1, FM11. Kind: the loss that the documented command exists for.
"""

from harness.process_faults import kill_servers
from rack_support import wait_for_status
from redundancy_support import list_tolerances, verify_step, write_step
from support import MIB, assert_equal, run_case

TIMEOUT_SECONDS = 300


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--redundancy", "15+3")
    write_step("run", 1, 32 * MIB)
    pool.run_command("wait", "--timeout", 90)
    status = wait_for_status(pool, lambda status: list_tolerances(status) == {"run": 3})
    assert_equal(list_tolerances(status, "tolerated_failure_count"), {"run": 2}, "the tolerance of any servers")
    wait_for_status(pool, lambda _: "2, or 3 unless all are voters" in pool.run_command("status").stdout)
    victims = status["service_voters"][:3]
    kill_servers(pool, victims)
    lost = ",".join(pool.get_address(index) for index in victims)
    pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--lost", lost)
    verify_step("run", 1)
    write_step("run", 2, 8 * MIB)
    pool.run_command("wait", "--timeout", 90)
    verify_step("run", 1)
    verify_step("run", 2)
    return f"recovered without servers {victims}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=10, cluster_arguments=("--groups", 10))
