"""A client's broken link to a server that is slow must fail no call that needs this server.

The server is slow because it loses datagrams, and another rack is stopped for a maintenance.
Large packets between the slow server and one client are dropped.
Promises: FM1, FM6. Kind: an ordinary network fault during a maintenance. In the control, the server is not slow.
"""

import time

from harness.namespaces import enter_network_namespace
from harness.packet_filters import CLIENT_GROUP_ID, replace_table, run_client
from rack_support import GroupedRackPool
from slow_server_support import LOSS_PERCENT, SLOW_TIMEOUT_SECONDS, lose_packets
from support import IS_CONTROL, MIB, assert_true, make_values, run_case, write_checkpoint

SLOW_INDEX = 0
STOPPED_INDEXES = [2, 3]
CLIENT_SOURCE = """
import time, epochstore
from support import verify_checkpoint
start_time = time.monotonic()
verify_checkpoint(epochstore.connect().container("run"), 1)
print(f"the read took {time.monotonic() - start_time:.0f} s")
"""


def make_server_slow(pool, servers):
    array, deadline = pool.open_run("load").open_array("data", create=True), time.monotonic() + SLOW_TIMEOUT_SECONDS
    with lose_packets(servers, SLOW_INDEX):
        while SLOW_INDEX not in pool.get_status()["slow_servers"]:
            assert_true(time.monotonic() < deadline, f"the setup failed: server {SLOW_INDEX} has not become slow")
            array.write(0, make_values(0, MIB // 4).tobytes())


def check_behaviour(pool):
    servers = GroupedRackPool(pool).create_pool([index // 2 for index in range(pool.server_count)])
    write_checkpoint(pool.open_run(), 1, 16 * MIB)
    if not IS_CONTROL:
        make_server_slow(pool, servers)
    pool.run_command("pool", "maintain", "rack1", "--for", "1h")
    port = servers.get_port(SLOW_INDEX)
    loss_rules = [f"udp {field} {port} numgen random mod 100 < {LOSS_PERCENT} drop" for field in ("sport", "dport")]
    replace_table(
        "faults",
        output=[f"meta skgid {CLIENT_GROUP_ID} tcp dport {port} ct mark set 2"],
        input=["ct mark 2 meta length gt 1500 drop", *([] if IS_CONTROL else loss_rules)],
    )
    servers.stop_servers(STOPPED_INDEXES)
    result = run_client(CLIENT_SOURCE, 150)
    assert_true(result is not None, "the client has not finished after 150 s")
    assert_true(result.returncode == 0, f"the client failed with {result.stderr.strip().splitlines()[-1:]}")
    return f"{result.stdout.strip()}; slow_servers={pool.get_status()['slow_servers']}"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=10, creates_cluster=False)
