"""Checks commits, contents, fencing and retention against the rules in docs/use/checkpoints.md."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from audit.checkpoint_model import CheckpointModel, compute_elements, count_unwritten, get_job_name
from audit.history import Call, Violation, select_calls
from audit.variables import INCREMENTAL_VARIABLE, build_key, compute_digest
from audit.workload import KEEP_COUNT


def check_checkpoints(model: CheckpointModel) -> Iterator[Violation]:
    calls = [call for call in model.calls if call.is_acknowledged]
    for call in calls:
        if check := _CHECKS.get(call.kind):
            yield from check(model, call)
    yield from _check_contents(model, calls)
    yield from _check_open_readers(model, calls)


def _check_fence(model: CheckpointModel, call: Call) -> Iterator[Violation]:
    own = model.first_begins[get_job_name(call)]
    for other in model.first_begins.values():
        if other.is_acknowledged and other.end_time < call.start_time and other.result["id"] > own.result["id"]:
            yield Violation("fence", f"the call succeeded after {other.client} took the run over", call)


def _check_flush(model: CheckpointModel, flush: Call) -> Iterator[Violation]:
    # Puts are queued, so the flush acknowledges them. The last one is the latest to start.
    puts = model.list_calls(flush.arguments["id"], "put")
    for put in [put for put in puts if put.client == flush.client and put.start_time < flush.start_time][-1:]:
        yield from _check_fence(model, put)


def _check_commit(model: CheckpointModel, commit: Call) -> Iterator[Violation]:
    attempt_id = commit.arguments["id"]
    yield from _check_fence(model, commit)
    if model.has_unflushed_puts(attempt_id):
        yield Violation("commit", "the commit succeeded although a rank has unflushed puts", commit)
    if any(put.is_acknowledged for put in model.list_puts_after_counted_close(attempt_id)):
        yield Violation("commit", "the commit succeeded although a counted rank has put after its block", commit)
    if model.list_calls(attempt_id, "raise_exception"):
        yield Violation("commit", "the commit succeeded although a rank left its block by an exception", commit)
    if any(call.is_acknowledged for call in model.list_calls(attempt_id, "delete_attempt")):
        yield Violation("commit", "the commit succeeded although the attempt was deleted", commit)
    if model.has_conflict(attempt_id):
        yield Violation("commit", "the commit succeeded although definitions or attributes conflict", commit)
    if all(model.evaluate_coverage_rule(commit)):
        yield Violation("coverage", "a variable lacks elements that its latest checkpoint has", commit)
    for rollback in model.rollbacks:
        is_after_begin = rollback.is_acknowledged and model.begins[attempt_id].end_time < rollback.start_time
        if is_after_begin and rollback.result["epoch"] <= commit.result["epoch"]:
            yield Violation("rollback", "the commit succeeded although the run was rolled back", commit)


def _check_open(model: CheckpointModel, call: Call) -> Iterator[Violation]:
    opened_id, requested_id = call.result["id"], call.arguments["id"]
    if not model.may_be_complete(opened_id, call.end_time):
        yield Violation("commit", "an attempt that was not committed was opened", call)
    elif call.result["step"] != model.get_step(opened_id) or requested_id not in (None, opened_id):
        yield Violation("restart", "the checkpoint has another step or id", call)
    elif requested_id is None and opened_id < max(model.list_committed_ids(call.start_time), default=0):
        yield Violation("restart", "a later checkpoint was already committed", call)


def _check_variable_names(model: CheckpointModel, call: Call) -> Iterator[Violation]:
    attempt_id = call.arguments["id"]
    settings = [setting.arguments for setting in model.list_calls(attempt_id, "set_attribute")]
    attributes = {setting["name"]: setting["value"] for setting in settings}
    if call.result != {"names": model.list_variable_names(attempt_id), "attributes": attributes}:
        yield Violation("contents", "the variables or attributes differ from those of the ranks", call)


def _check_contents(model: CheckpointModel, calls: list[Call]) -> Iterator[Violation]:
    reads = defaultdict(list)
    for call in select_calls(calls, "read_variable", "count_unwritten"):
        # The check of the open reports any other id.
        if call.arguments["id"] in model.begins:
            reads[call.arguments["id"], call.arguments["variable"]].append(call)
    for (attempt_id, name), variable_reads in reads.items():
        # A rank that dies before its put's first request or after its last one looks like one that dies outside the
        # put. If such an attempt commits, all reads must show the whole put, or all must show nothing of it.
        puts = model.list_puts(attempt_id, name)
        outcomes = {tuple(puts), tuple(put for put in puts if put.is_acknowledged)}
        yield from min((list(_check_reads(name, list(outcome), variable_reads)) for outcome in outcomes), key=len)


def _check_reads(name: str, puts: list[Call], reads: list[Call]) -> Iterator[Violation]:
    elements, unwritten_count = compute_elements(name, puts), count_unwritten(name, puts)
    for read in reads:
        if read.kind == "count_unwritten":
            if read.result["count"] != unwritten_count:
                yield Violation("coverage", f"the variable has {unwritten_count} unwritten elements", read)
            continue
        expected = np.concatenate([elements[build_key(box)].ravel() for box in read.arguments["boxes"]])
        if read.result["digest"] != compute_digest(expected):
            promise = "incremental" if name == INCREMENTAL_VARIABLE else "contents"
            yield Violation(promise, "the elements differ from those that were put", read)
        if read.result["attributes"] != {"attempt": str(read.arguments["id"])}:
            yield Violation("contents", "the attributes differ from those that were set", read)


def _check_listing(model: CheckpointModel, call: Call) -> Iterator[Violation]:
    listed_ids, committed_ids = call.result["ids"], model.list_committed_ids(call.start_time)
    for attempt_id in listed_ids:
        if not model.may_be_complete(attempt_id, call.end_time):
            yield Violation("commit", f"attempt {attempt_id} is listed as complete", call)
    for attempt_id in committed_ids:
        if attempt_id not in listed_ids and not model.may_be_expired(attempt_id, call.end_time):
            yield Violation("retention", f"checkpoint {attempt_id} is missing", call)
    pinned_ids = {key for key, pin in model.pins.items() if pin.is_acknowledged and pin.end_time < call.start_time}
    if not pinned_ids <= set(call.result["pinned_ids"]) <= set(model.pins):
        yield Violation("pin", "the pins differ from those of the jobs", call)
    if call.client.startswith("final"):
        yield from _check_expiry(model, call, committed_ids)


def _check_expiry(model: CheckpointModel, listing: Call, committed_ids: list[int]) -> Iterator[Violation]:
    """Require that the last commit deleted every superseded checkpoint without a pin or a reader."""
    last_commit = model.commits[committed_ids[-1]]
    reader_counts: dict[int, int] = defaultdict(int)
    for call in select_calls(model.calls, "open_checkpoint", "close_checkpoint"):
        if call.kind == "close_checkpoint":
            reader_counts[call.arguments["id"]] -= call.is_acknowledged and call.end_time < last_commit.start_time
        elif call.is_acknowledged:
            reader_counts[call.result["id"]] += call.start_time < last_commit.end_time
    # An open without a result may have left a reader on any checkpoint.
    unknown_count = sum(not call.is_acknowledged for call in select_calls(model.calls, "open_checkpoint"))
    unpinned_ids = set(listing.result["ids"]) & set(committed_ids) - set(model.pins)
    expired_ids = [key for key in unpinned_ids if model.count_successors(key, committed_ids) >= KEEP_COUNT]
    if len([key for key in expired_ids if reader_counts[key] == 0]) > unknown_count:
        yield Violation("expiry", "checkpoints without a pin or a reader were kept", listing)


def _check_open_readers(model: CheckpointModel, calls: list[Call]) -> Iterator[Violation]:
    """Require that a checkpoint stays listed while it is open, unless its deletion raced with the open."""
    listings, opens = select_calls(calls, "list_checkpoints"), {}
    for call in select_calls(calls, "open_checkpoint", "close_checkpoint"):
        if call.kind == "open_checkpoint":
            opens[call.client, call.result["handle"]] = call
            continue
        attempt_id, open_time = call.arguments["id"], opens[call.client, call.arguments["handle"]].end_time
        for listing in () if model.may_be_expired(attempt_id, open_time) else listings:
            is_open = open_time < listing.start_time and listing.end_time < call.start_time
            if is_open and attempt_id not in listing.result["ids"]:
                yield Violation("reader", f"checkpoint {attempt_id} is missing while {call.client} reads it", listing)


def _check_retention_setting(_model: CheckpointModel, call: Call) -> Iterator[Violation]:
    if call.result["keep_count"] != KEEP_COUNT:
        yield Violation("retention", f"the setting changed from keep_count={KEEP_COUNT}", call)


def _reject_guest_change(_model: CheckpointModel, call: Call) -> Iterator[Violation]:
    yield Violation("credential", "a read-only credential changed the run", call)


_CHECKS = {
    "begin": _check_fence,
    "flush": _check_flush,
    "commit": _check_commit,
    "open_checkpoint": _check_open,
    "list_variables": _check_variable_names,
    "list_checkpoints": _check_listing,
    "get_retention": _check_retention_setting,
    "change_as_guest": _reject_guest_change,
}
