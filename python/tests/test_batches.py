"""Connection options, batched defines, decompositions and non-blocking gets."""

from __future__ import annotations

import pickle
import subprocess
import sys
import weakref

import numpy as np
import pytest

import epochstore
from local_pool import LocalPool

THREAD_COUNT_SCRIPT = """
import os, sys, epochstore, pytest
with pytest.raises(epochstore.InvalidArgumentError, match="thread_count=9999"):
    epochstore.set_thread_count(9999)
initial_count = len(os.listdir("/proc/self/task"))
epochstore.set_thread_count(7)
assert len(os.listdir("/proc/self/task")) == initial_count + 7
epochstore.connect(sys.argv[1]).list_containers()
with pytest.raises(epochstore.InvalidArgumentError, match="7 threads are running"):
    epochstore.set_thread_count(2)
"""


def test_thread_count_is_set_before_connecting(local_pool: LocalPool) -> None:
    subprocess.run([sys.executable, "-c", THREAD_COUNT_SCRIPT, local_pool.pool_path], check=True)


@pytest.mark.parametrize(
    ("name", "value"), [("put_buffer_bytes", 1), ("get_buffer_bytes", 0), ("get_buffer_bytes", -1)]
)
def test_invalid_buffer_limit_is_refused(local_pool: LocalPool, name: str, value: int) -> None:
    with pytest.raises(epochstore.InvalidArgumentError, match=f"{name}={value}"):
        epochstore.connect(local_pool.pool_path, **{name: value})


def test_define_many_defines_all_or_none(run: epochstore.Run) -> None:
    with run.begin_checkpoint(1) as writer:
        for index, variable in enumerate(writer.define_many(["a", "b"], 2, "i4", attrs={"units": "K"})):
            variable[:] = index
        with pytest.raises(epochstore.AlreadyExistsError):
            writer.define_many(["c", "a"], 3, "i4")
        with pytest.raises(epochstore.InvalidArgumentError, match="sequence of names"):
            writer.define_many("cd", 3, "i4")
    actual = [(name, variable[1], variable.attrs) for name, variable in run.open_checkpoint().items()]
    assert actual == [("a", 0, {"units": "K"}), ("b", 1, {"units": "K"})]


@pytest.mark.parametrize(("dtype", "is_incremental"), [("f8", False), ("i2", True), (str, False)])
def test_decomposition_is_an_index(run: epochstore.Run, dtype: str | type, is_incremental: bool) -> None:
    expected, order = np.arange(30).astype(dtype).reshape(5, 6), np.random.default_rng(1).permutation(30)
    decomposition = epochstore.Decomposition((5, 6), np.column_stack(np.divmod(order, 6)))
    with run.begin_checkpoint(1) as writer:
        writer.define("v", (5, 6), dtype, incremental=is_incremental)[decomposition] = expected.flat[order]
        with pytest.raises(epochstore.InvalidArgumentError, match="the decomposition is for"):
            writer.define("w", (6, 6), dtype)[decomposition] = expected.flat[order]
    with run.open_checkpoint() as checkpoint:
        variable = checkpoint["v"]
        np.testing.assert_array_equal(variable[:], expected)
        outputs = [np.empty(30, variable.dtype), np.empty(60, variable.dtype)[::-2]]
        for output in outputs:
            variable.start_get(decomposition, output)
    for output in [*outputs, variable[pickle.loads(pickle.dumps(decomposition))]]:
        np.testing.assert_array_equal(output, expected.flat[order])


@pytest.mark.parametrize("get_buffer_bytes", [1, 3000, None])
def test_nonblocking_gets_equal_numpy(run: epochstore.Run, get_buffer_bytes: int | None) -> None:
    generator = np.random.default_rng(2)

    def draw_key() -> tuple[slice, ...]:
        bounds = [generator.integers(41, size=2).tolist() for _ in range(2)]
        return tuple(
            slice(start, stop, int(generator.integers(1, 3)) * (1 if start < stop else -1)) for start, stop in bounds
        )

    expected = {f"v{index}": np.full((40, 40), -1) for index in range(8)}
    with run.begin_checkpoint(1) as writer:
        for put_count, (name, array) in enumerate(expected.items()):
            variable = writer.define(name, array.shape, array.dtype, fill_value=-1, incremental=put_count == 2)
            for key in [draw_key() for _ in range(2 * put_count)]:
                variable[key] = array[key] = generator.integers(1 << 40, size=array[key].shape)

    pool = epochstore.connect(run.pool.path, get_buffer_bytes=get_buffer_bytes)
    checkpoint = pool.container(run.name).open_checkpoint()
    for variables in [checkpoint.list_variables(), pickle.loads(pickle.dumps(checkpoint.list_variables()))]:
        results = []
        for variable in variables * 10:
            key = draw_key()
            selected = expected[variable.name][key]
            results.append((np.zeros_like(selected, order="F"), selected))
            variable.start_get(key, results[-1][0])
        variable.start_get(..., output := np.empty((40, 40), np.int64))
        reference = weakref.ref(output)
        del output
        variable.checkpoint.wait_for_gets()
        assert reference() is None
        for actual, selected in results:
            np.testing.assert_array_equal(actual, selected)


def test_long_point_list_is_read_from_an_incremental_variable(run: epochstore.Run) -> None:
    with run.begin_checkpoint(1) as writer:
        writer.define("v", 1000, "i4", incremental=True)[:] = np.arange(1000)
    points = np.random.default_rng(3).integers(1000, size=70_000)
    np.testing.assert_array_equal(run.open_checkpoint()["v"].get_many(points), points)
