"""Servers whose names have two addresses must form a pool if all packets to the first are dropped.

Promises: FM1. Kind: one unreachable address of a multihomed or dual-stack server. CASE_CONTROL=1 drops nothing.
"""

from environment_support import compile_rank
from harness.host_names import set_host_addresses, start_named_servers
from harness.namespaces import enter_mount_namespace
from harness.packet_filters import set_packet_rules
from support import IS_CONTROL, LocalPool, run_case, run_process

ADDRESSES = ("192.0.2.1", "192.0.2.2")


def check_behaviour(pool: LocalPool) -> str:
    for address in ADDRESSES:
        run_process("ip", "address", "add", address, "dev", "lo", check=True)
    set_host_addresses(pool.server_count, *ADDRESSES)
    if not IS_CONTROL:
        set_packet_rules(f"ip daddr {ADDRESSES[0]} drop")
    start_named_servers(pool)
    pool.run_command("pool", "format", timeout=60)
    run_process(compile_rank(), 16, check=True)
    return "the pool serves"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
