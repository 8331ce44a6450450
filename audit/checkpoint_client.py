"""Jobs that restart from a checkpoint, and write further ones with several rank processes."""

from __future__ import annotations

import contextlib
import dataclasses
import itertools
import random
import time
from collections.abc import Iterator

import epochstore
from audit.history import CallLog
from audit.rank_client import FAILURES, Attempt, AttemptPlan, put_boxes, run_ranks
from audit.reader_client import close_checkpoint, list_checkpoints, open_checkpoint, read_rank_parts
from audit.variables import FIELD_NAMES, INCREMENTAL_VARIABLE, build_whole_box, draw_boxes
from audit.workload import Client, draw_tag

_PIN_PROBABILITY = 0.05
_RESTART_PROBABILITY = 0.9
_REWIND_PROBABILITY = 0.1
"""How often a running job goes back to an earlier checkpoint."""
_FAILURE_PROBABILITY = 0.4
_PUT_AFTER_BLOCK_PROBABILITY = 0.3
_EXACT_COUNT_PROBABILITY = 0.25
"""How often an attempt with a put after a block has an exact writer count, with which its commit must fail."""
_LARGE_ATTEMPT_INTERVAL = 25
_FIELD_COUNT_WEIGHTS = {1: 8, 4: 8, 16: 8, len(FIELD_NAMES): 1}
# A step is `time_index * _JOB_ID_LIMIT + job_id`, so that a job finds its attempt's id in a listing.
_JOB_ID_LIMIT = 2**20


def run_jobs(client: Client) -> None:
    """Run one job after another, until a job of another process takes the run over."""
    attempt_indexes = itertools.count(1)
    for job_index in itertools.count():
        if not client.is_running():
            return
        with contextlib.closing(CallLog(client.directory, f"{client.log.client}+{job_index}")) as log:
            try:
                _run_job(dataclasses.replace(client, log=log), attempt_indexes)
            except epochstore.FencedError:
                return
            except epochstore.Error:
                # The log has the error, and the checks decide whether it is allowed.
                time.sleep(0.5)


def _has_incremental_variable(step: int) -> bool:
    return step // _JOB_ID_LIMIT % 2 == 0


def _run_job(client: Client, attempt_indexes: Iterator[int]) -> None:
    run, generator, log = client.open_container("checkpoints"), client.create_generator(), client.log
    job_id, base = generator.randrange(_JOB_ID_LIMIT), None
    if generator.random() < _RESTART_PROBABILITY:
        base = _restart_from_checkpoint(log, run, generator)
    # Without a base the run starts again, below every earlier step.
    base_id, base_index = 0, 2 * (2**40 - int(time.monotonic() * 1000))
    increments, is_explicit = [2], generator.random() < 0.5
    for _ in range(generator.randint(3, 12)):
        if not client.is_running():
            break
        if base_id and base is None and generator.random() < _REWIND_PROBABILITY:
            base = _restart_from_checkpoint(log, run, generator)
        if base is not None:
            base_id, base_index, increments = base.id, base.step // _JOB_ID_LIMIT, [2, 4, 8]
        step = (base_index + generator.choice(increments)) * _JOB_ID_LIMIT + job_id
        is_large = next(attempt_indexes) % _LARGE_ATTEMPT_INTERVAL == 0
        rank_count = 2 if is_large else generator.randint(2, 5)
        plan = _draw_attempt_plan(generator, step, rank_count, is_large)
        with log.record_call(
            "begin", step=step, base_id=base_id, is_explicit=is_explicit, writer_count=plan.writer_count
        ) as result:
            writer = run.begin_checkpoint(
                step,
                base_id=base_id if base_id and is_explicit else None,
                no_base=is_explicit and not base_id,
                writer_count=plan.writer_count,
            )
            result["id"] = attempt_id = _find_attempt_id(run, step)
        if not _write_attempt(client, generator, Attempt(**vars(plan), run=run, writer=writer, id=attempt_id)):
            # A new job id, because the failed attempt stays listed.
            job_id, is_explicit = (job_id + 1) % _JOB_ID_LIMIT, generator.random() < 0.7
            continue
        if base is not None:
            close_checkpoint(log, base)
        base, base_id, base_index, is_explicit = None, attempt_id, step // _JOB_ID_LIMIT, generator.random() < 0.2
        # No two consecutive checkpoints omit the incremental variable, so retention keeps the ancestor that has it.
        increments = [0, 1, 2, 2] if _has_incremental_variable(step) else [1]
        if not is_large and generator.random() < _PIN_PROBABILITY:
            with log.record_call("pin", id=attempt_id):
                run.pin_checkpoint(id=attempt_id)
    if base is not None:
        close_checkpoint(log, base)


def _restart_from_checkpoint(
    log: CallLog, run: epochstore.Run, generator: random.Random
) -> epochstore.Checkpoint | None:
    """Open and read a recent checkpoint, the one with the highest step, or any."""
    candidates = [info for info in list_checkpoints(log, run) if _has_incremental_variable(info.step)]
    if not candidates:
        return None
    highest = max(candidates, key=lambda info: info.step)
    base = open_checkpoint(log, run, generator.choice([*candidates[-3:], highest, generator.choice(candidates)]).id)
    read_rank_parts(log, base, generator)
    return base


def _find_attempt_id(run: epochstore.Run, step: int) -> int:
    infos = [info for info in run.list_checkpoints() if info.step == step]
    if not infos or infos[-1].is_complete:
        raise epochstore.NotFoundError(f"the attempt of step={step} is not listed")
    return infos[-1].id


def _draw_attempt_plan(generator: random.Random, step: int, rank_count: int, is_large: bool) -> AttemptPlan:
    [field_count] = generator.choices(list(_FIELD_COUNT_WEIGHTS), list(_FIELD_COUNT_WEIGHTS.values()))
    names = ["dense", "text"] + [INCREMENTAL_VARIABLE] * _has_incremental_variable(step) + ["large"] * is_large
    failure = generator.choice(FAILURES) if not is_large and generator.random() < _FAILURE_PROBABILITY else None
    seed = draw_tag(generator)
    put_generator = random.Random(f"{seed}/put-after-block")
    has_put_after_block = failure == "death-in-put" or (
        failure not in ("death", "exception") and put_generator.random() < _PUT_AFTER_BLOCK_PROBABILITY
    )
    # With a count of 1 such a put can commit, so that its elements and its atomicity are checked.
    is_count_exact = not has_put_after_block or put_generator.random() < _EXACT_COUNT_PROBABILITY
    writer_count = 1 + rank_count if is_count_exact else 1
    return AttemptPlan(seed, rank_count, names + FIELD_NAMES[:field_count], failure, has_put_after_block, writer_count)


def _write_attempt(client: Client, generator: random.Random, attempt: Attempt) -> bool:
    """Return whether the attempt was committed."""
    log, writer = client.log, attempt.writer
    if not run_ranks(client, attempt):
        with log.record_call("abort", id=attempt.id):
            writer.abort()
        return False
    if attempt.failure is None and generator.random() < 0.3:
        with log.record_call("open_variable", id=attempt.id):
            variable = writer["dense"]
        boxes = draw_boxes(generator, build_whole_box("dense"))
        put_boxes(log, attempt.id, variable, boxes, draw_tag(generator), "copy")
    try:
        with log.record_call("commit", id=attempt.id) as result:
            result["epoch"] = writer.commit().epoch
    except (epochstore.ConditionFailedError, epochstore.AlreadyExistsError):
        return False
    return True
