"""A server must refuse an added directory with foreign files, and leave them unchanged, also if they are under `pool/`.

The directory holds another pool's key files, from `pool create --output DIR/pool`. The control names that subdirectory `keys`.
The server may exit, or run without the directory.
Promise: OP11. Kind: an operator's mistake.
"""

from pathlib import Path

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case, wait_until


def read_tree(directory):
    return {path: path.is_file() and path.read_bytes() for path in directory.rglob("*")}


def list_device_states(servers):
    """Return the state of each directory that server 0 reports."""
    return {
        Path(device["directory"]): device["state"] for device in servers.get_status()["servers"][0].get("devices") or []
    }


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    added_directory = Path("second-disk").absolute()
    key_directory = added_directory / ("keys" if IS_CONTROL else "pool")
    pool.run_command("pool", "create", "--output", key_directory, *[f"127.0.0.1:{port}" for port in range(1, 6)])
    original_tree = read_tree(added_directory)
    servers.stop_servers([0])
    servers.update_configuration(0, directories=[*servers.list_directories(0), added_directory])
    servers.start_servers([0])
    has_started = wait_until(lambda: servers.list_exited_servers() or list_device_states(servers), timeout_seconds=30)
    assert_true(has_started, "the server neither exits nor reports its directories")
    is_refused = bool(servers.list_exited_servers()) or list_device_states(servers).get(added_directory) != "active"
    label = "the server " + ("refused" if is_refused else "accepted") + " the directory"
    tree = read_tree(added_directory)
    changed_names = sorted(
        str(path.relative_to(added_directory)) for path in original_tree if tree.get(path) != original_tree[path]
    )
    assert_true(not changed_names, f"{label}, and deleted or changed {changed_names}")
    assert_true(is_refused, label)
    return f"{label}, and the foreign files are unchanged"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
