"""Checks byte arrays, values and snapshots against the model: the updates at or below an epoch, in epoch order."""

from __future__ import annotations

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np

from audit.history import Call, Violation, select_calls
from audit.payload import ZERO_TAG, matches_tag

_UPDATE_KINDS = ("write", "punch", "put_value", "punch_value")
_READ_KINDS = ("read", "get_value")


def check_objects(calls: list[Call]) -> Iterator[Violation]:
    calls_by_target = defaultdict(list)
    for call in select_calls(calls, *_UPDATE_KINDS, *_READ_KINDS):
        calls_by_target[call.arguments["target"]].append(call)
    for target_calls in calls_by_target.values():
        yield from _check_contents(target_calls)
        yield from _check_real_time_order(target_calls)
        yield from _check_conditions(target_calls)
    yield from _check_epochs(calls)
    yield from _check_snapshots(calls)


def _list_ranges(call: Call) -> list[tuple[int, int]]:
    """Return `(start, end)` pairs. A value is replaced as a whole, so it counts as an array of one element."""
    return [(offset, offset + length) for offset, length in call.arguments.get("extents", [(0, 1)])]


def _get_epoch(call: Call | None) -> int:
    return 0 if call is None else int(call.result["epoch"])


class _VisibleUpdates:
    """The last update of each range."""

    def __init__(self) -> None:
        self._starts = [0]
        self._updates: list[Call | None] = [None]

    def apply_update(self, update: Call) -> None:
        for start, end in _list_ranges(update):
            first_index, end_index = bisect.bisect_left(self._starts, start), bisect.bisect_right(self._starts, end)
            self._updates[first_index:end_index] = [update, self.find_update(end)]
            self._starts[first_index:end_index] = [start, end]

    def find_update(self, offset: int) -> Call | None:
        return self._updates[bisect.bisect_right(self._starts, offset) - 1]

    def list_boundaries(self, start: int, end: int) -> list[int]:
        return self._starts[bisect.bisect_right(self._starts, start) : bisect.bisect_left(self._starts, end)]


@dataclass
class _PossibleEpochs:
    """What the reads imply for an undecided update. Each interval excludes its first epoch and includes its last."""

    required: tuple[float, float] = (0, math.inf)
    excluded: list[tuple[int, int]] = field(default_factory=list)

    def require_interval(self, low: int, high: int) -> None:
        self.required = (max(self.required[0], low), min(self.required[1], high))

    def is_empty(self) -> bool:
        low, high = self.required
        for excluded_low, excluded_high in sorted(self.excluded):
            if excluded_low <= low:
                low = max(low, excluded_high)
        return low >= high


def _matches_update(read: Call, start: int, end: int, update: Call | None) -> bool:
    """Return whether that range of `read` has the contents of `update`, or for `None` unwritten contents."""
    tag = ZERO_TAG if update is None else update.arguments.get("tag", ZERO_TAG)
    if read.kind == "read":
        return matches_tag(read.result["runs"], start, end, tag)
    if update is None or update.kind == "punch_value":
        return read.result["write_epoch"] is None
    return (
        (update.is_undecided or read.result["write_epoch"] == _get_epoch(update))
        and read.result["length"] == update.arguments["length"]
        and matches_tag(read.result["runs"], 0, read.result["length"], tag)
    )


def _check_contents(calls: list[Call]) -> Iterator[Violation]:
    undecided = {call: _PossibleEpochs() for call in select_calls(calls, *_UPDATE_KINDS) if call.is_undecided}
    visible = _VisibleUpdates()
    acknowledged = [call for call in calls if call.is_acknowledged]
    for call in sorted(acknowledged, key=lambda call: (_get_epoch(call), call.kind in _READ_KINDS)):
        if call.kind in _UPDATE_KINDS:
            visible.apply_update(call)
        else:
            yield from itertools.islice(_check_read(call, visible, undecided), 1)
    for update, epochs in undecided.items():
        if epochs.is_empty():
            yield Violation("I4", "no single epoch of this undecided update explains all reads", update)


def _check_read(read: Call, visible: _VisibleUpdates, undecided: dict[Call, _PossibleEpochs]) -> Iterator[Violation]:
    [(read_start, read_end)] = _list_ranges(read)
    if read.kind == "read" and read.result["length"] != read_end - read_start:
        yield Violation("P2", "the read returned another length", read)
    undecided_ranges = [
        (start, end, update)
        for update in undecided
        for start, end in _list_ranges(update)
        if start < read_end and read_start < end
    ]
    boundaries = {read_start, read_end, *visible.list_boundaries(read_start, read_end)}
    boundaries.update(bound for *bounds, _ in undecided_ranges for bound in bounds if read_start < bound < read_end)
    for start, end in itertools.pairwise(sorted(boundaries)):
        expected = visible.find_update(start)
        interval = (_get_epoch(expected), _get_epoch(read))
        covering = {update for low, high, update in undecided_ranges if low <= start < high}
        matching = [
            update
            for update in covering
            if update.start_time < read.end_time and _matches_update(read, start, end, update)
        ]
        if _matches_update(read, start, end, expected):
            # A short range can match several updates by chance, and then implies nothing.
            for update in () if matching else covering:
                undecided[update].excluded.append(interval)
        elif not matching:
            yield Violation("P2", f"range {start}..{end} differs from the update at epoch {interval[0]}", read)
        elif len(matching) == 1:
            undecided[matching[0]].require_interval(*interval)


def _check_real_time_order(calls: list[Call]) -> Iterator[Violation]:
    updates = [call for call in select_calls(calls, *_UPDATE_KINDS) if call.is_acknowledged]
    rows = [(update, bounds) for update in updates for bounds in _list_ranges(update)]
    starts, ends = np.array([bounds for _, bounds in rows], np.uint64).reshape(-1, 2).T
    epochs = np.array([_get_epoch(update) for update, _ in rows], np.uint64)
    end_times = np.array([update.end_time for update, _ in rows])
    for call in calls:
        if not call.is_acknowledged or "epoch" in call.arguments or "snapshot" in call.arguments:
            continue
        indexes = np.flatnonzero((end_times < call.start_time) & (epochs > np.uint64(_get_epoch(call))))
        for start, end in _list_ranges(call):
            for index in indexes[(starts[indexes] < end) & (ends[indexes] > start)][:1]:
                yield Violation("P3", f"ordered before epoch {epochs[index]}, which was acknowledged earlier", call)


def _check_conditions(calls: list[Call]) -> Iterator[Violation]:
    updates = select_calls(calls, "put_value", "punch_value")
    ordered = sorted((update for update in updates if update.is_acknowledged), key=_get_epoch)
    undecided = [update for update in updates if update.is_undecided]
    known_epochs = set(map(_get_epoch, ordered))
    for previous, update in itertools.pairwise([None, *ordered]):
        if update is None or "expected_epoch" not in update.arguments:
            continue
        expected_epoch = update.arguments["expected_epoch"]
        actual_epoch = None if previous is None or previous.kind == "punch_value" else _get_epoch(previous)
        kind = "punch_value" if expected_epoch is None else "put_value"
        may_follow_undecided = (
            any(other.kind == kind and other.start_time < update.end_time for other in undecided)
            and expected_epoch not in known_epochs
            and (expected_epoch or math.inf) > _get_epoch(previous)
        )
        if expected_epoch != actual_epoch and not may_follow_undecided:
            yield Violation("condition", f"the put replaced the value of epoch {actual_epoch}", update)
    for update in updates:
        if update.error == "ConditionFailedError" and not any(
            other.start_time < update.end_time
            and (other.is_undecided or _get_epoch(other) > (update.arguments.get("expected_epoch") or 0))
            for other in ordered + undecided
        ):
            yield Violation("condition", "the put was refused although the value was unchanged", update)


def _check_epochs(calls: list[Call]) -> Iterator[Violation]:
    update_epochs = set()
    for call in calls:
        if call.is_acknowledged and call.kind in _UPDATE_KINDS:
            if _get_epoch(call) in update_epochs:
                yield Violation("epoch", "two updates share an epoch", call)
            update_epochs.add(_get_epoch(call))
        elif call.is_acknowledged and "epoch" in call.arguments and call.arguments["epoch"] != _get_epoch(call):
            yield Violation("P3", "the read was evaluated at another epoch", call)


def _check_snapshots(calls: list[Call]) -> Iterator[Violation]:
    creations = {call.arguments["snapshot"]: call for call in select_calls(calls, "create_snapshot")}
    deletions = {call.arguments["snapshot"]: call for call in select_calls(calls, "delete_snapshot")}
    updates = [call for call in select_calls(calls, *_UPDATE_KINDS) if call.is_acknowledged]
    updates.sort(key=lambda update: update.end_time)
    highest_epochs = list(itertools.accumulate(map(_get_epoch, updates), max, initial=0))
    epochs: dict[str, int] = {}
    for call in calls:
        if not call.is_acknowledged:
            continue
        observed = call.result.get("epochs", {})
        if "snapshot" in call.arguments and "epoch" in call.result:
            observed = {call.arguments["snapshot"]: _get_epoch(call)}
        for name, epoch in observed.items():
            creation, deletion = creations[name], deletions.get(name)
            earlier_count = bisect.bisect_left(updates, creation.start_time, key=lambda update: update.end_time)
            if epochs.setdefault(name, epoch) != epoch:
                yield Violation("P2", f"snapshot {name} had epoch {epochs[name]}", call)
            elif epoch < highest_epochs[earlier_count]:
                yield Violation("I6", f"snapshot {name} lacks the update at {highest_epochs[earlier_count]}", call)
            elif not (creation.is_acknowledged or creation.is_undecided):
                yield Violation("snapshot", f"{name} exists although its creation was refused", creation)
            elif deletion is not None and deletion.is_acknowledged and deletion.end_time < call.start_time:
                yield Violation("snapshot", f"{name} exists after its deletion", call)
        if call.kind == "list_snapshots":
            for name, creation in creations.items():
                is_created = creation.is_acknowledged and creation.end_time < call.start_time
                is_deleted = name in deletions and deletions[name].start_time < call.end_time
                if is_created and not is_deleted and name not in observed:
                    yield Violation("P1", f"snapshot {name} is missing", call)
