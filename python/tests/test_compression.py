"""The compression settings of containers and variables."""

from __future__ import annotations

import contextlib
import itertools
import pickle
import signal

import numpy as np
import pytest

import epochstore
from local_pool import LocalPool, generate_incompressible, start_local_pool


def test_container_keeps_its_setting_until_it_is_changed(local_pool: LocalPool, run: epochstore.Run) -> None:
    pool, name = run.pool, run.name + "-max"
    assert run.compression == "auto"
    created = pool.container(name, create=True, compression="max", history_window=3600)
    assert pool.container(name, create=True, compression="none").compression == "max"
    pool.set_compression(name, "none")
    assert pool.container(name).compression == "none"
    assert pickle.loads(pickle.dumps(created)).compression == "max"
    local_pool.run_command("container", "set-compression", name, "auto")
    assert pool.container(name).compression == "auto"
    local_pool.run_command("container", "create", name + "-2", "--compression", "none", "--replicate-below", "4GiB")
    rows = {row[0]: row for row in map(str.split, local_pool.run_command("container", "list").stdout.splitlines())}
    assert [rows[name][2], rows[name][-1], rows[name + "-2"][-1]] == ["1h", "auto", "none"]
    with pytest.raises(epochstore.InvalidArgumentError, match="auto, none or max"):
        pool.set_compression(name, "zstd")
    with pytest.raises(epochstore.NotFoundError):
        pool.set_compression(name + "-absent", "none")


def test_setting_survives_a_failover_and_a_restart() -> None:
    with start_local_pool(6) as own_pool:
        pool = epochstore.connect(own_pool.pool_path)
        old_run = pool.container("run", create=True)
        pool.set_compression("run", "max")
        own_pool.signal_server(own_pool.get_status()["service_leader"], signal.SIGKILL)
        assert epochstore.connect(own_pool.pool_path).container("run").compression == "max"
        pool.set_compression("run", "none")
        for step, run in enumerate([old_run, pool.container("run")]):
            with run.begin_checkpoint(step) as checkpoint:
                checkpoint.define("field", 1 << 18, "u4")[:] = step + 1
        for command in ("stop", "start"):
            own_pool.run_command("cluster", command, "--dir", own_pool.directory)
        run = epochstore.connect(own_pool.pool_path).container("run")
        assert run.compression == "none"
        # A handle keeps the setting with which it was opened.
        assert [(info.stored_bytes or 0) >= 1 << 20 for info in run.list_checkpoints()] == [False, True]
        for step in range(2):
            with run.open_checkpoint(step=step) as reader:
                assert (reader["field"][:] == step + 1).all()


def test_setting_is_part_of_the_definition(run: epochstore.Run) -> None:
    settings = {"default": None, "auto": "auto", "none": "none", "max": "max"}
    with run.begin_checkpoint(1) as checkpoint:
        for name, compression in settings.items():
            checkpoint.define(name, 4, "f4", compression=compression)[:] = 1
        checkpoint.define("total", 4, "f4", incremental=True, compression="none")[:] = 1
        assert pickle.loads(pickle.dumps(checkpoint))["max"].compression == "max"
        with pytest.raises(epochstore.AlreadyExistsError):
            checkpoint.define("max", 4, "f4")
        with pytest.raises(epochstore.InvalidArgumentError, match="auto, none or max"):
            checkpoint.define("other", 4, "f4", compression="zstd")
        with pytest.raises(epochstore.InvalidArgumentError, match="incremental variable is not compressed"):
            checkpoint.define("other", 4, "f4", incremental=True, compression="max")
    with run.open_checkpoint() as reader:
        assert {name: reader[name].compression for name in settings} == settings
        assert (reader["total"].is_incremental, reader["total"].compression) == (True, "none")


@pytest.mark.parametrize("container_setting", ["auto", "none", "max"])
def test_settings_decide_the_stored_bytes(local_pool: LocalPool, run: epochstore.Run, container_setting: str) -> None:
    run = run.pool.container(run.name + "-set", create=True, compression=container_setting)
    # The values repeat, which only the search of "max" finds.
    repeating = np.resize(generate_incompressible(1, 61, "u4"), 1 << 18)
    fields = {"constant": np.ones(1 << 18, "u4"), "repeating": repeating}
    settings = [None, "auto", "none", "max"]
    with run.begin_checkpoint(1) as checkpoint:
        for name, values in fields.items():
            for setting in settings:
                checkpoint.define(f"{name}-{setting}", values.shape, "u4", compression=setting)
                # A worker gets both settings from the handle and the definition.
                with pickle.loads(pickle.dumps(checkpoint)) as worker:
                    worker[f"{name}-{setting}"][:] = values
    with run.open_checkpoint() as reader:
        sizes = reader.load_stored_sizes()
        for name, values in fields.items():
            for setting in settings:
                assert np.array_equal(reader[f"{name}-{setting}"][:], values)
                is_compressed = (setting or container_setting) in (("auto", "max") if name == "constant" else ("max",))
                size = sizes[f"{name}-{setting}"]
                assert size < values.nbytes / 20 if is_compressed else size == values.nbytes, (name, setting)
    [info] = run.list_checkpoints()
    assert info.size_bytes is not None and info.stored_bytes is not None
    assert sum(sizes.values()) <= info.stored_bytes < sum(sizes.values()) + 50_000
    listing = local_pool.run_command("checkpoint", "list", run.name).stdout
    assert listing.split()[-1] == f"{info.size_bytes / info.stored_bytes:.2f}"
    description = local_pool.run_command("checkpoint", "describe", run.name).stdout
    rows = {row[0]: row for row in map(str.split, description.splitlines()) if row}
    assert rows["constant-none"][-4:] == ["1.00", "-,", "compression", "none"]
    assert rows["repeating-max"][-4] == f"{repeating.nbytes / sizes['repeating-max']:.2f}"


@pytest.mark.parametrize("compression", ["none", "max"])
@pytest.mark.parametrize("has_workers", [False, True])
def test_stored_sizes_omit_freed_units(run: epochstore.Run, compression: str, has_workers: bool) -> None:
    generator, element_count = np.random.default_rng(1), 3 << 19
    with run.begin_checkpoint(1) as checkpoint:
        for name in ("kept", "first", "second"):
            checkpoint.define(name, element_count + len(name), "u8", compression=compression)
        for names in (["first", "second", "kept"], ["second", "first"], ["second", "first"]):
            with (
                pickle.loads(pickle.dumps(checkpoint)) if has_workers else contextlib.nullcontext(checkpoint) as writer
            ):
                for name in names:
                    values = generator.integers(0, 1 << 32, element_count + len(name), "u8")
                    # The first puts are small enough to share blocks.
                    for start, end in itertools.pairwise([0, 50, 100, 150, len(values)]):
                        writer[name][start:end] = values[start:end]
                writer.flush()
    with run.open_checkpoint() as reader:
        sizes = reader.load_stored_sizes()
    [info] = run.list_checkpoints()
    assert info.stored_bytes is not None
    assert sum(sizes.values()) <= info.stored_bytes < sum(sizes.values()) + 50_000
    assert all(0.99 * sizes["kept"] < size < 2 * sizes["kept"] for size in sizes.values()), sizes


def test_quota_counts_stored_bytes(local_pool: LocalPool, run: epochstore.Run) -> None:
    local_pool.run_command("container", "set-quota", run.name, "4MiB")
    for step in range(4):
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("field", 2 << 20, "f8")[:] = step
    with pytest.raises(epochstore.NoSpaceError, match="quota"):
        for step in range(4, 8):
            with run.begin_checkpoint(step) as checkpoint:
                checkpoint.define("field", 2 << 20, "f8", compression="none")[:] = step
