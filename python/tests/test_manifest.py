"""The commit's merge of many streams, and the gets that its manifest serves."""

from __future__ import annotations

import numpy as np
import pytest

import epochstore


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
