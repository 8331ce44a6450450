"""A pool whose racks each have one link. Some links are slow, and a seeded schedule changes which ones."""

from __future__ import annotations

import argparse
import contextlib
import itertools
import os
import random
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.delayed_links import PacketDelays
from harness.pool import LocalPool, Record
from harness.routed_links import PAYLOAD_FRACTION, RoutedServers, Router

CLIENT_HOST_COUNT = 8
FIRST_PORT, FIRST_METRICS_PORT = 7400, 7500
RATE_FRACTION_MIN, RATE_FRACTION_MAX = 0.2, 0.6
STEP_SECONDS = 3
# Each checkpoint or restart begins this many steps after the previous one, however long that one took.
STEPS_PER_OPERATION = 4


def list_rate_fractions(slow_count: int) -> list[float]:
    """Return evenly spaced fractions, so that the sum of the rates is the same for every seed and step."""
    spacing = (RATE_FRACTION_MAX - RATE_FRACTION_MIN) / max(1, slow_count - 1)
    return [RATE_FRACTION_MIN + index * spacing for index in range(slow_count)]


def generate_schedule(seed: int, rack_count: int, slow_count: int) -> Iterator[dict[int, float]]:
    """Yield each step's fractions of the rate by slow rack. In each step, one fraction moves to another rack."""
    generator, fractions = random.Random(seed), list_rate_fractions(slow_count)
    generator.shuffle(fractions)
    slow_racks = generator.sample(range(rack_count), slow_count)
    while True:
        yield dict(zip(slow_racks, fractions, strict=True))
        if slow_count:
            new_rack = generator.choice([rack for rack in range(rack_count) if rack not in slow_racks])
            slow_racks, fractions = [*slow_racks[1:], new_rack], [*fractions[1:], fractions[0]]


def read_idle_seconds() -> float:
    """Return the mean idle time of the cores that this process may use."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in names) / os.sysconf("SC_CLK_TCK") / len(names)


class UnequalRacks:
    """Moves this process to a router's network namespace. Each rack is one host. Only --host-links limits clients."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.router = options, Router(options.queue_kib)
        self.racks = self.router.add_hosts(options.racks, options.link_mbit)
        client_mbit = options.link_mbit if options.host_links else 0
        self.client_hosts = self.router.add_hosts(options.host_links or CLIENT_HOST_COUNT, client_mbit)
        self.rate_fractions: dict[int, float] = {}
        self.operation_count = 0
        self.delays = PacketDelays(options.slow_delay) if options.slow_delay else None

    @contextlib.contextmanager
    def run_pool(self, pool: LocalPool) -> Iterator[list[Path]]:
        """Run the servers during the block, which gets their pid files. A rack's servers have consecutive indexes."""
        slots = list(itertools.product(range(len(self.racks)), range(self.options.servers_per_rack)))
        names = [f"{self.racks[rack].address}:{FIRST_PORT + slot}@rack{rack}" for rack, slot in slots]
        pool.run_command("pool", "create", "--output", pool.directory, *names)
        servers = RoutedServers(pool, [self.racks[rack] for rack, _ in slots], ())
        for index, (_, slot) in enumerate(slots):
            # The capacity keeps the segment files small.
            servers.update_configuration(
                index, capacity="512MiB", metrics_listen=f"0.0.0.0:{FIRST_METRICS_PORT + slot}"
            )
        pid_paths = [pool.directory / f"server-{index}.pid" for index in range(len(slots))]
        try:
            servers.start_servers(range(len(slots)))
            for index, path in enumerate(pid_paths):
                path.write_text(str(servers.processes[index].pid))
            pool.run_command("pool", "format")
            pool.run_command("wait", "--all-up", "--timeout", 180)
            with self.delays.run_forwarding() if self.delays else contextlib.nullcontext():
                yield pid_paths
        finally:
            servers.stop_servers(signal_number=signal.SIGKILL)
            if self.options.log_directory:
                self.options.log_directory.mkdir(parents=True, exist_ok=True)
                for index in range(len(slots)):
                    (self.options.log_directory / f"server-{index}.log").write_text(servers.read_log(index))

    def set_rate_fractions(self, fractions: dict[int, float]) -> None:
        for rack in fractions.keys() | self.rate_fractions.keys():
            if fractions.get(rack) != self.rate_fractions.get(rack):
                self.racks[rack].set_rate(self.options.link_mbit * fractions.get(rack, 1))
            if self.delays and rack not in self.rate_fractions:
                self.delays.start_delay(self.racks[rack])
            elif self.delays and rack not in fractions:
                self.delays.end_delay(self.racks[rack])
        self.rate_fractions = fractions

    def count_link_bytes(self, direction: str) -> tuple[int, int]:
        """Return the bytes over the racks' links and over the client hosts' links, in the direction of the payload."""
        if direction == "write":
            return self.router.count_link_bytes(self.racks, "received"), self.router.count_link_bytes(
                self.client_hosts, "sent"
            )
        return self.router.count_link_bytes(self.racks, "sent"), self.router.count_link_bytes(
            self.client_hosts, "received"
        )

    @contextlib.contextmanager
    def run_schedule(self, direction: str, figures: Record) -> Iterator[None]:
        """Change the rates during one checkpoint or restart, and add the links' traffic to `figures`."""
        schedule = generate_schedule(self.options.seed, len(self.racks), self.options.slow_racks)
        steps = itertools.islice(schedule, self.operation_count * STEPS_PER_OPERATION, None)
        self.operation_count += 1
        self.set_rate_fractions(next(steps))
        applied_steps, is_finished = [self.rate_fractions], threading.Event()
        start_time, start_bytes = time.monotonic(), self.count_link_bytes(direction)
        start_idle_seconds = read_idle_seconds()

        def apply_steps() -> None:
            while not is_finished.wait(start_time + len(applied_steps) * STEP_SECONDS - time.monotonic()):
                self.set_rate_fractions(next(steps))
                applied_steps.append(self.rate_fractions)

        with ThreadPoolExecutor(1) as executor:
            task = executor.submit(apply_steps)
            try:
                yield
            finally:
                is_finished.set()
            task.result()
        figures["core_busy_share"] = 1 - (read_idle_seconds() - start_idle_seconds) / (time.monotonic() - start_time)
        end_bytes = self.count_link_bytes(direction)
        figures["rack_link_bytes"] = end_bytes[0] - start_bytes[0]
        figures["client_link_bytes"] = end_bytes[1] - start_bytes[1]
        figures["slow_racks"] = [
            " ".join(f"{rack}:{share:.0%}" for rack, share in step.items()) for step in applied_steps
        ]

    def compare_with_limit(self, figures: Record, stored_bytes: float) -> Record:
        """The limit is the time in which the links of all racks, or else of all client hosts, carry `stored_bytes`."""
        slow_count = self.options.slow_racks
        link_count = len(self.racks) - slow_count + sum(list_rate_fractions(slow_count))
        link_count = min(link_count, self.options.host_links or link_count)
        limit_seconds = stored_bytes / (link_count * self.options.link_mbit * 1e6 / 8 * PAYLOAD_FRACTION)
        return {
            "time_over_limit": figures["seconds"] / limit_seconds,
            "limit_seconds": limit_seconds,
            "link_bytes_per_stored_byte": figures["rack_link_bytes"] / stored_bytes,
        }
