"""`epochstore checkpoint diff`."""

import re
import subprocess

import numpy as np
import pytest

import epochstore
from local_pool import BINARY_PATH

# Three tiles and a remainder, of which a later one has the first difference.
SHAPE = (3, 1500, 2900)


def write_checkpoint(run: epochstore.Run, step: int, values: np.ndarray, axis: int) -> None:
    with run.begin_checkpoint(step=step) as checkpoint:
        variable = checkpoint.define("u", shape=values.shape, dtype=values.dtype)
        for indexes in np.array_split(range(values.shape[axis]), 3):
            region = (slice(None),) * axis + (slice(indexes[0], indexes[-1] + 1),)
            variable[region] = values[region]


def run_diff(run: epochstore.Run, *arguments: object) -> tuple[int, list[list[str]], str]:
    command = [BINARY_PATH, "--pool", run.pool.path, "checkpoint", "diff", run.name, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    return result.returncode, [re.split(" {2,}", line) for line in result.stdout.splitlines()[1:]], result.stderr


def test_elements_are_compared_by_their_bits_across_decompositions(run: epochstore.Run) -> None:
    values = np.arange(np.prod(SHAPE), dtype="f4").reshape(SHAPE)
    values[0, 0, 0], values[1, 1, 1] = np.nan, 0.0
    write_checkpoint(run, 1, values, axis=0)
    write_checkpoint(run, 2, values, axis=2)
    assert run_diff(run, "--step", 1) == (0, [], "")
    values[0, 1400, 2800], values[1, 1, 1], values[2, -1] = 7, -0.0, 1
    write_checkpoint(run, 3, values, axis=1)
    status, rows, _ = run_diff(run, "--step", 2, "--other-step", 3)
    assert (status, [row[:2] for row in rows]) == (1, [["u", "2902 elements, first at [0, 1400, 2800]"]])
    assert [float(text) for text in rows[0][2:]] == [1400 * 2900 + 2800, 7]


def test_definitions_strings_scalars_and_attributes_are_compared(run: epochstore.Run, pool: epochstore.Pool) -> None:
    other = pool.container(f"{run.name}-other", create=True)
    for index, target in enumerate([run, other]):
        with target.begin_checkpoint(step=5) as checkpoint:
            checkpoint.define("shape", shape=(index,), dtype="i4", fill_value=0)
            checkpoint.define("names", shape=(2,), dtype=str)[:] = ["a", "bc"[index]]
            checkpoint.define("scalar", shape=(), dtype="i8")[...] = index
            checkpoint.define("equal", shape=(4,), dtype="i2", fill_value=3)[:index] = 3
            checkpoint.define("empty", shape=(0, 3), dtype="f8").attrs["units"] = "Km"[index]
            checkpoint.define(f"only{index}", shape=(), dtype="u1")[...] = 0
            checkpoint.attrs["model"] = "storm"
            checkpoint.attrs["rank_count"] = str(index)
    write_checkpoint(other, 6, np.zeros(3), axis=0)
    selection = ["--step", 5, "--other-container", other.name]
    status, rows, _ = run_diff(run, *selection)
    assert status == 1
    assert [row[:2] for row in rows] == [
        ["shape", "definition"],
        ["names", "1 element, first at [1]"],
        ["scalar", "1 element, first at []"],
        ["only0", "definition"],
        ["only1", "definition"],
        ["empty", "attribute units"],
        ["(checkpoint)", "attribute rank_count"],
    ]
    assert (rows[1][2:], rows[3][3], rows[4][2]) == (['"b"', '"c"'], "(absent)", "(absent)")
    assert run_diff(run, *selection, "--variable", "equal") == (0, [], "")
    pool.delete_container(other.name)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [([], "name two checkpoints"), (["--other-step", 9], "step"), (["--step", 1, "--variable", "typo"], "typo")],
)
def test_missing_choice_is_refused(run: epochstore.Run, arguments: list[object], message: str) -> None:
    for step in 1, 2:
        write_checkpoint(run, step, np.zeros(3), axis=0)
    status, rows, error = run_diff(run, *arguments)
    assert (status, rows) == (1, [])
    assert message in error


def test_checkpoint_is_not_compared_with_itself(run: epochstore.Run) -> None:
    write_checkpoint(run, 200, np.full(3, 1), axis=0)
    first_id = run.open_checkpoint().id
    write_checkpoint(run, 200, np.full(3, 2), axis=0)
    for arguments in ["--step", 200], ["--step", 200, "--other-step", 200], ["--other-container", run.name]:
        status, _, error = run_diff(run, *arguments)
        assert status == 1
        assert "both sides select step 200" in error
    assert run_diff(run, "--id", first_id)[1] == [["u", "3 elements, first at [0]", "1", "2"]]
