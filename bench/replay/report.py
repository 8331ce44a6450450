"""Turns replays into samples, and samples into a Markdown table and a plot."""

from __future__ import annotations

import statistics
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from bench.replay.cases import Row
from bench.replay.systems import Phase
from bench.results import GIBIBYTE


@dataclass(frozen=True)
class Sample:
    """One row's figures from one replay. A figure that the system does not report is None."""

    row: str
    system: str
    seconds: float
    gib_per_second: float
    limit_gib_per_second: float | None
    p99_ms: float
    client_cpu_seconds_per_gib: float | None
    server_cpu_seconds_per_gib: float | None
    device_bytes_per_byte: float | None
    snapshot_ms: float | None
    # Calls of fdatasync for a write row, and device requests for a read row.
    device_operations_per_gib: float | None

    def get_limit_percent(self) -> float | None:
        return 100 * self.gib_per_second / self.limit_gib_per_second if self.limit_gib_per_second else None

    def format_line(self) -> str:
        def format_value(value: float | None, digit_count: int = 2) -> str:
            return "-" if value is None else f"{value:.{digit_count}f}"

        return (
            f"{self.row} [{self.system}] {self.gib_per_second:.2f}/{format_value(self.limit_gib_per_second)} GiB/s"
            f" {self.seconds:.2f} s cpu {format_value(self.client_cpu_seconds_per_gib)}"
            f"+{format_value(self.server_cpu_seconds_per_gib)} device {format_value(self.device_bytes_per_byte)}"
            f" p99 {self.p99_ms:.0f} snapshot {format_value(self.snapshot_ms, 0)}"
            f" ops {format_value(self.device_operations_per_gib, 0)}"
        )


def compute_sample(row: Row, system: str, phases: list[Phase], disks: list[dict[str, float]]) -> Sample:
    """Derive a row's figures from a replay's phases and the disk measurements around it."""
    operation, selected = row.get_operation(), [phases[index] for index in row.phases]

    def sum_field(name: str) -> float:
        return sum(phase[name] for phase in selected)

    def divide_field(name: str, divisor: float) -> float | None:
        return sum_field(name) / divisor if name in selected[0] else None

    byte_count, seconds = sum_field(f"{operation}_bytes"), sum_field(f"{operation}_seconds")
    overhead = row.coding_overhead if operation == "write" else 1
    return Sample(
        row=row.name,
        system=system,
        seconds=seconds / len(selected),
        gib_per_second=byte_count / GIBIBYTE / seconds,
        limit_gib_per_second=statistics.mean(disk[row.limit] for disk in disks) / overhead if disks else None,
        p99_ms=max(phase[f"{operation}_p99_ms"] for phase in selected),
        client_cpu_seconds_per_gib=divide_field("client_cpu_seconds", byte_count / GIBIBYTE),
        server_cpu_seconds_per_gib=divide_field("server_cpu_seconds", byte_count / GIBIBYTE),
        device_bytes_per_byte=divide_field(f"device_{operation}_bytes", byte_count),
        snapshot_ms=divide_field("snapshot_seconds", len(selected) / 1000) or None,
        device_operations_per_gib=divide_field(
            "sync_count" if operation == "write" else "device_read_count", byte_count / GIBIBYTE
        ),
    )


def group_samples(samples: list[Sample]) -> dict[tuple[str, str], list[Sample]]:
    """Group by row and system, with rows in the order of their first sample."""
    row_names = list(dict.fromkeys(sample.row for sample in samples))
    groups = defaultdict(list)
    for sample in sorted(samples, key=lambda sample: row_names.index(sample.row)):
        groups[sample.row, sample.system].append(sample)
    return groups


def format_distribution(values: list[float | None], digit_count: int) -> str:
    """Format as `median (minimum-maximum)`."""
    known = [value for value in values if value is not None]
    if not known:
        return ""
    median = f"{statistics.median(known):.{digit_count}f}"
    return f"{median} ({min(known):.{digit_count}f}-{max(known):.{digit_count}f})" if len(known) > 1 else median


def format_table(samples: list[Sample]) -> str:
    headings = ["row", "system", "runs", "GiB/s", "limit GiB/s", "% of limit", "seconds"]
    headings += ["client CPU s/GiB", "server CPU s/GiB", "device bytes per byte", "p99 ms", "snapshot ms"]
    lines = [f"| {' | '.join(headings)} |", "|---" * len(headings) + "|"]
    for (row, system), group in group_samples(samples).items():
        cells = [
            format_distribution([sample.gib_per_second for sample in group], 2),
            format_distribution([sample.limit_gib_per_second for sample in group], 2),
            format_distribution([sample.get_limit_percent() for sample in group], 0),
            format_distribution([sample.seconds for sample in group], 2),
            format_distribution([sample.client_cpu_seconds_per_gib for sample in group], 2),
            format_distribution([sample.server_cpu_seconds_per_gib for sample in group], 2),
            format_distribution([sample.device_bytes_per_byte for sample in group], 2),
            format_distribution([sample.p99_ms for sample in group], 0),
            format_distribution([sample.snapshot_ms for sample in group], 0),
        ]
        lines.append(f"| {row} | {system} | {len(group)} | {' | '.join(cells)} |")
    return "\n".join(lines) + "\n"


def plot_samples(samples: list[Sample], path: Path) -> None:
    """Draw each row's median and range as a bar, and its disk limit as a mark. Needs matplotlib."""
    from matplotlib.figure import Figure

    groups = group_samples(samples)
    systems = list(dict.fromkeys(system for _, system in groups))
    figure = Figure(figsize=(8, 1 + 0.25 * len(groups)), layout="constrained")
    axes = figure.subplots()
    for index, ((_, system), group) in enumerate(groups.items()):
        rates = [sample.gib_per_second for sample in group]
        median = statistics.median(rates)
        errors = [[median - min(rates)], [max(rates) - median]]
        axes.barh(index, median, xerr=errors, color=f"C{systems.index(system)}", ecolor="gray")
        if limits := [sample.limit_gib_per_second for sample in group if sample.limit_gib_per_second]:
            axes.plot(statistics.median(limits), index, marker="|", markersize=14, markeredgewidth=2, color="black")
    axes.set_yticks(range(len(groups)), [f"{row} ({system})" if len(systems) > 1 else row for row, system in groups])
    axes.invert_yaxis()
    axes.set_xlabel("user GiB/s: median and range; the black mark is the disk limit")
    figure.savefig(path)
