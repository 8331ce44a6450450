"""Checks that every error has a documented cause, that every call returns, and that no client waits for another."""

from __future__ import annotations

import math
from collections.abc import Iterator

from audit.check_checkpoints import ATTEMPT_KINDS, CheckpointModel, get_job_name
from audit.history import Call, Violation, select_calls
from audit.workload import HISTORY_WINDOW_SECONDS

_OUTAGE_ERRORS = ("UnavailableError", "DataUnreadableError", "OutcomeUnknownError")
# Servers measure the history window with their own clocks.
_CLOCK_ERROR_SECONDS = 0.25
# A call that is pending for this long at the end of another client's pause counts as waiting for it.
_BLOCKED_SECONDS = 4.0

Period = tuple[float, float]


def check_availability(
    model: CheckpointModel, outages: list[Period], pressure_periods: list[Period], has_own_pool: bool
) -> Iterator[Violation]:
    calls = model.calls
    killed_clients = {call.arguments["client"] for call in select_calls(calls, "kill_client")}
    deletions = {call.arguments["snapshot"]: call for call in select_calls(calls, "delete_snapshot")}
    for call in calls:
        if call.kind == "server_exit" or (call.kind == "client_exit" and call.result.get("status")):
            yield Violation("availability", "a process ended by itself", call)
        elif call.end_time == math.inf and killed_clients.isdisjoint((call.client, get_job_name(call))):
            yield Violation("availability", "the call never returned", call)
        elif call.error in _OUTAGE_ERRORS:
            if call.client.startswith("final") or not any(call.overlaps_period(*outage) for outage in outages):
                yield Violation("availability", "the call failed within the redundancy", call)
        elif call.error is not None and not _is_expected_refusal(call, model, deletions, pressure_periods):
            yield Violation("availability", "the error has no documented cause", call)
    # With another pool, a server fault may coincide with the pause.
    if has_own_pool:
        yield from _check_independence(calls)


def _is_expected_refusal(
    call: Call, model: CheckpointModel, deletions: dict[str, Call], pressure_periods: list[Period]
) -> bool:
    arguments, error = call.arguments, call.error
    if call.kind == "put_value":
        return error == "ConditionFailedError" and "expected_epoch" in arguments
    if "epoch_time" in arguments:
        age = call.end_time - arguments["epoch_time"]
        has_pressure = any(start <= call.end_time and arguments["epoch_time"] <= end for start, end in pressure_periods)
        return error == "EpochReclaimedError" and (has_pressure or age > HISTORY_WINDOW_SECONDS - _CLOCK_ERROR_SECONDS)
    if call.kind in ("read", "get_value") and (deletion := deletions.get(arguments.get("snapshot", ""))):
        return error in ("NotFoundError", "EpochReclaimedError") and deletion.start_time < call.end_time
    if call.kind == "open_checkpoint" and arguments["id"] is not None:
        return error == "NotFoundError" and model.may_be_expired(arguments["id"], call.end_time)
    if call.kind == "commit" and error == "ConditionFailedError" and model.has_unflushed_puts(arguments["id"]):
        return True
    if call.kind in ATTEMPT_KINDS:
        errors = {"commit": ("FencedError", "ConditionFailedError"), "pin": ("NotFoundError",)}
        return error in errors.get(call.kind, ("FencedError",)) and model.may_be_superseded(call)
    return False


def _check_independence(calls: list[Call]) -> Iterator[Violation]:
    for pause in select_calls(calls, "pause_client"):
        for call in calls:
            is_other_client = get_job_name(call) not in ("recorder", pause.arguments["client"])
            is_pending = call.start_time < pause.end_time - _BLOCKED_SECONDS and pause.end_time < call.end_time
            if is_other_client and is_pending and call.end_time < math.inf:
                yield Violation("P6", f"the call was pending until {pause.arguments['client']} resumed", call)
