"""`pool format` must fail early, and name the cause, if a firewall passes only TCP to one server.

Promises: the installation in docs/operations/operations.md. Kind: an unchecked installation requirement.
CASE_CONTROL=1 drops nothing.
"""

from harness.host_names import FIRST_PORT, set_host_addresses, start_named_servers
from harness.namespaces import enter_mount_namespace
from harness.packet_filters import set_packet_rules
from support import IS_CONTROL, LocalPool, assert_true, describe_process, run_case, run_process


def check_behaviour(pool: LocalPool) -> str:
    set_host_addresses(pool.server_count, "127.0.0.1")
    start_named_servers(pool)
    port = FIRST_PORT + 2
    if not IS_CONTROL:
        set_packet_rules(f"udp dport {port} drop")
    result = run_process("epochstore", "pool", "format", "--pool", pool.directory / "pool.toml", timeout=60)
    is_explained = result.returncode != 0 and f"store2:{port}" in result.stderr and "UDP" in result.stderr
    assert_true(result.returncode == 0 if IS_CONTROL else is_explained, describe_process(result))
    return describe_process(result)


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
