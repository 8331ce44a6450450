"""An incremental variable keeps the values of its base, or its checkpoint is refused."""

from __future__ import annotations

import contextlib
import itertools
import multiprocessing
import pickle
from concurrent.futures import ProcessPoolExecutor

import pytest

import epochstore


def write_element(run: epochstore.Run, step: int, base_step: int | None = None, no_base: bool = False) -> None:
    with run.begin_checkpoint(step, base_step=base_step, no_base=no_base) as checkpoint:
        checkpoint.define("total", 6, "i4", incremental=True)[step] = step


def assert_unknown_base(run: epochstore.Run, step: int) -> None:
    with pytest.raises(epochstore.ConditionFailedError, match=r"its base is unknown.*base_step.*no_base"):
        write_element(run, step)


def test_restarted_job_cannot_repeat_a_step_whose_base_was_deleted(run: epochstore.Run) -> None:
    run.set_retention(2)
    for step in range(1, 5):
        write_element(run, step)
    restarted = run.pool.container(run.name)
    write_element(restarted, 5)
    assert_unknown_base(restarted, 3)


def restart_after_deletions(run: epochstore.Run, deleted_steps: list[int]) -> epochstore.Run:
    """Return a second job that has committed step 5 after the steps 1 to 4 of `run`."""
    for step in range(1, 5):
        write_element(run, step)
    restarted = run.pool.container(run.name)
    write_element(restarted, 5)
    for step in deleted_steps:
        run.delete_checkpoint(step)
    return restarted


@pytest.mark.parametrize("deleted_steps", [[2], [1, 2], [2, 3], [1, 2, 3, 4]])
def test_restarted_job_cannot_skip_an_explicitly_deleted_base(run: epochstore.Run, deleted_steps: list[int]) -> None:
    restarted = restart_after_deletions(run, deleted_steps)
    assert_unknown_base(restarted, 3)


@pytest.mark.parametrize(("deleted_steps", "step"), [([], 1), ([], 2), ([1], 3), ([1, 2], 0), ([1, 2, 3, 4], 1)])
def test_restarted_job_repeats_the_first_step_or_one_with_a_base(
    run: epochstore.Run, deleted_steps: list[int], step: int
) -> None:
    run.set_retention(5)
    restarted = restart_after_deletions(run, deleted_steps)
    assert_unknown_base(restarted, step)
    write_element(restarted, step, base_step=step - 1 if step > 1 else None, no_base=step <= 1)
    assert run.open_checkpoint(step)["total"][:].tolist() == [*range(step + 1)] + [0] * (5 - step)


def assert_step_needs_base(run: epochstore.Run, step: int, is_deleted: bool) -> None:
    """Commit step 5 in a new job, and repeat `step`, which needs a named base that exists."""
    restarted = run.pool.container(run.name)
    write_element(restarted, 5)
    if is_deleted:
        run.delete_checkpoint(step - 1)
    assert_unknown_base(restarted, step)
    with pytest.raises(epochstore.NotFoundError) if is_deleted else contextlib.nullcontext():
        write_element(restarted, step, base_step=step - 1)
        assert run.open_checkpoint(step)["total"][:].tolist() == [step * (index == step) for index in range(6)]


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("step", [2, 3, 4])
@pytest.mark.parametrize("commit_order", list(itertools.permutations([2, 3, 4])))
def test_base_must_be_named_behind_overlapping_attempts(
    run: epochstore.Run, commit_order: tuple[int, ...], step: int, is_deleted: bool
) -> None:
    run.begin_checkpoint(1).commit()
    checkpoints = {overlapping_step: run.begin_checkpoint(overlapping_step) for overlapping_step in (2, 3, 4)}
    for overlapping_step in commit_order:
        checkpoints[overlapping_step].commit()
    assert_step_needs_base(run, step, is_deleted)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_base_must_be_named_behind_an_uncertain_base(run: epochstore.Run, is_deleted: bool) -> None:
    for step in (1, 2):
        run.begin_checkpoint(step).commit()
    for step in (1, 2):
        run.open_checkpoint(step).close()
    run.begin_checkpoint(3).commit()
    with pytest.raises(epochstore.ConditionFailedError, match="had an unknown base"):
        write_element(run, 5)
    run.begin_checkpoint(3, base_step=2).commit()
    assert_step_needs_base(run, 3, is_deleted)


def test_deleted_base_between_two_named_bases_is_detected(run: epochstore.Run) -> None:
    for step in (1, 2, 3):
        write_element(run, step)
    run.delete_checkpoint(2)
    restarted = run.pool.container(run.name)
    write_element(restarted, 4, base_step=1)
    write_element(restarted, 5, base_step=3)
    assert_unknown_base(restarted, 3)


@pytest.mark.parametrize("is_opened", [True, False])
def test_successor_records_the_deletion_of_the_restart_checkpoint(run: epochstore.Run, is_opened: bool) -> None:
    write_element(run, 1)
    restarted = run.pool.container(run.name)
    if is_opened:
        restarted.open_checkpoint().close()
    else:
        restarted.begin_checkpoint(2).abort()
    run.delete_checkpoint(1)
    restarted.begin_checkpoint(2).commit()
    restarted = run.pool.container(run.name)
    with pytest.raises(epochstore.Error, match="step 2, from which it may continue, had an unknown base"):
        write_element(restarted, 3, base_step=2)
    with restarted.begin_checkpoint(3) as checkpoint:
        checkpoint.define("total", 6, "i4", incremental=True)[:] = 3
    write_element(restarted, 4)
    assert run.open_checkpoint(4)["total"][:].tolist() == [3, 3, 3, 3, 4, 3]


def test_lower_step_after_the_deletion_of_the_opened_checkpoint_needs_every_element(run: epochstore.Run) -> None:
    write_element(run, 5)
    restarted = run.pool.container(run.name)
    restarted.open_checkpoint().close()
    run.delete_checkpoint(5)
    assert_unknown_base(restarted, 0)
    with restarted.begin_checkpoint(0) as checkpoint:
        checkpoint.define("total", 6, "i4", incremental=True)[:] = 0


def test_new_job_cannot_skip_the_deleted_restart_checkpoint_of_an_earlier_job(run: epochstore.Run) -> None:
    write_element(run, 1)
    restarted = run.pool.container(run.name)
    restarted.open_checkpoint().close()
    run.delete_checkpoint(1)
    for step in (2, 3):
        restarted.begin_checkpoint(step).commit()
    repeated = run.pool.container(run.name)
    with pytest.raises(epochstore.ConditionFailedError, match="write every element"):
        write_element(repeated, 2)
    with repeated.begin_checkpoint(2) as checkpoint:
        checkpoint.define("total", 6, "i4", incremental=True)[:] = 2
    write_element(repeated, 3)
    assert run.open_checkpoint(3)["total"][:].tolist() == [2, 2, 2, 3, 2, 2]


def test_new_variable_needs_a_known_base_after_the_deletion_of_an_opened_ancestor(run: epochstore.Run) -> None:
    for step in (1, 2):
        run.begin_checkpoint(step).commit()
    run.open_checkpoint(1).close()
    run.delete_checkpoint(1)
    run.begin_checkpoint(3).commit()
    with pytest.raises(epochstore.ConditionFailedError, match=r"had an unknown base.*repeat step 3 with a named base"):
        write_element(run, 4, base_step=3)
    run.begin_checkpoint(3, base_step=2).commit()
    write_element(run, 4, base_step=3)
    assert run.open_checkpoint(4)["total"][:].tolist() == [0, 0, 0, 0, 4, 0]


def test_repeated_attempt_is_refused_after_the_deletion_of_its_base(run: epochstore.Run) -> None:
    for step in (1, 2):
        write_element(run, step)
    restarted = run.pool.container(run.name)
    restarted.begin_checkpoint(3).abort()
    run.delete_checkpoint(2)
    assert_unknown_base(restarted, 3)


@pytest.mark.parametrize("deleted_steps", [[4], [1, 2, 4], [1, 2, 3, 4]])
def test_first_step_needs_no_base_after_an_aborted_restart(run: epochstore.Run, deleted_steps: list[int]) -> None:
    for step in range(1, 5):
        write_element(run, step)
    restarted = run.pool.container(run.name)
    restarted.begin_checkpoint(5).abort()
    for step in deleted_steps:
        run.delete_checkpoint(step)
    for step in (2, 1):
        assert_unknown_base(restarted, step)
    for step in (1, 2):
        write_element(restarted, step, no_base=step == 1)
    assert run.open_checkpoint(2)["total"][:].tolist() == [0, 1, 2, 0, 0, 0]


@pytest.mark.parametrize("restart_step", [None, 3, 4])
def test_checkpoint_that_a_named_base_bypassed_is_no_default_base(
    run: epochstore.Run, restart_step: int | None
) -> None:
    for step in range(1, 5):
        if step == restart_step:
            run = run.pool.container(run.name)
        write_element(run, step, base_step=1 if step == 3 else None)
    assert_unknown_base(run, 3)
    assert_unknown_base(run, 2)
    write_element(run, 2, base_step=1)
    write_element(run, 3)
    assert run.open_checkpoint(3)["total"][:].tolist() == [0, 1, 2, 3, 0, 0]


def test_deleted_step_that_a_named_base_bypassed_is_no_ancestor(run: epochstore.Run) -> None:
    for step in (1, 2):
        write_element(run, step)
    run.delete_checkpoint(2)
    write_element(run, 4, base_step=1)
    assert_unknown_base(run, 3)
    write_element(run, 3, base_step=1)
    assert run.open_checkpoint(3)["total"][:].tolist() == [0, 1, 0, 3, 0, 0]


def test_fill_attribute_may_change_if_no_value_does(run: epochstore.Run) -> None:
    write_element(run, 1)
    with run.begin_checkpoint(2) as checkpoint:
        checkpoint.define("total", 6, "i4", incremental=True, attrs={"_FillValue": 0})[0] = 2
    with run.begin_checkpoint(3) as checkpoint:
        checkpoint.define("total", 6, "i4", incremental=True, attrs={"_FillValue": -1})[2:] = 3
    assert run.open_checkpoint(3)["total"][:].tolist() == [2, 1, 3, 3, 3, 3]


def test_array_that_precedes_the_acquisition_is_removed(run: epochstore.Run) -> None:
    first = run.begin_checkpoint(1)
    with pickle.loads(pickle.dumps(first)) as worker:
        worker.define("field", 4, "i4")[:] = 1
        worker.flush()
        commit = first.start_commit()
        second = run.begin_checkpoint(2)
    # On a loaded host, the commit's wait for the worker can time out. The array is removed in either case.
    with contextlib.suppress(epochstore.ConditionFailedError):
        commit.wait()
    for name in ("other", "total"):
        run.open_array(f"incremental/{name}", create=True)
    with second:
        second.define("total", 6, "i4", incremental=True)[2] = 2
    assert run.open_checkpoint(2)["total"][:].tolist() == [0, 0, 2, 0, 0, 0]
    assert run.list_arrays("incremental/") == ["incremental/total"]


def test_restart_inherits_no_array_that_the_manifest_lacks(run: epochstore.Run) -> None:
    with run.begin_checkpoint(1):
        run.open_array("incremental/total", create=True)
    write_element(run.pool.container(run.name), 2)
    assert run.open_checkpoint(2)["total"][:].tolist() == [0, 0, 2, 0, 0, 0]


@pytest.mark.parametrize("name", ["incremental/notes", "attempt/0123456789abcdef/notes"])
def test_first_beginning_keeps_an_array_with_a_reserved_name(run: epochstore.Run, name: str) -> None:
    run.open_array("attempt/notes", create=True)
    run.open_array(name, create=True).write(0, b"the container is not a run yet")
    with pytest.raises(epochstore.AlreadyExistsError, match=name):
        run.begin_checkpoint(1)
    assert bytes(run.open_array(name).read().value) == b"the container is not a run yet"
    run.delete_array(name)
    write_element(run, 1)


def test_only_an_attempt_changes_an_incremental_array(run: epochstore.Run) -> None:
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("flags", 4, "u1", incremental=True)[:] = 1
    array = run.open_array("incremental/flags")
    for change in (lambda: array.write(0, b"\x09"), lambda: array.punch(0, 2)):
        with pytest.raises(epochstore.InvalidArgumentError, match="belongs to the checkpoints"):
            change()
    with run.begin_checkpoint(2) as checkpoint:
        checkpoint.define("flags", 4, "u1", incremental=True)[3] = 2
    assert run.open_checkpoint(2)["flags"][:].tolist() == [1, 1, 1, 2]


def test_attempt_without_a_writer_count_may_rewrite_but_not_continue_a_variable(run: epochstore.Run) -> None:
    def write_parts(step: int, owner_key: slice, worker_indexes: list[int]) -> None:
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("total", 6, "i4", incremental=True)[owner_key] = step
            for indexes in (worker_indexes[::2], worker_indexes[1::2]):
                with pickle.loads(pickle.dumps(checkpoint)) as worker:
                    worker["total"].put_many(indexes, 1, [step] * len(indexes))

    write_element(run, 1)
    write_parts(2, slice(0, 6, 2), [0, 1, 3, 5])
    with pytest.raises(epochstore.ConditionFailedError, match="may have elements of its base"):
        write_parts(3, slice(0, 6, 2), [0, 1, 2, 3])
    assert run.open_checkpoint()["total"][:].tolist() == [2] * 6


@pytest.mark.parametrize("deleted_steps", [(1, 2), (2, 1)])
def test_deletion_frees_a_restored_array_but_not_that_of_an_attempt(
    run: epochstore.Run, deleted_steps: tuple[int, int]
) -> None:
    write_element(run, 1)
    run.create_snapshot("first")
    run.begin_checkpoint(2).commit()
    run.roll_back("first")
    for step in deleted_steps:
        run.delete_checkpoint(step)
    assert run.list_arrays("incremental/") == []
    run.begin_checkpoint(3, no_base=True).commit()
    with run.begin_checkpoint(4) as checkpoint:
        checkpoint.define("total", 6, "i4", incremental=True)[:] = 4
        checkpoint.flush()
        run.delete_checkpoint(3)
    assert run.open_checkpoint(4)["total"][:].tolist() == [4] * 6


def continue_from_copies(run_name: str, pool_path: str, step: int, copies: list[bytes]) -> None:
    for copy in copies:
        pickle.loads(copy)[:]
    write_element(epochstore.connect(pool_path).container(run_name), step)


def test_only_a_commit_ends_the_use_of_a_pickled_checkpoint(run: epochstore.Run) -> None:
    def submit_step(step: int, *restart_steps: int) -> None:
        copies = [pickle.dumps(run.open_checkpoint(restart_step)["total"]) for restart_step in restart_steps]
        executor.submit(continue_from_copies, run.name, run.pool.path, step, copies).result()

    write_element(run, 1)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        submit_step(2, 1)
        submit_step(3, 2)
        with pytest.raises(epochstore.ConditionFailedError, match="step 3 is newer"):
            submit_step(4, 1)
        with pytest.raises(epochstore.ConditionFailedError, match="both step 1 and step 3"):
            submit_step(4, 3)


def test_pickled_run_keeps_the_position(run: epochstore.Run) -> None:
    for step in (1, 3):
        write_element(run, step)
    job = run.pool.container(run.name)
    job.open_checkpoint(1).close()
    # A copy that has not attached passes the position on.
    pickled_job = pickle.dumps(pickle.loads(pickle.dumps(job)))
    with pytest.raises(epochstore.ConditionFailedError, match="step 3 is newer than the job's position"):
        write_element(pickle.loads(pickled_job), 4)
    write_element(pickle.loads(pickled_job), 2)
    assert run.open_checkpoint(2)["total"][:].tolist() == [0, 1, 2, 0, 0, 0]


def test_run_that_is_pickled_during_an_attempt_has_an_unknown_base(run: epochstore.Run) -> None:
    write_element(run, 1)
    with run.begin_checkpoint(2) as checkpoint:
        copied_run = pickle.loads(pickle.dumps(run))
        checkpoint.abort()
    with pytest.raises(epochstore.ConditionFailedError, match="was copied during an attempt"):
        write_element(copied_run, 3)


def test_reading_through_another_run_keeps_the_position(run: epochstore.Run) -> None:
    for step in (1, 2, 3):
        write_element(run, step)
        run.pool.container(run.name).open_checkpoint(1).close()
    assert run.open_checkpoint(3)["total"][:].tolist() == [0, 1, 2, 3, 0, 0]


def test_no_base_excludes_a_named_one(run: epochstore.Run) -> None:
    with pytest.raises(epochstore.InvalidArgumentError, match="no_base=True excludes base_step=1"):
        write_element(run, 2, base_step=1, no_base=True)
