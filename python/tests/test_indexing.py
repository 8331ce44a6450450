"""Reads and assignments must equal NumPy's on an array in memory."""

from __future__ import annotations

import math
from typing import Any

import numpy as np
import pytest

import epochstore
from epochstore import reader

SHAPE = (5, 6, 7)
FIXED_KEYS = [
    *((), ..., 3, -1, (1, 2, 3), (1, 2, 3, ...), np.int8(2), np.array(2), [], (slice(None), []), ([1], slice(0))),
    *((0, slice(None), [1, 2]), ([0, 1], ..., 2, [3, 4]), (slice(None), [1], ..., [2]), ([1, 1, 1], None, [2, 2, 2])),
    *(slice(9, 99), slice(None, None, 10**30), np.ix_([4, 0], [1, 3, 5], [6, -7]), np.array([1, 2], np.uint8)),
]


def draw_key(generator: np.random.Generator, shape: tuple[int, ...]) -> tuple[Any, ...]:
    def draw_part(length: int) -> Any:
        match generator.integers(6):
            case 0:
                return int(generator.integers(-length, length))
            case 1:
                return generator.integers(-length, length, [(2,), (3, 1), (1,)][generator.integers(3)])
            case 2:
                return np.isin(np.arange(length), generator.choice(length, 2, replace=False))
        start, stop = (None if generator.random() < 0.6 else int(generator.integers(-9, 9)) for _ in range(2))
        return slice(start, stop, int(generator.choice([1, 1, 2, 3, -1, -2])))

    parts = [draw_part(length) for length in shape]
    if generator.random() < 0.1:
        parts[:2] = [generator.random(shape[:2]) < 0.5]
        return tuple(part if index == 0 or isinstance(part, slice) else 0 for index, part in enumerate(parts))
    if generator.random() < 0.4:
        first = generator.integers(len(parts) + 1)
        parts[first : first + generator.integers(3)] = [...]
    if generator.random() < 0.4:
        parts.insert(generator.integers(len(parts) + 1), None)
    return tuple(parts)


def build_values(shape: tuple[int, ...], dtype: Any, first: int = 0) -> np.ndarray:
    numbers = np.arange(first, first + math.prod(shape)).reshape(shape)
    return numbers.astype(str).astype(object) if dtype is str else numbers.astype(dtype)


@pytest.mark.parametrize("bounding_bytes_max", [0, 1 << 20])
@pytest.mark.parametrize(("dtype", "key_count"), [("i4", 400), (str, 20)])
def test_reads_equal_numpy(
    run: epochstore.Run, monkeypatch: pytest.MonkeyPatch, bounding_bytes_max: int, dtype: Any, key_count: int
) -> None:
    monkeypatch.setattr(reader, "_BOUNDING_BYTES_MAX", bounding_bytes_max)
    expected, generator = build_values(SHAPE, dtype), np.random.default_rng(1)
    with run.begin_checkpoint(0) as checkpoint:
        checkpoint.define("v", SHAPE, dtype, chunks=(3, 4, 4))[...] = expected
    variable = run.open_checkpoint()["v"]
    for key in [*FIXED_KEYS, *(draw_key(generator, SHAPE) for _ in range(key_count))]:
        actual = variable[key]
        assert type(actual) is type(expected[key]), key
        np.testing.assert_array_equal(actual, expected[key], strict=True, err_msg=repr(key))


@pytest.mark.parametrize(("dtype", "key_count"), [("i4", 300), (str, 10)])
def test_assignments_equal_numpy(run: epochstore.Run, dtype: Any, key_count: int) -> None:
    generator = np.random.default_rng(2)
    keys = [*FIXED_KEYS, *(draw_key(generator, SHAPE) for _ in range(key_count))]
    fill_value = "unwritten" if dtype is str else -1
    expected = np.full((len(keys), *SHAPE), fill_value, object if dtype is str else dtype)
    with run.begin_checkpoint(0) as checkpoint:
        for index, key in enumerate(keys):
            shape = np.shape(expected[index][key])
            values = build_values(shape[generator.integers(len(shape) + 1) :] if index % 3 == 0 else shape, dtype)[()]
            expected[index][key] = values
            checkpoint.define(str(index), SHAPE, dtype, fill_value=fill_value)[key] = values
    for key, variable, array in zip(keys, run.open_checkpoint().list_variables(), expected, strict=True):
        np.testing.assert_array_equal(variable[...], array, err_msg=repr(key))


def test_inputs_of_any_memory_order_and_endianness(run: epochstore.Run) -> None:
    expected = build_values(SHAPE, "f8")
    with_halo = np.pad(expected, 2)
    record = np.zeros(SHAPE, [("flag", "u1"), ("value", "f8")])
    record["value"] = expected
    inputs = [
        *(np.asfortranarray(expected), expected.astype(">f8"), expected.astype(">i2", order="F"), expected.tolist()),
        *(with_halo[2:-2, 2:-2, 2:-2], expected[::-1, :, ::-1].copy()[::-1, :, ::-1], record["value"], expected[None]),
    ]
    with run.begin_checkpoint(0) as checkpoint:
        for index, values in enumerate(inputs):
            variable = checkpoint.define(str(index), (2, *SHAPE), ">f8")
            variable[0] = values
            variable.put(1, values, zero_copy=True)
    for variable in run.open_checkpoint().values():
        np.testing.assert_array_equal(variable, np.stack([expected, expected]), strict=True)


def test_get_into_fills_a_strided_view(run: epochstore.Run) -> None:
    expected = build_values(SHAPE, "f4", first=1)
    with run.begin_checkpoint(0) as checkpoint:
        checkpoint.define("v", SHAPE, "f4")[:] = expected
    variable, with_halo = run.open_checkpoint()["v"], np.zeros((7, 9), "f4", order="F")
    variable.get_into((slice(None, None, -1), 2), with_halo[1:-1, 1:-1])
    np.testing.assert_array_equal(with_halo, np.pad(expected[::-1, 2], 1))
    with pytest.raises(epochstore.InvalidArgumentError, match="dtype=float64"):
        variable.get_into(..., np.zeros(SHAPE))


@pytest.mark.parametrize("zero_copy", [False, True])
def test_many_extents(run: epochstore.Run, zero_copy: bool) -> None:
    starts = np.random.default_rng(3).choice(10**7, 70_000, replace=False)
    values = np.arange(1.0, 70_001.0)
    with run.begin_checkpoint(0) as checkpoint:
        checkpoint.define("points", 10**7, "f8").put_many(starts, 1, values, zero_copy=zero_copy)
        boxes = checkpoint.define("boxes", (3, 3), "i8")
        boxes.put_many([[0, 0], [1, 1], [2, 2]], [[2, 2], [2, 1], [0, 1]], np.arange(1, 7), zero_copy=zero_copy)
        boxes.put_many([], 1, [])
        with pytest.raises(IndexError, match=r"start=\[2, 2\] and count=\[2, 1\]"):
            boxes.put_many([[0, 0], [2, 2]], [2, 1], [1, 2, 3, 4])
        with pytest.raises(ValueError, match="selected"):
            boxes.put_many([[0, 0]], 2, [1])
    latest = run.open_checkpoint()
    np.testing.assert_array_equal(latest["points"].get_many(starts), values)
    assert latest["points"].check_coverage() == (10**7, 10**7 - 70_000)
    assert latest["boxes"][:].tolist() == [[1, 2, 0], [3, 5, 0], [0, 6, 0]]


@pytest.mark.parametrize(
    "key",
    [
        5,
        -6,
        2**70,
        (0, 0, 0, 0),
        (..., ...),
        1.5,
        "x",
        True,
        [5],
        [[0], [0, 1]],
        ([0, 1], [0, 1, 2]),
        [True],
        np.s_[::0],
    ],
    ids=repr,
)
def test_invalid_indexes_raise_index_error(run: epochstore.Run, key: Any) -> None:
    with run.begin_checkpoint(0) as checkpoint, pytest.raises(epochstore.InvalidIndexError):
        checkpoint.define("v", SHAPE, "f4")[key] = 0
    with pytest.raises(IndexError):
        run.open_checkpoint()["v"][key]
