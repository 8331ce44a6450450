"""Tiny runs of the benchmarks. scripts/test-native runs them with its library and its pool, EPOCHSTORE_POOL."""

from __future__ import annotations

import argparse
import itertools
import json
import os
import socket
import struct
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.models.pool import add_pool_options, start_model_pool
from bench.ranks.command import build_parser, summarize_latencies
from bench.ranks.host_counters import CPU_STATES
from bench.ranks.hosts import HostGroup, Report
from bench.ranks.job import WORKLOADS, build_program, start_job
from bench.ranks.timeline import summarize_traces
from bench.ranks.unequal_racks import generate_schedule
from bench.results import BENCH_DIRECTORY
from harness.pool import Record
from harness.processes import run_command, run_process

JOB_ARGUMENTS = "--ranks 4 --restart-ranks 3 --variables 5 --piece-bytes 8000 --record-bytes 80 --idle-seconds 0"
CHECKPOINT_BYTES = 4 * 5 * 8000
UNEVEN_CHECKPOINT_BYTES = {
    "mixed": 4 * (3 * 8000 + 800 + 80),
    "staggered": 8 * 12 * (97 * 12 + 64 * 13),
    "columns": 4 * 5 * 8 * 48 * 4 * 4,
}


class RankBenchmarkTest(unittest.TestCase):
    program: Path

    @classmethod
    def setUpClass(cls) -> None:
        directory = tempfile.TemporaryDirectory()
        cls.addClassCleanup(directory.cleanup)
        cls.program = build_program(Path(directory.name) / "rank_checkpoint")

    def run_benchmark(self, arguments: str, *, is_pool_shared: bool = True) -> Record:
        command: list[str | Path] = [sys.executable, BENCH_DIRECTORY / "run", "ranks", "--program", self.program]
        command += ["--pool", os.environ["EPOCHSTORE_POOL"]] if is_pool_shared else ["--limit", "none"]
        result: Record = json.loads(run_command(*command, *f"{JOB_ARGUMENTS} {arguments}".split()) or "{}")
        return result

    def require_limited_links(self) -> None:
        probe = "unshare --net sh -c 'ip link add type ifb && tc qdisc add dev lo root htb && nft list ruleset'"
        if subprocess.run(probe, shell=True, capture_output=True, check=False).returncode:
            self.skipTest("limited links need root, tc and nft")

    def test_collective_restart_exchanges_parts(self) -> None:
        arguments = (
            "restart --servers 5 --ranks 4 --restart-ranks 3 --variables 8 --piece-bytes 150528 --methods collective"
        )
        restart = json.loads(run_command(sys.executable, BENCH_DIRECTORY / "run", *arguments.split()))["restart"]
        self.assertEqual(restart["verified_bytes"], 4 * 8 * 8 * 48 * 20 * 20)
        self.assertGreater(restart["exchanged_bytes_per_byte"], 0.2)

    def test_each_workload_is_read_back_whole(self) -> None:
        for index, workload in enumerate(WORKLOADS):
            with self.subTest(workload):
                flags = "--root-defines --zero-copy" if index % 2 else ""
                result = self.run_benchmark(f"--workload {workload} --container {workload} --attributes 2 {flags}")
                expected_bytes = UNEVEN_CHECKPOINT_BYTES.get(workload, CHECKPOINT_BYTES)
                self.assertEqual(result["restart"]["verified_bytes"], expected_bytes)

    def test_the_sample_of_fields_is_compressed_and_read_back(self) -> None:
        arguments = f"--servers 6 --workload columns --fields {BENCH_DIRECTORY}/fields/supercell.tar.xz --variables 24"
        result = self.run_benchmark(f"{arguments} --piece-bytes {28 * 28 * 48 * 4}", is_pool_shared=False)
        self.assertEqual(result["restart"]["verified_bytes"], 4 * 24 * 28 * 28 * 48 * 4)
        self.assertLess(result["checkpoints"][0]["device_bytes_per_byte"], 1)

    def test_readers_retention_kill_and_degraded_restart(self) -> None:
        arguments = "--servers 6 --checkpoints 2 --keep 1 --readers 2 --attributes 1 --kill-at 0.4 --servers-down 2"
        result = self.run_benchmark(f"{arguments} --container-arguments=--history-window=1", is_pool_shared=False)
        self.assertGreater(result["checkpoints"][0]["device_bytes_per_byte"], 1)
        self.assertGreater(result["checkpoints"][1]["reader_gib"], 0)
        self.assertGreaterEqual(result["checkpoints"][1]["killed_at"], 0.4)
        self.assertEqual(result["degraded_restart"]["verified_bytes"], CHECKPOINT_BYTES)

    def test_percentiles_follow_the_counts_of_the_buckets(self) -> None:
        report = Report({"bytes": 7, "latency_2": 1, "latency_0.5": 50, "latency_1e-05": 5000, "latency_0.01": 4949})
        self.assertEqual(summarize_latencies(report), {"p50": 1e-5, "p99": 0.01, "p999": 0.5, "max": 2})

    def test_a_restart_on_limited_links_avoids_a_silent_server(self) -> None:
        self.require_limited_links()
        arguments = "--servers 6 --link-mbit 20 --link-fault silent --link-fault-at 1"
        result = self.run_benchmark(arguments, is_pool_shared=False)
        self.assertEqual(result["checkpoints"][0]["link_fault_at"], 1)
        self.assertEqual(result["restart"]["verified_bytes"], CHECKPOINT_BYTES)
        self.assertLess(result["restart"]["latency_seconds"]["max"], 1.05 * result["restart"]["seconds"])

    def test_fields_are_read_back_through_host_links(self) -> None:
        self.require_limited_links()
        with tempfile.TemporaryDirectory() as directory:
            variable = {"shape": [3, 5, 7], "type": "float32", "file": "values.bin"}
            Path(directory, "index.json").write_text(json.dumps({"variables": [variable]}))
            Path(directory, "values.bin").write_bytes(struct.pack("<105f", *range(105)))
            arguments = (
                f"--servers 6 --link-mbit 20 --host-links 2 --workload columns --fields {directory} --interleave"
            )
            result = self.run_benchmark(arguments, is_pool_shared=False)
        self.assertEqual(result["restart"]["verified_bytes"], 4 * 5 * 4 * 48 * 6 * 6)

    def test_routed_hosts_restart_during_the_loss_of_a_domain(self) -> None:
        self.require_limited_links()
        sizes = "--servers 6 --domains 6 --server-mbit 20 --client-links 2 --ranks 4 --restart-ranks 3 --variables 2"
        result = json.loads(
            run_command(sys.executable, BENCH_DIRECTORY / "run", "routed", "domain-killed", *sizes.split())
        )
        # The bursts of the links carry under a fifth of the bytes, and the rest cannot exceed their rate.
        for name in ("checkpoint", "restart"):
            self.assertLess(result[name]["limit_share"], 1.5)

    def test_the_schedule_moves_slow_racks_and_keeps_the_sum_of_the_rates(self) -> None:
        steps = list(itertools.islice(generate_schedule(seed=1, rack_count=32, slow_count=4), 20))
        self.assertEqual(steps[:2], list(itertools.islice(generate_schedule(1, 32, 4), 2)))
        for before, after in itertools.pairwise(steps):
            self.assertEqual(len(after.keys() - before.keys()), 1)
            self.assertAlmostEqual(sum(after.values()), 4 * 0.4)

    def test_unequal_racks_cannot_beat_their_limit(self) -> None:
        self.require_limited_links()
        arguments = "--racks 6 --slow-racks 2 --host-links 8 --link-mbit 20 --variables 20 --piece-bytes 400000"
        result = self.run_benchmark(arguments, is_pool_shared=False)
        self.assertEqual(result["restart"]["verified_bytes"], 4 * 20 * 8 * 37**3)
        for figures in (result["checkpoints"][0], result["restart"]):
            # The links' bursts carry a twentieth of the bytes.
            self.assertGreater(figures["time_over_limit"], 0.9)
            self.assertGreater(figures["link_bytes_per_stored_byte"], 0.99)

    def test_hosts_divide_the_ranks(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        arguments = f"--container hosts --hosts 3 --client-hosts 2 --coordinator 127.0.0.1:{port} --timeout 60"
        with ThreadPoolExecutor(3) as executor:
            results = list(
                executor.map(self.run_benchmark, (f"{arguments} --host-index {index}" for index in range(3)))
            )
        self.assertEqual(results[0]["restart"]["verified_bytes"], CHECKPOINT_BYTES)
        self.assertEqual(results[1:], [{}, {}])
        timeline = results[0]["checkpoints"][0]["timeline"]
        self.assertEqual(list(timeline), ["begin", "attach_define", "put_flush", "commit"])
        detailed_phase = next(phase for phase in timeline.values() if "slowest_client_hosts" in phase)
        self.assertEqual({host["index"] for host in detailed_phase["slowest_client_hosts"]}, {0, 1})

    def test_a_failed_rank_leaves_the_figures_of_earlier_phases(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            program = Path(directory, "failing_program")
            program.write_text(f'#!/bin/bash\nexec {self.program} "$@" < <(exec sed -u "s/^commit 2/unknown 2/")\n')
            program.chmod(0o755)
            arguments = f"{JOB_ARGUMENTS} --pool {os.environ['EPOCHSTORE_POOL']} --container failed --checkpoints 2"
            process = run_process(
                sys.executable, BENCH_DIRECTORY / "run", "ranks", "--program", program, *arguments.split()
            )
        result = json.loads(process.stdout)
        self.assertEqual((process.returncode, result["error"]), (1, "a rank failed in the phase commit on host 0"))
        self.assertGreater(result["checkpoints"][0]["seconds"], 0)
        self.assertEqual(list(result["checkpoints"][1]["phase_seconds"]), ["begin", "attach_define", "put_flush"])
        self.assertIn("rank_seconds", result["checkpoints"][1]["timeline"]["put_flush"])

    def test_the_timeline_finds_the_slow_server_host(self) -> None:
        def create_trace(index: int, rank_seconds: list[float], counts: list[tuple[int, int, int]]) -> Record:
            """Each entry of `counts` has seconds, bytes and stolen ticks, of 100 ticks per second."""
            direction = "sent_bytes" if rank_seconds else "received_bytes"
            zeros = dict.fromkeys([*CPU_STATES, "sent_bytes", "received_bytes"], 0)
            samples = [
                zeros | {"time": seconds, direction: byte_count, "stolen": ticks, "idle": 100 * seconds - ticks}
                for seconds, byte_count, ticks in [(0, 0, 0), *counts]
            ]
            phases = {"put_flush": {"start_time": 0, "end_time": 10, "rank_seconds": rank_seconds}}
            identity = {"index": index, "name": "", "has_servers": not rank_seconds}
            return identity | {"samples": samples, "map_samples": [], "phases": phases}

        traces = [
            create_trace(0, [1, 2, 3, 10], [(10, 1900, 0)]),
            create_trace(1, [], [(2, 1000, 0), (10, 1000, 0)]),
            create_trace(2, [], [(10, 1000, 500)]),
        ]
        phase = summarize_traces(traces, "write")["put_flush"]
        self.assertEqual((phase["rank_seconds"]["p50"], phase["client_host_seconds"]["max"]), (3, 10))
        self.assertEqual(phase["byte_seconds"], {"p50": 1.67, "p90": 8})
        self.assertEqual(
            [(host["index"], host["seconds"]) for host in phase["slowest_server_hosts"]], [(2, 9.5), (1, 1.9)]
        )
        self.assertEqual(phase["server_hosts"]["cpu_shares"]["stolen"], 0.25)
        self.assertEqual(phase["bytes_between_servers"], 100)

    def test_verification_rejects_the_values_of_another_step(self) -> None:
        self.run_benchmark("--container mismatch --restart-ranks 0")
        arguments = [*JOB_ARGUMENTS.split(), "--container", "mismatch", "--program", str(self.program)]
        with (
            self.assertRaisesRegex(RuntimeError, "a rank failed in the phase verify"),
            start_job(build_parser().parse_args(arguments), HostGroup(), rank_count=1) as job,
        ):
            for phase, step in [("connect", 1), ("open", 1), ("read", 1), ("verify", 2)]:
                job.run_phase(phase, step)


class ModelBenchmarkTest(unittest.TestCase):
    def test_readers_load_few_piece_tables(self) -> None:
        parser = argparse.ArgumentParser()
        add_pool_options(parser)
        with start_model_pool(parser.parse_args(["--servers", "6"])) as pool:

            def measure_program(name: str, arguments: str) -> Record:
                return pool.measure_command(pool.build_program(name), *arguments.split())

            # Each of the 144 tables has more than 2 KiB.
            measure_program("model_job", "-n 144 -v 400 -f 0 -p 8 -c 4 columns columns")
            level = measure_program("analyst_get", "columns 1/1/7:1:1/0:24:1/0:24:1")
            point = measure_program("analyst_get", "columns 1/1/7:1:1/0:1:1/0:1:1")
            self.assertLess(level["received_mib"] - point["received_mib"], 144 / 1024)

            # Each of the 128 tables has a list of 1,024 runs, with more than a byte for each.
            mesh_arguments = "-n 128 -v 1 -e 32 -l 1 -c 4 mesh random-mesh"
            measure_program("model_job", mesh_arguments)
            same_count = measure_program("model_job", f"-r 128 {mesh_arguments}")["ranks"]
            other_count = measure_program("model_job", f"-r 96 {mesh_arguments}")["ranks"]
            self.assertLess(other_count["received_mib"] / 96 - same_count["received_mib"] / 128, 64 / 1024)


if __name__ == "__main__":
    unittest.main()
