"""Runs, signals and measures processes."""

import shlex
import subprocess
import time
from collections.abc import Iterable
from typing import Any

from harness.assertions import HarnessError

Process = subprocess.Popen[Any]
Result = subprocess.CompletedProcess[str]


def describe_process(result: Result) -> str:
    return f"exit status {result.returncode}, stderr {result.stderr.strip()[-250:]!r}"


def run_process(*arguments: object, check: bool = False, **options: Any) -> Result:
    """Run a command to its end, and capture its output as text. `options` are those of `subprocess.run`."""
    command = [str(argument) for argument in arguments]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | options
    result = subprocess.run(command, text=True, errors="replace", **options)
    if check and result.returncode != 0:
        error = HarnessError(f"`{shlex.join(command[:3])}`: {describe_process(result)}")
        error.add_note(f"command: {shlex.join(command)}\n{result.stderr[-4000:]}")
        raise error
    return result


def run_command(*arguments: object, **options: Any) -> str:
    """Return the standard output of a command that must succeed."""
    return run_process(*arguments, check=True, **options).stdout


def signal_processes(processes: Iterable[Process], signal_number: int) -> None:
    for process in processes:
        process.send_signal(signal_number)


def read_cpu_seconds(pid: int) -> float:
    """Return the CPU time of all threads, with the scheduler's resolution. Raise OSError if the process has ended."""
    # Linux derives the id of a process's CPU clock from its pid.
    return time.clock_gettime(~pid << 3 | 2)
