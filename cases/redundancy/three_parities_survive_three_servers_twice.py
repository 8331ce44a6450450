"""Containers with three parities stay readable and writable when three servers die at once, and again after the rebuild.

The first three failures make a 16+2 container unreadable. Two of each three are voters.
Promises: OP1, OP16. Kind: failures within the redundancy.
"""

from harness.process_faults import kill_servers
from rack_support import wait_for_status
from redundancy_support import assert_stored_ratio, choose_victims, list_tolerances, verify_step, write_step
from support import MIB, assert_equal, assert_true, run_case, write_checkpoint

TIMEOUT_SECONDS = 300
FLAGS = {"wide": ["15+3"], "copies": ["4x"], "replicated": ["4+3", "--replicate-below", "1MiB"]}


def check_behaviour(pool):
    for name, flags in FLAGS.items():
        pool.run_command("container", "create", name, "--redundancy", *flags)
        write_step(name, 1, 64 * MIB if name == "wide" else 8 * MIB)
    write_checkpoint(pool.open_run("default"), 1, 32 * MIB)
    pool.open_run("default").open_array("spread", create=True).write_many(
        (chunk * 16 * MIB, bytes(MIB // 4)) for chunk in range(24)
    )
    expected = dict.fromkeys(FLAGS, 3)
    for step, tolerances in [(2, expected | {"default": 2}), (3, expected)]:
        pool.run_command("wait", "--timeout", 90)
        status = wait_for_status(pool, lambda status, tolerances=tolerances: list_tolerances(status) == tolerances)
        assert_stored_ratio(pool, "wide", 1.2, 1.3)
        assert_stored_ratio(pool, "copies", 4, 4)
        kill_servers(pool, choose_victims(status, 3))
        for name in FLAGS:
            for stored_step in range(1, step):
                verify_step(name, stored_step)
        if "default" in tolerances:
            status = wait_for_status(pool, lambda status: status["has_unreadable_stripes"])
            assert_equal(list_tolerances(status)["default"], 0, "the tolerance of 16+2")
            pool.run_command("container", "delete", "default")
        for name in FLAGS:
            write_step(name, step, 8 * MIB)
    pool.run_command("wait", "--timeout", 90)
    status = pool.get_status()
    assert_true(status["servers_down"] == 6 and status["rebuilt_stripe_count"] > 0, f"{status['servers_down']} down")
    for name in FLAGS:
        verify_step(name, 3)
    return f"rebuilt_stripe_count={status['rebuilt_stripe_count']}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=24, cluster_arguments=("--groups", 24))
