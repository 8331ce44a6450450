"""After two of six servers have failed and returned, an array must take its former space again.

Promise: OB17; docs/operations/aggregation.md, "the narrower stripes are rewritten after its return". Kind: two crashes that last until
rebuild has finished. CASE_CONTROL=1 writes the array while the servers are down, so that rebuild does not rewrite it.
"""

from support import IS_CONTROL, MIB, assert_true, make_values, run_case, wait_until


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--history-window", 1)
    array, data = pool.open_run().open_array("array", create=True), make_values(1, 32 * MIB).tobytes()
    if not IS_CONTROL:
        array.write(0, data)
    for index in (4, 5):
        pool.kill_server(index)
    pool.run_command("wait", "--timeout", 90)
    if IS_CONTROL:
        array.write(0, data)
    pool.start_servers()
    pool.run_command("wait", "--all-up", "--timeout", 90)

    def get_stored_ratio():
        return pool.get_container_status()["stored_bytes"] / len(data)

    assert_true(
        wait_until(lambda: get_stored_ratio() < 1.63, 12), f"stored_ratio={get_stored_ratio():.2f}; expected 1.50"
    )
    assert_true(array.read().value == data, "the array has wrong bytes")
    return f"stored_ratio={get_stored_ratio():.2f}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=6)
