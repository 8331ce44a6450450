"""Checks byte arrays, values and snapshots against the model: the updates at or below an epoch, in epoch order.

A rollback is an update of everything, to the contents at its snapshot's epoch.
"""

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
from audit.workload import get_object_container

_UPDATE_KINDS = ("write", "punch", "put_value", "punch_value")
_ORDERED_KINDS = (*_UPDATE_KINDS, "roll_back")
_READ_KINDS = ("read", "get_value")


def check_objects(calls: list[Call]) -> Iterator[Violation]:
    for suffix in ("objects", "rollback"):
        yield from _check_container([call for call in calls if get_object_container(call.client) == suffix])


def _check_container(calls: list[Call]) -> Iterator[Violation]:
    rollbacks = [call for call in select_calls(calls, "roll_back") if call.is_acknowledged]
    restored_names = {rollback.arguments["name"] for rollback in rollbacks}
    sources = [call for call in select_calls(calls, "create_snapshot") if call.arguments["snapshot"] in restored_names]
    unknown_states = _list_unknown_states(calls)
    calls_by_target = defaultdict(list)
    for call in select_calls(calls, *_UPDATE_KINDS, *_READ_KINDS):
        calls_by_target[call.arguments["target"]].append(call)
    for target_calls in calls_by_target.values():
        yield from _check_real_time_order(target_calls + rollbacks)
        contents = _check_contents(target_calls + rollbacks + sources)
        for violation in itertools.chain(contents, _check_conditions(target_calls + rollbacks + sources)):
            end_time, epoch = violation.call.end_time, violation.call.result.get("epoch", 0)
            if not any(time < end_time and epoch < end_epoch for time, end_epoch in unknown_states):
                yield violation
    yield from _check_epochs(calls)
    yield from _check_snapshots(calls)
    for call in select_calls(calls, "find_removed_array", "write_removed_array"):
        if call.is_acknowledged and call.result.get("is_listed", True):
            yield Violation("rollback", "an array that the snapshot lacks exists after the rollback", call)


def _list_unknown_states(calls: list[Call]) -> list[tuple[float, float]]:
    """Return the start time of each undecided rollback, and the epoch of its acknowledged repetition."""
    states, end_epoch = [], math.inf
    for rollback in reversed(select_calls(calls, "roll_back")):
        if rollback.is_acknowledged:
            end_epoch = _get_epoch(rollback)
        elif rollback.is_undecided:
            states.append((rollback.start_time, end_epoch))
    return states


def _list_ranges(call: Call) -> list[tuple[int, int]]:
    """Return `(start, end)` pairs. A value is replaced as a whole, so it counts as an array of one element."""
    if call.kind == "roll_back":
        return [(0, 2**63)]
    return [(offset, offset + length) for offset, length in call.arguments.get("extents", [(0, 1)])]


def _get_epoch(call: Call | None) -> int:
    return 0 if call is None else int(call.result["epoch"])


class _VisibleUpdates:
    """The last update of each range."""

    def __init__(self) -> None:
        self._starts = [0]
        self._updates: list[Call | None] = [None]
        self._snapshots: dict[str, tuple[list[int], list[Call | None]]] = {}
        self.rollback_epoch = 0

    def apply_call(self, call: Call) -> None:
        if call.kind == "create_snapshot":
            self._snapshots[call.arguments["snapshot"]] = self._starts.copy(), self._updates.copy()
        elif call.kind == "roll_back":
            starts, updates = self._snapshots[call.arguments["name"]]
            self._starts, self._updates, self.rollback_epoch = starts.copy(), updates.copy(), _get_epoch(call)
        elif call.kind in _UPDATE_KINDS:
            self._apply_update(call)

    def get_write_epoch(self, update: Call | None) -> int:
        """Return the epoch since which `update` is visible. A rollback writes what it restores at its own epoch."""
        return max(_get_epoch(update), self.rollback_epoch)

    def _apply_update(self, update: Call) -> None:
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


def _matches_update(read: Call, start: int, end: int, update: Call | None, write_epoch: int | None = None) -> bool:
    """Return whether that range of `read` has the contents of `update`, or for `None` unwritten contents."""
    tag = ZERO_TAG if update is None else update.arguments.get("tag", ZERO_TAG)
    if read.kind == "read":
        return matches_tag(read.result["runs"], start, end, tag)
    if update is None or update.kind == "punch_value":
        return read.result["write_epoch"] is None
    return (
        (update.is_undecided or read.result["write_epoch"] == write_epoch)
        and read.result["length"] == update.arguments["length"]
        and matches_tag(read.result["runs"], 0, read.result["length"], tag)
    )


def _sort_by_epoch(calls: list[Call]) -> list[Call]:
    """Return the acknowledged calls. A read or snapshot follows the update of its epoch."""
    acknowledged = [call for call in calls if call.is_acknowledged]
    return sorted(acknowledged, key=lambda call: (_get_epoch(call), call.kind not in _ORDERED_KINDS))


def _check_contents(calls: list[Call]) -> Iterator[Violation]:
    undecided = {call: _PossibleEpochs() for call in select_calls(calls, *_UPDATE_KINDS) if call.is_undecided}
    visible = _VisibleUpdates()
    for call in _sort_by_epoch(calls):
        visible.apply_call(call)
        if call.kind in _READ_KINDS:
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
        write_epoch = visible.get_write_epoch(expected)
        if _matches_update(read, start, end, expected, write_epoch):
            # A short range can match several updates by chance, and then implies nothing.
            for update in () if matching else covering:
                undecided[update].excluded.append((write_epoch, _get_epoch(read)))
        elif not matching:
            yield Violation("P2", f"range {start}..{end} differs from the update at epoch {interval[0]}", read)
        elif len(matching) == 1:
            undecided[matching[0]].require_interval(*interval)


def _check_real_time_order(calls: list[Call]) -> Iterator[Violation]:
    updates = [call for call in select_calls(calls, *_ORDERED_KINDS) if call.is_acknowledged]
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
    updates = select_calls(calls, "put_value", "punch_value", "roll_back")
    ordered = sorted((update for update in updates if update.is_acknowledged), key=_get_epoch)
    undecided = [update for update in updates if update.is_undecided]
    # A rollback may restore the value of an undecided put.
    known_epochs = {_get_epoch(update) for update in ordered if update.kind != "roll_back"}
    visible = _VisibleUpdates()
    for update in _sort_by_epoch(calls):
        previous = visible.find_update(0)
        previous_epoch = visible.get_write_epoch(previous)
        visible.apply_call(update)
        if "expected_epoch" not in update.arguments:
            continue
        expected_epoch = update.arguments["expected_epoch"]
        actual_epoch = None if previous is None or previous.kind == "punch_value" else previous_epoch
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
        if call.is_acknowledged and call.kind in _ORDERED_KINDS:
            if _get_epoch(call) in update_epochs:
                yield Violation("epoch", "two updates share an epoch", call)
            update_epochs.add(_get_epoch(call))
        elif call.is_acknowledged and "epoch" in call.arguments and call.arguments["epoch"] != _get_epoch(call):
            yield Violation("P3", "the read was evaluated at another epoch", call)


def _check_snapshots(calls: list[Call]) -> Iterator[Violation]:
    creations = {call.arguments["snapshot"]: call for call in select_calls(calls, "create_snapshot")}
    deletions = {call.arguments["snapshot"]: call for call in select_calls(calls, "delete_snapshot")}
    updates = [call for call in select_calls(calls, *_ORDERED_KINDS) if call.is_acknowledged]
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
