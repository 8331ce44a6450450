"""Draw journal/scaling.svg from journal/scaling.csv. Needs matplotlib."""

from __future__ import annotations

import csv
import statistics
from collections import defaultdict
from pathlib import Path

from matplotlib.figure import Figure

from bench.results import CODING_OVERHEAD

JOURNAL_DIRECTORY = Path(__file__).resolve().parent.parent / "journal"
# The label of each plotted measurement, and the divisor that turns its bytes into user bytes.
SERIES = {
    "tcp_fan_out_20": ("TCP, 20 servers per client / 1.125", CODING_OVERHEAD),
    "tcp_unconstrained": ("TCP, unconstrained / 1.125", CODING_OVERHEAD),
    "tcp_equal_shares": ("TCP, equal shares / 1.125", CODING_OVERHEAD),
    "checkpoint": ("checkpoint", 1.0),
}


def load_rates(path: Path) -> dict[str, dict[int, list[float]]]:
    """Return the MB/s per server of every run, by measurement and server count."""
    rates: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            rates[row["measurement"]][int(row["server_count"])].append(float(row["megabytes_per_second_per_server"]))
    return rates


def main() -> None:
    rates = load_rates(JOURNAL_DIRECTORY / "scaling.csv")
    server_counts = sorted(rates["checkpoint"])
    figure = Figure(figsize=(10, 4), layout="constrained")
    server_axes, pool_axes = figure.add_subplot(1, 2, 1), figure.add_subplot(1, 2, 2)
    for measurement, (label, divisor) in SERIES.items():
        runs = {count: [rate / divisor for rate in rates[measurement][count]] for count in server_counts}
        # A limit is its best run, and a result its median.
        summaries = [statistics.median(runs[c]) if measurement == "checkpoint" else max(runs[c]) for c in server_counts]
        (line,) = server_axes.plot(server_counts, summaries, label=label)
        for count in server_counts:
            server_axes.scatter([count] * len(runs[count]), runs[count], color=line.get_color(), s=12)
        totals = [count * rate / 1000 for count, rate in zip(server_counts, summaries, strict=True)]
        pool_axes.plot(server_counts, totals, marker="o", color=line.get_color())
    for axes, unit in ((server_axes, "user MB/s per server"), (pool_axes, "user GB/s, whole pool")):
        axes.set(xscale="log", xlabel="server machines", ylabel=unit, ylim=(0, 1.4 * axes.get_ylim()[1]))
        axes.set_xticks(server_counts, [str(count) for count in server_counts])
        axes.minorticks_off()
    server_axes.legend(loc="upper right", fontsize="small")
    figure.savefig(JOURNAL_DIRECTORY / "scaling.svg", metadata={"Date": None})
