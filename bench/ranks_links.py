"""Gives each server and client host of a local job a limited link, and makes one server's slow, lossy or silent.

Needs root, tc and nft. A server's traffic is classified by its listening port, so a connection that a server opens
counts only against its peer.
"""

from __future__ import annotations

import argparse
import ctypes
import json
import os
import signal
import subprocess
from ipaddress import IPv4Address
from typing import NamedTuple

from soak_pool import LocalPool
from suite_systems import run_command

LINK_FAULTS = ["slow", "lossy", "silent"]
BASE_PORT = 10000
PORT_FIELDS = ("dport", "sport")
# Equals FIRST_HOST_ADDRESS in ranks/host_address.c.
FIRST_HOST_ADDRESS = IPv4Address("10.1.0.1")
# Queues on the sending side push back on TCP. On the receiving side they drop packets, like a switch.
SENDING_DEVICE = "lo"
RECEIVING_DEVICE = "links"
CLONE_NEWNET = 0x40000000
LOSSLESS_QUEUE_KIB = 262144
SLOW_RATE_DIVISOR = 4
LOSS_PERCENT = 15


def enter_network_namespace() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise RuntimeError(f"--link-mbit cannot create a network namespace: {os.strerror(ctypes.get_errno())}")


class Queue(NamedTuple):
    """One direction of one link."""

    device: str
    class_number: int
    selector: str

    def format_rate_command(self, mbit_per_second: float) -> str:
        shaping = f"htb rate {mbit_per_second}mbit burst 256k cburst 256k quantum 65536"
        return f"class replace dev {self.device} parent 1: classid 1:{self.class_number:x} {shaping}"


class Links:
    """Moves this process to a new network namespace, so the host's network stays unchanged and needs no cleanup."""

    def __init__(self, options: argparse.Namespace) -> None:
        enter_network_namespace()
        self.options = options
        self.devices = [SENDING_DEVICE] if options.lossless else [RECEIVING_DEVICE]
        run_command(["ip", "link", "set", "lo", "up", "mtu", "9000"])
        if not options.lossless:
            run_command(f"ip link add {RECEIVING_DEVICE} up mtu 9000 txqueuelen 1000 type ifb".split())
            redirection = f"protocol ip u32 match u32 0 0 action mirred egress redirect dev {RECEIVING_DEVICE}"
            run_tc_commands(["qdisc add dev lo ingress", f"filter add dev lo parent ffff: {redirection}"])
        if options.host_links:
            self.devices = [SENDING_DEVICE, RECEIVING_DEVICE]
            run_command(["ip", "address", "add", f"{FIRST_HOST_ADDRESS}/16", "dev", "lo"])
        queues = [queue for index in range(options.servers) for queue in self.list_server_queues(index)]
        queues += [queue for index in range(options.host_links) for queue in self.list_host_queues(index)]
        commands = [f"qdisc add dev {device} root handle 1: htb direct_qlen 100000" for device in self.devices]
        for queue in queues:
            device, class_id = queue.device, f"1:{queue.class_number:x}"
            queue_kib = LOSSLESS_QUEUE_KIB if device == SENDING_DEVICE else options.queue_kib
            commands += [
                queue.format_rate_command(options.link_mbit),
                f"qdisc add dev {device} parent {class_id} bfifo limit {queue_kib}k",
                f"filter add dev {device} parent 1: protocol ip prio 1 u32 match ip {queue.selector} flowid {class_id}",
            ]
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

    def list_host_queues(self, host_index: int) -> list[Queue]:
        address = FIRST_HOST_ADDRESS + host_index
        return self.list_queues(self.options.servers + host_index, f"src {address}/32", f"dst {address}/32")

    def inject_fault(self, pool: LocalPool, server_index: int) -> None:
        """Apply --link-fault to both directions of one link."""
        if self.options.link_fault == "slow":
            rate = self.options.link_mbit / SLOW_RATE_DIVISOR
            run_tc_commands([queue.format_rate_command(rate) for queue in self.list_server_queues(server_index)])
        elif self.options.link_fault == "lossy":
            drop_packets(server_index, LOSS_PERCENT)
        else:
            # The signal also silences the connections that the server has opened.
            pool.signal_servers([server_index], signal.SIGSTOP)
            drop_packets(server_index, 100)

    def count_queue_drops(self) -> int:
        statistics = json.loads(run_command(["tc", "-j", "-s", "qdisc", "show", "dev", self.devices[-1], "root"]))
        return int(statistics[0]["drops"])


def run_tc_commands(commands: list[str]) -> None:
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def drop_packets(server_index: int, percent: int) -> None:
    port = BASE_PORT + server_index
    rules = "".join(f"th {field} {port} numgen random mod 100 <= {percent - 1} drop;" for field in PORT_FIELDS)
    run_command(["nft", f"add table inet faults {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"])
