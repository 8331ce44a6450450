"""The cases of the single-machine table: a trace, a pool, and the rows that are derived from one replay."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Literal

Limit = Literal["write_new", "write_reused", "read"]


@dataclass(frozen=True)
class Row:
    """One line of the table: the bytes of some phases divided by their seconds, compared with one disk limit."""

    name: str
    phases: tuple[int, ...]
    limit: Limit = "write_new"
    # Stored bytes per user byte, which divides a write limit. 16+2 coding stores 18 bytes for every 16.
    coding_overhead: float = 1.125

    def get_operation(self) -> str:
        return "read" if self.limit == "read" else "write"


@dataclass(frozen=True)
class Case:
    """One replay on a new pool. The argument strings are split as by a shell."""

    rows: tuple[Row, ...]
    trace_arguments: str = ""
    trace_generator: str = "trace"
    server_count: int = 36
    cluster_arguments: str = ""
    container_arguments: str = ""
    replay_arguments: str = ""
    is_ceph_comparable: bool = False
    # Pins the servers to this many cores, and the clients to the last cores of the machine.
    server_core_count: int | None = None


def make_checkpoint_case(
    name: str, trace_arguments: str = "", replay_arguments: str = "", server_count: int = 36
) -> Case:
    """Return a case that writes one checkpoint and reads it back. Ceph can replay it if only the trace is special."""
    return Case(
        rows=(Row(name, (0,)), Row(f"{name} restart", (1,), "read")),
        trace_arguments=f"--checkpoints 1 {trace_arguments}",
        server_count=server_count,
        replay_arguments=replay_arguments,
        is_ceph_comparable=not replay_arguments and server_count == 36,
    )


def make_irregular_case(name: str, trace_arguments: str) -> Case:
    rows = (Row(name, (0,)), Row(f"{name} restart", (1,), "read"))
    return Case(rows, trace_arguments, trace_generator="irregular-trace")


def make_target_case(name: str, target_count: int) -> Case:
    """Return a case on the smallest pool, with one core per target. It stores 3+2 stripes."""
    return Case(
        rows=(Row(name, (0,), coding_overhead=5 / 3),),
        trace_arguments="--checkpoints 1 --bytes 4GiB",
        server_count=5,
        cluster_arguments=f"--targets {target_count}",
        server_core_count=5 * target_count,
    )


CASES: dict[str, Case] = {
    "standard": Case(
        rows=(
            Row("standard", (0,)),
            Row("standard with readers", (1,)),
            Row("standard readers", (1,), "read"),
            Row("standard restart", (2,), "read"),
        ),
        is_ceph_comparable=True,
    ),
    # Real checkpoints are further apart than the history window, so a deleted snapshot's space is free by the next.
    "steady": Case(
        rows=(Row("steady", (6, 7, 8, 9), "write_reused"),),
        trace_arguments="--bytes 3GiB --checkpoints 10 --keep 1 --readers 0",
        container_arguments="--history-window 0",
    ),
    # With the default history window, back-to-back checkpoints keep 10 s of data before their space is reused.
    "steady-default": Case(
        rows=(Row("steady-default", tuple(range(14, 20)), "write_reused"),),
        trace_arguments="--bytes 2GiB --checkpoints 20 --keep 1 --readers 0",
    ),
    "aligned": make_checkpoint_case("aligned", "--bytes 4GiB --max-piece 64KiB"),
    "unaligned": make_checkpoint_case("unaligned", "--bytes 4GiB --min-piece 65544 --max-piece 65544"),
    "healthy": make_checkpoint_case("healthy"),
    "killed": make_checkpoint_case("killed", replay_arguments="--kill-at 0.4"),
    "paused": make_checkpoint_case("paused", replay_arguments="--pause-at 0.4"),
    # Both checkpoints together stay within the write cache of a virtual disk, so that the two can be compared.
    "readers": Case(
        rows=(Row("without readers", (0,)), Row("with readers", (1,)), Row("readers", (1,), "read")),
        trace_arguments="--bytes 4GiB",
    ),
    "two-down": Case(
        rows=(Row("two-down restart", (1,), "read"),),
        trace_arguments="--checkpoints 1",
        replay_arguments="--kill-at 0.99 --victims 7,20",
    ),
    "deep-queue": make_checkpoint_case("deep-queue", replay_arguments="--queue-depth 8"),
    "processes": make_checkpoint_case("processes", replay_arguments="--processes 8000"),
    "one-rank": make_checkpoint_case("one-rank", "--ranks 1", "--queue-depth 1024"),
    "targets-1": make_target_case("targets-1", 1),
    "targets-2": make_target_case("targets-2", 2),
    "targets-4": make_target_case("targets-4", 4),
    "mixed-sizes": make_irregular_case("mixed-sizes", "--ranks 500 --min-piece 8 --max-piece 64MiB"),
    "tiny-pieces": make_irregular_case("tiny-pieces", "--bytes 1GiB --min-piece 8 --max-piece 64KiB"),
    "uneven-ranks": make_irregular_case("uneven-ranks", "--rank-skew 1"),
    "many-arrays": make_irregular_case("many-arrays", "--arrays 5000"),
    "hot-array": make_irregular_case("hot-array", "--arrays 1 --hot-bytes 64MiB"),
    "servers-1000": make_checkpoint_case("servers-1000", server_count=1000),
    "ranks-40000": make_checkpoint_case("ranks-40000", "--ranks 40000 --max-piece 512KiB", server_count=512),
}
