"""The compression settings of containers and variables."""

from __future__ import annotations

import pickle

import pytest

import epochstore
from local_pool import LocalPool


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
    rows = {row[0]: row for row in map(str.split, local_pool.run_command("container", "list").decode().splitlines())}
    assert [rows[name][2], rows[name][-1], rows[name + "-2"][-1]] == ["1h", "auto", "none"]
    with pytest.raises(epochstore.InvalidArgumentError, match="auto, none or max"):
        pool.set_compression(name, "zstd")
    with pytest.raises(epochstore.NotFoundError):
        pool.set_compression(name + "-absent", "none")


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
