"""Pools from `pool create` whose servers have host names. Replacing /etc/hosts needs a private mount namespace."""

import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Self

from harness.assertions import assert_true
from harness.pool import LocalPool
from harness.ports import choose_free_ports
from harness.processes import Process, run_command
from harness.servers import NetworkServers

FIRST_PORT = 8400


def replace_system_file(path: str, text: str) -> Path:
    """Mount a new file of the working directory over `path`, and return that file."""
    replacement_path = Path(Path(path).name).absolute()
    replacement_path.write_text(text)
    run_command("mount", "--bind", replacement_path, path)
    return replacement_path


def set_host_addresses(host_count: int, *addresses: str) -> None:
    """Make every name `storeI` resolve to `addresses`, without any name server."""
    lines = [f"{address} store{index}\n" for index in range(host_count) for address in addresses]
    replace_system_file("/etc/hosts", "".join(lines))
    replace_system_file("/etc/host.conf", "multi on\n")
    replace_system_file("/etc/nsswitch.conf", "hosts: files\n")


def start_named_servers(pool: LocalPool) -> list[Process]:
    """Start the unformatted servers `storeI`, on consecutive ports."""
    addresses = [f"store{index}:{FIRST_PORT + index}" for index in range(pool.server_count)]
    pool.run_command("pool", "create", "--output", pool.directory, "--data-dir", "data", *addresses)
    processes = []
    for index in range(pool.server_count):
        path = pool.directory / f"server-{index}.toml"
        path.write_text(path.read_text().replace('"data"', f'"data-{index}"'))
        with open(f"server-{index}.log", "a") as log_file:
            processes.append(pool.spawn_server(path.name, stderr=log_file))
    time.sleep(1)
    return processes


def start_unformatted_servers(pool: LocalPool, address_format: str, environment: Any = None) -> list[Process]:
    """Start servers with the unchanged files of `pool create`. `address_format` has the field `port`."""
    addresses = [address_format.format(port=port) for port in choose_free_ports(pool.server_count)]
    pool.run_command("pool", "create", "--output", pool.directory, "--data-dir", "data", *addresses)
    processes = [pool.spawn_server(f"server-{index}.toml", environment) for index in range(pool.server_count)]
    time.sleep(1)
    assert_true(all(process.poll() is None for process in processes), "unexpected exit of an unformatted server")
    return processes


class NamedServers(NetworkServers):
    """Servers `storeI` with one port, and each its own loopback address. They need a private network namespace."""

    PORT = FIRST_PORT

    def create_pool(self) -> Self:
        indexes = range(self.pool.server_count)
        self.hosts_path = replace_system_file("/etc/hosts", "")
        names = [f"store{index}:{self.PORT}" for index in indexes]
        self.run_command("pool", "create", "--output", self.directory, "--data-dir", "data", *names)
        for index in indexes:
            self.write_configuration(index, key_file="../server-key.toml", directories=["data"], advertise=names[index])
        self.addresses: dict[int, str] = {}
        self.assign_addresses({index: f"127.0.1.{index + 1}" for index in indexes})
        self.start_servers(indexes)
        time.sleep(1)
        self.run_command("pool", "format")
        self.run_command("wait", "--all-up", "--timeout", 60)
        return self

    def assign_addresses(self, addresses: Mapping[int, str]) -> None:
        """Give stopped servers other IP addresses, and update their host names at the same time."""
        self.addresses.update(addresses)
        with self.hosts_path.open("r+") as file:
            file.write("".join(f"{address:16} store{index}\n" for index, address in self.addresses.items()))
        for index, address in addresses.items():
            self.update_configuration(index, listen=f"{address}:{self.PORT}")
