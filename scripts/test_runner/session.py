"""One run of the tests: its phases, logs and final report."""

import argparse
import shutil
import tempfile
import textwrap
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from .cases import CASES_DIRECTORY, find_cases
from .costs import update_costs
from .execution import Executor
from .job import ROOT_DIRECTORY, Cost, Job, Outcome, Result
from .suites import list_suite_jobs

LOGS_DIRECTORY = ROOT_DIRECTORY / "target/test-logs"
LOG_RETENTION_SECONDS = 24 * 3600
DETAIL_LENGTH_MAX = 1500


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--jobs", type=int, help="run this many jobs on all cores, instead of scheduling them by cost")
    parser.add_argument("--update-costs", action="store_true", help="store the measured costs of the successful jobs")
    return parser


class Session:
    def __init__(self) -> None:
        LOGS_DIRECTORY.mkdir(parents=True, exist_ok=True)
        for directory in LOGS_DIRECTORY.iterdir():
            if directory.stat().st_mtime < time.time() - LOG_RETENTION_SECONDS:
                shutil.rmtree(directory, ignore_errors=True)
        self.executor = Executor(Path(tempfile.mkdtemp(prefix=time.strftime("%Y%m%d-%H%M%S-"), dir=LOGS_DIRECTORY)))
        self.results: list[Result] = []
        self.costs: dict[str, Cost] = {}
        self.phase_summaries: list[str] = []

    def list_results(self, outcome: Outcome) -> list[Result]:
        return [result for result in self.results if result.outcome is outcome]

    def run_phase(self, phase_name: str, jobs: Sequence[Job | Result], job_count: int | None) -> None:
        """Run the jobs whose prerequisites have not failed. A `Result` stands for a job that this host cannot run."""
        failed_names = {result.name for result in self.results if result.outcome is not Outcome.PASS}
        runnable_jobs = []
        for job in jobs:
            if isinstance(job, Result):
                self.results.append(job)
            elif missing_names := failed_names.intersection(job.prerequisites):
                self.results.append(Result(job.name, Outcome.SKIP, f"{min(missing_names)} did not succeed"))
            else:
                runnable_jobs.append(job)
        start_time, cpu_seconds = time.monotonic(), 0.0
        for job, execution in self.executor.execute_jobs(runnable_jobs, job_count):
            results, cost = job.read_results(execution), execution.cost
            self.results += results
            cpu_seconds += cost.cpu_seconds
            summary = summarize_results(job.name, results)
            detail = textwrap.shorten(summary.detail, 600)
            usage = f"[{cost.wall_seconds:.0f} s, {cost.cpu_seconds:.0f} CPU s, {cost.memory_mib} MiB]"
            print(f"{summary.outcome.name} {job.name}: {detail} {usage}", flush=True)
            if summary.outcome is not Outcome.FAIL:
                self.costs[job.name] = cost
                shutil.rmtree(execution.log_directory)
        elapsed_seconds = time.monotonic() - start_time
        self.phase_summaries.append(f"{phase_name} took {elapsed_seconds:.0f} s and {cpu_seconds:.0f} CPU s")
        print(f"== {self.phase_summaries[-1]}", flush=True)

    def store_costs(self) -> None:
        names = {path.stem for path in find_cases(CASES_DIRECTORY)} | {job.name for job in list_suite_jobs()}
        update_costs(self.costs, names | {f"{name}_with_write_back" for name in names})

    def print_report(self) -> int:
        """Return the exit status."""
        if self.executor.is_interrupted:
            self.results.append(Result("test run", Outcome.FAIL, "a signal interrupted it"))
        print(f"\n== summary: {'; '.join(self.phase_summaries)}")
        for reason, count in Counter(result.detail for result in self.list_results(Outcome.SKIP)).items():
            print(f"skipped {count}: {reason}")
        print(f"{len(self.list_results(Outcome.XFAIL))} tests of known issues failed as expected")
        for result in self.list_results(Outcome.XPASS):
            print(f"intermittent failure did not occur: {result.name}")
        if failures := self.list_results(Outcome.FAIL):
            print(f"logs of the failures: {self.executor.log_directory}")
        for result in failures:
            print(f"failed: {result.name}: {textwrap.indent(result.detail[:DETAIL_LENGTH_MAX], '    ').strip()}")
        print(format_counts(self.results))
        return 1 if failures else 0


def format_counts(results: Sequence[Result]) -> str:
    counts = Counter(result.outcome for result in results)
    return f"{counts[Outcome.PASS]} passed, {counts[Outcome.FAIL]} failed, {counts[Outcome.SKIP]} skipped"


def summarize_results(name: str, results: Sequence[Result]) -> Result:
    if len(results) == 1:
        return results[0]
    has_failed = any(result.outcome is Outcome.FAIL for result in results)
    return Result(name, Outcome.FAIL if has_failed else Outcome.PASS, format_counts(results))
