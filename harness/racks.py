"""Pools from `pool create` whose servers are in named fault domains. Server I is in the domain `racks[I]`."""

import re
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Self

from harness.pool import LocalPool
from harness.ports import choose_free_ports, choose_port_range
from harness.processes import Process
from harness.servers import ServerProcesses

SERVER_COUNT_MAX = 256


class RackServers(ServerProcesses):
    """A pool that gains and loses racks. A server's id is its index."""

    def __init__(self, pool: LocalPool) -> None:
        super().__init__(pool)
        self.racks: list[int] = []
        self.addresses = [f"127.0.0.1:{port}" for port in choose_free_ports(SERVER_COUNT_MAX)]

    def get_configuration_path(self, index: int) -> Path:
        return self.directory / f"server-{index}.toml"

    def get_log_path(self, index: int) -> Path:
        return self.directory / f"server-{index}.log"

    def list_specifications(self, racks: Sequence[int]) -> list[str]:
        """Return `HOST:PORT@RACK` of the servers that are installed next."""
        return [f"{self.addresses[index]}@rack{rack}" for index, rack in enumerate(racks, len(self.racks))]

    def create_pool(self, racks: Sequence[int], *format_arguments: object, **options: Any) -> Self:
        self.run_command("pool", "create", "--output", self.directory, *self.list_specifications(racks))
        self.install_servers(racks, **options)
        self.run_command("pool", "format", *format_arguments)
        return self

    def extend_pool(self, racks: Sequence[int], **options: Any) -> None:
        specifications = self.list_specifications(racks)
        self.install_servers(racks, **options)
        self.run_command("pool", "extend", *specifications)
        self.run_command("wait", "--all-up", "--timeout", 120)

    def retire_servers(self, indexes: Sequence[int]) -> None:
        self.run_command("pool", "drain", *indexes)
        self.run_command("wait", "--timeout", 120)
        self.run_command("pool", "exclude", *indexes)
        self.stop_servers(indexes)
        self.run_command("wait", "--all-up", "--timeout", 120)

    def install_servers(self, racks: Sequence[int], target_count: int = 1, capacity: str | None = "512MiB") -> range:
        indexes = range(len(self.racks), len(self.racks) + len(racks))
        self.racks.extend(racks)
        for index in indexes:
            directories = [f"data-{index}-{target}" for target in range(target_count)]
            settings = {"listen": self.addresses[index]} | ({"capacity": capacity} if capacity else {})
            self.write_configuration(index, key_file="server-key.toml", directories=directories, **settings)
        self.start_servers(indexes)
        time.sleep(1)
        return indexes


def start_racked_pool(pool: LocalPool, racks: Sequence[int], initial_count: int) -> tuple[list[str], list[Process]]:
    """Start all servers, and format a pool of the first `initial_count`. Return the specifications and processes."""
    servers = RackServers(pool)
    specifications = servers.list_specifications(racks)
    pool.run_command("pool", "create", "--output", pool.directory, *specifications[:initial_count])
    servers.install_servers(racks, capacity=None)
    pool.run_command("pool", "format")
    return specifications, list(servers.processes.values())


def format_racked_pool(pool: LocalPool, racks: Sequence[int], initial_count: int) -> tuple[list[str], list[Process]]:
    """Like `start_racked_pool`, but with the settings of `pool create`. The other servers are only configured."""
    ports = choose_free_ports(len(racks))
    names = [f"127.0.0.1:{port}@rack-{rack}" for port, rack in zip(ports, racks, strict=True)]
    pool.run_command("pool", "create", "--output", pool.directory, "--data-dir", "data", *names[:initial_count])
    template = (pool.directory / "server-0.toml").read_text()
    for index, port in enumerate(ports):
        text = re.sub(r"(?m)^directories = .*$", f'directories = ["data-{index}"]', template)
        (pool.directory / f"server-{index}.toml").write_text(text.replace(f":{ports[0]}", f":{port}"))
    processes = [pool.spawn_server(f"server-{index}.toml") for index in range(initial_count)]
    time.sleep(1)
    pool.run_command("pool", "format")
    pool.run_command("wait", "--all-up", "--timeout", 60)
    return names, processes


def create_racked_pool(pool: LocalPool, racks: Sequence[int]) -> list[Process]:
    """Start and format a pool of hundreds of servers, on consecutive ports."""
    addresses, servers = [f"127.0.0.1:{port}" for port in choose_port_range(len(racks))], ServerProcesses(pool)
    specifications = [f"{address}@rack{rack}" for address, rack in zip(addresses, racks, strict=True)]
    pool.run_command("pool", "create", "--output", pool.directory, "--data-dir", "data", *specifications)
    for index, address in enumerate(addresses):
        # The capacity keeps the segment files small.
        settings = {"key_file": "../server-key.toml", "directories": ["data"], "listen": address, "capacity": "128MiB"}
        servers.write_configuration(index, **settings)
        servers.start_servers([index])
    time.sleep(1)
    pool.run_command("pool", "format")
    pool.run_command("wait", "--all-up", "--timeout", 120)
    return list(servers.processes.values())
