"""Write a checkpoint trace with irregular pieces, ranks or arrays to stdout. README.md describes the patterns."""

from __future__ import annotations

import argparse
import itertools
import math
import random
from collections.abc import Iterator

from bench.replay.trace import (
    Extent,
    Row,
    compute_zipf_weights,
    create_parser,
    parse_arguments,
    parse_size,
    print_trace,
)

SNAPSHOT_NAME = "checkpoint-0"


def divide_bytes(total_bytes: int, array_count: int) -> list[int]:
    """Return array_count Zipf-distributed sizes whose sum is total_bytes."""
    weights = compute_zipf_weights(array_count)
    weight_sum = sum(weights)
    sizes = [int(total_bytes * weight / weight_sum) for weight in weights]
    sizes[0] += total_bytes - sum(sizes)
    return sizes


def tile_arrays(rng: random.Random, sizes: list[int], min_piece: int, max_piece: int) -> Iterator[Extent]:
    """Cover each array with extents of log-uniform length, at any byte offset."""
    for array, size in enumerate(sizes):
        offset = 0
        while offset < size:
            length = min(round(min_piece * math.pow(max_piece / min_piece, rng.random())), size - offset)
            yield Extent(array, offset, length)
            offset += length


def generate_rows(args: argparse.Namespace) -> Iterator[Row]:
    rng = random.Random(args.seed)
    sizes = divide_bytes(args.bytes, args.arrays)
    rank_weights = list(itertools.accumulate((rank + 1) ** -args.rank_skew for rank in range(args.ranks)))

    extents = list(tile_arrays(rng, sizes, args.min_piece, args.max_piece))
    if args.hot_bytes:
        sizes = [min(size, args.hot_bytes) for size in sizes]
        extents = [
            extent._replace(offset=rng.randint(0, max(sizes[extent.array] - extent.length, 0))) for extent in extents
        ]
    rng.shuffle(extents)
    ranks = rng.choices(range(args.ranks), cum_weights=rank_weights, k=len(extents))
    yield from (Row(0, rank, "write", *extent, "") for rank, extent in zip(ranks, extents, strict=True))
    yield Row(0, 0, "snapshot", 0, 0, 0, SNAPSHOT_NAME)

    for index, extent in enumerate(tile_arrays(rng, sizes, args.read_piece, args.read_piece)):
        yield Row(1, index % args.ranks, "read", *extent, SNAPSHOT_NAME)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--rank-skew", type=float, default=0, help="Zipf exponent of the ranks' shares of the pieces")
    parser.add_argument("--arrays", type=int, default=16, help="array count; the sizes are Zipf-distributed")
    parser.add_argument("--hot-bytes", type=parse_size, help="overlap all writes within this prefix of each array")
    parser.add_argument("--read-piece", type=parse_size, default="4MiB", help="length of the reads of the restart")
    print_trace(generate_rows(parse_arguments(parser, arrays=1)))
