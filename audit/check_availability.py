"""Checks that every error has a documented cause, that every call returns, and that no client waits for another."""

from __future__ import annotations

import math
from collections.abc import Iterator

from audit.checkpoint_model import ATTEMPT_KINDS, CheckpointModel, get_process_name
from audit.history import Call, Violation, select_calls
from audit.variables import INCREMENTAL_VARIABLE
from audit.workload import HISTORY_WINDOW_SECONDS, JOB_TIMEOUT_SECONDS

_OUTAGE_ERRORS = ("UnavailableError", "DataUnreadableError", "OutcomeUnknownError")
_UNCONDITIONAL_REFUSALS = {
    "write_removed_array": ("NotFoundError",),
    "create_guest_snapshot": ("PermissionDeniedError", "InvalidArgumentError", "AlreadyExistsError"),
    "change_as_guest": ("PermissionDeniedError", "InvalidArgumentError", "NotFoundError"),
}
# Servers measure the history window with their own clocks.
_CLOCK_ERROR_SECONDS = 0.25
# A call that is pending for this long at the end of another client's pause counts as waiting for it.
_BLOCKED_SECONDS = 4.0
# A commit waits this long for one of its own ranks that has flushed inside a `with` block, and is then refused.
_BLOCK_EXIT_TIMEOUT_SECONDS = JOB_TIMEOUT_SECONDS
# Only the refusal at the end of that timeout has this text.
_BLOCK_EXIT_TIMEOUT_TEXT = "no close has followed"
_PUT_AFTER_CLOSE_TEXT = "writers have written again"
_POOL_RESTART_TEXT = "the whole pool was restarted"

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
        elif call.end_time == math.inf and killed_clients.isdisjoint((call.client, get_process_name(call))):
            yield Violation("availability", "the call never returned", call)
        elif call.error in _OUTAGE_ERRORS:
            if call.client.startswith("final") or not any(call.overlaps_period(*outage) for outage in outages):
                yield Violation("availability", "the call failed within the redundancy", call)
        elif call.error is not None and not _is_expected_refusal(call, model, deletions, pressure_periods):
            yield Violation("availability", "the error has no documented cause", call)
    # With another pool, a server fault may coincide with the pause.
    if has_own_pool:
        yield from _check_independence(model)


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
    if call.kind == "begin":
        if error == "NotFoundError":
            # The client does not find its attempt in the listing.
            return model.may_be_rolled_back(call.start_time, call.end_time)
        return error == "FencedError" and model.may_be_superseded(call)
    if call.kind == "pin":
        return error == "NotFoundError" and model.may_be_superseded(call)
    if call.kind in ATTEMPT_KINDS:
        return _is_expected_attempt_refusal(call, model)
    return error in _UNCONDITIONAL_REFUSALS.get(call.kind, ())


def _is_expected_attempt_refusal(call: Call, model: CheckpointModel) -> bool:
    attempt_id, error = call.arguments["id"], call.error
    if error == "AlreadyExistsError":
        return model.has_conflict(attempt_id)
    if call.kind == "commit" and error == "ConditionFailedError":
        if _PUT_AFTER_CLOSE_TEXT in call.message:
            return bool(model.list_puts_after_counted_close(attempt_id))
        if _POOL_RESTART_TEXT in call.message and model.get_writer_count(attempt_id) == 1:
            # Only an attempt with an exact writer count survives a restart of the whole pool.
            period = model.begins[attempt_id].start_time, call.end_time
            return any(outage.overlaps_period(*period) for outage in select_calls(model.calls, "outage"))
        return (
            model.has_unflushed_puts(attempt_id)
            or any(put.is_undecided for put in model.list_calls(attempt_id, "put"))
            or bool(model.list_calls(attempt_id, "raise_exception"))
            or model.may_be_ended(call)
            or model.may_be_superseded(call)
            or any(model.evaluate_coverage_rule(call))
            or (
                INCREMENTAL_VARIABLE in model.list_variable_names(attempt_id)
                and model.may_have_unknown_base(attempt_id)
            )
        )
    if error == "NotFoundError":
        is_lookup = call.kind in ("open_variable", "delete_attempt")
        return model.may_be_ended(call) or (is_lookup and model.may_be_superseded(call))
    return error == "FencedError" and (model.may_be_ended(call) or model.may_be_superseded(call))


def _check_independence(model: CheckpointModel) -> Iterator[Violation]:
    """P6 exempts the waits for a shared commit and the beginnings during one, which this workload does not make."""
    pauses = select_calls(model.calls, "pause_client")
    for pause in pauses:
        for call in model.calls:
            is_other_client = get_process_name(call) not in ("recorder", pause.arguments["client"])
            is_pending = call.start_time + _BLOCKED_SECONDS < pause.end_time < call.end_time < math.inf
            if is_other_client and is_pending and not _is_explained_by_own_rank(call, model, pauses):
                yield Violation("P6", f"the call was pending until {pause.arguments['client']} resumed", call)


def _is_explained_by_own_rank(call: Call, model: CheckpointModel, pauses: list[Call]) -> bool:
    """Return whether `call` is a commit that is within the limit, less its wait for a rank and its own pauses."""
    is_refused_commit = call.kind == "commit" and call.error == "ConditionFailedError"
    has_waited = is_refused_commit and _BLOCK_EXIT_TIMEOUT_TEXT in call.message
    if not (has_waited and model.has_flushed_rank_in_block(call.arguments["id"])):
        return False
    paused_seconds = sum(
        max(0.0, min(pause.end_time, call.end_time) - max(pause.start_time, call.start_time))
        for pause in pauses
        if pause.arguments["client"] == get_process_name(call)
    )
    return call.end_time - call.start_time - paused_seconds - _BLOCK_EXIT_TIMEOUT_SECONDS < _BLOCKED_SECONDS
