"""The files of `pool create` must give a working pool if the host names have only IPv6 addresses.

They bind `0.0.0.0`, so `pool format` ends after 120 s with `Connection refused`.
Promises: the installation in docs/operations/operations.md. Kind: a listener that does not cover the advertised name.
CASE_CONTROL=1 uses an IPv4 address.
"""

import subprocess

from harness.host_names import set_host_addresses, start_named_servers
from harness.namespaces import enter_mount_namespace
from support import IS_CONTROL, MIB, CaseFailure, run_case, run_process, write_checkpoint


def check_behaviour(pool):
    address = "192.0.2.1" if IS_CONTROL else "2001:db8::1"
    run_process("ip", "address", "add", address, "dev", "lo", check=True)
    set_host_addresses(pool.server_count, address)
    start_named_servers(pool)
    try:
        pool.run_command("pool", "format", timeout=20)
    except subprocess.TimeoutExpired:
        raise CaseFailure(f"`pool format` of servers at {address} has no result within timeout=20 s") from None
    write_checkpoint(pool.open_run(), 1, MIB)
    return "the pool serves"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
