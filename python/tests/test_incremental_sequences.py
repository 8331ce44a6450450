"""Seeded sequences of calls on a pool, whose values and refusals must follow from the rule in the manual."""

from __future__ import annotations

import random
from dataclasses import dataclass

import pytest

import epochstore

ELEMENT_COUNT, FILL_VALUE = 8, -1
CALL_COUNT = 50


@dataclass(frozen=True)
class Record:
    """A checkpoint. `values` are those of its nearest ancestor with the variable, or `None` if they cannot continue."""

    id: int
    step: int
    values: tuple[int, ...] | None
    source_id: int


START = Record(0, -(2**40), (FILL_VALUE,) * ELEMENT_COUNT, 0)


class Sequence:
    def __init__(self, run: epochstore.Run, seed: int) -> None:
        self.operator, self.generator, self.step = run, random.Random(seed), 0
        self.records = {START.id: START}
        self.stored_values: dict[int, list[int]] = {}
        run.create_snapshot("saved")
        self.restart_job()

    def restart_job(self) -> None:
        self.job = self.operator.pool.container(self.operator.name)
        self.position: Record | None = None
        self.may_repeat_step = False
        self.opened: set[Record] = set()

    def draw_record(self) -> Record:
        return self.generator.choice(list(self.records.values())[-3:])

    def open_checkpoint(self) -> None:
        if (record := self.draw_record()) is not START:
            self.job.open_checkpoint(id=record.id).close()
            self.position, self.may_repeat_step, self.step = record, True, record.step
            self.opened.add(record)

    def delete_checkpoint(self) -> None:
        if (record := self.draw_record()) is not START:
            self.operator.delete_checkpoint(id=self.records.pop(record.id).id)

    def replace_snapshot(self) -> None:
        self.operator.delete_snapshot("saved")
        self.operator.create_snapshot("saved")

    def roll_back(self) -> None:
        self.operator.roll_back("saved")

    def predict_base(self) -> Record | None:
        position = self.position = self.position or self.records[max(self.records)]
        is_known = (
            position.id in self.records
            and len(self.opened) < 2
            and position.step < self.step + self.may_repeat_step
            and not any(other.id > position.id and other.step < self.step for other in self.records.values())
        )
        return position if is_known else None

    def write_checkpoints(self) -> None:
        """Write up to three attempts, each of which begins during the background commit of the one before."""
        commits = [self.write_attempt() for _ in range(self.generator.randint(1, 3))]
        for commit in filter(None, commits):
            commit.wait()

    def write_attempt(self) -> epochstore.PendingCommit | None:
        self.step += self.generator.choice([-2, 0, 1, 1, 1, 1, 1, 3])
        base: Record | None
        if self.generator.random() < 0.2:
            base = self.position = START if self.generator.random() < 0.3 else self.draw_record()
            self.may_repeat_step = True
            writer = self.job.begin_checkpoint(self.step, base_id=base.id or None, no_base=base is START)
        else:
            base, writer = self.predict_base(), self.job.begin_checkpoint(self.step)
        attempt_id = self.operator.list_checkpoints()[-1].id
        inherited = base.values if base and base.source_id in self.records else None
        [kind] = self.generator.choices(["partial", "complete", "omitted", "not incremental"], [12, 5, 2, 1])
        value, index = self.generator.randrange(2**31), self.generator.randrange(ELEMENT_COUNT)
        values = [value] * ELEMENT_COUNT
        if kind != "omitted":
            variable = writer.define(
                "total", ELEMENT_COUNT, "i4", fill_value=FILL_VALUE, incremental=kind != "not incremental"
            )
            variable[index if kind == "partial" else ...] = value
            writer.flush()
        if self.generator.random() < 0.2:
            writer.abort()
            return None
        if kind == "partial":
            if inherited is None:
                with pytest.raises(epochstore.ConditionFailedError, match="write every element"):
                    writer.commit()
                return None
            values = [*inherited[:index], value, *inherited[index + 1 :]]
        if kind == "omitted":
            record = Record(attempt_id, self.step, inherited, base.source_id if base else 0)
        else:
            record = Record(attempt_id, self.step, None if kind == "not incremental" else tuple(values), attempt_id)
            self.stored_values[attempt_id] = values
        self.records[attempt_id] = self.position = record
        self.may_repeat_step, self.opened = True, set()
        return writer.start_commit()

    def verify_values(self) -> None:
        while self.stored_values:
            checkpoint_id, expected = self.stored_values.popitem()
            with self.operator.open_checkpoint(id=checkpoint_id) as checkpoint:
                assert checkpoint["total"][:].tolist() == expected


@pytest.mark.parametrize("seed", range(6))
def test_values_and_refusals_follow_the_rule(run: epochstore.Run, seed: int) -> None:
    sequence = Sequence(run, seed)
    weights = {
        sequence.write_checkpoints: 10,
        sequence.open_checkpoint: 3,
        sequence.restart_job: 2,
        sequence.delete_checkpoint: 2,
        sequence.replace_snapshot: 1,
        sequence.roll_back: 2,
    }
    for call in sequence.generator.choices(list(weights), list(weights.values()), k=CALL_COUNT):
        call()
        sequence.verify_values()
