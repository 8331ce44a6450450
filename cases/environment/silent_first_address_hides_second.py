"""A rank must reach servers whose names have two addresses, if its packets to the first are dropped.

The dialer tries a name's addresses one after another, and each new attempt starts with the first.
Promises: FM1. Kind: one unreachable address of a multihomed or dual-stack server. CASE_CONTROL=1 drops nothing.
"""

from environment_support import compile_rank
from harness.host_names import set_host_addresses, start_named_servers
from harness.namespaces import enter_mount_namespace
from harness.packet_filters import CLIENT_GROUP_ID, set_packet_rules
from support import IS_CONTROL, assert_true, describe_process, run_case, run_process

ADDRESSES = ("2001:db8::1", "192.0.2.1")


def check_behaviour(pool):
    for address in ADDRESSES:
        run_process("ip", "address", "add", address, "dev", "lo", check=True)
    set_host_addresses(pool.server_count, *ADDRESSES)
    start_named_servers(pool)
    pool.run_command("pool", "format")
    if not IS_CONTROL:
        set_packet_rules(f"meta skgid {CLIENT_GROUP_ID} meta nfproto ipv6 drop")
    result = run_process(compile_rank(), 16, group=CLIENT_GROUP_ID)
    assert_true(result.returncode == 0, f"all servers answer on IPv4, but the rank has {describe_process(result)}")
    return "the rank wrote and read a checkpoint"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
