"""After two servers of a small pool have failed and returned, an array must take its former space again.

docs/operations/aggregation.md: in a pool of up to 18 servers, space "returns without a deletion, as the narrower stripes are
rewritten after its return".

Promise: OB17 (stripes are rewritten once a container wastes over 5%). Kind: two crashes that last until rebuild has
finished. CASE_CONTROL=1 writes the array while the servers are down, so that rebuild does not rewrite it.
"""

from replica_support import assert_full_width_after_return, kill_two_servers
from support import IS_CONTROL, MIB, assert_true, make_values, run_case


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--history-window", 1)
    array, data = pool.open_run().open_array("array", create=True), make_values(1, 48 * MIB).tobytes()
    if not IS_CONTROL:
        array.write(0, data)
    kill_two_servers(pool)
    if IS_CONTROL:
        array.write(0, data)
    description = assert_full_width_after_return(pool)
    assert_true(array.read().value == data, "the array has wrong bytes")
    return description


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
