"""Backups of whole containers, and their restores."""

import fcntl
import os
import shutil
import subprocess
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest
import zarr

import epochstore
from epochstore.zarr_store import ZarrStore
from local_pool import LocalPool, generate_incompressible, wait_until

CONTENTS = generate_incompressible(1, 3 << 20).tobytes()


@pytest.fixture
def name(pool: epochstore.Pool) -> Iterator[str]:
    """The name of a container that does not exist."""
    name = uuid.uuid4().hex
    yield name
    for other in pool.list_containers():
        if other.startswith(name):
            pool.delete_container(other)


@pytest.fixture(scope="module")
def backups(pool: epochstore.Pool, tmp_path_factory: pytest.TempPathFactory) -> Path:
    """A full and an incremental backup with one checkpoint, whose container is deleted."""
    run, directory = pool.container(uuid.uuid4().hex, create=True), tmp_path_factory.mktemp("backups")
    write_step(run, 1, field=np.arange(5000))
    for array_name in ["first", "second"]:
        run.open_array(array_name, create=True).write(0, CONTENTS)
        run.create_backup(directory)
    pool.delete_container(run.name)
    return directory


def write_step(run: epochstore.Run, step: int, **variables: np.ndarray) -> None:
    with run.begin_checkpoint(step) as checkpoint:
        for variable_name, values in variables.items():
            checkpoint.define(variable_name, values.shape, values.dtype)[:] = values


def add_to_total(run: epochstore.Run, step: int, key: int | slice) -> None:
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("total", (4,), "i8", incremental=True)[key] = step


def restore_container(pool: epochstore.Pool, directory: Path, name: str, number: int | None = None) -> epochstore.Run:
    pool.restore_backup(directory, name, number=number, redundancy="3x")
    return pool.container(name)


def list_backup_snapshots(run: epochstore.Run) -> list[str]:
    return [snapshot.name for snapshot in run.list_snapshots() if snapshot.name.startswith("backup-")]


def test_a_repeat_copies_only_what_has_changed(run: epochstore.Run, name: str, tmp_path: Path) -> None:
    array = run.open_array("log", create=True)
    array.write(0, CONTENTS)
    write_step(run, 1, field=np.frombuffer(CONTENTS, "u1"))
    assert run.create_backup(tmp_path).transferred_bytes >= 2 * len(CONTENTS)
    unchanged = run.create_backup(tmp_path)
    assert (unchanged.base_number, unchanged.byte_count, unchanged.transferred_bytes) == (1, 0, 0)
    array.write(1000, b"changed")
    array.punch(1 << 20, 2 << 20)
    assert run.create_backup(tmp_path).byte_count < 1000
    assert len(list_backup_snapshots(run)) == 1
    expected = CONTENTS[:1000] + b"changed" + CONTENTS[1007 : 1 << 20]
    assert restore_container(run.pool, tmp_path, name).open_array("log").read().value == expected
    assert restore_container(run.pool, tmp_path, f"{name}-2", 2).open_array("log").read().value == CONTENTS


def test_a_job_continues_in_the_restored_run(run: epochstore.Run, name: str, tmp_path: Path) -> None:
    add_to_total(run, 1, slice(None))
    add_to_total(run, 2, 1)
    run.create_backup(tmp_path)
    write_step(run, 3, text=np.array([b"omits total"]))
    run.pin_checkpoint(1)
    run.set_retention(2)
    unfinished = run.begin_checkpoint(4)
    unfinished.define("total", (4,), "i8", incremental=True)[3] = -1
    unfinished.flush()
    assert run.create_backup(tmp_path).checkpoint_steps == [1, 2, 3]
    unfinished.abort()

    restored = restore_container(run.pool, tmp_path, name)
    entries = [(entry.step, entry.is_complete, entry.is_pinned) for entry in restored.list_checkpoints()]
    assert (entries, restored.get_retention()) == ([(1, True, True), (2, True, False), (3, True, False)], 2)
    add_to_total(restored, 4, 2)
    with restored.open_checkpoint() as checkpoint:
        assert list(checkpoint["total"][:]) == [1, 2, 4, 1]
    assert [entry.step for entry in restored.list_checkpoints()] == [1, 3, 4]


def test_a_variable_of_a_deleted_checkpoint_is_not_continued(run: epochstore.Run, name: str, tmp_path: Path) -> None:
    add_to_total(run, 1, slice(None))
    add_to_total(run, 2, 1)
    write_step(run, 3, field=np.arange(3))
    run.delete_checkpoint(2)
    run.create_backup(tmp_path)
    with pytest.raises(epochstore.Error, match="step 2, from which it would continue, has been deleted"):
        add_to_total(restore_container(run.pool, tmp_path, name), 4, 2)


def test_zarr_data_stays_readable_and_writable(
    run: epochstore.Run, name: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("EPOCHSTORE_POOL", run.pool.path)
    values = np.frombuffer(CONTENTS, "u4").reshape(6, -1)
    for store in [ZarrStore(run), f"epochstore://{run.name}/day.zarr"]:
        array = zarr.create_array(store, name="t", data=values, chunks=(1, values.shape[1]))
        run.create_backup(tmp_path)
        array.resize((4, values.shape[1]))
    run.create_backup(tmp_path)
    for store in [ZarrStore(restore_container(run.pool, tmp_path, name)), f"epochstore://{name}/day.zarr"]:
        array = zarr.open_array(store, path="t")
        array.resize((5, values.shape[1]))
        array.append(values[5:])
        assert np.array_equal(array[:], np.concatenate([values[:4], 0 * values[:1], values[5:]]))


def test_a_replacement_that_spans_two_backups_is_whole(
    local_pool: LocalPool, run: epochstore.Run, name: str, tmp_path: Path
) -> None:
    run.open_array("log", create=True).write(0, b"old")
    command = [local_pool.binary, "--pool", run.pool.path, "put", f"{run.name}/log", "-"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as process:
        # A shorter input would be one write.
        process.stdin.write(CONTENTS * 70)
        process.stdin.flush()
        wait_until(lambda: run.create_backup(tmp_path).byte_count > len(CONTENTS))
    assert process.returncode == 0
    number = run.create_backup(tmp_path).number
    assert restore_container(run.pool, tmp_path, name).open_array("log").read().value == CONTENTS * 70
    shutil.rmtree(tmp_path / f"backup-{number:06}")
    earlier = restore_container(run.pool, tmp_path, f"{name}-2")
    assert (earlier.list_arrays(), earlier.open_array("log").read().value) == (["log"], b"old")
    shutil.rmtree(tmp_path)


def test_a_team_cannot_remove_the_source_of_a_backup(
    local_pool: LocalPool, run: epochstore.Run, name: str, tmp_path: Path
) -> None:
    local_pool.run_command("credential", "create", "--container", run.name, "--output", tmp_path / "team.toml")
    team_pool, directory = epochstore.connect(tmp_path / "team.toml"), tmp_path / "backups"
    team = team_pool.container(run.name)
    team.create_snapshot("empty")
    team.open_array("log", create=True).write(0, b"kept")
    run.create_snapshot("daily")
    run.create_backup(directory)
    for snapshot in ["daily", *list_backup_snapshots(run)]:
        with pytest.raises(epochstore.PermissionDeniedError, match="administrator"):
            team.delete_snapshot(snapshot)
    for call in [lambda: team_pool.delete_container(run.name), lambda: team_pool.restore_backup(directory, name)]:
        with pytest.raises(epochstore.PermissionDeniedError):
            call()
    team.roll_back("empty")
    team.delete_snapshot("empty")
    assert run.open_array("log", snapshot="daily").read(snapshot="daily").value == b"kept"
    assert run.create_backup(directory).base_number == 1
    assert restore_container(run.pool, directory, name).list_arrays() == []
    assert restore_container(run.pool, directory, f"{name}-2", 1).open_array("log").read().value == b"kept"


def test_a_read_only_credential_suffices(local_pool: LocalPool, run: epochstore.Run, tmp_path: Path) -> None:
    path = tmp_path / "reader.toml"
    local_pool.run_command("credential", "create", "--container", run.name, "--read-only", "--output", path)
    write_step(run, 1, field=np.arange(3))
    reader = epochstore.connect(path).container(run.name)
    assert [reader.create_backup(tmp_path / "backups").base_number for _ in range(2)] == [None, 1]
    assert len(list_backup_snapshots(run)) == 1


def test_a_backup_is_full_without_its_base(run: epochstore.Run, name: str, tmp_path: Path) -> None:
    run.open_array("log", create=True).write(0, b"kept")
    run.create_backup(tmp_path)
    run.delete_snapshot(*list_backup_snapshots(run))
    assert run.create_backup(tmp_path).base_number is None
    (tmp_path / "backup-000002/data-000000").unlink()
    with pytest.raises(epochstore.DataUnreadableError, match=r"--full.*backup-000002/data-000000"):
        run.create_backup(tmp_path)
    assert run.create_backup(tmp_path, full=True).number == 3
    assert restore_container(run.pool, tmp_path, name).open_array("log").read().value == b"kept"


def test_pruning_keeps_what_the_last_backups_need(run: epochstore.Run, tmp_path: Path) -> None:
    run.set_retention(1)
    for step in range(1, 6):
        write_step(run, step, field=np.arange(3))
        run.create_backup(tmp_path, full=step == 3)
    (tmp_path / "notes").write_text("kept")
    assert len(epochstore.prune_backups(tmp_path, 2)) == 2 + 3
    states = [(backup.number, backup.state) for backup in epochstore.list_backups(tmp_path)]
    assert states == [(3, "pruned"), (4, "complete"), (5, "complete")]
    assert [epochstore.verify_backup(tmp_path, number).checkpoint_steps for number in [4, 5]] == [[4], [5]]
    assert (tmp_path / "notes").exists()


def test_a_directory_serves_one_container_and_one_process(run: epochstore.Run, backups: Path, tmp_path: Path) -> None:
    with pytest.raises(epochstore.AlreadyExistsError, match="choose another directory"):
        run.create_backup(backups)
    run.create_backup(tmp_path)
    with (tmp_path / "header").open("r+b") as header:
        fcntl.flock(header, fcntl.LOCK_EX)
        with pytest.raises(epochstore.ConditionFailedError, match="another process"):
            run.create_backup(tmp_path)


def test_a_restore_replaces_no_container(run: epochstore.Run, backups: Path, name: str) -> None:
    restore_container(run.pool, backups, name)
    for existing in [run.name, name]:
        with pytest.raises(epochstore.AlreadyExistsError, match=existing):
            run.pool.restore_backup(backups, existing)
    assert run.list_arrays() == []


def flip_byte(path: Path) -> None:
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


def truncate_file(path: Path) -> None:
    os.truncate(path, path.stat().st_size - 1)


def replace_with_link(path: Path) -> None:
    path.symlink_to(path.rename(path.with_name("moved")))


@pytest.mark.parametrize("damage", [flip_byte, truncate_file, replace_with_link, Path.unlink])
def test_only_the_container_of_a_directory_repairs_its_header(
    pool: epochstore.Pool, run: epochstore.Run, name: str, tmp_path: Path, damage: Callable[[Path], None]
) -> None:
    directory = tmp_path / "set"
    write_step(run, 1, field=np.arange(3))
    run.create_backup(directory)
    damage(directory / "header")
    assert epochstore.verify_backup(directory).checkpoint_steps == [1]
    restored = restore_container(pool, directory, f"{name}-restored")
    assert restored.open_checkpoint()["field"][:].tolist() == [0, 1, 2]
    for call in [lambda: epochstore.prune_backups(directory, 1), lambda: restored.create_backup(directory)]:
        with pytest.raises(epochstore.Error, match=r"header. in .*set"):
            call()
    assert run.create_backup(directory).base_number == 1
    assert epochstore.prune_backups(directory, 2) == []


@pytest.mark.parametrize("damage", [flip_byte, truncate_file, replace_with_link, Path.unlink])
@pytest.mark.parametrize(
    "pattern", ["*01/data-000000", "*01/manifest", "*02/header", "*02/manifest", "checkpoint-*/data-000000"]
)
def test_a_damaged_file_is_refused_by_name(
    pool: epochstore.Pool, backups: Path, name: str, tmp_path: Path, pattern: str, damage: Callable[[Path], None]
) -> None:
    directory = shutil.copytree(backups, tmp_path / "copy")
    path = min(directory.glob(pattern))
    damage(path)
    for call in [lambda: epochstore.verify_backup(directory), lambda: restore_container(pool, directory, name)]:
        with pytest.raises(epochstore.Error, match=f"{path.parent.name}.*{path.name}"):
            call()
    assert name not in pool.list_containers()
    path.unlink(missing_ok=True)
    shutil.copy(backups / path.relative_to(directory), path)
    assert restore_container(pool, directory, name).open_array("second").read().value == CONTENTS


@pytest.mark.parametrize("pattern", ["backup-000001", "backup-000002", "checkpoint-*"])
def test_a_foreign_or_linked_directory_is_refused(
    run: epochstore.Run, backups: Path, name: str, tmp_path: Path, pattern: str
) -> None:
    write_step(run, 1, field=np.arange(5000))
    run.create_backup(tmp_path / "other")
    run.create_backup(tmp_path / "other")
    (path,) = shutil.copytree(backups, tmp_path / "copy").glob(pattern)
    replace_with_link(path)
    with pytest.raises(epochstore.DataUnreadableError, match=f"{path.name}.*symbolic link"):
        run.pool.restore_backup(path.parent, name)
    path.unlink()
    shutil.copytree(*(tmp_path / "other").glob(pattern), path)
    with pytest.raises(epochstore.DataUnreadableError, match=path.name):
        run.pool.restore_backup(path.parent, name)
    assert not any(other.startswith(name) for other in run.pool.list_containers())


def test_pruning_accepts_a_higher_count_than_before(run: epochstore.Run, tmp_path: Path) -> None:
    run.set_retention(1)
    for step in range(1, 4):
        write_step(run, step, field=np.arange(3))
        run.create_backup(tmp_path)
    assert len(epochstore.prune_backups(tmp_path, 1)) == 2
    assert epochstore.prune_backups(tmp_path, 14) == []
    assert epochstore.verify_backup(tmp_path).checkpoint_steps == [3]


def test_pruning_does_not_count_a_backup_without_its_checkpoint(run: epochstore.Run, tmp_path: Path) -> None:
    run.set_retention(1)
    for step in range(1, 5):
        write_step(run, step, field=np.arange(3))
        run.create_backup(tmp_path, full=True)
    checkpoints = sorted(tmp_path.glob("checkpoint-*"))
    shutil.rmtree(checkpoints[2])
    assert epochstore.prune_backups(tmp_path, 2) == [tmp_path / "backup-000001", checkpoints[0]]
    assert [epochstore.verify_backup(tmp_path, number).checkpoint_steps for number in [2, 4]] == [[2], [4]]
    shutil.rmtree(checkpoints[3])
    with pytest.raises(epochstore.NotFoundError, match=checkpoints[3].name):
        epochstore.prune_backups(tmp_path, 1)


def test_a_restore_is_refused_after_a_rollback_of_its_container(
    pool: epochstore.Pool, backups: Path, name: str
) -> None:
    restored = restore_container(pool, backups, name)
    restored.roll_back(restored.list_snapshots()[0].name)
    restored.delete_array("first")
    with pytest.raises(epochstore.AlreadyExistsError, match=name):
        restore_container(pool, backups, name)


def test_a_run_keeps_the_arrays_that_no_attempt_owns(run: epochstore.Run, name: str, tmp_path: Path) -> None:
    array_names = ["attempt/0123456789abcdef", "attempt/1/log", "attempt/notes"]
    for array_name in array_names:
        run.open_array(array_name, create=True).write(0, array_name.encode())
    write_step(run, 1, field=np.arange(3))
    run.create_backup(tmp_path)
    restored = restore_container(run.pool, tmp_path, name)
    assert [restored.open_array(other).read().value.decode() for other in restored.list_arrays()] == array_names


def test_an_empty_name_is_refused_before_the_copy(pool: epochstore.Pool, backups: Path) -> None:
    with pytest.raises(epochstore.InvalidArgumentError, match="got 0"):
        pool.restore_backup(backups, "")
    assert not any(other.startswith(".restoring-") for other in pool.list_containers())


def test_a_value_beyond_the_limit_is_refused_by_its_key(run: epochstore.Run, tmp_path: Path) -> None:
    run.open_object(1).put("large", "value", bytes((256 << 20) - 1))
    with pytest.raises(epochstore.InvalidArgumentError, match=r"large.*value.*unfinished backup"):
        run.create_backup(tmp_path)
