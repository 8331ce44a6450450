"""The committed table of measured costs."""

import csv
from collections.abc import Collection, Mapping
from pathlib import Path

from .job import Cost

COSTS_PATH = Path(__file__).with_name("costs.tsv")
# A job that has not been measured starts early, and gets four cores of its own.
DEFAULT_COST = Cost(wall_seconds=60, cpu_seconds=120, memory_mib=4096)


def read_table(path: Path) -> list[dict[str, str]]:
    with open(path, newline="") as file:
        return list(csv.DictReader(file, delimiter="\t", quoting=csv.QUOTE_NONE, restval=""))


def load_costs() -> dict[str, Cost]:
    return {
        row["job"]: Cost(float(row["wall_seconds"]), float(row["cpu_seconds"]), int(row["memory_mib"]))
        for row in read_table(COSTS_PATH)
    }


def update_costs(measured_costs: Mapping[str, Cost], existing_names: Collection[str]) -> None:
    """Store `measured_costs`, and remove the rows of jobs that are not in `existing_names`."""
    lines = [
        f"{name}\t{max(cost.wall_seconds, 0.1):.1f}\t{cost.cpu_seconds:.1f}\t{cost.memory_mib}\n"
        for name, cost in sorted({**load_costs(), **measured_costs}.items())
        if name in existing_names
    ]
    COSTS_PATH.write_text("job\twall_seconds\tcpu_seconds\tmemory_mib\n" + "".join(lines))
