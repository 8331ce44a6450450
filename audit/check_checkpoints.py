"""Checks commits, contents, fencing and retention against the rules in docs/checkpoints.md."""

from __future__ import annotations

import functools
from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from audit.history import Call, Violation, select_calls
from audit.payload import build_key, compute_digest, generate_block
from audit.workload import FILL_VALUE, INCREMENTAL_VARIABLE, KEEP_COUNT, VARIABLE_SHAPE

ATTEMPT_KINDS = ("begin", "define", "put", "flush", "commit", "abort", "pin")


def get_job_name(call: Call) -> str:
    return call.client.partition(".")[0]


class CheckpointModel:
    """What the jobs did, by attempt id."""

    def __init__(self, calls: list[Call]) -> None:
        self.calls = calls
        self.begins = {call.result["id"]: call for call in select_calls(calls, "begin") if call.is_acknowledged}
        self.commits = {call.arguments["id"]: call for call in select_calls(calls, "commit")}
        self.pins = {call.arguments["id"]: call for call in select_calls(calls, "pin")}
        self.first_begins = {call.client: call for call in reversed(select_calls(calls, "begin"))}
        self.rank_calls = defaultdict(list)
        for call in select_calls(calls, "put", "flush"):
            self.rank_calls[call.arguments["id"]].append(call)
        self.compute_elements = functools.lru_cache(64)(self._compute_elements)

    def has_unflushed_puts(self, attempt_id: int) -> bool:
        calls = [call for call in self.rank_calls[attempt_id] if call.is_acknowledged]
        return bool({call.client for call in calls} - {call.client for call in select_calls(calls, "flush")})

    def may_be_superseded(self, call: Call) -> bool:
        """Return whether another job may have taken the run over from the job of `call`."""
        own = self.first_begins.get(get_job_name(call))
        return own is not None and any(
            other is not own and other.start_time < call.end_time and not self._is_older(other, own)
            for other in self.first_begins.values()
        )

    def list_committed_ids(self, time: float) -> list[int]:
        return sorted(key for key, commit in self.commits.items() if commit.is_acknowledged and commit.end_time < time)

    def may_be_complete(self, attempt_id: int, time: float) -> bool:
        commit = self.commits.get(attempt_id)
        return commit is not None and commit.start_time < time and (commit.is_acknowledged or commit.is_undecided)

    def may_be_expired(self, attempt_id: int, time: float) -> bool:
        """Return whether retention may have deleted the checkpoint by `time`."""
        pin = self.pins.get(attempt_id)
        if pin is not None and pin.is_acknowledged:
            return False
        return sum(key > attempt_id and self.may_be_complete(key, time) for key in self.commits) >= KEEP_COUNT

    @staticmethod
    def _is_older(begin: Call, other: Call) -> bool:
        if begin.is_acknowledged and other.is_acknowledged:
            return bool(begin.result["id"] < other.result["id"])
        return begin.end_time < other.start_time

    def _compute_elements(self, attempt_id: int, name: str) -> NDArray[np.uint64]:
        attempt_ids = [attempt_id]
        while name == INCREMENTAL_VARIABLE and (base_id := self.begins[attempt_ids[-1]].arguments["base_id"]):
            attempt_ids.append(base_id)
        elements = np.full(VARIABLE_SHAPE, FILL_VALUE, np.uint64)
        # The ranks' slabs are disjoint, so only the order within each rank matters.
        for put in (call.arguments for key in reversed(attempt_ids) for call in self.rank_calls[key]):
            if put.get("variable") == name:
                elements[build_key(put["box"])] = generate_block(put["tag"], put["box"])
        return elements


def check_checkpoints(model: CheckpointModel) -> Iterator[Violation]:
    for call in model.calls:
        if call.is_acknowledged and (check := _CHECKS.get(call.kind)):
            yield from check(model, call)


def _check_fence(model: CheckpointModel, call: Call) -> Iterator[Violation]:
    own = model.first_begins[get_job_name(call)]
    for other in model.first_begins.values():
        if other.is_acknowledged and other.end_time < call.start_time and other.result["id"] > own.result["id"]:
            yield Violation("fence", f"the call succeeded after {other.client} took the run over", call)


def _check_flush(model: CheckpointModel, flush: Call) -> Iterator[Violation]:
    # Puts are queued, so the flush acknowledges them. The last one is the latest to start.
    puts = [
        call for call in select_calls(model.rank_calls[flush.arguments["id"]], "put") if call.client == flush.client
    ]
    yield from _check_fence(model, puts[-1])


def _check_commit(model: CheckpointModel, commit: Call) -> Iterator[Violation]:
    yield from _check_fence(model, commit)
    if model.has_unflushed_puts(commit.arguments["id"]):
        yield Violation("commit", "the commit succeeded although a rank has unflushed puts", commit)


def _check_open(model: CheckpointModel, call: Call) -> Iterator[Violation]:
    opened_id, requested_id = call.result["id"], call.arguments["id"]
    if not model.may_be_complete(opened_id, call.end_time):
        yield Violation("commit", "an attempt that was not committed was opened", call)
    elif call.result["step"] != model.begins[opened_id].arguments["step"] or requested_id not in (None, opened_id):
        yield Violation("restart", "the checkpoint has another step or id", call)
    elif requested_id is None and opened_id < max(model.list_committed_ids(call.start_time), default=0):
        yield Violation("restart", "a later checkpoint was already committed", call)


def _check_read(model: CheckpointModel, call: Call) -> Iterator[Violation]:
    attempt_id, name = call.arguments["id"], call.arguments["variable"]
    expected = model.compute_elements(attempt_id, name)[build_key(call.arguments["box"])]
    if call.result != {"digest": compute_digest(expected), "attributes": {"attempt": str(attempt_id)}}:
        yield Violation("contents", "the elements or attributes differ from those that were put", call)


def _check_listing(model: CheckpointModel, call: Call) -> Iterator[Violation]:
    listed_ids, committed_ids = call.result["ids"], model.list_committed_ids(call.start_time)
    for attempt_id in listed_ids:
        if not model.may_be_complete(attempt_id, call.end_time):
            yield Violation("commit", f"attempt {attempt_id} is listed as complete", call)
    for attempt_id in committed_ids[-KEEP_COUNT:] + [key for key in committed_ids if key in model.pins]:
        if attempt_id not in listed_ids and not model.may_be_expired(attempt_id, call.end_time):
            yield Violation("retention", f"checkpoint {attempt_id} is missing", call)
    if call.client.startswith("final"):
        yield from _check_expiry(model, call, committed_ids)


def _check_expiry(model: CheckpointModel, listing: Call, committed_ids: list[int]) -> Iterator[Violation]:
    """Require that the last commit deleted every older checkpoint without a pin or a reader."""
    last_commit = model.commits[committed_ids[-1]]
    reader_counts: dict[int, int] = defaultdict(int)
    for call in select_calls(model.calls, "open_checkpoint", "close_checkpoint"):
        if call.kind == "close_checkpoint":
            reader_counts[call.arguments["id"]] -= call.is_acknowledged and call.end_time < last_commit.start_time
        elif call.is_acknowledged:
            reader_counts[call.result["id"]] += call.start_time < last_commit.end_time
    # An open without a result may have left a reader on any checkpoint.
    unknown_count = sum(not call.is_acknowledged for call in select_calls(model.calls, "open_checkpoint"))
    expired_ids = set(listing.result["ids"]) & set(committed_ids[:-KEEP_COUNT]) - set(model.pins)
    if len([key for key in expired_ids if reader_counts[key] == 0]) > unknown_count:
        yield Violation("retention", "checkpoints without a pin or a reader were kept", listing)


_CHECKS = {
    "begin": _check_fence,
    "flush": _check_flush,
    "commit": _check_commit,
    "open_checkpoint": _check_open,
    "read_variable": _check_read,
    "list_checkpoints": _check_listing,
}
