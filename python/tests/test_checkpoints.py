"""Types, attributes and the life cycle of checkpoints, in one process."""

from __future__ import annotations

import sys
import time
from pathlib import Path

import numpy as np
import pytest

import epochstore
from local_pool import LocalPool

FIXED_SIZE_TYPES = ["i1", "i2", "i4", "i8", "u1", "u2", "u4", "u8", "f2", "f4", "f8", "c8", "c16", "S5"]


def write_steps(run: epochstore.Run, *steps: int) -> None:
    for step in steps:
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("step", (), "i8")[()] = step


def list_complete_steps(run: epochstore.Run) -> list[int]:
    return [info.step for info in run.list_checkpoints() if info.is_complete]


def test_documented_example(run: epochstore.Run) -> None:
    block = np.random.default_rng(0).random((8, 128, 128), "f4")
    with run.begin_checkpoint(step=100) as checkpoint:
        temperature = checkpoint.define(
            "temperature", shape=(64, 128, 128), dtype="f4", dims=("z", "y", "x"), fill_value=float("nan")
        )
        temperature[0:8] = block
    latest = run.open_checkpoint()
    variable = latest["temperature"]
    assert (latest.step, list(latest), variable.dims) == (100, ["temperature"], ("z", "y", "x"))
    np.testing.assert_array_equal(variable[3, ::2], block[3, ::2])
    assert np.isnan(variable[8:]).all()
    assert np.isnan(variable.fill_value)
    assert variable.check_coverage().unwritten_count == 56 * 128 * 128


@pytest.mark.parametrize("shape", [(), (0,), (3, 0, 2), (1000,), (2,) * 8])
def test_every_type_is_bit_exact(run: epochstore.Run, shape: tuple[int, ...]) -> None:
    generator, count = np.random.default_rng(4), int(np.prod(shape))
    arrays = {name: np.frombuffer(generator.bytes(count * np.dtype(name).itemsize), name) for name in FIXED_SIZE_TYPES}
    arrays |= {"bool": generator.random(count) < 0.5, "U3": np.resize(["é☃𝄞", "", "a"], count)}
    texts = np.resize(np.array(["", "ä\0" * 300, "text"], object), shape)
    with run.begin_checkpoint(0) as checkpoint:
        for name, array in arrays.items():
            checkpoint.define(name, shape, name)[...] = array.reshape(shape)
        checkpoint.define("texts", shape, str)[...] = texts
    latest = run.open_checkpoint()
    for name, array in arrays.items():
        actual = latest[name][...]
        assert (actual.dtype, actual.shape, actual.tobytes()) == (array.dtype, shape, array.tobytes())
    np.testing.assert_array_equal(latest["texts"][...], texts, strict=True)


def test_attributes_keep_types_and_order(run: epochstore.Run) -> None:
    attributes = {
        "units": "K",
        "names": ["a", "b"],
        "empty": "",
        "scale": np.float32(0.1),
        "flag": np.True_,
        "matrix": np.eye(2, dtype="i2"),
        "raw": np.bytes_(b"\xff"),
    }
    with run.begin_checkpoint(0) as checkpoint:
        checkpoint.define("v", 1, "f4", attrs=attributes).attrs["units"] = "K"
        checkpoint.attrs.update({"time": 1.5, "count": 3, "swapped": np.array([1, 2], ">u2")})
        with pytest.raises(epochstore.AlreadyExistsError, match="time"):
            checkpoint.attrs["time"] = 2.5
        for invalid in (None, {"a": 1}, [[1], [1, 2]], np.datetime64("2020")):
            with pytest.raises(epochstore.InvalidArgumentError):
                checkpoint.attrs["invalid"] = invalid
    latest = run.open_checkpoint()
    assert repr(latest["v"].attrs) == repr(attributes)
    assert repr(latest.attrs) == repr({"time": np.float64(1.5), "count": np.int64(3), "swapped": np.uint16([1, 2])})


def test_put_copies_unless_zero_copy_is_requested(run: epochstore.Run) -> None:
    block = np.ones(1 << 20)
    reference_count = sys.getrefcount(block)
    with run.begin_checkpoint(0) as checkpoint:
        variable = checkpoint.define("v", (2, len(block)), "f8")
        variable[0] = block
        block[:] = 2
        variable.put(1, block, zero_copy=True)
        checkpoint.flush()
        block[:] = 3
    assert [np.unique(row).tolist() for row in run.open_checkpoint()["v"][:]] == [[1], [2]]
    assert sys.getrefcount(block) == reference_count


def test_listing_has_sizes_and_durations(run: epochstore.Run) -> None:
    start_time = time.monotonic()
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("field", (3, 5), "f8")[:] = 1
        time.sleep(0.5)
        checkpoint.define("history", 7, "i2", incremental=True)[0] = 1
    elapsed_seconds = time.monotonic() - start_time
    write_steps(run, 2)
    run.begin_checkpoint(3).abort()
    infos = run.list_checkpoints()
    assert [info.size_bytes for info in infos] == [3 * 5 * 8 + 7 * 2, 8, None]
    assert 0.4 < (infos[0].duration_seconds or 0) < elapsed_seconds + 0.5
    assert infos[2].duration_seconds is None


def test_exception_aborts(run: epochstore.Run) -> None:
    write_steps(run, 1)
    with pytest.raises(RuntimeError), run.begin_checkpoint(2) as checkpoint:
        variable = checkpoint.define("v", 4, "f4")
        variable[:] = 1
        raise RuntimeError
    assert [(info.step, info.is_complete) for info in run.list_checkpoints()] == [(1, True), (2, False)]
    assert run.open_checkpoint().step == 1
    with pytest.raises(epochstore.InvalidArgumentError, match="committed or aborted"):
        variable[:] = 2


def test_background_commits_continue_incremental_variables(run: epochstore.Run) -> None:
    pending = []
    for step in range(3):
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("history", 3, "i4", incremental=True)[step] = step + 1
            checkpoint.define("current", 3, "i4")[step] = step + 1
            pending.append(checkpoint.start_commit())
    assert [commit.wait() for commit in pending] == run.list_checkpoints()
    assert all(commit.is_done() for commit in pending)
    assert [variable[:].tolist() for variable in run.open_checkpoint().values()] == [[1, 2, 3], [0, 0, 3]]
    with run.begin_checkpoint(1, base_step=0) as checkpoint:
        checkpoint.define("history", 3, "i4", incremental=True)[1] = 7
    assert run.open_checkpoint(step=1)["history"][:].tolist() == [1, 7, 0]
    assert run.open_checkpoint(id=pending[1].wait().id)["history"][:].tolist() == [1, 2, 0]


def test_retention_keeps_pinned_and_open_checkpoints(run: epochstore.Run) -> None:
    write_steps(run, 1, 2, 3)
    run.pin_checkpoint(1)
    with run.open_checkpoint(2) as reader:
        run.set_retention(1)
        write_steps(run, 4)
        assert (run.get_retention(), list_complete_steps(run), reader["step"][()]) == (1, [1, 2, 4], 2)
    run.unpin_checkpoint(1)
    write_steps(run, 5)
    assert list_complete_steps(run) == [5]
    run.delete_checkpoint(5)
    assert list_complete_steps(run) == []


def test_a_new_job_fences_the_old_one(run: epochstore.Run) -> None:
    old = run.begin_checkpoint(1)
    variable = old.define("v", 1, "f4")
    write_steps(run.pool.container(run.name), 1)
    with pytest.raises(epochstore.FencedError):
        variable[0] = 1
        old.flush()


def test_errors_have_the_expected_builtin_bases(run: epochstore.Run, tmp_path: Path) -> None:
    with pytest.raises(KeyError, match=r"^not found: .* no complete checkpoint"):
        run.open_checkpoint()
    with run.begin_checkpoint(0) as checkpoint:
        variable, texts = checkpoint.define("v", 4, "u1"), checkpoint.define("texts", 4, str)
        for invalid_call in [
            lambda: checkpoint.define("v", 5, "u1"),
            lambda: checkpoint.define("w", -1, "u1"),
            lambda: checkpoint.define("w", 1, "M8[s]"),
            lambda: checkpoint.define("w", 1, "no type"),
            lambda: checkpoint.define("w", 1, "u1", dims=("x", "y")),
            lambda: checkpoint.define("w", 1, "u1", fill_value=float("nan")),
            lambda: variable.put(..., [1, 2]),
            lambda: variable.put(0, 256),
            lambda: texts.put(0, b"bytes"),
            lambda: texts.put(0, "\ud800"),
            lambda: run.set_retention(0),
            lambda: run.open_checkpoint(1, id=1),
            lambda: run.pool.container("other", create=True, redundancy="none"),
        ]:
            with pytest.raises(ValueError) as raised:
                invalid_call()
            assert isinstance(raised.value, epochstore.Error)
    assert "w" not in run.open_checkpoint()
    with pytest.raises(epochstore.NotFoundError):
        run.pool.container("missing")
    with pytest.raises(epochstore.NotFoundError, match=r"missing\.toml"):
        epochstore.connect(tmp_path / "missing.toml")


def test_read_only_credential(run: epochstore.Run, local_pool: LocalPool, tmp_path: Path) -> None:
    write_steps(run, 7)
    path = tmp_path / "reader.toml"
    local_pool.run_command("credential", "create", "--container", run.name, "--read-only", "--output", path)
    read_only_run = epochstore.connect(path).container(run.name)
    with read_only_run.open_checkpoint() as checkpoint:
        assert checkpoint["step"][()] == 7
    with pytest.raises(epochstore.PermissionDeniedError):
        read_only_run.begin_checkpoint(8)


def test_partly_overwritten_strings_stay_readable(run: epochstore.Run) -> None:
    generator, expected = np.random.default_rng(0), np.full((24, 16), "", object)
    with run.begin_checkpoint(0) as checkpoint:
        variable = checkpoint.define("labels", expected.shape, str)
        for version in range(40):
            key = tuple(
                slice(generator.integers(length // 2), length - generator.integers(4), generator.choice([1, 1, 2]))
                for length in expected.shape
            )
            expected[key] = f"{version:08}" * 2048
            variable[key] = expected[key]
    assert (run.open_checkpoint()["labels"][:] == expected).all()
