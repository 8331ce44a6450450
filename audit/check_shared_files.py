"""Checks that the calls on each shared path are linearizable: each takes effect at one time within its duration."""

from __future__ import annotations

import functools
import zlib
from collections import defaultdict
from collections.abc import Iterator
from typing import TypeAlias

from audit.history import Call, Violation, select_calls
from audit.payload import ZERO_TAG, generate_bytes
from audit.workload import SHARED_FILE_KINDS

Contents: TypeAlias = tuple[tuple[int, int], ...]
"""The tag and length of each part of a file."""
State: TypeAlias = tuple[Contents | None, frozenset[Call]]
"""The path's file, if it has one, and the pending calls that have taken effect."""


def check_shared_files(calls: list[Call]) -> Iterator[Violation]:
    calls_by_path: dict[str, list[Call]] = defaultdict(list)
    for call in select_calls(calls, *SHARED_FILE_KINDS):
        # An open may fail after it has created the file, so it then counts as undecided.
        if call.is_acknowledged or call.kind == "create_shared" or (call.is_undecided and call.kind != "read_shared"):
            calls_by_path[call.arguments["path"]].append(call)
    for path_calls in calls_by_path.values():
        removals = [call for call in select_calls(path_calls, "remove_shared", "replace_shared") if not call.result]
        for call in filter(_is_stale, path_calls):
            open_time = call.arguments.get("open_time", call.start_time)
            if not any(removal.overlaps_period(open_time, call.end_time) for removal in removals):
                yield Violation("shared file", "the handle is stale without a removal", call)
        yield from _check_linearizability([call for call in path_calls if not _is_stale(call)])


def _is_stale(call: Call) -> bool:
    return call.result.get("errno") == "ESTALE"


def _check_linearizability(calls: list[Call]) -> Iterator[Violation]:
    """Track every possible state. An undecided call has no end, so it may take effect at any later time, or never."""
    events = [(call.start_time, call) for call in calls]
    events += [(call.end_time, call) for call in calls if call.is_acknowledged]
    states: set[State] = {(None, frozenset())}
    pending_calls: set[Call] = set()
    for _, call in sorted(events, key=lambda event: event[0]):
        if call not in pending_calls:
            pending_calls.add(call)
            continue
        states = _complete_call(call, states, pending_calls)
        pending_calls.remove(call)
        if not states:
            yield Violation("shared file", "no order of the calls explains the result", call)
            return


def _complete_call(call: Call, states: set[State], pending_calls: set[Call]) -> set[State]:
    """Return the states in which `call` has taken effect, after any sequence of other `pending_calls`."""
    completed_states: set[State] = set()
    while states:
        completed_states |= {(contents, applied - {call}) for contents, applied in states if call in applied}
        states = {
            (new_contents, applied | {next_call})
            for contents, applied in states
            if call not in applied
            for next_call in pending_calls - applied
            for new_contents in _apply_call(next_call, contents)
        }
    return completed_states


def _apply_call(call: Call, contents: Contents | None) -> Iterator[Contents | None]:
    """Yield the contents after `call`, unless its result contradicts `contents`."""
    part = (call.arguments.get("tag", ZERO_TAG), call.arguments.get("length", 0))
    if call.result.get("errno") == "ENOENT":
        if contents is None and call.kind not in ("append_shared", "replace_shared"):
            yield None
    elif call.kind == "create_shared":
        yield contents or ()
    elif call.kind == "replace_shared":
        yield (part,)
    elif contents is None:
        return
    elif call.kind == "remove_shared":
        yield None
    elif call.kind == "append_shared":
        yield (*contents, part)
    elif call.kind == "truncate_shared":
        yield tuple(_select_prefix((*contents, part), call.arguments["length"]))
    elif call.result["length"] == sum(length for _, length in contents) and (
        call.result["checksum"] == _compute_checksum(contents)
    ):
        yield contents


def _select_prefix(contents: Contents, byte_count: int) -> Iterator[tuple[int, int]]:
    for tag, length in contents:
        if byte_count > 0:
            yield tag, min(length, byte_count)
        byte_count -= length


@functools.lru_cache(maxsize=1 << 16)
def _compute_checksum(contents: Contents) -> int:
    return zlib.crc32(b"".join(generate_bytes(tag, 0, length) for tag, length in contents))
