"""The projection's arithmetic, and its table in the manual."""

import unittest
from dataclasses import replace

from bench.projection.command import COSTS_PATH, format_targets
from bench.projection.model import Job, estimate_checkpoint, estimate_restart, load_costs
from bench.results import BENCH_DIRECTORY


class ProjectionTest(unittest.TestCase):
    def test_ideal_costs_give_the_floors_of_the_links(self) -> None:
        costs, payloads = load_costs(COSTS_PATH)
        costs = replace(costs, write_share=1, read_share=1, busiest_server_load=1)
        checkpoint = estimate_checkpoint(Job(), costs, payloads["incompressible"]).resource_seconds
        restart = estimate_restart(Job(), costs, payloads["incompressible"]).resource_seconds
        self.assertAlmostEqual(checkpoint["servers' links"], 10.55, places=2)
        self.assertAlmostEqual(checkpoint["hosts' links"], 8.64, places=2)
        self.assertAlmostEqual(restart["hosts' links"], 11.38, places=2)

    def test_manual_has_the_current_table(self) -> None:
        manual = (BENCH_DIRECTORY.parent / "docs/operations/projection.md").read_text()
        self.assertIn(format_targets(*load_costs(COSTS_PATH)), manual)
