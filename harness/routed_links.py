"""Hosts in separate network namespaces, each with its own link to a router, and a pool on such hosts.

Unlike loopback links, these also limit the connections that a server opens. They need root, `ip`, `tc`, `nft` and
`nsenter`.
"""

import contextlib
import signal
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Literal

from harness.loopback_links import LOSSLESS_QUEUE_KIB, Queue, run_tc_commands
from harness.namespaces import create_network_namespace, enter_network_namespace
from harness.pool import LocalPool
from harness.processes import run_command
from harness.servers import ServerProcesses

MTU = 9000
# The TCP payload of a full packet, over its length with the Ethernet header.
PAYLOAD_FRACTION = (MTU - 52) / (MTU + 14)
METRICS_PORT = 7401


class Host:
    """A command runs on this host if it starts with `command_prefix`. With `mbit_per_second=0` it has no limit."""

    def __init__(self, index: int, mbit_per_second: float, queue_kib: int, host_qdisc: str) -> None:
        namespace_path, subnet = create_network_namespace(), f"10.{1 + index // 256}.{index % 256}"
        self.command_prefix = ["nsenter", f"--net={namespace_path}"]
        self.router_device, self.address = f"host{index}", f"{subnet}.2"
        peer = f"peer name uplink mtu {MTU} netns {namespace_path}"
        commands = f"link add {self.router_device} up mtu {MTU} type veth {peer}\n"
        run_command("ip", "-batch", "-", input=f"{commands}address add {subnet}.1/24 dev {self.router_device}")
        commands = f"link set uplink up\naddress add {self.address}/24 dev uplink\nroute add default via {subnet}.1"
        run_command(*self.command_prefix, "ip", "-batch", "-", input=commands)
        self.queues = [([], Queue(self.router_device, 1)), (self.command_prefix, Queue("uplink", 1))]
        if mbit_per_second:
            for (prefix, queue), qdisc in zip(self.queues, [f"bfifo limit {queue_kib}k", host_qdisc], strict=True):
                root_command = f"qdisc add dev {queue.device} root handle 1: htb default 1"
                leaf_command = f"qdisc add dev {queue.device} parent 1:1 {qdisc}"
                run_tc_commands([root_command, queue.format_rate_command(mbit_per_second), leaf_command], prefix)

    def set_rate(self, mbit_per_second: float) -> None:
        """Change the rate of a limited link."""
        for prefix, queue in self.queues:
            run_tc_commands([queue.format_rate_command(mbit_per_second)], prefix)


class Router:
    """Moves this process to a new network namespace, which forwards between the hosts.

    Its queue towards each host has `queue_kib`, and drops packets when full. `host_qdisc` is that of each host.
    """

    def __init__(self, queue_kib: int = 2048, host_qdisc: str = f"bfifo limit {LOSSLESS_QUEUE_KIB}k") -> None:
        self.queue_kib, self.host_qdisc, self.host_count = queue_kib, host_qdisc, 0
        enter_network_namespace()
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        chain = "type filter hook prerouting priority 0; ip saddr @silent drop; ip daddr @silent drop;"
        run_command("nft", f"add table ip faults {{ set silent {{ type ipv4_addr; }}; chain input {{ {chain} }}; }}")

    def add_hosts(self, count: int, mbit_per_second: float = 0) -> list[Host]:
        self.host_count += count
        indexes = range(self.host_count - count, self.host_count)
        return [Host(index, mbit_per_second, self.queue_kib, self.host_qdisc) for index in indexes]

    def set_silence(self, hosts: Sequence[Host], is_silent: bool) -> None:
        addresses = ", ".join(host.address for host in hosts)
        run_command("nft", f"{'add' if is_silent else 'delete'} element ip faults silent {{ {addresses} }}")

    def count_link_bytes(self, hosts: Sequence[Host], direction: Literal["sent", "received"]) -> int:
        """Return the bytes that the hosts have sent or received, with headers."""
        rows = (line.replace(":", " ").split() for line in Path("/proc/thread-self/net/dev").read_text().splitlines())
        counts = {row[0]: row for row in rows}
        return sum(int(counts[host.router_device][{"sent": 1, "received": 9}[direction]]) for host in hosts)


class RoutedServers(ServerProcesses):
    """Runs server I on `hosts[I]`."""

    def __init__(self, pool: LocalPool, hosts: Sequence[Host], command_prefix: Sequence[str]) -> None:
        super().__init__(pool)
        self.hosts, self.command_prefix = hosts, command_prefix

    def get_configuration_path(self, index: int) -> Path:
        return self.directory / f"server-{index}.toml"

    def get_log_path(self, index: int) -> Path:
        return self.directory / f"server-{index}.log"

    def build_command(self, index: int, binary: str | Path) -> list[str | Path]:
        prefix = [*self.hosts[index].command_prefix, *self.command_prefix]
        return [*prefix, *super().build_command(index, binary), "--directory", self.directory / f"data-{index}"]


@contextlib.contextmanager
def start_routed_pool(
    pool: LocalPool, hosts: Sequence[Host], domain_count: int = 0, command_prefix: Sequence[str] = ()
) -> Iterator[RoutedServers]:
    """Create `pool` with a server on each host, and kill them after the block. Server I is in domain I % count."""
    servers = RoutedServers(pool, hosts, command_prefix)
    names = [f"{host.address}@domain{index % (domain_count or len(hosts))}" for index, host in enumerate(hosts)]
    pool.run_command("pool", "create", "--output", pool.directory, "--metrics-port", METRICS_PORT, *names)
    try:
        servers.start_servers(range(len(hosts)))
        pool.run_command("pool", "format")
        pool.run_command("wait", "--all-up", "--timeout", 180)
        yield servers
    finally:
        servers.stop_servers(signal_number=signal.SIGKILL)
