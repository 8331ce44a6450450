"""Runs all checks on a history, and summarizes it."""

from __future__ import annotations

from collections import Counter
from collections.abc import Sequence
from typing import Any

from audit.check_availability import Period, check_availability
from audit.check_checkpoints import check_checkpoints
from audit.check_files import check_files
from audit.check_objects import check_objects
from audit.check_shared_files import check_shared_files
from audit.checkpoint_model import CheckpointModel
from audit.history import Call, Violation, select_calls


def find_violations(calls: list[Call], external_outages: Sequence[Period] = ()) -> list[Violation]:
    """Check `calls`. `external_outages` are the Unix times in which others failed more than two servers."""
    [run] = select_calls(calls, "run")
    clock_offset = run.start_time - run.arguments["unix_time"]
    outages = [(start + clock_offset, end + clock_offset) for start, end in external_outages]
    outages += [(outage.start_time, outage.end_time) for outage in select_calls(calls, "outage")]
    periods = [call.arguments["period"] for call in select_calls(calls, "pressure")]
    pressure_periods = [(start + clock_offset, end + clock_offset) for start, end in periods]
    model = CheckpointModel(calls)
    return [
        *check_objects(calls),
        *check_files(calls),
        *check_shared_files(calls),
        *check_checkpoints(model),
        *check_availability(model, outages, pressure_periods, run.arguments["has_own_pool"]),
    ]


def summarize_history(calls: list[Call]) -> dict[str, Any]:
    client_calls = [call for call in calls if call.client != "recorder" and call.kind != "kill_client"]
    return {
        "call_count": len(client_calls),
        "read_bytes": sum(call.result.get("length", 0) for call in client_calls),
        "undecided_count": sum(call.is_undecided for call in client_calls),
        "acknowledged": Counter(call.kind for call in client_calls if call.is_acknowledged),
        "errors": Counter(f"{call.kind} {call.error}" for call in client_calls if call.error),
        "faults": Counter(call.arguments["name"] for call in select_calls(calls, "fault")),
        "slow_state_count": len(select_calls(calls, "slow_state")),
        "server_events": next((call.arguments["counts"] for call in select_calls(calls, "server_events")), {}),
    }
