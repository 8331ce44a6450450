"""The variables of the checkpoints, and selections of them that can be logged compactly."""

from __future__ import annotations

import hashlib
import itertools
import math
import random
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from audit.payload import generate_cells

Box: TypeAlias = list[list[int]]
"""`[start, stop, step]` for each dimension. A fourth number makes an index list: it seeds a permutation of the
indexes below `stop`, to which `start` and `step` then apply. A box has at most one index list."""


class Definition(NamedTuple):
    """The arguments of `define`."""

    shape: tuple[int, ...]
    dtype: str
    fill_value: int | None = None
    chunks: tuple[int, ...] | None = None


INCREMENTAL_VARIABLE = "incremental"
FIELD_NAMES = [f"field-{index}" for index in range(300)]
COMPRESSIBLE_TAG_BIT = 1 << 64
"""Added to the tag of a put whose elements compress."""
_RUN_LENGTH = 10_007
_LEVEL_COUNT = 24
_WIDE_FIELD_COUNT = 16
DEFINITIONS = {
    "dense": Definition((_LEVEL_COUNT, 40, 52), "u8"),
    "sparse": Definition((_LEVEL_COUNT, 40, 52), "u8", 0xF111, (10, 32, 32)),
    INCREMENTAL_VARIABLE: Definition((_LEVEL_COUNT, 40, 52), "u8", 0xF111, (10, 32, 32)),
    "text": Definition((_LEVEL_COUNT, 7), "O"),
    # Above 128 MiB, so that one of two ranks puts more than 64 MiB.
    "large": Definition((_LEVEL_COUNT, 730, 1021), "u8"),
    # A reader's part of a wide field is large enough to start the read-ahead.
    **{
        name: Definition((_LEVEL_COUNT, 1531 if index < _WIDE_FIELD_COUNT else 7), ("u8", "f4", "u8", "u1")[index % 4])
        for index, name in enumerate(FIELD_NAMES)
    },
}


def build_whole_box(name: str) -> Box:
    return [[0, length, 1] for length in DEFINITIONS[name].shape]


def build_key(box: Box) -> tuple[Any, ...]:
    return tuple(
        np.random.default_rng(seed).permutation(stop)[start::step] if seed else slice(start, stop, step)
        for start, stop, step, *seed in box
    )


def compute_shape(box: Box) -> list[int]:
    return [len(range(*bounds[:3])) for bounds in box]


def list_starts_and_counts(boxes: list[Box]) -> tuple[list[list[int]], list[list[int]]]:
    return [[bounds[0] for bounds in box] for box in boxes], list(map(compute_shape, boxes))


def draw_box(generator: random.Random, bounds: Box, step_max: int) -> Box:
    return [
        [*sorted(generator.sample(range(start, stop + 1), 2)), generator.randint(1, step_max)]
        for start, stop, _ in bounds
    ]


def draw_boxes(generator: random.Random, bounds: Box) -> list[Box]:
    """Return a block, a stepped box, or several blocks that may overlap."""
    box_count, step_max = generator.choice([(1, 1), (1, 3), (3, 1)])
    return [draw_box(generator, bounds, step_max) for _ in range(box_count)]


def decompose_variable(name: str, seed: int, rank_count: int, *, is_block: bool = False) -> list[list[Box]]:
    """Return each rank's boxes, which together cover the variable exactly once."""
    generator, whole = random.Random(seed), build_whole_box(name)
    kind = "block" if is_block else generator.choice(["block", "block", "cyclic", "index-list", "block-cyclic"])
    # Each element of the large variable's last dimension would be a piece of its own.
    axis = generator.randrange(len(whole) - (name == "large"))
    length = whole[axis][1]
    if kind in ("cyclic", "index-list"):
        parts = [[[rank, length, rank_count, *[seed] * (kind == "index-list")]] for rank in range(rank_count)]
    else:
        block_count = rank_count if kind == "block" else min(length, 5 * rank_count)
        edges = [0, *sorted(generator.sample(range(1, length), block_count - 1)), length]
        blocks = [[start, stop, 1] for start, stop in itertools.pairwise(edges)]
        parts = [blocks[rank::rank_count] for rank in range(rank_count)]
    return [[[*whole[:axis], bounds, *whole[axis + 1 :]] for bounds in part] for part in parts]


def _generate_compressible_cells(tag: int, count: int) -> NDArray[np.uint64]:
    """Return runs of a noisy ramp, of a constant and of hashes, so that neighbouring blocks are stored differently."""
    hashes, indexes = generate_cells(tag, 0, count), np.arange(count, dtype=np.uint64)
    # Each run has its own hash. Its lower 20 bits are exact as float32, also with the ramp.
    run_hashes = hashes[indexes // np.uint64(_RUN_LENGTH) * np.uint64(_RUN_LENGTH)]
    constants, kinds = run_hashes & np.uint64(0xFFFFF), run_hashes >> np.uint64(61)
    ramps = constants + indexes % np.uint64(_RUN_LENGTH) * np.uint64(5) + (hashes >> np.uint64(62))
    return np.select([kinds == 0, kinds < 3], [hashes, constants], ramps)


def generate_elements(name: str, tag: int, boxes: list[Box]) -> NDArray[Any]:
    """Return the concatenated row-major elements of a put."""
    count = sum(math.prod(compute_shape(box)) for box in boxes)
    is_compressible, tag = divmod(tag, COMPRESSIBLE_TAG_BIT)
    cells = _generate_compressible_cells(tag, count) if is_compressible else generate_cells(tag, 0, count)
    if DEFINITIONS[name].dtype == "O":
        return np.array([f"{cell:x}\u00e9" * (cell % 7) ** 2 for cell in cells.tolist()], object)
    return cells.astype(DEFINITIONS[name].dtype, copy=False)


def compute_digest(elements: NDArray[Any]) -> str:
    data = ascii(elements.ravel().tolist()).encode() if elements.dtype == object else elements.tobytes()
    return hashlib.sha256(str(elements.dtype).encode() + data).hexdigest()[:24]
