"""Executes jobs in sandboxes, as the scheduler starts them."""

import functools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path

from .costs import load_costs
from .job import ROOT_DIRECTORY, Cost, Execution, Job
from .sandbox import EXIT_TIMEOUT_SECONDS
from .schedule import Scheduler

NAMESPACE_COMMAND = ["unshare", "--net", "--ipc", "--pid", "--mount-proc", "--kill-child"]
SANDBOX_COMMAND = [sys.executable, "-I", "-S", str(Path(__file__).with_name("sandbox.py"))]
# The remainder is for peaks between two samples, the kernel and the page cache.
MEMORY_BUDGET_RATIO = 0.6


@functools.cache
def can_create_namespaces() -> bool:
    command = [*NAMESPACE_COMMAND, "ip", "link", "set", "lo", "up"]
    return bool(shutil.which("unshare")) and subprocess.run(command, capture_output=True).returncode == 0


def list_cores() -> list[int]:
    return sorted(os.sched_getaffinity(0))


def get_memory_budget_mib() -> int:
    available_kib = int(re.findall(r"MemAvailable:\s*(\d+)", Path("/proc/meminfo").read_text())[0])
    return int(MEMORY_BUDGET_RATIO * available_kib) >> 10


class Executor:
    """After SIGHUP, SIGINT or SIGTERM it interrupts the running jobs, and starts no others."""

    def __init__(self, log_directory: Path) -> None:
        self.log_directory, self.is_interrupted = log_directory, False
        # The pipe also becomes readable if this process is killed.
        self.interrupt_reader, self.interrupt_writer = os.pipe()
        for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, lambda *_: self.interrupt_jobs())

    def interrupt_jobs(self) -> None:
        self.is_interrupted = True
        os.write(self.interrupt_writer, b"\n")

    def execute_job(self, job: Job, cores: Sequence[int]) -> Execution:
        log_directory = self.log_directory / job.name
        log_directory.mkdir()
        with (
            tempfile.TemporaryDirectory(prefix="epochstore-", ignore_cleanup_errors=True) as directory,
            open(log_directory / "output.log", "w") as log_file,
        ):
            settings = {"directory": directory, "needs_disk": job.needs_disk, "timeout_seconds": job.timeout_seconds}
            command = ["taskset", "--cpu-list", ",".join(map(str, cores))]
            if job.is_isolated and can_create_namespaces():
                command += NAMESPACE_COMMAND
            try:
                subprocess.run(
                    [*command, *SANDBOX_COMMAND, json.dumps(settings), *job.command],
                    cwd=ROOT_DIRECTORY,
                    env={**os.environ, **job.environment, "JOB_LOG_DIRECTORY": str(log_directory)},
                    stdin=self.interrupt_reader,
                    stdout=log_file,
                    stderr=log_file,
                    start_new_session=True,
                    timeout=job.timeout_seconds + 2 * EXIT_TIMEOUT_SECONDS,
                    check=True,
                )
            except subprocess.SubprocessError as error:
                return Execution(job.name, log_directory, 1, f"sandbox error {type(error).__name__}", Cost(0, 0, 0))
        record = json.loads((log_directory / "execution.json").read_text())
        return Execution(job.name, log_directory, record["exit_status"], record["error"], Cost(*record["cost"]))

    def execute_jobs(self, jobs: Sequence[Job], job_count: int | None) -> Iterator[tuple[Job, Execution]]:
        """Yield the jobs as they finish."""
        scheduler = Scheduler(jobs, load_costs(), list_cores(), get_memory_budget_mib(), job_count)
        running_jobs: dict[Future[Execution], Job] = {}
        with ThreadPoolExecutor(len(jobs) + 1) as threads:
            while True:
                if not self.is_interrupted:
                    for job, cores in scheduler.start_jobs(time.monotonic()):
                        running_jobs[threads.submit(self.execute_job, job, cores)] = job
                if not running_jobs:
                    return
                for future in wait(running_jobs, return_when=FIRST_COMPLETED).done:
                    scheduler.finish_job(running_jobs[future])
                    yield running_jobs.pop(future), future.result()
