"""Corruption that a read has found must be repaired, also if its server is cut off from the other servers for a few seconds.

One server's data fragments are corrupt. A client reads the array and reports the fragments while the other servers cannot
reach that server. After its readmission and `wait --all-up`, a scrub must find nothing that the read has found. No server restarts.
Promises: FM12, OP16, OP17. Kind: one corrupt disk, and a partition of that server of about 3 s. The control omits the partition.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.namespaces import enter_network_namespace
from harness.packet_filters import set_packet_rules
from harness.servers import FIRST_SERVER_GROUP_ID, NetworkServers
from support import IS_CONTROL, MIB, assert_true, make_values, run_case

BLOCK_BYTES = 3 << 18
BLOCK_COUNT = 64
MARKER = b"corrupt this data fragment"


def corrupt_data_fragments(directory):
    """Change the markers, which only data fragments contain, and return their count."""
    count = 0
    for path in directory.glob("segment-*"):
        contents, offset = path.read_bytes(), -1
        with open(path, "r+b") as file:
            while (offset := contents.find(MARKER, offset + 1)) >= 0:
                file.seek(offset)
                count += file.write(b"X")
    return count


def check_behaviour(pool):
    servers = NetworkServers(pool).adopt_cluster()
    array = pool.open_run().open_array("array", create=True)
    for index in range(BLOCK_COUNT):
        array.write(index * 16 * MIB, (bytes(1000) + MARKER + make_values(index, BLOCK_BYTES).tobytes())[:BLOCK_BYTES])
    pool.run_command("wait", "--all-up", "--timeout", 60)
    status = servers.get_status()
    # If the holder had an index replica, a read would wait until it is marked down, and then skip its fragments.
    holder = min(status["servers"], key=lambda server: server["index_memory_bytes"])["id"]
    leader = next(server["id"] for server in status["servers"] if server["led_group_count"] == 1)
    port, group = servers.get_port(holder), FIRST_SERVER_GROUP_ID + holder
    corrupt_count = corrupt_data_fragments(servers.list_directories(holder)[0])
    if not IS_CONTROL:
        # The partition starts with this link, so that the holder stays up until every fragment is read.
        set_packet_rules(f"meta skgid {FIRST_SERVER_GROUP_ID + leader} tcp dport {port} drop")
    with ThreadPoolExecutor(BLOCK_COUNT) as executor:
        blocks = list(
            executor.map(lambda index: bytes(array.read(index * 16 * MIB, BLOCK_BYTES).value), range(BLOCK_COUNT))
        )
    assert_true(all(MARKER in block for block in blocks), "a read returned wrong bytes")
    if not IS_CONTROL:
        set_packet_rules(f"meta skgid >= {FIRST_SERVER_GROUP_ID} meta skgid != {group} th dport {port} drop")
    time.sleep(3)
    set_packet_rules()
    time.sleep(5)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    status = servers.get_status()
    pool.run_command("pool", "scrub")
    pool.run_command("wait", "--all-up", "--timeout", 60)
    remaining_count = servers.get_status()["corrupt_fragment_count"] - status["corrupt_fragment_count"]
    description = (
        f"a client read {corrupt_count} corrupt fragments; then `wait` succeeded with health={status['health']} and "
        f"corrupt_fragment_count={status['corrupt_fragment_count']}, and a scrub found {remaining_count}"
    )
    assert_true(remaining_count == 0, description)
    return description


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 1))
