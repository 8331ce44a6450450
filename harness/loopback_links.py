"""Limited links on loopback. They need `tc`, and a private network namespace.

A server's traffic is classified by its listening port, so a connection that it opens counts only against its peer.
"""

import contextlib
import json
import socket
import threading
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from ipaddress import IPv4Address
from typing import NamedTuple

from harness.namespaces import enter_network_namespace
from harness.packet_filters import format_sets, replace_table
from harness.processes import run_command
from harness.servers import ServerProcesses

BASE_PORT = 10000
FIRST_HOST_ADDRESS = IPv4Address("10.1.0.1")
# Queues on the sending side push back on TCP. On the receiving side they drop packets, like a switch.
SENDING_DEVICE = "lo"
RECEIVING_DEVICE = "links"
LOSSLESS_QUEUE_KIB = 262144
DELAYED_BYTES_PER_SECOND = 500_000
# Seconds of delay that a filling queue gains per second. A sudden delay would count as silence.
DELAY_GROWTH = 0.2
SO_SNDBUFFORCE = 32


def run_tc_commands(commands: Iterable[str], prefix: Iterable[str] = ()) -> None:
    run_command(*prefix, "tc", "-batch", "-", input="\n".join(commands))


def enter_limited_network() -> None:
    """Enter a network namespace whose loopback has 4 Gbit/s. Servers skip grants on a faster link."""
    enter_network_namespace()
    run_tc_commands(["qdisc add dev lo root tbf rate 4gbit burst 2mb latency 50ms"])


class Queue(NamedTuple):
    """One direction of one link, which is a class of the device's HTB."""

    device: str
    class_number: int
    selector: str = ""
    bursts: str = "burst 256k cburst 256k"

    def format_rate_command(self, mbit_per_second: float) -> str:
        shaping = f"htb rate {mbit_per_second}mbit {self.bursts} quantum 65536"
        return f"class replace dev {self.device} parent 1: classid 1:{self.class_number:x} {shaping}"

    def list_creation_commands(self, mbit_per_second: float, queue_kib: int) -> list[str]:
        device, class_id = self.device, f"1:{self.class_number:x}"
        return [
            self.format_rate_command(mbit_per_second),
            f"qdisc add dev {device} parent {class_id} bfifo limit {queue_kib}k",
            f"filter add dev {device} parent 1: protocol ip prio 1 u32 match ip {self.selector} flowid {class_id}",
        ]


@contextlib.contextmanager
def limit_ports(mbit_rates: Mapping[int, int]) -> Iterator[None]:
    """During the block, limit each direction of the connections that a port accepts. The keys are the ports."""
    commands = [f"qdisc add dev {SENDING_DEVICE} root handle 1: htb"]
    for index, (port, rate) in enumerate(mbit_rates.items()):
        for class_number, field in enumerate(("dport", "sport"), 2 * index + 1):
            queue = Queue(SENDING_DEVICE, class_number, f"{field} {port} 0xffff", bursts="burst 256k")
            commands += queue.list_creation_commands(rate, queue_kib=4096)
    run_tc_commands(commands)
    yield
    run_tc_commands([f"qdisc delete dev {SENDING_DEVICE} root"])


@contextlib.contextmanager
def delay_servers(
    servers: ServerProcesses,
    indexes: Sequence[int],
    delay_seconds: float,
    growth: float = DELAY_GROWTH,
    is_lossless: bool = False,
) -> Iterator[None]:
    """During the block, the servers send through one queue that other traffic fills. It then also drops packets.

    If `is_lossless`, the servers' own packets lengthen the delay instead.
    Unlike netem, this needs no further kernel module. The servers must have group ids.
    """
    queue, is_finished = Queue(SENDING_DEVICE, 1, bursts="burst 16k cburst 16k"), threading.Event()
    queue_bytes = int(delay_seconds * DELAYED_BYTES_PER_SECOND)

    def fill_queue() -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.bind(("127.0.0.1", 0))
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_PRIORITY, 1 << 16 | queue.class_number)
            sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 16 * queue_bytes)
            start_time, sent_bytes = time.monotonic(), 0
            while not is_finished.wait(0.01):
                seconds = time.monotonic() - start_time
                while sent_bytes < (seconds + min(delay_seconds, seconds * growth)) * DELAYED_BYTES_PER_SECOND:
                    sent_bytes += sender.sendto(bytes(1000), sender.getsockname())

    root_command = f"qdisc add dev {SENDING_DEVICE} root handle 1: htb direct_qlen 100000"
    limit_bytes = LOSSLESS_QUEUE_KIB << 10 if is_lossless else queue_bytes
    leaf_command = f"qdisc add dev {SENDING_DEVICE} parent 1:1 bfifo limit {limit_bytes}"
    run_tc_commands([root_command, queue.format_rate_command(DELAYED_BYTES_PER_SECOND * 8 / 1e6), leaf_command])
    groups, ports = format_sets(servers, indexes)
    replace_table("delays", output=[f"meta skgid {groups} th dport != {ports} meta priority set 1:1"])
    with ThreadPoolExecutor(1) as executor:
        task = executor.submit(fill_queue)
        try:
            yield
        finally:
            is_finished.set()
        task.result()
    replace_table("delays")
    run_tc_commands([f"qdisc delete dev {SENDING_DEVICE} root"])


class LoopbackLinks:
    """Moves this process to a new network namespace, with a link for each server and each client host.

    Server I listens on BASE_PORT + I, and host I connects from FIRST_HOST_ADDRESS + I. With `queue_kib=None`, which
    excludes hosts, the links slow their senders down instead of dropping packets.
    """

    def __init__(self, server_count: int, host_count: int, mbit_per_second: float, queue_kib: int | None) -> None:
        enter_network_namespace()
        self.devices = [SENDING_DEVICE] if queue_kib is None else [RECEIVING_DEVICE]
        run_command("ip", "link", "set", "lo", "mtu", 9000)
        if queue_kib is not None:
            run_command(*f"ip link add {RECEIVING_DEVICE} up mtu 9000 txqueuelen 1000 type ifb".split())
            redirection = f"protocol ip u32 match u32 0 0 action mirred egress redirect dev {RECEIVING_DEVICE}"
            run_tc_commands(["qdisc add dev lo ingress", f"filter add dev lo parent ffff: {redirection}"])
        if host_count:
            self.devices = [SENDING_DEVICE, RECEIVING_DEVICE]
            run_command("ip", "address", "add", f"{FIRST_HOST_ADDRESS}/16", "dev", "lo")
        queues = [queue for index in range(server_count) for queue in self.list_server_queues(index)]
        for index in range(host_count):
            address = FIRST_HOST_ADDRESS + index
            queues += self.list_queues(server_count + index, f"src {address}/32", f"dst {address}/32")
        commands = [f"qdisc add dev {device} root handle 1: htb direct_qlen 100000" for device in self.devices]
        for queue in queues:
            limit_kib = LOSSLESS_QUEUE_KIB if queue_kib is None or queue.device == SENDING_DEVICE else queue_kib
            commands += queue.list_creation_commands(mbit_per_second, limit_kib)
        run_tc_commands(commands)

    def list_queues(self, link_index: int, sent_selector: str, received_selector: str) -> list[Queue]:
        # A packet passes one queue per device, so a path through two limited links needs both devices.
        return [
            Queue(self.devices[-1], 2 * link_index + 1, received_selector),
            Queue(self.devices[0], 2 * link_index + 2, sent_selector),
        ]

    def list_server_queues(self, server_index: int) -> list[Queue]:
        port = BASE_PORT + server_index
        return self.list_queues(server_index, f"sport {port} 0xffff", f"dport {port} 0xffff")

    def set_server_rate(self, server_index: int, mbit_per_second: float) -> None:
        run_tc_commands(queue.format_rate_command(mbit_per_second) for queue in self.list_server_queues(server_index))

    def count_queue_drops(self) -> int:
        statistics = json.loads(run_command("tc", "-j", "-s", "qdisc", "show", "dev", self.devices[-1], "root"))
        return int(statistics[0]["drops"])
