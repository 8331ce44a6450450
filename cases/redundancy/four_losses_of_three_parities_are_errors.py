"""With four of its 18 servers down, a 15+3 container gives errors or the right bytes, and refuses a commit of lost data.

The return of one server makes everything readable.
Promises: B5. Kind: failures beyond the redundancy.
"""

import epochstore
from harness.process_faults import kill_servers
from rack_support import wait_for_status
from redundancy_support import choose_victims, list_tolerances, verify_step, write_step
from support import MIB, assert_equal, assert_true, capture_refusal, list_complete_steps, make_values, run_case

TIMEOUT_SECONDS = 300
ARRAY_BYTES, FRAGMENT_BYTES = 15 * 64 * 1024, 64 * 1024


def check_behaviour(pool):
    run = epochstore.connect(timeout=3).container("run", create=True, redundancy="15+3")
    write_step("run", 1, 16 * MIB)
    array, data = run.open_array("stripe", create=True), make_values(7, ARRAY_BYTES).tobytes()
    array.write(0, data)
    pool.run_command("wait", "--timeout", 90)
    status = wait_for_status(pool, lambda status: list_tolerances(status) == {"run": 3})
    attempt = run.begin_checkpoint(2)
    attempt.define("field", (MIB,), "u8")[:] = make_values(2, 8 * MIB)
    attempt.flush()
    # The only group's leader survives, so that it can report the loss.
    status["servers"] = [server for server in status["servers"] if server["led_group_count"] == 0]
    candidates = {server["id"] for server in status["servers"]}
    victims = [server for server in choose_victims(status, 5) if server in candidates][:4]
    kill_servers(pool, victims)
    status = wait_for_status(pool, lambda status: status["servers_down"] == 4 and status["has_unreadable_stripes"])
    assert_equal((status["health"], list_tolerances(status)), ("unavailable", {"run": 0}), "status")

    error_count = 0
    for offset in range(0, ARRAY_BYTES, FRAGMENT_BYTES):
        try:
            assert_true(array.read(offset, 100).value == data[offset : offset + 100], f"wrong bytes at {offset}")
        except epochstore.DataUnreadableError:
            error_count += 1
    assert_true(1 <= error_count <= 4, f"{error_count} of 15 data fragments are unreadable")
    for label, call in [("read", lambda: run.open_checkpoint()["field"][:]), ("commit", attempt.commit)]:
        assert_true(capture_refusal(call, epochstore.DataUnreadableError) is not None, f"the {label} succeeded")
    assert_equal(list_complete_steps(run), [1], "complete steps")

    pool.start_servers("--skip", ",".join(map(str, victims[1:])))
    pool.run_command("wait", "--timeout", 90)
    verify_step("run", 1)
    assert_true(array.read(0).value == data, "wrong bytes after the return")
    return f"{error_count} data fragments gave errors"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=18, cluster_arguments=("--groups", 1))
