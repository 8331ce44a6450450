"""A short audit of a real pool, and altered copies of its history, each of which the checker must reject."""

from __future__ import annotations

import math
import pickle
import tempfile
import zlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

import epochstore
from audit.checker import find_violations, summarize_history
from audit.checkpoint_model import CheckpointModel
from audit.history import Call, load_calls, select_calls
from audit.payload import encode_runs, generate_bytes, matches_tag
from audit.recorder import Settings, record_history
from audit.variables import COMPRESSIBLE_TAG_BIT, Box, build_whole_box, compute_digest, generate_elements
from audit.workload import JOB_TIMEOUT_SECONDS, KEEP_COUNT, get_object_container
from local_pool import BINARY_PATH

FAULTS = ["kill-job", "empty-disk", "kill-client"]
Alteration = Callable[[list[Call]], None]
ALTERATIONS: list[tuple[str, Alteration]] = []


def expect_violation(prefix: str) -> Callable[[Alteration], None]:
    """Require a violation whose text, `PROMISE: DESCRIPTION`, starts with `prefix`."""
    return lambda alteration: ALTERATIONS.append((prefix, alteration))


def find_last_call(calls: list[Call], kind: str, **arguments: object) -> Call:
    """Skip the container with rollbacks, because appended calls belong to the other one."""
    calls = [call for call in calls if get_object_container(call.client) == "objects"]
    matching = [call for call in select_calls(calls, kind) if arguments.items() <= call.arguments.items()]
    return [call for call in matching if call.is_acknowledged][-1]


def append_call(calls: list[Call], kind: str, arguments: dict[str, object], **result: object) -> Call:
    """Add a call that starts after all others."""
    start_time = max(call.end_time for call in calls if call.end_time < math.inf) + 1
    calls.append(Call("objects-99", kind, start_time, arguments, start_time + 1, result))
    return calls[-1]


def append_write(calls: list[Call], tag: int, length: int = 64, **result: int) -> Call:
    return append_call(calls, "write", {"target": "new", "extents": [[0, length]], "tag": tag}, **result)


def append_read(calls: list[Call], data: bytes, epoch: int) -> None:
    arguments = {"target": "new", "extents": [[0, len(data)]]}
    append_call(calls, "read", arguments, epoch=epoch, length=len(data), runs=encode_runs(0, data))


@expect_violation("P2")
def lose_acknowledged_write(calls: list[Call]) -> None:
    append_write(calls, 7, epoch=10)
    append_read(calls, bytes(64), 10)


@expect_violation("P2")
def flip_received_bit(calls: list[Call]) -> None:
    for run in find_last_call(calls, "read").result["runs"]:
        run[1] ^= 1


@expect_violation("P2")
def return_shifted_bytes(calls: list[Call]) -> None:
    append_write(calls, 7, epoch=10)
    append_read(calls, generate_bytes(7, 8, 64), 10)


@expect_violation("P2")
def apply_refused_write(calls: list[Call]) -> None:
    append_write(calls, 7).error = "UnavailableError"
    append_read(calls, generate_bytes(7, 0, 64), 10)


@expect_violation("I4")
def tear_undecided_write(calls: list[Call]) -> None:
    append_write(calls, 7).error = "OutcomeUnknownError"
    append_read(calls, generate_bytes(7, 0, 32), 10)
    append_write(calls, 8, length=1, epoch=5)
    append_read(calls, generate_bytes(8, 0, 1) + bytes(63), 11)


@expect_violation("P3")
def return_stale_state(calls: list[Call]) -> None:
    append_write(calls, 7, epoch=10)
    append_read(calls, bytes(64), 9)


@expect_violation("epoch")
def repeat_epoch(calls: list[Call]) -> None:
    append_write(calls, 7, **find_last_call(calls, "write").result)


@expect_violation("condition")
def ignore_condition(calls: list[Call]) -> None:
    for epoch in (10, 11):
        append_call(calls, "put_value", {"target": "a/b", "tag": 7, "length": 8, "expected_epoch": None}, epoch=epoch)


@expect_violation("P1")
def lose_snapshot(calls: list[Call]) -> None:
    append_call(calls, "create_snapshot", {"snapshot": "lost"}, epoch=2**63)
    append_call(calls, "list_snapshots", {}, **find_last_call(calls, "list_snapshots").result)


@expect_violation("I6")
def create_stale_snapshot(calls: list[Call]) -> None:
    append_call(calls, "create_snapshot", {"snapshot": "stale"}, epoch=1)


@expect_violation("contents")
def change_put(calls: list[Call]) -> None:
    attempt_id = find_last_call(calls, "commit").arguments["id"]
    find_last_call(calls, "put", id=attempt_id, variable="dense").arguments["tag"] ^= 1


@expect_violation("commit: the commit succeeded although a rank has unflushed")
def commit_without_flush(calls: list[Call]) -> None:
    attempt_id = find_last_call(calls, "commit").arguments["id"]
    put = find_last_call(calls, "put", id=attempt_id, variable="text")
    append_call(calls, "put", put.arguments).client = put.client


@expect_violation("commit: the commit succeeded although a counted rank has put after its block")
def commit_put_after_block(calls: list[Call]) -> None:
    attempt_id = find_last_call(calls, "commit").arguments["id"]
    CheckpointModel(calls).begins[attempt_id].arguments["writer_count"] = 3
    close = find_last_call(calls, "flush", id=attempt_id, leaves_block=True)
    arguments = find_last_call(calls, "put", id=attempt_id, variable="sparse").arguments | {"mode": "synchronous"}
    calls.insert(calls.index(close) + 1, Call(close.client, "put", close.end_time, arguments, close.end_time))


@expect_violation("retention")
def lose_checkpoint(calls: list[Call]) -> None:
    find_last_call(calls, "list_checkpoints").result["ids"].remove(find_last_call(calls, "commit").arguments["id"])


@expect_violation("availability")
def fail_within_redundancy(calls: list[Call]) -> None:
    append_write(calls, 7).error = "UnavailableError"


@expect_violation("availability")
def reclaim_recent_epoch(calls: list[Call]) -> None:
    read = append_call(calls, "read", {"target": "new", "extents": [[0, 8]], "epoch": 10})
    read.arguments["epoch_time"], read.error = read.start_time, "EpochReclaimedError"


@expect_violation("availability")
def omit_reply(calls: list[Call]) -> None:
    append_write(calls, 7).end_time = math.inf


@expect_violation("P6")
def wait_for_paused_client(calls: list[Call]) -> None:
    pause = append_call(calls, "pause_client", {"client": "objects-1"})
    write = append_write(calls, 7, epoch=10)
    write.start_time, pause.end_time, write.end_time = pause.start_time, pause.start_time + 6, pause.start_time + 6.1


def has_violation(calls: list[Call], prefix: str) -> bool:
    return any(str(violation).startswith(prefix) for violation in find_violations(calls))


def test_history_is_correct_and_every_alteration_is_detected() -> None:
    # One test, because each pytest process would repeat the recording of a shared fixture.
    with tempfile.TemporaryDirectory(prefix="epochstore-audit-") as parent_directory:
        directory = Path(parent_directory) / "history"
        record_history(Settings(directory, BINARY_PATH, None, server_count=6, faults=FAULTS, duration=0, seed=1))
        calls = load_calls(directory)
    assert list(map(str, find_violations(calls))) == []
    assert set(summarize_history(calls)["faults"]) == set(FAULTS)
    # Reads take most of a check's time, and the alterations need only the final ones.
    read_kinds = ("read", "get_value", "read_variable", "count_unwritten")
    calls = [call for call in calls if call.kind not in read_kinds or call.client.startswith("final")]
    assert find_violations(calls) == []
    for prefix, alteration in ALTERATIONS:
        altered_calls = pickle.loads(pickle.dumps(calls))
        alteration(altered_calls)
        assert has_violation(altered_calls, prefix), alteration.__name__


def test_history_with_compressible_values_is_correct(run: epochstore.Run) -> None:
    with tempfile.TemporaryDirectory(prefix="epochstore-audit-") as parent_directory:
        directory = Path(parent_directory) / "history"
        record_history(
            Settings(directory, BINARY_PATH, None, 6, ["kill-job"], duration=0, seed=2, is_compressible=True)
        )
        calls = load_calls(directory)
    assert list(map(str, find_violations(calls))) == []
    assert any(call.is_acknowledged for call in select_calls(calls, "read_variable"))
    tags = [call.arguments["tag"] for call in select_calls(calls, "put")]
    assert min(tags) >= COMPRESSIBLE_TAG_BIT
    values = generate_elements("dense", COMPRESSIBLE_TAG_BIT + 1, [build_whole_box("dense")])
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("dense", values.shape, values.dtype)[:] = values
    assert 0 < (run.list_checkpoints()[0].stored_bytes or 0) < values.nbytes / 2


class History:
    """A sequential history, for rules whose preconditions a short recording does not always meet."""

    def __init__(self) -> None:
        self.calls = [Call("recorder", "run", 0, {"unix_time": 0, "has_own_pool": True}, 1)]

    def add_call(self, client: str, kind: str, arguments: dict[str, Any], **result: object) -> Call:
        call = append_call(self.calls, kind, arguments, **result)
        call.client = client
        return call

    def begin_attempt(self, attempt_id: int, step: int = 0, base_id: int = 0, writer_count: int = 3) -> None:
        arguments = {"step": step, "base_id": base_id, "is_explicit": False, "writer_count": writer_count}
        self.add_call("job-0+0", "begin", arguments, id=attempt_id)

    def add_rank_call(self, attempt_id: int, kind: str, rank: int = 0, **arguments: object) -> Call:
        return self.add_call(f"job-0+0.{attempt_id}.{rank}", kind, {"id": attempt_id, **arguments})

    def put_box(self, attempt_id: int, name: str, box: Box, tag: int, rank: int = 0) -> Call:
        self.add_rank_call(attempt_id, "define", rank, name=name, value=None)
        return self.add_rank_call(attempt_id, "put", rank, variable=name, boxes=[box], tag=tag, mode="synchronous")

    def commit_attempt(self, attempt_id: int, is_acknowledged: bool = True, message: str = "") -> None:
        commit = self.add_call("job-0+0", "commit", {"id": attempt_id}, epoch=100 * attempt_id)
        commit.error = None if is_acknowledged else "ConditionFailedError"
        commit.message = message

    def commit_steps(self, steps: list[int], first_id: int = 1) -> list[int]:
        for attempt_id, step in enumerate(steps, first_id):
            self.begin_attempt(attempt_id, step)
            self.commit_attempt(attempt_id)
        return list(range(first_id, first_id + len(steps)))

    def read_box(self, attempt_id: int, name: str, box: Box, tag: int) -> None:
        arguments, attributes = {"id": attempt_id, "variable": name, "boxes": [box]}, {"attempt": str(attempt_id)}
        digest = compute_digest(generate_elements(name, tag, [box]))
        self.add_call("analyst-1", "read_variable", arguments, digest=digest, attributes=attributes)

    def list_checkpoints(self, ids: list[int], pinned_ids: tuple[int, ...] = (), client: str = "analyst-1") -> None:
        self.add_call(client, "list_checkpoints", {}, ids=ids, pinned_ids=pinned_ids)

    def add_object_call(self, kind: str, arguments: dict[str, Any], **result: object) -> Call:
        return self.add_call("rollback_objects-2", kind, arguments, **result)

    def roll_back_update(self, kind: str, **arguments: object) -> None:
        """Write tag 7 at epoch 10 and tag 8 at epoch 20, and restore the former at epoch 30."""
        self.add_object_call(kind, {"target": "a", "tag": 7, **arguments}, epoch=10)
        self.add_object_call("create_snapshot", {"snapshot": "before"}, epoch=15)
        self.add_object_call(kind, {"target": "a", "tag": 8, **arguments}, epoch=20)
        self.add_object_call("roll_back", {"name": "before"}, epoch=30)

    def read_object(self, kind: str, tag: int, **result: object) -> None:
        arguments = {"target": "a", "extents": [[0, 8]]} if kind == "read" else {"target": "a"}
        self.add_object_call(kind, arguments, length=8, runs=encode_runs(0, generate_bytes(tag, 0, 8)), **result)

    def add_file_call(self, kind: str, path: str, tag: int, length: int, **arguments: object) -> Call:
        return self.add_call("files-7", kind, {"path": path, "tag": tag, "length": length, **arguments})

    def read_file(self, path: str, data: bytes | None) -> None:
        result = {} if data is None else {"length": len(data), "runs": encode_runs(0, data)}
        self.add_call("files-7", "read_file", {"path": path}, **result)

    def read_shared_file(self, data: bytes | None) -> None:
        result = {"errno": "ENOENT"} if data is None else {"length": len(data), "checksum": zlib.crc32(data)}
        self.add_call("shared_files-8", "read_shared", {"path": "a"}, **result)


Scenario = Callable[[History, bool], None]
SCENARIOS: list[Any] = []
CORNER_BOX = [[0, 2, 1]] * 3


def define_scenario(prefix: str) -> Callable[[Scenario], None]:
    """Register a history that is correct, and with `is_altered` has a violation that starts with `prefix`."""
    return lambda scenario: SCENARIOS.append(pytest.param(prefix, scenario, id=scenario.__name__))


@define_scenario("P2")
def keep_array_write_after_rollback(history: History, is_altered: bool) -> None:
    history.roll_back_update("write", extents=[[0, 8]])
    history.read_object("read", 8 if is_altered else 7, epoch=31)


@define_scenario("P2")
def keep_value_after_rollback(history: History, is_altered: bool) -> None:
    history.roll_back_update("put_value", length=8)
    history.read_object("get_value", 8 if is_altered else 7, epoch=31, write_epoch=30)


@define_scenario("P3")
def read_below_acknowledged_rollback(history: History, is_altered: bool) -> None:
    history.roll_back_update("write", extents=[[0, 8]])
    history.read_object("read", 8 if is_altered else 7, epoch=29 if is_altered else 30)


@define_scenario("condition")
def replace_rolled_back_version(history: History, is_altered: bool) -> None:
    history.roll_back_update("put_value", length=8)
    arguments = {"target": "a", "tag": 9, "length": 8, "expected_epoch": 20 if is_altered else 30}
    history.add_object_call("put_value", arguments, epoch=40)


@define_scenario("rollback: an array")
def list_removed_array(history: History, is_altered: bool) -> None:
    history.add_object_call("find_removed_array", {}, is_listed=is_altered)


@define_scenario("rollback: an array")
def write_removed_array(history: History, is_altered: bool) -> None:
    history.add_object_call("write_removed_array", {}).error = None if is_altered else "NotFoundError"


@define_scenario("rollback: the commit")
def commit_after_rollback(history: History, is_altered: bool) -> None:
    history.begin_attempt(1)
    history.add_call("operator-3", "roll_back_run", {}, epoch=50)
    history.commit_attempt(1, is_altered)


@define_scenario("retention: the setting")
def restore_retention_setting(history: History, is_altered: bool) -> None:
    history.add_call("operator-3", "get_retention", {}, keep_count=1 if is_altered else KEEP_COUNT)


@define_scenario("commit: the commit succeeded although a rank left")
def commit_after_exception(history: History, is_altered: bool) -> None:
    history.begin_attempt(1)
    history.add_rank_call(1, "raise_exception")
    history.commit_attempt(1, is_altered)


@define_scenario("commit: the commit succeeded although the attempt was deleted")
def commit_after_deletion(history: History, is_altered: bool) -> None:
    history.begin_attempt(1)
    history.add_rank_call(1, "delete_attempt")
    history.commit_attempt(1, is_altered)


@define_scenario("commit: the commit succeeded although definitions")
def commit_conflicting_definitions(history: History, is_altered: bool) -> None:
    history.begin_attempt(1)
    for rank in range(2):
        history.add_rank_call(1, "define", rank, name="sparse", value=rank if is_altered else 0)
    history.commit_attempt(1)


@define_scenario("availability: the error has no documented cause")
def refuse_complete_attempt(history: History, is_altered: bool) -> None:
    history.begin_attempt(1)
    history.put_box(1, "dense", CORNER_BOX, 7)
    history.commit_attempt(1, not is_altered)


PUT_AFTER_BLOCK_MESSAGE = "1 writers have written again after a `with` block or close() had counted them as finished"
POOL_RESTART_MESSAGE = "the whole pool was restarted or restored since the attempt began"


def put_after_block(history: History, writer_count: int = 3, closing_rank: int = 0) -> None:
    """Begin attempt 1, in which rank 0 puts after `closing_rank` has left its block."""
    history.begin_attempt(1, writer_count=writer_count)
    history.add_rank_call(1, "flush", closing_rank, leaves_block=True)
    history.put_box(1, "sparse", build_whole_box("sparse"), 7)


@define_scenario("commit: the commit succeeded although a counted rank has put after its block")
def commit_put_after_counted_close(history: History, is_altered: bool) -> None:
    put_after_block(history, writer_count=2 if is_altered else 1)
    history.commit_attempt(1)


@define_scenario("availability: the error has no documented cause")
def refuse_put_after_uncounted_close(history: History, is_altered: bool) -> None:
    put_after_block(history, writer_count=1 if is_altered else 2)
    history.commit_attempt(1, False, PUT_AFTER_BLOCK_MESSAGE)


@define_scenario("availability: the error has no documented cause")
def refuse_put_after_close_of_another_rank(history: History, is_altered: bool) -> None:
    put_after_block(history, closing_rank=1 if is_altered else 0)
    history.commit_attempt(1, False, PUT_AFTER_BLOCK_MESSAGE)


@define_scenario("availability: the error has no documented cause")
def refuse_put_after_block_with_another_cause(history: History, is_altered: bool) -> None:
    put_after_block(history)
    history.commit_attempt(1, False, "a rank has failed" if is_altered else PUT_AFTER_BLOCK_MESSAGE)


@define_scenario("availability: the error has no documented cause")
def report_pool_restart_without_outage(history: History, is_altered: bool) -> None:
    put_after_block(history, writer_count=1)
    if not is_altered:
        history.add_call("recorder", "outage", {})
    history.commit_attempt(1, False, POOL_RESTART_MESSAGE)


def refuse_commit_across_pause(history: History, seconds: float, leaves_block: bool = False) -> Call:
    """Add a refused commit that takes `seconds`, and ends just after an unrelated client resumes."""
    history.begin_attempt(1)
    history.add_rank_call(1, "flush")
    if leaves_block:
        history.add_rank_call(1, "flush", leaves_block=True)
    history.add_rank_call(1, "raise_exception", rank=1)
    history.commit_attempt(1, is_acknowledged=False)
    commit = history.calls[-1]
    commit.message = "no close has followed 1 flushes: a rank has died, or must close its handle"
    commit.end_time = commit.start_time + seconds
    pause = history.add_call("recorder", "pause_client", {"client": "objects-1"})
    pause.start_time, pause.end_time = commit.end_time - 5.1, commit.end_time - 0.1
    return commit


@define_scenario("P6")
def wait_longer_than_for_own_rank(history: History, is_altered: bool) -> None:
    refuse_commit_across_pause(history, JOB_TIMEOUT_SECONDS + (4.1 if is_altered else 0.6))


@define_scenario("P6")
def wait_although_refused_before_the_block_timeout(history: History, is_altered: bool) -> None:
    commit = refuse_commit_across_pause(history, JOB_TIMEOUT_SECONDS + 0.6)
    if is_altered:
        commit.message = "step 0 cannot commit: a rank has failed"


@define_scenario("P6")
def wait_although_all_ranks_left_their_blocks(history: History, is_altered: bool) -> None:
    refuse_commit_across_pause(history, JOB_TIMEOUT_SECONDS + 0.6, leaves_block=is_altered)


@define_scenario("P6")
def wait_during_pause_of_another_job(history: History, is_altered: bool) -> None:
    commit = refuse_commit_across_pause(history, JOB_TIMEOUT_SECONDS + 6.6)
    pause = history.add_call("recorder", "pause_client", {"client": "job-1" if is_altered else "job-0"})
    pause.start_time, pause.end_time = commit.start_time + 0.2, commit.start_time + 6.2


@define_scenario("coverage: the variable has")
def commit_part_of_interrupted_put(history: History, is_altered: bool) -> None:
    history.begin_attempt(1)
    put = history.put_box(1, "sparse", build_whole_box("sparse"), 7)
    history.add_call(put.client, "kill_client", {"client": put.client})
    put.end_time = math.inf
    history.commit_attempt(1)
    history.add_call("analyst-1", "count_unwritten", {"id": 1, "variable": "sparse"}, count=100 if is_altered else 0)


@define_scenario("coverage: a variable lacks")
def commit_with_gap(history: History, is_altered: bool) -> None:
    for attempt_id, box in [(1, build_whole_box("dense")), (2, CORNER_BOX)]:
        history.begin_attempt(attempt_id)
        history.put_box(attempt_id, "dense", box, 7)
        history.commit_attempt(attempt_id, is_altered or attempt_id == 1)


@define_scenario("contents: the elements")
def reorder_puts_of_two_ranks(history: History, is_altered: bool) -> None:
    history.begin_attempt(1)
    history.put_box(1, "dense", CORNER_BOX, 7, rank=1)
    history.put_box(1, "dense", CORNER_BOX, 8, rank=0)
    history.commit_attempt(1)
    history.read_box(1, "dense", CORNER_BOX, 7 if is_altered else 8)


@define_scenario("contents: the variables")
def lose_attribute_of_one_rank(history: History, is_altered: bool) -> None:
    history.begin_attempt(1)
    history.add_rank_call(1, "set_attribute", name="a", value="b")
    history.commit_attempt(1)
    history.add_call("analyst-1", "list_variables", {"id": 1}, names=[], attributes={} if is_altered else {"a": "b"})


@define_scenario("incremental")
def inherit_from_abandoned_step(history: History, is_altered: bool) -> None:
    for attempt_id, step, base_id in [(1, 10, 0), (2, 30, 1), (3, 20, 1)]:
        history.begin_attempt(attempt_id, step, base_id)
        history.put_box(attempt_id, "incremental", CORNER_BOX if attempt_id < 3 else [[5, 6, 1]] * 3, step)
        history.commit_attempt(attempt_id)
    history.read_box(3, "incremental", CORNER_BOX, 30 if is_altered else 10)


@define_scenario("retention: checkpoint 1 is missing")
def delete_higher_step(history: History, is_altered: bool) -> None:
    history.list_checkpoints(history.commit_steps([9000, *range(KEEP_COUNT)])[is_altered:])


@define_scenario("restart")
def open_older_checkpoint(history: History, is_altered: bool) -> None:
    history.commit_steps([0, 0])
    history.add_call("analyst-1", "open_checkpoint", {"id": None}, id=1 if is_altered else 2, step=0, handle=1)


@define_scenario("fence")
def commit_after_takeover(history: History, is_altered: bool) -> None:
    history.begin_attempt(1)
    history.add_call("job-6+0", "begin", {"step": 0, "base_id": 0}, id=2)
    history.commit_attempt(1, is_altered)


@define_scenario("expiry")
def keep_superseded_checkpoint(history: History, is_altered: bool) -> None:
    history.list_checkpoints(history.commit_steps([5] * (KEEP_COUNT + 1))[not is_altered :], client="final-4")


@define_scenario("retention: checkpoint 1 is missing")
def delete_pinned_checkpoint(history: History, is_altered: bool) -> None:
    ids = history.commit_steps([0])
    history.add_call("job-0+0", "pin", {"id": 1})
    history.list_checkpoints((ids + history.commit_steps([1] * KEEP_COUNT, 2))[is_altered:], (1,))


@define_scenario("reader")
def delete_open_checkpoint(history: History, is_altered: bool) -> None:
    ids = history.commit_steps([0])
    history.add_call("analyst-1", "open_checkpoint", {"id": None}, id=1, step=0, handle=1)
    history.list_checkpoints((ids + history.commit_steps([1] * KEEP_COUNT, 2))[is_altered:])
    history.add_call("analyst-1", "close_checkpoint", {"id": 1, "handle": 1})


@define_scenario("commit: attempt 99 is listed")
def list_guest_snapshot_as_checkpoint(history: History, is_altered: bool) -> None:
    history.add_call("guest-5", "create_guest_snapshot", {"name": "checkpoint-step1-99"})
    history.list_checkpoints([99] * is_altered)


@define_scenario("pin")
def list_guest_snapshot_as_pin(history: History, is_altered: bool) -> None:
    ids = history.commit_steps([0])
    history.add_call("guest-5", "create_guest_snapshot", {"name": "pinned-step0-1"})
    history.list_checkpoints(ids, (1,) * is_altered)


@define_scenario("credential")
def accept_guest_change(history: History, is_altered: bool) -> None:
    history.add_call("guest-5", "change_as_guest", {}).error = None if is_altered else "PermissionDeniedError"


@define_scenario("file: the file is missing")
def lose_created_file(history: History, is_altered: bool) -> None:
    history.add_file_call("sync_file", "a", 7, 0)
    history.read_file("a", None if is_altered else b"")


@define_scenario("file: the synced bytes")
def lose_synced_bytes(history: History, is_altered: bool) -> None:
    history.add_file_call("sync_file", "a", 7, 16)
    history.add_file_call("sync_file", "a", 7, 32).error = None if is_altered else "OutcomeUnknownError"
    history.add_call("recorder", "outage", {}).start_time = 0
    history.read_file("a", generate_bytes(7, 0, 16) + bytes(16))


@define_scenario("file: the source exists")
def keep_renamed_source(history: History, is_altered: bool) -> None:
    history.add_file_call("sync_file", "a", 7, 16)
    history.add_file_call("rename_file", "b", 7, 16, source="a")
    history.read_file("a", generate_bytes(7, 0, 16) if is_altered else None)


@define_scenario("file: the target differs")
def lose_rename(history: History, is_altered: bool) -> None:
    for tag in (7, 8):
        history.add_file_call("rename_file", "b", tag, 16, source=f"a-{tag}")
    history.read_file("b", generate_bytes(7 if is_altered else 8, 0, 16))


@define_scenario("shared file: no order")
def overwrite_concurrent_append(history: History, is_altered: bool) -> None:
    history.add_file_call("create_shared", "a", 0, 0)
    first, second = (history.add_file_call("append_shared", "a", tag, 16) for tag in (7, 8))
    first.end_time = second.end_time
    history.read_shared_file(generate_bytes(8, 0, 16) + generate_bytes(7, 0, 0 if is_altered else 16))


@define_scenario("shared file: no order")
def restore_truncated_bytes(history: History, is_altered: bool) -> None:
    history.add_file_call("replace_shared", "a", 7, 16)
    for length in (5, 16):
        history.add_file_call("truncate_shared", "a", 0, length)
    history.read_shared_file(generate_bytes(7, 0, 16 if is_altered else 5).ljust(16, b"\0"))


@define_scenario("shared file: no order")
def read_removed_file_as_empty(history: History, is_altered: bool) -> None:
    history.add_file_call("replace_shared", "a", 7, 16)
    history.add_file_call("remove_shared", "a", 0, 0)
    history.read_shared_file(b"" if is_altered else None)


@define_scenario("shared file: no order")
def revert_undecided_append(history: History, is_altered: bool) -> None:
    history.add_file_call("create_shared", "a", 0, 0)
    history.add_file_call("append_shared", "a", 7, 16).error = "OutcomeUnknownError"
    history.add_call("recorder", "outage", {}).start_time = 0
    for length in (0, 16, 0 if is_altered else 16):
        history.read_shared_file(generate_bytes(7, 0, length))


@define_scenario("shared file: the handle is stale")
def lose_open_file(history: History, is_altered: bool) -> None:
    rename = history.add_file_call("replace_shared", "a", 7, 16)
    open_time = rename.end_time + 0.5 if is_altered else rename.start_time
    history.add_file_call("append_shared", "a", 8, 16, open_time=open_time).result["errno"] = "ESTALE"


@pytest.mark.parametrize(("prefix", "scenario"), SCENARIOS)
def test_scenario_is_rejected_only_if_altered(prefix: str, scenario: Scenario) -> None:
    original, altered = History(), History()
    scenario(original, False)
    scenario(altered, True)
    assert find_violations(original.calls) == []
    assert has_violation(altered.calls, prefix)


@pytest.mark.parametrize("offset", [0, 3, 2**54 + 7])
def test_runs_reveal_each_changed_byte(offset: int) -> None:
    data = generate_bytes(7, offset, 41)
    assert matches_tag(encode_runs(offset, data), offset, offset + 41, 7)
    for index in range(41):
        changed = data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]
        assert not matches_tag(encode_runs(offset, changed), offset, offset + 41, 7)
