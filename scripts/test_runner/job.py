"""Jobs and their results."""

import enum
import os
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
CAUSE_LINE_COUNT = 12


class Outcome(enum.Enum):
    PASS = enum.auto()
    FAIL = enum.auto()
    SKIP = enum.auto()
    XFAIL = enum.auto()
    XPASS = enum.auto()


@dataclass(frozen=True)
class Result:
    """The result of one test."""

    name: str
    outcome: Outcome
    detail: str = ""


@dataclass(frozen=True)
class Cost:
    """The usage of all processes of a job. `memory_mib` is the peak, and includes its files on tmpfs."""

    wall_seconds: float
    cpu_seconds: float
    memory_mib: int


@dataclass(frozen=True)
class Execution:
    """A finished job. `error` describes a timeout, an interrupt or a failure of the sandbox."""

    name: str
    log_directory: Path
    exit_status: int
    error: str | None
    cost: Cost

    def describe_exit(self) -> str:
        """Return the exit status with the first compiler error, or else with the last lines of the output."""
        lines = (self.log_directory / "output.log").read_text(errors="replace").strip().splitlines()
        error_indexes = (index for index, line in enumerate(lines[:-1]) if is_compiler_error(line, lines[index + 1]))
        cause_lines = lines[next(error_indexes, -CAUSE_LINE_COUNT) :][:CAUSE_LINE_COUNT]
        return "\n".join([self.error or f"exit status {self.exit_status}", *cause_lines])


def is_compiler_error(line: str, next_line: str) -> bool:
    return bool(re.match(r"error(\[\w+\])?: ", line)) and next_line.lstrip().startswith("-->")


def read_exit_status(execution: Execution) -> list[Result]:
    if execution.exit_status == 0 and not execution.error:
        return [Result(execution.name, Outcome.PASS)]
    return [Result(execution.name, Outcome.FAIL, execution.describe_exit())]


@dataclass(frozen=True)
class Job:
    """One command. It runs in the repository's root, with its own TMPDIR, CASE_DIRECTORY and JOB_LOG_DIRECTORY."""

    name: str
    command: Sequence[str]
    read_results: Callable[[Execution], list[Result]] = read_exit_status
    environment: Mapping[str, str] = field(default_factory=dict)
    timeout_seconds: int = 5400
    # If this is 0, the measured cost determines the job's share of the cores.
    dedicated_core_count: int = 0
    needs_disk: bool = False
    # Whether root runs the job in its own network, mount, IPC and PID namespaces.
    is_isolated: bool = True
    # The builds without which the job cannot run.
    prerequisites: Sequence[str] = ()


def make_shell_command(script: str) -> list[str]:
    return ["bash", "-euo", "pipefail", "-c", script]


def report_missing_requirement(name: str, requirement: str) -> Result:
    """Return the result of a job that this host cannot run. CI must run it."""
    outcome = Outcome.FAIL if os.environ.get("CI") == "true" else Outcome.SKIP
    return Result(name, outcome, f"the job {name} needs {requirement}")
