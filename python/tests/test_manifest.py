"""The commit's merge of many streams, and the gets that its manifest serves."""

from __future__ import annotations

import pickle
import time

import numpy as np
import pytest

import epochstore
from local_pool import LocalPool, wait_until


@pytest.mark.parametrize(("field_count", "small_count"), [(4, 1), (1, 300)])
def test_small_variables_are_replicated_from_stored_pages(
    run: epochstore.Run, field_count: int, small_count: int
) -> None:
    stream_count = 64
    with run.begin_checkpoint(1) as writer:
        fields = [writer.define(f"field{index}", (stream_count, 3 + index), "f8") for index in range(field_count)]
        for index in range(small_count):
            writer.define(f"small{index}", index or (), "f8")[...] = index + 0.5
        for row in range(stream_count):
            for field in fields:
                field[row] = row
            writer.flush()
    with run.open_checkpoint() as reader:
        assert (np.arange(stream_count) == reader["field0"][:].T).all()
        for index in range(small_count):
            assert (reader[f"small{index}"][...] == index + 0.5).all()


def test_a_get_with_more_steps_than_one_plan_keeps_the_order_of_puts(run: epochstore.Run) -> None:
    length = 512
    expected = np.arange(length * length, dtype="i4").reshape(length, length)
    with run.begin_checkpoint(1) as writer:
        field = writer.define("field", expected.shape, "i4", fill_value=-1)
        for row in range(length - 1):
            field[row] = expected[row]
        field[:2, 5:9] = expected[:2, 5:9] = -2
    expected[-1] = -1
    with run.open_checkpoint() as reader:
        columns = reader["field"].get_many([(0, column) for column in range(length)], (length, 1))
    np.testing.assert_array_equal(columns.reshape(expected.shape).T, expected)


def test_a_later_put_of_another_variable_does_not_reorder_streams(run: epochstore.Run) -> None:
    with run.begin_checkpoint(1) as writer:
        total, handle = writer.define("total", (), "f8"), pickle.dumps(writer)
        total[...] = 0.0
        # The unflushed put draws its ticket in the background.
        time.sleep(3)
        with pickle.loads(handle) as worker:
            worker["total"][...] = worker.define("time", (), "f8")[...] = 42.0
        writer.define("time", (), "f8")[...] = 900.0
    with run.open_checkpoint() as reader:
        assert (reader["total"][...], reader["time"][...]) == (42.0, 900.0)


@pytest.mark.parametrize("mode", ["flushed", "unflushed", "new_handles"])
def test_overwritten_units_are_freed(local_pool: LocalPool, run: epochstore.Run, mode: str) -> None:
    generator, expected = np.random.default_rng(1), np.zeros((1500, 1024), "u8")
    with run.begin_checkpoint(1) as writer:
        writer.define("field", expected.shape, "u8")
        writer.define("first", (), "i4")[...] = 7
        for _ in range(12):
            rank = pickle.loads(pickle.dumps(writer)) if mode == "new_handles" else writer
            expected[:], split = generator.integers(1 << 63, size=expected.shape), int(generator.integers(1, 1024))
            rank["field"][:, :split], rank["field"][:, split:] = expected[:, :split], expected[:, split:]
            if mode != "unflushed":
                rank.flush()
    with run.open_checkpoint() as reader:
        np.testing.assert_array_equal(reader["field"][:], expected)
        assert reader["first"][...] == 7
    wait_until(lambda: local_pool.get_live_bytes(run.name) < 2 * expected.nbytes)


def test_coverage_is_compared_past_an_empty_variable_and_after_a_change_of_ghost_cells(run: epochstore.Run) -> None:
    def write_step(step: int, length: int, keys: list[slice]) -> None:
        with run.begin_checkpoint(step) as writer:
            field = writer.define("field", length, "f8")
            for key in keys:
                field[key] = 1

    for step in (1, 2):
        write_step(step, 10, [slice(0, 6), slice(4, 10)])
    write_step(3, 0, [])
    with pytest.raises(epochstore.ConditionFailedError, match="step 2 wrote it completely"):
        write_step(4, 10, [slice(0, 7), slice(4, 9)])
