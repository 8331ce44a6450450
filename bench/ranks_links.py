"""Gives each server of a local pool a limited link, and makes one of them slow, lossy or silent.

Needs root, tc and nft. Traffic is classified by the listening port, so a connection that a server opens counts only
against its peer.
"""

from __future__ import annotations

import argparse
import ctypes
import json
import os
import signal
import subprocess

from soak_pool import LocalPool
from suite_systems import run_command

LINK_FAULTS = ["slow", "lossy", "silent"]
BASE_PORT = 10000
PORT_FIELDS = ("dport", "sport")
CLONE_NEWNET = 0x40000000
LOSSLESS_QUEUE_KIB = 262144
SLOW_RATE_DIVISOR = 4
LOSS_PERCENT = 15


def enter_network_namespace() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise RuntimeError(f"--link-mbit cannot create a network namespace: {os.strerror(ctypes.get_errno())}")


class Links:
    """Moves this process to a new network namespace, so the host's network stays unchanged and needs no cleanup."""

    def __init__(self, options: argparse.Namespace) -> None:
        enter_network_namespace()
        self.options = options
        # Queues on the sending side push back on TCP. On the receiving side they drop packets, like a switch.
        self.device = "lo" if options.lossless else "links"
        run_command(["ip", "link", "set", "lo", "up", "mtu", "9000"])
        if not options.lossless:
            run_command(["ip", "link", "add", self.device, "up", "mtu", "9000", "txqueuelen", "1000", "type", "ifb"])
            redirection = f"protocol ip u32 match u32 0 0 action mirred egress redirect dev {self.device}"
            run_tc_commands(["qdisc add dev lo ingress", f"filter add dev lo parent ffff: {redirection}"])
        queue_kib = LOSSLESS_QUEUE_KIB if options.lossless else options.queue_kib
        commands = [f"qdisc add dev {self.device} root handle 1: htb"]
        for index in range(options.servers):
            commands += self.format_rate_commands(index, options.link_mbit)
            for class_id, field in zip(list_class_ids(index), PORT_FIELDS, strict=True):
                selector = f"u32 match ip {field} {BASE_PORT + index} 0xffff"
                commands += [
                    f"qdisc add dev {self.device} parent {class_id} bfifo limit {queue_kib}k",
                    f"filter add dev {self.device} parent 1: protocol ip prio 1 {selector} flowid {class_id}",
                ]
        run_tc_commands(commands)

    def format_rate_commands(self, server_index: int, mbit_per_second: float) -> list[str]:
        shaping = f"htb rate {mbit_per_second}mbit burst 256k cburst 256k quantum 65536"
        prefix = f"class replace dev {self.device} parent 1: classid"
        return [f"{prefix} {class_id} {shaping}" for class_id in list_class_ids(server_index)]

    def inject_fault(self, pool: LocalPool, server_index: int) -> None:
        """Apply --link-fault to both directions of one link."""
        if self.options.link_fault == "slow":
            run_tc_commands(self.format_rate_commands(server_index, self.options.link_mbit / SLOW_RATE_DIVISOR))
        elif self.options.link_fault == "lossy":
            drop_packets(server_index, LOSS_PERCENT)
        else:
            # The signal also silences the connections that the server has opened.
            pool.signal_servers([server_index], signal.SIGSTOP)
            drop_packets(server_index, 100)

    def count_queue_drops(self) -> int:
        return int(json.loads(run_command(["tc", "-j", "-s", "qdisc", "show", "dev", self.device, "root"]))[0]["drops"])


def list_class_ids(server_index: int) -> list[str]:
    """Return the traffic class of each of PORT_FIELDS."""
    return [f"1:{2 * server_index + offset:x}" for offset in (1, 2)]


def run_tc_commands(commands: list[str]) -> None:
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def drop_packets(server_index: int, percent: int) -> None:
    port = BASE_PORT + server_index
    rules = "".join(f"th {field} {port} numgen random mod 100 <= {percent - 1} drop;" for field in PORT_FIELDS)
    run_command(["nft", f"add table inet faults {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"])
