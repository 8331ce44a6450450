"""A job that writes checkpoints with several rank processes, and the analysts that read them."""

from __future__ import annotations

import contextlib
import itertools
import multiprocessing
import os
import pickle
import random
import signal
import time

import epochstore
from audit.history import CallLog
from audit.payload import build_key, compute_digest, generate_block
from audit.workload import FILL_VALUE, INCREMENTAL_VARIABLE, VARIABLE_NAMES, VARIABLE_SHAPE, Client, draw_tag

_CHUNK_SHAPE = (10, 32, 32)
_WHOLE_BOX = [[0, length, 1] for length in VARIABLE_SHAPE]
_PIN_PROBABILITY = 0.05
_RANK_DEATH_PROBABILITY = 0.15


def run_job(client: Client) -> None:
    """Restart from a checkpoint, and write further ones. Like a real job, it ends at an unexpected error."""
    run, generator = client.open_container("checkpoints"), client.create_generator()
    # The newest two, so that an earlier job's retention cannot remove the choice.
    base_id = generator.choice(_list_complete_ids(client.log, run)[-2:] or [0])
    base = _open_checkpoint(client.log, run, base_id) if base_id else None
    if base is not None:
        _read_all_variables(client.log, base)
    while client.is_running():
        # Unique, so that it identifies the attempt, and unordered, so that the latest step is not the highest.
        step = generator.randrange(2**62)
        with client.log.record_call("begin", step=step, base_id=base_id) as result:
            writer = run.begin_checkpoint(step, base_id=None if base is None else base_id)
            result["id"] = attempt_id = next(info.id for info in run.list_checkpoints() if info.step == step)
        if not _write_attempt(client, generator, writer, attempt_id):
            continue
        if base is not None:
            _close_checkpoint(client.log, base)
        base, base_id = None, attempt_id
        if generator.random() < _PIN_PROBABILITY:
            with client.log.record_call("pin", id=attempt_id):
                run.pin_checkpoint(id=attempt_id)


def _write_attempt(
    client: Client, generator: random.Random, writer: epochstore.CheckpointWriter, attempt_id: int
) -> bool:
    """Run the ranks on a new decomposition, and return whether the attempt was committed."""
    bounds = [0, *sorted(generator.sample(range(1, VARIABLE_SHAPE[0]), generator.randint(1, 3))), VARIABLE_SHAPE[0]]
    has_death = generator.random() < _RANK_DEATH_PROBABILITY
    ranks = [
        multiprocessing.get_context("fork").Process(
            target=_run_rank,
            args=(client, writer, attempt_id, levels, draw_tag(generator), has_death and levels[0] == 0),
        )
        for levels in itertools.pairwise(bounds)
    ]
    for rank in ranks:
        rank.start()
    for rank in ranks:
        rank.join()
    if any(rank.exitcode not in (0, -signal.SIGKILL) for rank in ranks):
        with client.log.record_call("abort", id=attempt_id):
            writer.abort()
        return False
    try:
        # A killed rank has unflushed puts, so the store itself must refuse this commit.
        with client.log.record_call("commit", id=attempt_id) as result:
            result["epoch"] = writer.commit().epoch
    except epochstore.ConditionFailedError:
        return False
    return True


def _run_rank(
    client: Client,
    writer: epochstore.CheckpointWriter,
    attempt_id: int,
    levels: tuple[int, int],
    seed: int,
    is_killed: bool,
) -> None:
    log, generator = CallLog(client.directory, f"{client.log.client}.{attempt_id}.{levels[0]}"), random.Random(seed)
    if generator.random() < 0.5:
        writer = pickle.loads(pickle.dumps(writer))
    slab = [[*levels, 1], *_WHOLE_BOX[1:]]
    try:
        with contextlib.ExitStack() as block:
            block.enter_context(writer)
            for name in VARIABLE_NAMES:
                with log.record_call("define", id=attempt_id):
                    variable = writer.define(
                        name,
                        VARIABLE_SHAPE,
                        "u8",
                        fill_value=FILL_VALUE,
                        incremental=name == INCREMENTAL_VARIABLE,
                        chunks=_CHUNK_SHAPE,
                        attrs={"attempt": str(attempt_id)},
                    )
                for box in [slab] * (name == "dense") + [_draw_box(generator, slab, 1) for _ in range(3)]:
                    tag = draw_tag(generator)
                    with log.record_call("put", id=attempt_id, variable=name, box=box, tag=tag):
                        variable[build_key(box)] = generate_block(tag, box)
                    if is_killed and (name == VARIABLE_NAMES[-1] or generator.random() < 0.3):
                        log.record_event("kill_client", client=log.client)
                        os.kill(os.getpid(), signal.SIGKILL)
            with log.record_call("flush", id=attempt_id):
                block.close()
    except epochstore.Error:
        raise SystemExit(1) from None


def run_analyst(client: Client) -> None:
    """Keep the latest checkpoint open while newer ones displace it, and read strided boxes of it."""
    run, generator = client.open_container("checkpoints"), client.create_generator()
    while client.is_running():
        with contextlib.suppress(epochstore.Error):
            _list_complete_ids(client.log, run)
            checkpoint = _open_checkpoint(client.log, run, None)
            for _ in range(generator.choice([1, 1, 5, 60])):
                _read_box(client.log, checkpoint, generator.choice(VARIABLE_NAMES), _draw_box(generator, _WHOLE_BOX, 3))
                time.sleep(0.1 * client.is_running())
            _close_checkpoint(client.log, checkpoint)
        time.sleep(0.05)


def read_all_checkpoints(client: Client) -> None:
    run = client.open_container("checkpoints")
    for checkpoint_id in _list_complete_ids(client.log, run):
        checkpoint = _open_checkpoint(client.log, run, checkpoint_id)
        _read_all_variables(client.log, checkpoint)
        _close_checkpoint(client.log, checkpoint)


def _draw_box(generator: random.Random, bounds: list[list[int]], step_max: int) -> list[list[int]]:
    return [
        [*sorted(generator.sample(range(start, stop + 1), 2)), generator.randint(1, step_max)]
        for start, stop, _ in bounds
    ]


def _list_complete_ids(log: CallLog, run: epochstore.Run) -> list[int]:
    with log.record_call("list_checkpoints") as result:
        result["ids"] = ids = [info.id for info in run.list_checkpoints() if info.is_complete]
    return ids


def _open_checkpoint(log: CallLog, run: epochstore.Run, checkpoint_id: int | None) -> epochstore.Checkpoint:
    with log.record_call("open_checkpoint", id=checkpoint_id) as result:
        checkpoint = run.open_checkpoint(id=checkpoint_id)
        result.update(id=checkpoint.id, step=checkpoint.step)
    return checkpoint


def _close_checkpoint(log: CallLog, checkpoint: epochstore.Checkpoint) -> None:
    with log.record_call("close_checkpoint", id=checkpoint.id):
        checkpoint.close()


def _read_box(log: CallLog, checkpoint: epochstore.Checkpoint, name: str, box: list[list[int]]) -> None:
    with log.record_call("read_variable", id=checkpoint.id, variable=name, box=box) as result:
        variable = checkpoint[name]
        result.update(digest=compute_digest(variable[build_key(box)]), attributes=variable.attrs)


def _read_all_variables(log: CallLog, checkpoint: epochstore.Checkpoint) -> None:
    for name in VARIABLE_NAMES:
        _read_box(log, checkpoint, name, _WHOLE_BOX)
