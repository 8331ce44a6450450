"""Clients that interfere with the others: by rollbacks, and with a read-only credential."""

from __future__ import annotations

import contextlib
import random
from collections.abc import Callable

import epochstore
from audit.history import CallLog
from audit.object_client import ObjectCalls
from audit.reader_client import close_checkpoint, list_checkpoints, open_checkpoint, read_rank_parts
from audit.workload import INITIAL_SNAPSHOT, Client, draw_tag

_GUEST_SNAPSHOT_SECONDS = 10.0


def roll_back_run(log: CallLog, run: epochstore.Run, snapshot: str) -> None:
    with log.record_call("roll_back_run", name=snapshot) as result:
        result["epoch"] = run.roll_back(snapshot)
    list_checkpoints(log, run)


def run_checkpoint_operator(client: Client) -> None:
    """Roll the run back at any point of an attempt, to any point of the same or an earlier one."""
    run, generator = client.open_container("checkpoints"), client.create_generator()
    while client.wait_while_running(generator.uniform(0, 25)):
        with contextlib.suppress(epochstore.Error):
            name = f"operator-{draw_tag(generator):x}"
            with client.log.record_call("create_run_snapshot"):
                run.create_snapshot(name)
            client.wait_while_running(generator.choice([0, 0.1, 3]))
            roll_back_run(client.log, run, generator.choice([name, name, INITIAL_SNAPSHOT]))
            with client.log.record_call("delete_run_snapshot"):
                run.delete_snapshot(name)


def run_object_operator(client: Client) -> None:
    """Roll a container back while others write and read its arrays and values."""
    calls, generator = ObjectCalls(client), client.create_generator()
    snapshots: list[str] = []
    while client.wait_while_running(generator.uniform(0, 1)):
        with contextlib.suppress(epochstore.Error):
            snapshots.append(calls.create_snapshot(generator))
            array_name = f"temporary-{draw_tag(generator):x}"
            with client.log.record_call("create_array"):
                array = calls.container.open_array(array_name, create=True)
            client.wait_while_running(generator.uniform(0, 1))
            _roll_back_until_acknowledged(calls, generator.choice(snapshots))
            with client.log.record_call("find_removed_array") as result:
                result["is_listed"] = array_name in calls.container.list_arrays()
            with contextlib.suppress(epochstore.Error), client.log.record_call("write_removed_array"):
                array.write(0, b"data")
            if len(snapshots) > 2:
                calls.delete_snapshot(snapshots.pop(generator.randrange(len(snapshots))))


def _roll_back_until_acknowledged(calls: ObjectCalls, snapshot: str) -> None:
    """Repeat a rollback whose outcome is unknown, so that the state is known again."""
    while True:
        with contextlib.suppress(epochstore.OutcomeUnknownError, epochstore.UnavailableError):
            with calls.log.record_call("roll_back", name=snapshot) as result:
                result["epoch"] = calls.container.roll_back(snapshot)
            return


def run_guest(client: Client) -> None:
    """With a read-only credential, read checkpoints and try calls that must not change the run."""
    run, generator = client.open_container("checkpoints"), client.create_generator()
    while client.is_running():
        with contextlib.suppress(epochstore.Error):
            checkpoint = open_checkpoint(client.log, run, None)
            read_rank_parts(client.log, checkpoint, generator)
            close_checkpoint(client.log, checkpoint)
            _try_changes(client.log, run, checkpoint, generator)
        client.wait_while_running(2)


def _try_changes(log: CallLog, run: epochstore.Run, latest: epochstore.Checkpoint, generator: random.Random) -> None:
    suffix, new_id = f"step{latest.step}-{latest.id}", generator.randrange(latest.id, 2**63)
    for name in (f"checkpoint-step{2**62}-{new_id}", f"pinned-{suffix}", f"reader-{new_id:x}", f"guest-{new_id:x}"):
        with contextlib.suppress(epochstore.Error), log.record_call("create_guest_snapshot", name=name):
            run.create_snapshot(name, lifetime=_GUEST_SNAPSHOT_SECONDS)
    changes: dict[str, Callable[[], object]] = {
        "begin": lambda: run.begin_checkpoint(0),
        "set_retention": lambda: run.set_retention(1),
        "roll_back": lambda: run.roll_back(INITIAL_SNAPSHOT),
        "pin": run.pin_checkpoint,
        "delete_checkpoint": run.delete_checkpoint,
        "delete_snapshot": lambda: run.delete_snapshot(f"checkpoint-{suffix}"),
        "renew_snapshot": lambda: run.renew_snapshot(f"checkpoint-{suffix}", 1),
    }
    for name, change in changes.items():
        with contextlib.suppress(epochstore.Error), log.record_call("change_as_guest", name=name):
            change()
