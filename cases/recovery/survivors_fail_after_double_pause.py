"""A group must serve without an operator if two paused index replicas resume just before the other two fail.

The leader and one backup are paused, and a write is acknowledged after the failover. The former leader receives that write
too when it resumes, so both resumed logs can end with a record that was never committed. The control kills no server.
Promises: FM1. Kind: two pauses, followed by two crashes.
"""

import signal

from support import IS_CONTROL, assert_equal, assert_success, run_case

BATCH_COUNT = 4
BATCH_EXTENT_COUNT = 100_000


def check_behaviour(pool):
    array = pool.open_run().open_array("extents", create=True)
    # A failover links the survivors' logs only if the index is large.
    for batch in range(BATCH_COUNT):
        first_offset = 2 * batch * BATCH_EXTENT_COUNT
        array.write_many((first_offset + 2 * index, b"x") for index in range(BATCH_EXTENT_COUNT))
    pool.run_command("wait", "--timeout", 90)
    array.write(0, b"y")
    servers = pool.get_status()["servers"]
    servers.sort(key=lambda server: (server["led_group_count"], server["index_memory_bytes"]))
    server_ids = [server["id"] for server in servers]
    survivor_ids, paused_ids = server_ids[-4:-2], server_ids[-2:]

    pool.signal_servers(paused_ids, signal.SIGSTOP)
    with assert_success("a write during the pause"):
        array.write(2, b"z")
    pool.signal_servers(paused_ids, signal.SIGCONT)
    if not IS_CONTROL:
        pool.signal_servers(survivor_ids, signal.SIGKILL)
    with assert_success("a write after the crashes"):
        array.write(4, b"w")
    assert_equal(bytes(array.read(0, 7).value), b"y\0z\0w\0x", "the first bytes")
    return f"servers {paused_ids} were paused, and servers {survivor_ids} then failed"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8, cluster_arguments=("--groups", 1))
