"""A pool on one host whose servers each have a network namespace and a limited link.

Unlike the links of ranks_links.py, these also limit the connections that a server opens. Needs root, ip and tc.
"""

from __future__ import annotations

import contextlib
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from ranks_links import enter_network_namespace
from soak_pool import LocalPool
from suite_systems import run_command

# The namespace ends with its server, which starts when the link exists.
SERVER_SCRIPT = 'read -r _ && exec "$@"'


def get_address(host_index: int) -> str:
    return f"10.9.{host_index // 250}.{host_index % 250 + 1}"


def get_hardware_address(host_index: int) -> str:
    return f"02:00:00:00:{host_index >> 8:02x}:{host_index & 255:02x}"


def run_batch(process_id: int, program: str, commands: list[str]) -> None:
    command = ["nsenter", f"--target={process_id}", "--net", program, "-batch", "-"]
    subprocess.run(command, input="\n".join(commands), text=True, check=True)


def configure_host(process_id: int, device: str, host_index: int, host_count: int) -> None:
    """Permanent neighbour entries do not count against the limit of the table that all namespaces share."""
    commands = [
        "link set lo up",
        f"link set {device} address {get_hardware_address(host_index)} mtu 9000 up",
        f"address add {get_address(host_index)}/16 dev {device}",
    ]
    for peer_index in set(range(host_count)) - {host_index}:
        commands.append(
            f"neighbour replace {get_address(peer_index)} lladdr {get_hardware_address(peer_index)} dev {device}"
        )
    run_batch(process_id, "ip", commands)


@contextlib.contextmanager
def start_linked_pool(binary: Path, directory: Path, server_count: int, link_mbit: int) -> Iterator[LocalPool]:
    """Move this process to a new network namespace with a bridge, and start a pool behind that."""
    enter_network_namespace()
    run_command(["ip", "link", "add", "switch", "type", "bridge"])
    configure_host(os.getpid(), "switch", server_count, server_count + 1)
    queue = f"root tbf rate {link_mbit}mbit burst 128k limit 2m"
    directory.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        pool = LocalPool(binary, Path(stack.enter_context(tempfile.TemporaryDirectory(dir=directory))))
        pool.run_command("pool", "create", "--output", pool.directory, *map(get_address, range(server_count)))
        log = stack.enter_context((directory / "servers.log").open("w"))
        for index in range(server_count):
            command = ["unshare", "--net", "sh", "-c", SERVER_SCRIPT, "sh", str(binary), "server"]
            command += [f"--config={pool.directory}/server-{index}.toml", f"--directory={pool.directory}/data-{index}"]
            server = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log, bufsize=0))
            stack.callback(server.kill)
            while os.readlink(f"/proc/{server.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.001)
            port = f"port{index}"
            veth_command = f"link add {port} mtu 9000 master switch up type veth peer eth0 netns {server.pid}"
            run_batch(os.getpid(), "ip", [veth_command])
            configure_host(server.pid, "eth0", index, server_count + 1)
            run_batch(os.getpid(), "tc", [f"qdisc add dev {port} {queue}"])
            run_batch(server.pid, "tc", [f"qdisc add dev eth0 {queue}"])
            assert server.stdin
            server.stdin.write(b"\n")
        pool.run_command("pool", "format")
        yield pool
