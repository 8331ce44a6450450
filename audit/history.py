"""The log of calls: one file of JSON lines per process, with a line before each call and one after it.

Times are `CLOCK_MONOTONIC`, which all processes of one host share. A call of a killed process has no second line.
"""

from __future__ import annotations

import contextlib
import itertools
import json
import math
import os
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple


@dataclass(eq=False)
class Call:
    """One call of a client, or one action of the recorder."""

    client: str
    kind: str
    start_time: float
    arguments: dict[str, Any]
    end_time: float = math.inf
    result: dict[str, Any] = field(default_factory=dict)
    error: str | None = None
    message: str = ""

    @property
    def is_acknowledged(self) -> bool:
        return self.end_time < math.inf and self.error is None

    @property
    def is_undecided(self) -> bool:
        """Whether the call may or may not have taken effect. Every other error promises that nothing was changed."""
        return self.end_time == math.inf or self.error == "OutcomeUnknownError"

    def overlaps_period(self, start_time: float, end_time: float) -> bool:
        return self.start_time <= end_time and start_time <= self.end_time


class Violation(NamedTuple):
    """A broken promise, with the call that shows it."""

    promise: str
    description: str
    call: Call

    def __str__(self) -> str:
        return f"{self.promise}: {self.description}: {self.call!r:.900}"


class CallLog:
    """Appends the calls of one process. Threads can share it."""

    def __init__(self, directory: Path, client: str) -> None:
        self.directory = directory
        self.client = client
        self._descriptor = os.open(directory / f"{client}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND)
        self._indexes = itertools.count()
        self._lock = threading.Lock()

    @contextlib.contextmanager
    def record_call(self, kind: str, **arguments: Any) -> Iterator[dict[str, Any]]:
        """Log the block as one call, whose result is what the block stores in the yielded dictionary."""
        index = next(self._indexes)
        self._append_line(index, kind=kind, start_time=time.monotonic(), arguments=arguments)
        result: dict[str, Any] = {}
        try:
            yield result
        except BaseException as error:
            self._append_line(index, end_time=time.monotonic(), error=type(error).__name__, message=str(error))
            raise
        self._append_line(index, end_time=time.monotonic(), result=result)

    def record_event(self, kind: str, **arguments: Any) -> None:
        with self.record_call(kind, **arguments):
            pass

    def close(self) -> None:
        os.close(self._descriptor)

    def _append_line(self, index: int, **fields: Any) -> None:
        with self._lock:
            os.write(self._descriptor, json.dumps([index, fields]).encode() + b"\n")


def load_calls(directory: Path) -> list[Call]:
    """Return the calls of all processes in the order of their start."""
    calls: dict[tuple[str, int], Call] = {}
    for path in directory.glob("*.jsonl"):
        # The last element is empty, or a line that SIGKILL truncated.
        for index, fields in map(json.loads, path.read_text().split("\n")[:-1]):
            if "kind" in fields:
                calls[path.stem, index] = Call(path.stem, **fields)
            else:
                vars(calls[path.stem, index]).update(fields)
    return sorted(calls.values(), key=lambda call: call.start_time)


def select_calls(calls: list[Call], *kinds: str) -> list[Call]:
    return [call for call in calls if call.kind in kinds]
