"""Exports, imports, copies and verifications of checkpoints."""

import shutil
import uuid
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import epochstore
from local_pool import LocalPool, generate_incompressible

# An archive of these has four data files.
FIELD = generate_incompressible(1, 68 << 20)
FILE_COUNT = 4


@pytest.fixture
def destination(pool: epochstore.Pool) -> Iterator[epochstore.Run]:
    name = uuid.uuid4().hex
    yield pool.container(name, create=True)
    pool.delete_container(name)


@pytest.fixture(scope="module")
def archive(pool: epochstore.Pool, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    run, directory = pool.container(uuid.uuid4().hex, create=True), tmp_path_factory.mktemp("archive")
    write_field(run, 1)
    assert run.export_checkpoint(directory).file_count == FILE_COUNT
    pool.delete_container(run.name)
    yield directory
    shutil.rmtree(directory)


def write_field(run: epochstore.Run, step: int, values: np.ndarray = FIELD) -> None:
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("field", values.shape, values.dtype)[:] = values


def verify_field(run: epochstore.Run, step: int) -> None:
    with run.open_checkpoint(step) as checkpoint:
        assert np.array_equal(checkpoint["field"][:], FIELD)


def list_complete_steps(run: epochstore.Run) -> list[int]:
    return [entry.step for entry in run.list_checkpoints() if entry.is_complete]


def test_commands_keep_every_property(
    local_pool: LocalPool, run: epochstore.Run, destination: epochstore.Run, tmp_path: Path
) -> None:
    for step in (-2, -1):
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("sum", (5,), "i4", incremental=True, fill_value=9)[step] = step
            if step == -2:
                checkpoint.define("omitted", (2,), "i4", incremental=True, fill_value=9)[0] = 1
            checkpoint.define("smooth", (300, 4000), "f4")[:] = np.arange(4000, dtype="f4")
            checkpoint.define("labels", (2,), str)[:] = ["größer", "x" * 70_000]
            checkpoint.attrs["title"] = "storm"
    run.pin_checkpoint()

    def run_checkpoint_command(*arguments: object) -> str:
        return local_pool.run_command("checkpoint", *arguments).stdout

    def describe_latest(name: str) -> list[str]:
        columns = run_checkpoint_command("list", name).splitlines()[-1].split("  ")
        step, state, begin_time, _, _, size, *_ = (column.strip() for column in columns if column)
        return [step, state, begin_time, size]

    assert "the archive is complete" in run_checkpoint_command("export", run.name, tmp_path, "--step", -1)
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) < 300 * 4000
    assert "verified" in run_checkpoint_command("verify", "--archive", tmp_path)
    assert "the checkpoint is complete" in run_checkpoint_command("import", tmp_path, destination.name)
    assert "verified" in run_checkpoint_command("verify", destination.name)
    run_checkpoint_command("diff", run.name, "--other-container", destination.name)
    assert describe_latest(destination.name) == describe_latest(run.name)
    assert "PHASE" in run_checkpoint_command("describe", run.name)
    assert "PHASE" not in run_checkpoint_command("describe", destination.name)
    assert destination.list_checkpoints()[0].stored_bytes == run.list_checkpoints()[-1].stored_bytes

    with destination.begin_checkpoint(0) as checkpoint:
        checkpoint.define("sum", (5,), "i4", incremental=True, fill_value=9)[0] = 7
    with destination.open_checkpoint() as reader:
        assert list(reader["sum"][:]) == [7, 9, 9, -2, -1]
        assert reader["sum"].check_coverage().unwritten_count == 2
    # Its values are in an ancestor that was not imported.
    with pytest.raises(epochstore.ConditionFailedError, match="omitted"), destination.begin_checkpoint(1) as checkpoint:
        checkpoint.define("omitted", (2,), "i4", incremental=True, fill_value=9)[1] = 1

    run_checkpoint_command("copy", run.name, destination.name, "--step", -2, "--take-over")
    run_checkpoint_command("diff", run.name, "--step", -2, "--other-container", destination.name, "--other-step", -2)


def test_archive_of_format_1_imports_whole(destination: epochstore.Run) -> None:
    """Release 0.6.0 wrote the archive, and every later release must read it. Never regenerate it."""
    assert destination.import_checkpoint(Path(__file__).with_name("archive-format-1")).is_complete
    assert [(entry.step, entry.is_pinned) for entry in destination.list_checkpoints()] == [(2, True)]
    expected_field = np.arange(120_000, dtype="f4").reshape(300, 400)
    expected_field[100:200, 50:60] = -1
    with destination.open_checkpoint() as reader:
        assert np.array_equal(reader["field"][:], expected_field)
        assert list(reader["labels"][:]) == ["größer", "x" * 5000]
        assert list(reader["sum"][:]) == [9, 1, 2, 9]
        assert (reader.attrs["title"], reader["field"].attrs["units"]) == ("storm", "K")


def test_retention_keeps_the_source_between_the_parts_of_a_read_only_export(
    local_pool: LocalPool, run: epochstore.Run, tmp_path: Path
) -> None:
    run.set_retention(1)
    write_field(run, 1)
    credential_path, directory = tmp_path / "read-only.toml", tmp_path / "archive"
    local_pool.run_command("credential", "create", "--container", run.name, "--read-only", "--output", credential_path)
    source = epochstore.connect(credential_path).container(run.name)
    with pytest.raises(epochstore.InvalidArgumentError, match="--step or --id"):
        source.export_checkpoint(directory, part=(1, 2))
    assert source.export_checkpoint(directory, 1, part=(1, 2)).missing_file_count == FILE_COUNT // 2
    with pytest.raises(epochstore.NotFoundError, match="is incomplete"):
        epochstore.verify_archive(directory)

    first_id = run.list_checkpoints()[0].id
    write_field(run, 1, FIELD[:8])
    with pytest.raises(epochstore.AlreadyExistsError, match=f"id={first_id}"):
        source.export_checkpoint(directory, 1, part=(0, 2))
    transfer = source.export_checkpoint(directory, id=first_id)
    assert transfer.is_complete
    assert 0.4 < transfer.transferred_bytes / FIELD.nbytes < 0.6
    assert epochstore.verify_archive(directory).transferred_bytes > FIELD.nbytes
    write_field(run, 2, FIELD[:8])
    assert [snapshot.name.split("-")[:2] for snapshot in run.list_snapshots()] == [["checkpoint", "step2"]]
    shutil.rmtree(directory)


def test_last_part_commits_and_repetitions_change_nothing(archive: Path, destination: epochstore.Run) -> None:
    for index in (4, 0, 2, 2, 3):
        assert not destination.import_checkpoint(archive, part=(index, 5)).is_complete
        assert list_complete_steps(destination) == []
    transfer = destination.import_checkpoint(archive, part=(1, 5))
    assert transfer.is_complete
    verify_field(destination, 1)
    job = destination.pool.container(destination.name)
    write_field(job, 2, FIELD[:8])
    with pytest.warns(RuntimeWarning, match="latest checkpoint is step 2"):
        assert destination.import_checkpoint(archive, take_over=True) == transfer._replace(transferred_bytes=0)
    write_field(job, 3, FIELD[:8])

    destination.delete_checkpoint(1)
    assert destination.import_checkpoint(archive, take_over=True).id > transfer.id
    verify_field(destination, 1)


@pytest.mark.parametrize("damage", ["flipped", "truncated", "foreign", "missing"])
def test_damaged_file_is_refused_by_name(
    archive: Path, run: epochstore.Run, destination: epochstore.Run, tmp_path: Path, damage: str
) -> None:
    damaged_archive, name = tmp_path / "damaged", "data-000000"
    shutil.copytree(archive, damaged_archive, copy_function=lambda source, path: Path(path).hardlink_to(source))
    contents, path = bytearray((archive / name).read_bytes()), damaged_archive / name
    path.unlink()
    if damage == "flipped":
        contents[-1000] ^= 1
        path.write_bytes(contents)
    elif damage == "truncated":
        path.write_bytes(contents[:-1])
    elif damage == "foreign":
        write_field(run, 1, FIELD[:8])
        run.export_checkpoint(tmp_path / "foreign")
        shutil.copy(tmp_path / "foreign" / name, path)
    for function in (epochstore.verify_archive, destination.import_checkpoint):
        with pytest.raises(
            epochstore.NotFoundError if damage == "missing" else epochstore.DataUnreadableError, match=name
        ):
            function(damaged_archive)
    assert destination.list_snapshots() == []
    assert destination.import_checkpoint(archive).is_complete
    verify_field(destination, 1)
    shutil.rmtree(damaged_archive)


def test_import_fences_a_job_only_with_take_over(archive: Path, run: epochstore.Run) -> None:
    write_field(run, 0, FIELD[:8])
    with pytest.raises(epochstore.ConditionFailedError, match="--take-over"):
        run.import_checkpoint(archive)
    checkpoint = run.begin_checkpoint(5)
    checkpoint.define("sum", (2,), "i4", incremental=True)[:] = 1
    checkpoint.flush()
    run.import_checkpoint(archive, take_over=True)
    with pytest.raises(epochstore.FencedError):
        checkpoint.commit()
    assert (list_complete_steps(run), run.list_arrays()) == ([0, 1], [])


@pytest.mark.parametrize("event", ["job", "deletion", "rollback"])
def test_ended_import_starts_again(archive: Path, destination: epochstore.Run, event: str) -> None:
    destination.create_snapshot("empty")
    first = destination.import_checkpoint(archive, part=(0, 2))
    if event == "job":
        write_field(destination, 0, FIELD[:8])
    elif event == "deletion":
        destination.delete_checkpoint(id=first.id)
    else:
        destination.roll_back("empty")
    second = destination.import_checkpoint(archive, part=(1, 2), take_over=event == "job")
    assert (second.id > first.id, second.missing_file_count) == (True, FILE_COUNT // 2)
    assert destination.import_checkpoint(archive, part=(0, 2)).is_complete
    verify_field(destination, 1)


def test_copy_refuses_a_part_of_another_checkpoint(run: epochstore.Run, destination: epochstore.Run) -> None:
    write_field(run, 1)
    first_id = run.list_checkpoints()[0].id
    assert not run.copy_checkpoint(destination, 1, part=(0, 2)).is_complete
    write_field(run, 1, FIELD[:8])
    for take_over in (False, True):
        with pytest.raises(epochstore.ConditionFailedError, match="unfinished import"):
            run.copy_checkpoint(destination, 1, part=(1, 2), take_over=take_over)
    assert run.copy_checkpoint(destination, id=first_id, part=(1, 2)).is_complete
    verify_field(destination, 1)


@pytest.mark.parametrize("part", [(2, 2), (0, 0), (-1, 2), "0/2", (1,), (0.0, 1)])
def test_invalid_part_is_refused(run: epochstore.Run, tmp_path: Path, part: tuple[int, int]) -> None:
    with pytest.raises(epochstore.InvalidArgumentError, match="part"):
        run.export_checkpoint(tmp_path, 1, part=part)
