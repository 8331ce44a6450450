"""What is specific to Zarr at an `epochstore://` URL. The other Zarr tests also run there."""

from __future__ import annotations

import concurrent.futures
import os
import pickle
import subprocess
import sys
from pathlib import Path
from typing import Any

import dask.array
import numpy as np
import pytest
import xarray
import zarr

import epochstore
from epochstore.files import FileSystem
from epochstore.zarr_store import ZarrStore
from zarr_support import fail_after_deleting_commit


def open_group(run: epochstore.Run, path: str = "data.zarr", mode: Any = "a", **options: Any) -> Any:
    storage_options = {"pool": run.pool.path, **options}
    return zarr.open_group(f"epochstore://{run.name}/{path}", mode=mode, storage_options=storage_options)


def run_program(run: epochstore.Run, source: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-c", f"url = 'epochstore://{run.name}/data.zarr'\n{source}"]
    environment = os.environ | {"EPOCHSTORE_POOL": str(run.pool.path)}
    return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("path", ["", "data.zarr"])
def test_keys_are_files(run: epochstore.Run, path: str) -> None:
    group, file_system = open_group(run, path), FileSystem(run)
    array = group.create_array("a", data=np.ones((2, 2), "u1"), chunks=(1, 2), compressors=None)
    assert file_system.cat_file(f"{path}/a/c/1/0") == b"\1\1"
    run.create_snapshot("first")
    file_system.pipe_file(f"{path}/a/c/1/0", b"\2\3")
    assert pickle.loads(pickle.dumps(array))[1].tolist() == [2, 3]
    del group["a"]
    assert file_system.ls(path, detail=False) == [os.path.join("/", path, "zarr.json")]
    assert open_group(run, path, "r", snapshot="first")["a"][1].tolist() == [1, 1]
    group.create_group("b")
    assert not [*open_group(run, path, "w")]


def test_urls_of_different_depths_detect_each_other(run: epochstore.Run) -> None:
    stale = open_group(run).create_array("inner/a", data=np.ones(8), chunks=(2,))
    open_group(run, "data.zarr/inner")["a"].resize(2)
    with pytest.raises(epochstore.ConditionFailedError):
        stale[4:] = 5


@pytest.mark.parametrize("store_source", ["url", "fsspec.get_mapper(url)"])
def test_processes_keep_all_appends(run: epochstore.Run, store_source: str) -> None:
    open_group(run).create_array("a", shape=(0,), chunks=(4,), dtype="i4")
    source = f"import fsspec\nstore = {store_source}\nimport zarr\narray = zarr.open_group(store)['a']\n"
    sources = [f"{source}for value in range({first}, 60, 3): array.append([value])" for first in range(3)]
    with concurrent.futures.ThreadPoolExecutor(3) as threads:
        for result in threads.map(run_program, [run] * 3, sources):
            assert result.returncode == 0, result.stderr
    assert sorted(open_group(run)["a"][:]) == [*range(60)]


def test_replacements_succeed_without_history(pool: epochstore.Pool) -> None:
    run = pool.container("zarr-without-history", create=True, history_window=0)
    array = open_group(run).create_array("a", shape=(8, 1 << 16), chunks=(1, 1 << 16), dtype="u1", compressors=None)
    for value in range(1, 50):
        array[:] = value
        assert np.all(array[:] == value)


def test_unsupported_version_can_only_read(run: epochstore.Run) -> None:
    open_group(run).create_array("a", data=np.ones(2, "i4"))
    source = "import zarr\nzarr.__version__ = '3.2.0'\na = zarr.open_group(url)['a']\nprint(a[:])\na[0] = 2"
    result = run_program(run, source)
    assert result.stdout == "[1 1]\n"
    assert "writing to an epochstore:// URL does not support zarr 3.2.0" in result.stderr


def test_write_through_a_cache_is_refused(run: epochstore.Run) -> None:
    array = open_group(run).create_array("a", data=np.ones(2, "i4"))
    result = run_program(run, "import zarr\nzarr.open_group(f'simplecache::{url}')['a'][0] = 2")
    assert "could undo another writer's" in result.stderr
    assert array[0] == 1


def test_overwrite_removes_file_with_non_utf8_name(run: epochstore.Run) -> None:
    open_group(run)
    FileSystem(run).pipe_file(os.fsdecode(b"data.zarr/\xff"), b"1")
    FileSystem(run).pipe_file(os.fsdecode(b"data.zarr/\xfe/zarr.json"), b"1")
    open_group(run, mode="w")
    assert FileSystem(run).ls("data.zarr", detail=False) == ["/data.zarr/zarr.json"]


def test_overwrite_replaces_regular_file(run: epochstore.Run) -> None:
    FileSystem(run).pipe_file("data.zarr", b"1")
    open_group(run, mode="w")
    assert FileSystem(run).ls("data.zarr", detail=False) == ["/data.zarr/zarr.json"]


def test_member_does_not_replace_regular_file(run: epochstore.Run) -> None:
    group = open_group(run)
    FileSystem(run).pipe_file("data.zarr/a", b"1")
    for overwrite in (False, True):
        with pytest.raises(NotADirectoryError):
            group.create_array("a", data=np.ones(2), overwrite=overwrite)
    for mode in ("a", "w-"):
        with pytest.raises(NotADirectoryError):
            open_group(run, "data.zarr/a", mode)
    assert FileSystem(run).cat_file("data.zarr/a") == b"1"


def interrupt_deletion(run: epochstore.Run) -> None:
    """Delete `data.zarr` with its array `a/b`, but free none of its space."""
    array = open_group(run).create_array("a/b", data=np.ones(12, "u1"), chunks=(1,), fill_value=0)
    with fail_after_deleting_commit(array.store):
        open_group(run, mode="w")


def test_creation_finishes_a_deletion_above_its_url(run: epochstore.Run) -> None:
    interrupt_deletion(run)
    array = open_group(run, "data.zarr/a").create_array("b", shape=12, dtype="u1", chunks=(1,), fill_value=0)
    assert not array[:].any()


def test_deletion_keeps_a_directory_that_was_moved_in_later(run: epochstore.Run) -> None:
    open_group(run, "staging").create_array("result", data=np.arange(4))
    interrupt_deletion(run)
    FileSystem(run).mv("staging/result", "data.zarr/result", recursive=True)
    assert open_group(run)["result"][:].tolist() == [0, 1, 2, 3]
    assert not FileSystem(run).exists("data.zarr/a")


def test_deletion_above_a_url_hides_only_its_own_arrays(run: epochstore.Run) -> None:
    open_group(run, "staging").create_array("result", data=np.arange(4))
    open_group(run).create_array("x/y/z/deleted", data=np.arange(4))
    interrupt_deletion(run)
    FileSystem(run).mv("staging", "data.zarr/moved", recursive=True)
    assert not FileSystem(run).exists("data.zarr/x/y/z/zarr.json")
    with pytest.raises(FileNotFoundError):
        open_group(run, "data.zarr/x/y/z", "r")
    assert open_group(run, "data.zarr/moved", "r")["result"][:].tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("is_upload", [False, True])
def test_copied_array_omits_deleted_chunks(run: epochstore.Run, tmp_path: Path, is_upload: bool) -> None:
    file_system = FileSystem(run)
    source = zarr.open_group(tmp_path) if is_upload else open_group(run, "source")
    source.create_array("b", shape=12, dtype="u1", chunks=(1,), fill_value=0)[11] = 2
    file_system.pipe_file("data.zarr/x/y/z/c/0", b"1")
    interrupt_deletion(run)
    if is_upload:
        file_system.put(f"{tmp_path}/b/", "data.zarr/a/b", recursive=True)
    else:
        file_system.copy("source/b/", "data.zarr/a/b", recursive=True)
    assert not file_system.exists("data.zarr/x/y/z/c/0")
    array = zarr.open_array(f"epochstore://{run.name}/data.zarr/a/b", storage_options={"pool": run.pool.path})
    assert array[:].tolist() == [0] * 11 + [2]


def test_array_written_as_files_omits_deleted_chunks(run: epochstore.Run) -> None:
    open_group(run, "source").create_array("b", shape=12, dtype="u1", chunks=(1,), fill_value=0)
    interrupt_deletion(run)
    FileSystem(run).cp_file("source/b/zarr.json", "data.zarr/a/b/zarr.json")
    assert not open_group(run, "data.zarr/a")["b"][:].any()


def test_copy_of_unfinished_deletion_omits_deleted_chunks(run: epochstore.Run) -> None:
    interrupt_deletion(run)
    FileSystem(run).makedirs("data.zarr", exist_ok=True)
    FileSystem(run).copy("data.zarr", "copy.zarr", recursive=True)
    array = open_group(run, "copy.zarr").create_array("a/b", shape=12, dtype="u1", chunks=(1,), fill_value=0)
    assert not array[:].any()


def run_with_competitor(run: epochstore.Run, owner: str, name: str, competitor: str, source: str) -> None:
    """Run `source` as a process's first Zarr call, and `competitor` before its first call of `owner.name`."""
    program = f"""
import subprocess, sys, fsspec, zarr
original, competitors = {owner}.{name}, [f"import zarr; url = {{url!r}}; " + {competitor!r}]
async def run_competitor(*arguments, **options):
    if competitors:
        subprocess.run([sys.executable, "-c", competitors.pop()], check=True)
    return await original(*arguments, **options)
{owner}.{name} = run_competitor
{source}
assert not competitors
"""
    result = run_program(run, program)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("store_source", ["url", "fsspec.get_mapper(url)"])
def test_consolidation_keeps_a_concurrent_attribute(run: epochstore.Run, store_source: str) -> None:
    open_group(run).create_group("a")
    source = f"assert [*zarr.consolidate_metadata({store_source}).metadata.consolidated_metadata.metadata] == ['a']"
    run_with_competitor(run, "zarr.core.group", "save_metadata", "zarr.open_group(url).attrs['key'] = 1", source)
    metadata = open_group(run).metadata
    assert (metadata.attributes, [*metadata.consolidated_metadata.metadata]) == ({"key": 1}, ["a"])


@pytest.mark.parametrize("is_mapper", [False, True])
def test_reopened_dataset_has_its_own_dask_keys(run: epochstore.Run, is_mapper: bool) -> None:
    source = FileSystem(run).get_mapper("data.zarr") if is_mapper else f"epochstore://{run.name}/data.zarr"
    options: dict[str, Any] = {"consolidated": False, "storage_options": None if is_mapper else {"pool": run.pool.path}}
    xarray.Dataset({"a": ("x", [1])}).to_zarr(source, **options)
    old = xarray.open_zarr(source, **options).persist()
    open_group(run)["a"][:] = 2
    assert (xarray.open_zarr(source, **options) - old)["a"].values.tolist() == [1]


@pytest.mark.parametrize("name", ["ensure_no_existing_node", "save_metadata"])
def test_first_call_opens_a_concurrently_created_array(run: epochstore.Run, name: str) -> None:
    call = "zarr.open_array(url, mode='a', shape=2, dtype='i4')"
    run_with_competitor(run, "zarr.core.array", name, f"{call}[:] = 1", f"assert {call}[:].all()")


def test_mapper_that_precedes_zarr_keeps_another_append(run: epochstore.Run) -> None:
    open_group(run).create_array("a", data=np.array([1]), chunks=(1,))
    source = """import fsspec
mapper = fsspec.get_mapper(f"{url}/a")
import zarr
array = zarr.open_array(mapper, mode="r+")
zarr.open_array(f"{url}/a").append([2, 2])
array.append([3])"""
    result = run_program(run, source)
    assert open_group(run)["a"][:].tolist() == [1, 2, 2, 3], result.stderr


def test_mapper_that_precedes_zarr_appends_a_dataset_atomically(run: epochstore.Run) -> None:
    xarray.Dataset({"a": ("time", [1])}).to_zarr(open_group(run).store, mode="w")
    source = """import dask.array, fsspec, xarray
values = dask.array.from_delayed(dask.delayed(divmod)(1, 0), (1,), int)
xarray.Dataset({"a": ("time", values)}).to_zarr(mapper, append_dim="time")"""
    result = run_program(run, f"import fsspec\nmapper = fsspec.get_mapper(url)\n{source}")
    assert "ZeroDivisionError" in result.stderr
    assert zarr.open_array(open_group(run).store, path="a").shape == (1,)


def roll_back_to_current_state(run: epochstore.Run) -> None:
    """Give all files and markers one epoch."""
    run.create_snapshot("current")
    run.roll_back("current")


@pytest.mark.parametrize("method", ["copy", "mv"])
def test_rollback_keeps_files_added_after_a_deletion(run: epochstore.Run, method: str) -> None:
    file_system = FileSystem(run)
    open_group(run, "staging").create_array("result", data=np.arange(4))
    open_group(run, "empty")
    interrupt_deletion(run)
    getattr(file_system, method)("staging/result", "data.zarr/result", recursive=True)
    file_system.pipe_file("data.zarr/notes/1.txt", b"1")
    roll_back_to_current_state(run)
    url, options = f"epochstore://{run.name}/data.zarr/result", {"pool": run.pool.path}
    assert zarr.open_array(url, mode="r", storage_options=options)[:].tolist() == [0, 1, 2, 3]
    file_system.copy("empty/", "data.zarr", recursive=True)
    assert not open_group(run).create_array("a/b", shape=12, dtype="u1", chunks=(1,), fill_value=0)[:].any()
    assert open_group(run)["result"][:].tolist() == [0, 1, 2, 3]
    assert file_system.cat_file("data.zarr/notes/1.txt") == b"1"


def test_deletion_is_finished_after_a_rollback(run: epochstore.Run) -> None:
    interrupt_deletion(run)
    roll_back_to_current_state(run)
    open_group(run)
    assert FileSystem(run).find("data.zarr") == ["/data.zarr/zarr.json"]


@pytest.mark.parametrize(("path", "is_expected"), [("data.zarr/notes/1", True), ("data.zarr/x/y/z/zarr.json", False)])
def test_rollback_keeps_the_scope_of_a_deletion(run: epochstore.Run, path: str, is_expected: bool) -> None:
    open_group(run).create_group("x/y/z")
    interrupt_deletion(run)
    FileSystem(run).pipe_file("data.zarr/notes/1", b"1")
    roll_back_to_current_state(run)
    open_group(run)
    assert FileSystem(run).exists(path) == is_expected


def test_upload_in_a_transaction_omits_deleted_chunks(run: epochstore.Run, tmp_path: Path) -> None:
    file_system = FileSystem(run)
    zarr.create_array(tmp_path / "b", shape=12, dtype="u1", chunks=(1,), fill_value=0)[11] = 2
    interrupt_deletion(run)
    with file_system.transaction:
        file_system.put(f"{tmp_path}/b/", "data.zarr/a/b", recursive=True)
        assert not FileSystem(run).exists("data.zarr/a/b/zarr.json")
    assert open_group(run, "data.zarr/a")["b"][:].tolist() == [0] * 11 + [2]


@pytest.mark.parametrize("is_url", [False, True])
@pytest.mark.parametrize("uses_xarray", [False, True])
def test_reopened_array_has_its_own_dask_keys(run: epochstore.Run, is_url: bool, uses_xarray: bool) -> None:
    def open_array() -> Any:
        if uses_xarray:
            return xarray.open_dataset(source, engine="zarr", consolidated=False, **options).chunk()["a"].data
        return dask.array.from_zarr(source, component="a", **options)

    source: Any = f"epochstore://{run.name}/data.zarr" if is_url else ZarrStore(run)
    options: dict[str, Any] = {"storage_options": {"pool": run.pool.path}} if is_url else {}
    xarray.Dataset({"a": ("x", [1])}).to_zarr(source, consolidated=False, **options)
    old = open_array().persist()
    zarr.open_array(source, path="a", **options)[:] = 2
    assert (open_array() - old).compute().tolist() == [1]


@pytest.mark.parametrize("operation", ["assignment", "selection", "resize", "append"])
def test_written_handle_gets_new_dask_keys(run: epochstore.Run, operation: str) -> None:
    array = open_group(run).create_array("a", data=np.ones(1, "i4"))
    old = dask.array.from_zarr(array).persist()
    assert dask.array.from_zarr(array).name == old.name
    if operation == "assignment":
        array[:] = 0
    elif operation == "selection":
        array.vindex[[0]] = 0
    else:
        array.resize(0)
        array.resize(1) if operation == "resize" else array.append([0])
    assert (dask.array.from_zarr(array) - old).compute().tolist() == [-1]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="journal/bugs/zarr/zarr-handle-keeps-dask-keys.md")
@pytest.mark.parametrize("is_local", [False, True])
def test_write_through_another_handle_changes_the_dask_keys(
    run: epochstore.Run, tmp_path: Path, is_local: bool
) -> None:
    group = zarr.open_group(tmp_path) if is_local else open_group(run)
    array = group.create_array("a", data=np.ones(1, "i4"))
    old = dask.array.from_zarr(array).persist()
    zarr.open_array(group.store, path="a")[:] = 2
    assert (dask.array.from_zarr(array) - old).compute().tolist() == [1]
