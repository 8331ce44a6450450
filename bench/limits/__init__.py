"""Measures what the disk, and coding with loopback TCP, allow without the store."""

import json
import os
from pathlib import Path

from harness.processes import run_command


def measure_disk(directory: Path) -> dict[str, float]:
    """Return GiB/s of durable writes to new and to reused files, and of reads."""
    bandwidths: dict[str, float] = json.loads(run_command(Path(__file__).with_name("disk_limit.sh"), directory))
    return bandwidths


def measure_tcp(build_directory: Path) -> float:
    """Return GiB/s of application data."""
    program, core_count = build_directory / "tcp_limit", min(64, max(2, os.cpu_count() or 2))
    run_command("cc", "-O2", "-pthread", Path(__file__).with_name("tcp_limit.c"), "-lisal", "-o", program)
    server_count = max(1, core_count * 3 // 8)
    return float(json.loads(run_command(program, server_count, core_count - server_count, 64))["gib_per_second"])
