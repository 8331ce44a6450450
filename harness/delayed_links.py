"""Delays the packets that routed hosts send, without loss. Unlike netem, this needs no further kernel module."""

import collections
import contextlib
import fcntl
import multiprocessing
import os
import select
import socket
import struct
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Self

from harness.assertions import assert_true
from harness.loopback_links import run_tc_commands
from harness.processes import run_command
from harness.routed_links import MTU, Host

DEVICE = "delays"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
SOURCE_ADDRESS = slice(12, 16)
# Seconds of delay that a host gains per second. A sudden delay would count as silence.
DELAY_GROWTH = 0.5
POLL_SECONDS = 0.005
FORWARDER_NICENESS = -20


class PacketDelays:
    """A TUN device in the namespace of the `Router`, whose packets a child process writes back later."""

    def __init__(self, delay_seconds: float, growth: float = DELAY_GROWTH) -> None:
        self.delay_seconds, self.growth = delay_seconds, growth
        # The time at which each host's delay began, by its packed address.
        self.start_times: dict[bytes, float] = {}
        self.receiver, self.sender = multiprocessing.Pipe(duplex=False)
        self.descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.descriptor, TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), IFF_TUN | IFF_NO_PI))
        run_command("ip", "link", "set", DEVICE, "up", "mtu", MTU, "txqueuelen", 30000)
        for name in ("all", DEVICE):
            Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")

    def start_delay(self, host: Host) -> None:
        self.start_times[socket.inet_aton(host.address)] = time.monotonic()
        self.sender.send(self.start_times)
        device, action = host.router_device, f"action mirred egress redirect dev {DEVICE}"
        redirection = f"filter add dev {device} parent ffff: protocol ip u32 match u32 0 0 {action}"
        run_tc_commands([f"qdisc add dev {device} ingress", redirection])

    def end_delay(self, host: Host) -> None:
        """The host's delayed packets arrive at once."""
        del self.start_times[socket.inet_aton(host.address)]
        self.sender.send(self.start_times)
        run_tc_commands([f"qdisc delete dev {host.router_device} ingress"])

    def forward_packets(self) -> None:
        parent_pid = os.getppid()
        with contextlib.suppress(PermissionError):
            os.setpriority(os.PRIO_PROCESS, 0, FORWARDER_NICENESS)
        queues: dict[bytes, collections.deque[tuple[float, bytes]]] = collections.defaultdict(collections.deque)
        while os.getppid() == parent_pid:
            readable, _, _ = select.select([self.descriptor, self.receiver.fileno()], [], [], POLL_SECONDS)
            if self.receiver.fileno() in readable:
                self.start_times = self.receiver.recv()
            now = time.monotonic()
            with contextlib.suppress(BlockingIOError):
                while packet := os.read(self.descriptor, MTU):
                    queues[packet[SOURCE_ADDRESS]].append((now, packet))
            for address, queue in queues.items():
                delay_seconds = min(self.delay_seconds, (now - self.start_times.get(address, now)) * self.growth)
                while queue and queue[0][0] + delay_seconds <= now:
                    os.write(self.descriptor, queue.popleft()[1])

    @contextlib.contextmanager
    def run_forwarding(self) -> Iterator[Self]:
        """Call this before any thread starts. A forwarding thread would stall while others hold the GIL."""
        process = multiprocessing.get_context("fork").Process(target=self.forward_packets, daemon=True)
        process.start()
        try:
            yield self
            assert_true(process.is_alive(), f"the forwarding of delayed packets ended with status {process.exitcode}")
        finally:
            process.kill()
            process.join()
