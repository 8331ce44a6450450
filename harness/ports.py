"""Chooses free loopback ports below those of `cluster start`, and below the ephemeral range."""

import contextlib
import os
import random
import socket

from harness.assertions import HarnessError


def choose_free_ports(count: int) -> list[int]:
    ports: set[int] = set()
    while len(ports) < count:
        port = random.randrange(16_000, 20_000)
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            ports.add(port)
    return sorted(ports)


def choose_port_range(count: int) -> range:
    """Return `count` consecutive ports."""
    first_port, last_port = map(int, os.environ.get("CASE_PORT_RANGE", "14500-15799").split("-"))
    for _ in range(100):
        base_port = random.randrange(first_port, last_port - count + 2)
        ports = range(base_port, base_port + count)
        with contextlib.suppress(OSError):
            for port in ports:
                socket.create_server(("127.0.0.1", port)).close()
            return ports
    raise HarnessError(f"no {count} consecutive free ports in {first_port}-{last_port}")
