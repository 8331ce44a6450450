"""Print the main job's times as Markdown, from the unit costs in unit_costs.toml.

With arguments, which are those of `bench/run ranks scale-model`, print its predicted times on 32 cores as JSON.
"""

from __future__ import annotations

import sys
from dataclasses import replace
from pathlib import Path

from bench.projection.model import (
    Costs,
    Estimate,
    Job,
    Payload,
    estimate_checkpoint,
    estimate_rack_cost,
    estimate_restart,
    load_costs,
)
from bench.ranks.command import parse_options
from bench.results import print_result

COSTS_PATH = Path(__file__).with_name("unit_costs.toml")
BENCHMARK_CORE_COUNT = 32
RACK_SERVER_COUNT = 16
RACK_TARGET_SECONDS = 3
# The label, the function, the payload, the ranks per host and the target in seconds.
TARGETS = [
    ("checkpoint of a storm model's fields", estimate_checkpoint, "fields", 64, 8),
    ("the same, with 128 ranks per host", estimate_checkpoint, "fields", 128, 13.5),
    ("checkpoint of incompressible bytes", estimate_checkpoint, "incompressible", 64, 14),
    ("restart of the fields on 27,000 ranks", estimate_restart, "fields", 64, 10),
    ("restart of incompressible bytes", estimate_restart, "incompressible", 64, 14),
]


def format_targets(costs: Costs, payloads: dict[str, Payload]) -> str:
    """Return a table with one row per target. The slowest resource of a row is bold."""
    rows = []
    for label, estimate_job, payload_name, ranks_per_host, target_seconds in TARGETS:
        estimate: Estimate = estimate_job(replace(Job(), ranks_per_host=ranks_per_host), costs, payloads[payload_name])
        parts = [
            f"**{seconds:.1f}**" if name == estimate.find_bottleneck() else f"{seconds:.1f}"
            for name, seconds in estimate.resource_seconds.items()
        ]
        totals = [f"{estimate.fixed_seconds:.1f}", f"**{estimate.compute_seconds():.1f}**", f"{target_seconds:g}"]
        rows.append([label, *parts, *totals])
    header = ["seconds", *estimate.resource_seconds, "fixed", "projected", "target"]
    rack_seconds = max(estimate_rack_cost(Job(), costs, payload, RACK_SERVER_COUNT) for payload in payloads.values())
    rack_cells = [*[""] * (len(header) - 3), f"**{rack_seconds:.1f}**", f"{RACK_TARGET_SECONDS}"]
    rows.append([f"added by a failed rack of {RACK_SERVER_COUNT} servers", *rack_cells])
    lines = ["| " + " | ".join(row) + " |" for row in [header, *rows]]
    return "\n".join([lines[0], "|---" * len(header) + "|", *lines[1:]])


def predict_scale_model(costs: Costs, payloads: dict[str, Payload]) -> dict[str, float]:
    options = parse_options("scale-model")
    job = Job(
        rank_count=options.ranks,
        restart_rank_count=options.restart_ranks,
        rank_bytes=options.variables * options.piece_bytes,
        ranks_per_host=options.ranks / options.host_links,
        restart_ranks_per_host=options.restart_ranks / options.host_links,
        ranks_per_core=options.ranks / BENCHMARK_CORE_COUNT,
        server_count=options.servers,
        link_bytes_per_second=options.link_mbit * 1e6 / 8,
        device_bytes_per_second=float(options.device_limits) * 2**20,
    )
    payload = payloads["scale_model_fields" if options.fields else "incompressible"]
    return {
        "checkpoint_seconds": estimate_checkpoint(job, costs, payload).compute_seconds(),
        "restart_seconds": estimate_restart(job, costs, payload).compute_seconds(),
    }


def main() -> None:
    costs, payloads = load_costs(COSTS_PATH)
    if sys.argv[1:]:
        print_result(predict_scale_model(costs, payloads))
    else:
        print(format_targets(costs, payloads))
