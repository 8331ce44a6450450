"""A rank whose names lead to another network than the servers' must not connect to the addresses that a server sends.

Each server resolves its own name to a loopback address, so the rank's lookup of its seed shows no difference.
Promises: FM1. Kind: names that differ by network. With CASE_CONTROL=1 a server's own name has its address too.
"""

import subprocess
from pathlib import Path

from environment_support import compile_rank
from harness.host_names import FIRST_PORT, replace_system_file
from harness.namespaces import enter_mount_namespace
from harness.packet_filters import CLIENT_GROUP_ID, set_packet_rules
from support import IS_CONTROL, LocalPool, assert_true, run_case, run_process

SERVER_NETWORK, CLIENT_NETWORK = "192.0.2", "198.51.100"


def build_command_prefix(file_name: str, addresses: list[str]) -> list[str]:
    """Return the prefix of a command in which the name `storeI` resolves to `addresses[I]`."""
    Path(file_name).write_text("".join(f"{address} store{index}\n" for index, address in enumerate(addresses)))
    return ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', file_name]


def check_behaviour(pool: LocalPool) -> str:
    indexes = range(pool.server_count)
    server_addresses = [f"{SERVER_NETWORK}.{index + 1}" for index in indexes]
    client_addresses = [f"{CLIENT_NETWORK}.{index + 1}" for index in indexes]
    for address in server_addresses + client_addresses:
        run_process("ip", "address", "add", address, "dev", "lo", check=True)
    replace_system_file("/etc/nsswitch.conf", "hosts: files\n")
    names = [f"store{index}:{FIRST_PORT + index}" for index in indexes]
    pool.run_command("pool", "create", "--output", pool.directory, "--data-dir", "data", *names)
    for index in indexes:
        addresses = server_addresses.copy()
        if not IS_CONTROL:
            addresses[index] = "127.0.1.1"
        path = pool.directory / f"server-{index}.toml"
        path.write_text(path.read_text().replace('"data"', f'"data-{index}"'))
        subprocess.Popen([*build_command_prefix(f"hosts-{index}", addresses), "epochstore", "server", "--config", path])
    client_prefix = build_command_prefix("client-hosts", client_addresses)
    run_process(*client_prefix, "epochstore", "pool", "format", check=True)

    set_packet_rules(f"meta skgid {CLIENT_GROUP_ID} ip daddr {SERVER_NETWORK}.0/24 tcp flags syn counter drop")
    run_process(*client_prefix, compile_rank(), 16, group=CLIENT_GROUP_ID, check=True)
    rules = run_process("nft", "list", "table", "inet", "faults", check=True).stdout
    assert_true("counter packets 0 " in rules, f"the rank has connected to the servers' network: {rules}")
    return "the rank uses its own lookups"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
