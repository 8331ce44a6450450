"""The readers of checkpoints."""

from __future__ import annotations

import contextlib
import random
import time

import epochstore
from audit.history import CallLog
from audit.variables import (
    Box,
    build_key,
    build_whole_box,
    compute_digest,
    decompose_variable,
    draw_boxes,
    list_starts_and_counts,
)
from audit.workload import Client, draw_tag


def run_analyst(client: Client) -> None:
    """Keep the latest checkpoint open while newer ones displace it, and read selections of it."""
    run, generator = client.open_container("checkpoints"), client.create_generator()
    # These stay unread during several faults, so that no cache of this process has their data.
    held_checkpoints: list[tuple[float, epochstore.Checkpoint]] = []
    while client.is_running():
        with contextlib.suppress(epochstore.Error):
            list_checkpoints(client.log, run)
            if not held_checkpoints:
                deadline = time.monotonic() + generator.uniform(5, 45)
                held_checkpoints.append((deadline, open_checkpoint(client.log, run, None)))
            is_due = held_checkpoints[0][0] < time.monotonic()
            checkpoint = held_checkpoints.pop()[1] if is_due else open_checkpoint(client.log, run, None)
            read_rank_parts(client.log, checkpoint, generator)
            for name in generator.choices(list(checkpoint), k=generator.choice([1, 1, 5, 60])):
                _read_boxes(client.log, checkpoint, name, draw_boxes(generator, build_whole_box(name)))
                time.sleep(0.1 * client.is_running())
            _count_unwritten(client.log, checkpoint, name)
            close_checkpoint(client.log, checkpoint)
        time.sleep(0.05)
    for _, checkpoint in held_checkpoints:
        read_rank_parts(client.log, checkpoint, generator)
        close_checkpoint(client.log, checkpoint)


def read_all_checkpoints(client: Client) -> None:
    run = client.open_container("checkpoints")
    for info in list_checkpoints(client.log, run):
        checkpoint = open_checkpoint(client.log, run, info.id)
        for name in _list_variables(client.log, checkpoint):
            _read_boxes(client.log, checkpoint, name, [build_whole_box(name)])
            _count_unwritten(client.log, checkpoint, name)
        close_checkpoint(client.log, checkpoint)


def read_rank_parts(log: CallLog, checkpoint: epochstore.Checkpoint, generator: random.Random) -> None:
    """Read every variable in order, as one rank of a restart on a new decomposition does."""
    seed, rank_count = draw_tag(generator), generator.randint(1, 7)
    rank_index = generator.randrange(rank_count)
    for name in _list_variables(log, checkpoint):
        _read_boxes(log, checkpoint, name, decompose_variable(name, seed, rank_count)[rank_index])


def list_checkpoints(log: CallLog, run: epochstore.Run) -> list[epochstore.CheckpointInfo]:
    """Return the complete checkpoints. The retention setting is logged too."""
    with log.record_call("get_retention") as result:
        result["keep_count"] = run.get_retention()
    with log.record_call("list_checkpoints") as result:
        infos = [info for info in run.list_checkpoints() if info.is_complete]
        result.update(ids=[info.id for info in infos], pinned_ids=[info.id for info in infos if info.is_pinned])
    return infos


def open_checkpoint(log: CallLog, run: epochstore.Run, checkpoint_id: int | None) -> epochstore.Checkpoint:
    with log.record_call("open_checkpoint", id=checkpoint_id) as result:
        checkpoint = run.open_checkpoint(id=checkpoint_id)
        result.update(id=checkpoint.id, step=checkpoint.step, handle=id(checkpoint))
    return checkpoint


def close_checkpoint(log: CallLog, checkpoint: epochstore.Checkpoint) -> None:
    with log.record_call("close_checkpoint", id=checkpoint.id, handle=id(checkpoint)):
        checkpoint.close()


def _list_variables(log: CallLog, checkpoint: epochstore.Checkpoint) -> list[str]:
    with log.record_call("list_variables", id=checkpoint.id) as result:
        result.update(names=sorted(checkpoint), attributes=checkpoint.attrs)
    return list(checkpoint)


def _read_boxes(log: CallLog, checkpoint: epochstore.Checkpoint, name: str, boxes: list[Box]) -> None:
    with log.record_call("read_variable", id=checkpoint.id, variable=name, boxes=boxes) as result:
        variable = checkpoint[name]
        is_single = len(boxes) == 1
        elements = variable[build_key(boxes[0])] if is_single else variable.get_many(*list_starts_and_counts(boxes))
        result.update(digest=compute_digest(elements), length=elements.nbytes, attributes=variable.attrs)


def _count_unwritten(log: CallLog, checkpoint: epochstore.Checkpoint, name: str) -> None:
    with log.record_call("count_unwritten", id=checkpoint.id, variable=name) as result:
        result["count"] = checkpoint[name].check_coverage().unwritten_count
