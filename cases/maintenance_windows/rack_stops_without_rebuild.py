"""A rack in maintenance stops and restarts under back-to-back verified checkpoints, with no failed call and no rebuild.

The rack has the pool service's leader, and two members of some groups, whose stripes then have no parity left. A checkpoint
from during the stop must survive the loss of that rack and of two more servers. The control omits the stop.
Promises: OP28. Kind: a documented procedure.
"""

import signal

from rack_support import CHECKPOINT_BYTES, run_checkpoints, wait_for_status
from support import IS_CONTROL, assert_equal, assert_success, assert_true, run_case, verify_checkpoint, write_checkpoint
from window_support import STOP_SECONDS, WindowPool

TIMEOUT_SECONDS = 400


def stop_rack(pool, servers, rack):
    servers.stop_servers(servers.list_servers(rack), signal.SIGKILL)
    servers.wait_until_stopped(rack)
    write_checkpoint(pool.open_run("meanwhile"), 1, 4 * CHECKPOINT_BYTES)
    servers.verify_stored_data()
    result = pool.run_command("wait", "--timeout", STOP_SECONDS, check=False)
    assert_true(result.returncode != 0, "`wait` has returned although stripes lack the rack's fragments")
    status = servers.wait_until_stopped(rack)
    assert_true(0 < status["deferred_stripe_count"] == status["degraded_stripe_count"], f"unexpected {status=}")
    assert_equal((status["health"], status["tolerated_failure_count"]), ("degraded", 0), "health and tolerance")
    text = pool.run_command("status").stdout
    assert_true(f"rack{rack}, 2 of 2 servers stopped; expires in" in text and "\nrebuild" not in text, text)
    servers.start_servers(servers.list_servers(rack))


def check_behaviour(pool):
    servers = WindowPool(pool).create_racks(rack_count=12, rack_size=2)
    rack, rebuilt_count = servers.find_leader_rack(), pool.get_status()["rebuilt_stripe_count"]
    with run_checkpoints(pool) as durations:
        servers.begin_maintenance(rack)
        if not IS_CONTROL:
            stop_rack(pool, servers, rack)
        pool.run_command("wait", "--all-up", "--timeout", 120)
        pool.run_command("pool", "maintain", f"rack{rack}", "--end")
        assert_equal(pool.get_status()["maintenance"], None, "the window after its end")
    pool.run_command("wait", "--timeout", 120)
    status = wait_for_status(pool, lambda status: status["health"] == "healthy")
    assert_equal(status["rebuilt_stripe_count"], rebuilt_count, "the count of rebuilt stripes")
    assert_equal([server["led_group_count"] for server in status["servers"]], [1] * 24, "the led groups")
    servers.verify_stored_data()
    if not IS_CONTROL:
        servers.stop_servers(servers.list_servers(rack) + servers.list_servers((rack + 1) % 12), signal.SIGKILL)
        with assert_success("reading the checkpoint from during the stop, without that rack and another"):
            verify_checkpoint(pool.open_run("meanwhile"), 1)
    return f"{len(durations)} checkpoints took up to {max(durations):.1f} s"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
