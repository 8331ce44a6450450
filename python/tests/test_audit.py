"""A short audit of a real pool, and altered copies of its history, each of which the checker must reject."""

from __future__ import annotations

import math
import pickle
import tempfile
from collections.abc import Callable
from pathlib import Path

import pytest

from audit.checker import find_violations, summarize_history
from audit.history import Call, load_calls, select_calls
from audit.payload import encode_runs, generate_bytes, matches_tag
from audit.recorder import Settings, record_history
from local_pool import BINARY_PATH

FAULTS = ["kill-job", "empty-disk", "kill-client"]
Alteration = Callable[[list[Call]], None]
ALTERATIONS: list[tuple[str, Alteration]] = []


def expect_violation(promise: str) -> Callable[[Alteration], None]:
    return lambda alteration: ALTERATIONS.append((promise, alteration))


def find_last_call(calls: list[Call], kind: str, **arguments: object) -> Call:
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
    find_last_call(calls, "put", id=attempt_id, variable="incremental").arguments["tag"] ^= 1


@expect_violation("commit")
def commit_without_flush(calls: list[Call]) -> None:
    calls.remove(find_last_call(calls, "flush", id=find_last_call(calls, "commit").arguments["id"]))


@expect_violation("restart")
def open_older_checkpoint(calls: list[Call]) -> None:
    append_call(calls, "open_checkpoint", {"id": None}, **select_calls(calls, "open_checkpoint")[0].result)


@expect_violation("retention")
def lose_checkpoint(calls: list[Call]) -> None:
    find_last_call(calls, "list_checkpoints").result["ids"].pop()


@expect_violation("fence")
def commit_after_takeover(calls: list[Call]) -> None:
    first_commit = next(call for call in select_calls(calls, "commit") if call.is_acknowledged)
    append_call(calls, "commit", first_commit.arguments).client = first_commit.client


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


def test_history_is_correct_and_every_alteration_is_detected() -> None:
    # One test, because each pytest process would repeat the recording of a shared fixture.
    with tempfile.TemporaryDirectory(prefix="epochstore-audit-") as parent_directory:
        directory = Path(parent_directory) / "history"
        record_history(Settings(directory, BINARY_PATH, None, server_count=6, faults=FAULTS, duration=0, seed=1))
        calls = load_calls(directory)
    assert list(map(str, find_violations(calls))) == []
    assert set(summarize_history(calls)["faults"]) == set(FAULTS)
    # Reads take most of a check's time, and the alterations need only the final ones.
    read_kinds = ("read", "get_value", "read_variable")
    calls = [call for call in calls if call.kind not in read_kinds or call.client.startswith("final")]
    assert find_violations(calls) == []
    for promise, alteration in ALTERATIONS:
        altered_calls = pickle.loads(pickle.dumps(calls))
        alteration(altered_calls)
        assert promise in {violation.promise for violation in find_violations(altered_calls)}, alteration.__name__


@pytest.mark.parametrize("offset", [0, 3, 2**54 + 7])
def test_runs_reveal_each_changed_byte(offset: int) -> None:
    data = generate_bytes(7, offset, 41)
    assert matches_tag(encode_runs(offset, data), offset, offset + 41, 7)
    for index in range(41):
        changed = data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :]
        assert not matches_tag(encode_runs(offset, changed), offset, offset + 41, 7)
