"""What the jobs did, and what the rules in docs/use/checkpoints.md then require and allow."""

from __future__ import annotations

import functools
import math
from collections import defaultdict
from typing import Any

import numpy as np
from numpy.typing import NDArray

from audit.history import Call, select_calls
from audit.variables import DEFINITIONS, INCREMENTAL_VARIABLE, build_key, compute_shape, generate_elements
from audit.workload import KEEP_COUNT

ATTEMPT_KINDS = (
    *("attach", "define", "set_attribute", "open_variable", "put", "flush"),
    *("raise_exception", "delete_attempt", "commit", "abort"),
)


def get_job_name(call: Call) -> str:
    """Return `PROCESS+JOB` of a client named `PROCESS+JOB.ATTEMPT.RANK`."""
    return call.client.partition(".")[0]


def get_process_name(call: Call) -> str:
    return call.client.partition("+")[0]


class CheckpointModel:
    """The calls of the jobs, by attempt id."""

    def __init__(self, calls: list[Call]) -> None:
        self.calls = calls
        self.begins = {call.result["id"]: call for call in select_calls(calls, "begin") if call.is_acknowledged}
        self.commits = {call.arguments["id"]: call for call in select_calls(calls, "commit")}
        self.pins = {call.arguments["id"]: call for call in select_calls(calls, "pin")}
        self.first_begins = {call.client: call for call in reversed(select_calls(calls, "begin"))}
        self.rollbacks = select_calls(calls, "roll_back_run")
        self._attempt_calls = defaultdict(list)
        self._puts = defaultdict(list)
        for call in select_calls(calls, *ATTEMPT_KINDS):
            self._attempt_calls[call.arguments["id"]].append(call)
            if call.kind == "put":
                self._puts[call.arguments["id"], call.arguments["variable"]].append(call)
        self.is_written_completely = functools.cache(self._is_written_completely)

    def get_step(self, attempt_id: int) -> int:
        return int(self.begins[attempt_id].arguments["step"])

    def get_writer_count(self, attempt_id: int) -> int:
        return int(self.begins[attempt_id].arguments["writer_count"])

    def list_calls(self, attempt_id: int, *kinds: str) -> list[Call]:
        return select_calls(self._attempt_calls[attempt_id], *kinds)

    def list_variable_names(self, attempt_id: int) -> list[str]:
        return sorted({call.arguments["name"] for call in self.list_calls(attempt_id, "define")})

    def list_puts(self, attempt_id: int, name: str) -> list[Call]:
        """Return a variable's puts in the order in which they apply, including those that it inherits."""
        attempt_ids = [attempt_id]
        while name == INCREMENTAL_VARIABLE and (base_id := self.begins[attempt_ids[-1]].arguments["base_id"]):
            attempt_ids.append(base_id)
        return [put for key in reversed(attempt_ids) for put in self._puts[key, name]]

    def has_unflushed_puts(self, attempt_id: int) -> bool:
        # The commit flushes the puts of its own process.
        calls = [call for call in self.list_calls(attempt_id, "put", "flush") if call.client != get_job_name(call)]
        last_calls = {call.client: call for call in calls if call.is_acknowledged}
        return any(call.kind == "put" and call.arguments["mode"] != "synchronous" for call in last_calls.values())

    def has_flushed_rank_in_block(self, attempt_id: int) -> bool:
        """Return whether a rank ended inside its `with` block after a flush."""
        last_calls = {call.client: call for call in self.list_calls(attempt_id, "flush", "raise_exception")}
        return any(call.kind == "flush" and "leaves_block" not in call.arguments for call in last_calls.values())

    def list_puts_after_counted_close(self, attempt_id: int) -> list[Call]:
        """Return the puts that ranks began after their `with` block, if the attempt's writer count is above 1."""
        if self.get_writer_count(attempt_id) <= 1:
            return []
        flushes = self.list_calls(attempt_id, "flush")
        close_times = {call.client: call.end_time for call in flushes if "leaves_block" in call.arguments}
        puts = self.list_calls(attempt_id, "put")
        return [put for put in puts if put.start_time >= close_times.get(put.client, math.inf)]

    def has_conflict(self, attempt_id: int) -> bool:
        values: dict[tuple[str, str], object] = {}
        return any(
            values.setdefault((call.kind, call.arguments["name"]), call.arguments["value"]) != call.arguments["value"]
            for call in self.list_calls(attempt_id, "define", "set_attribute")
        )

    def evaluate_coverage_rule(self, commit: Call) -> list[bool]:
        """Return the possible answers to whether the checkpoints that may exist make the commit fail."""
        attempt_id = commit.arguments["id"]
        names = [
            name
            for name in self.list_variable_names(attempt_id)
            if DEFINITIONS[name].fill_value is None and not self.is_written_completely(attempt_id, name)
        ]
        known_id = max(self.list_committed_ids(commit.start_time), default=0)
        other_ids = [key for key in self.commits if key > known_id and self.may_be_complete(key, commit.end_time)]
        latest_ids = {known_id, *other_ids} - {attempt_id}
        results = []
        for latest_id in latest_ids:
            answers = [self._list_earlier_coverage(commit, latest_id, name) for name in names]
            results += [any(map(all, answers)), any(map(any, answers))]
        return results

    def _list_earlier_coverage(self, commit: Call, latest_id: int, name: str) -> list[bool]:
        """Return, for each checkpoint up to `latest_id` that may be the last with `name`, whether it is complete."""
        if name in self.list_variable_names(latest_id):
            return [self.is_written_completely(latest_id, name)]
        answers, committed_ids = [], set(self.list_committed_ids(commit.start_time))
        for key in sorted((key for key in self.commits if key < latest_id), reverse=True):
            if self.may_be_complete(key, commit.end_time) and name in self.list_variable_names(key):
                answers.append(self.is_written_completely(key, name))
                if key in committed_ids and not self.may_be_expired(key, commit.end_time):
                    return answers
        return [*answers, False]

    def may_be_rolled_back(self, start_time: float, end_time: float) -> bool:
        return any(rollback.overlaps_period(start_time, end_time) for rollback in self.rollbacks)

    def may_be_ended(self, call: Call) -> bool:
        """Return whether a rollback or a deletion may have ended the attempt of `call`."""
        attempt_id = call.arguments["id"]
        deletions = self.list_calls(attempt_id, "delete_attempt")
        is_deleted = any(other is not call and other.start_time < call.end_time for other in deletions)
        return is_deleted or self.may_be_rolled_back(self.begins[attempt_id].start_time, call.end_time)

    def may_have_unknown_base(self, attempt_id: int) -> bool:
        """Return whether the attempt names no base, and starts again after a checkpoint or may skip a newer one."""
        begin = self.begins[attempt_id]
        return not begin.arguments["is_explicit"] and any(
            key > begin.arguments["base_id"]
            and (not begin.arguments["base_id"] or self.get_step(key) < begin.arguments["step"])
            and self.may_be_complete(key, begin.end_time)
            for key in self.commits
        )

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

    def count_successors(self, attempt_id: int, complete_ids: list[int]) -> int:
        """Count the newer checkpoints that have at least the step of `attempt_id`."""
        step = self.get_step(attempt_id)
        return sum(key > attempt_id and self.get_step(key) >= step for key in complete_ids)

    @functools.cached_property
    def expiry_times(self) -> dict[int, float]:
        """The earliest time at which retention may delete each checkpoint, if it has no reader."""
        complete_ids = [key for key in self.commits if self.may_be_complete(key, math.inf)]
        times = {}
        for key in complete_ids:
            starts = [self.commits[other].start_time for other in complete_ids if self.count_successors(key, [other])]
            is_pinned = key in self.pins and self.pins[key].is_acknowledged
            times[key] = math.inf if is_pinned or len(starts) < KEEP_COUNT else sorted(starts)[KEEP_COUNT - 1]
        return times

    def may_be_expired(self, attempt_id: int, time: float) -> bool:
        return self.expiry_times.get(attempt_id, math.inf) < time

    @staticmethod
    def _is_older(begin: Call, other: Call) -> bool:
        if begin.is_acknowledged and other.is_acknowledged:
            return bool(begin.result["id"] < other.result["id"])
        return begin.end_time < other.start_time

    def _is_written_completely(self, attempt_id: int, name: str) -> bool:
        return count_unwritten(name, self.list_puts(attempt_id, name)) == 0


def count_unwritten(name: str, puts: list[Call]) -> int:
    is_unwritten = np.ones(DEFINITIONS[name].shape, bool)
    for put in puts:
        for box in put.arguments["boxes"]:
            is_unwritten[build_key(box)] = False
    return int(np.count_nonzero(is_unwritten))


def compute_elements(name: str, puts: list[Call]) -> NDArray[Any]:
    shape, dtype, fill_value, _ = DEFINITIONS[name]
    elements = np.full(shape, "" if dtype == "O" else fill_value or 0, dtype)
    for put in puts:
        values = generate_elements(name, put.arguments["tag"], put.arguments["boxes"])
        for box in put.arguments["boxes"]:
            box_values, values = np.split(values, [math.prod(compute_shape(box))])
            elements[build_key(box)] = box_values.reshape(compute_shape(box))
    return elements
