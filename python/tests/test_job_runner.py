"""Tests of scripts/test_runner."""

import os
import random
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from test_runner.cases import ExpectedFailure, classify_result
from test_runner.check_tables import compare_known_issues, list_documented_tests
from test_runner.costs import DEFAULT_COST
from test_runner.job import ROOT_DIRECTORY, Cost, Job, Outcome
from test_runner.schedule import Scheduler

SESSION_SOURCE = """
import sys
from pathlib import Path
from test_runner import session
from test_runner.job import Job, make_shell_command
from test_runner.suites import read_junit_report

session.LOGS_DIRECTORY = Path("logs").absolute()
test_session = session.Session()
for jobs in PHASES:
    test_session.run_phase("phase", jobs, 4)
sys.exit(test_session.print_report())
"""


def run_session(directory: Path, phases_source: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [sys.executable, "-c", SESSION_SOURCE.replace("PHASES", phases_source)],
        cwd=directory,
        env=os.environ
        | {"PYTHONPATH": str(ROOT_DIRECTORY / "scripts"), "TEST_DIRECTORY": str(directory), "TMPDIR": str(directory)},
        capture_output=True,
        text=True,
    )


@pytest.mark.parametrize("core_count", [1, 2, 9, 32])
def test_schedule_respects_dedicated_cores_and_memory(core_count: int) -> None:
    generator, memory_budget_mib, cores = random.Random(core_count), 8192, range(5, 5 + core_count)
    jobs = [Job(str(index), [], dedicated_core_count=generator.choice([0] * 8 + [4, 16])) for index in range(200)]
    costs = {
        job.name: Cost(generator.uniform(1, 60), generator.expovariate(0.1), int(generator.expovariate(1 / 2500)))
        for job in jobs[10:]
    }
    scheduler = Scheduler(jobs, costs, cores, memory_budget_mib)
    running_jobs, finished_names, now = [], [], 0.0
    while len(finished_names) < len(jobs):
        for job, job_cores in scheduler.start_jobs(now):
            cost = costs.get(job.name, DEFAULT_COST)
            assert job.needs_disk == (cost.memory_mib > memory_budget_mib)
            running_jobs.append((now + cost.wall_seconds * generator.uniform(0.5, 2), job, job_cores, cost))
        job_counts = Counter(core for _, _, job_cores, _ in running_jobs for core in job_cores)
        assert set(job_counts) <= set(cores)
        assert len(running_jobs) == 1 or sum(cost.memory_mib for *_, cost in running_jobs) <= memory_budget_mib
        for _, job, job_cores, _ in running_jobs:
            assert len(job_cores) >= min(job.dedicated_core_count, core_count)
            if job.dedicated_core_count or job.name not in costs:
                assert {job_counts[core] for core in job_cores} == {1}
        running_jobs.sort(key=lambda entry: entry[0])
        now, job, *_ = running_jobs.pop(0)
        scheduler.finish_job(job)
        finished_names.append(job.name)
    assert sorted(finished_names) == sorted(job.name for job in jobs)


def test_longest_job_starts_first() -> None:
    costs = {"short": Cost(1, 1, 1), "long": Cost(9, 9, 1)}
    scheduler = Scheduler([Job(name, []) for name in costs], costs, [0, 1], 100)
    assert [job.name for job, _ in scheduler.start_jobs(0)] == ["long"]


def test_report_ends_with_every_failure(tmp_path: Path) -> None:
    (tmp_path / "test_sample.py").write_text("def test_right(): pass\ndef test_wrong(): raise KeyError('third cause')")
    result = run_session(
        tmp_path,
        """[
            [Job("build", make_shell_command("echo first cause; echo server text >$CASE_DIRECTORY/log; exit 3"))],
            [
                Job("dependent", ["true"], prerequisites=["build"]),
                Job("hung", make_shell_command("echo second cause; sleep 600"), timeout_seconds=1),
                Job("suite", make_shell_command(
                    f"cd $TEST_DIRECTORY; {sys.executable} -m pytest --junitxml $JOB_LOG_DIRECTORY/junit.xml *.py"
                ), read_junit_report),
                Job("empty", ["true"], read_junit_report),
            ],
        ]""",
    )
    summary = result.stdout.partition("== summary")[2]
    assert result.returncode == 1, result.stderr
    assert "failed: build: exit status 3\n    first cause" in summary
    assert "failed: hung: no result within timeout=1 s" in summary
    assert "failed: suite test_sample::test_wrong: KeyError: 'third cause'" in summary
    assert "failed: empty: no JUnit report" in summary
    assert summary.endswith("\n1 passed, 4 failed, 1 skipped\n")
    assert [path.read_text() for path in tmp_path.glob("logs/*/build/case/log")] == ["server text\n"]


@pytest.mark.parametrize("is_isolated", [False, True])
def test_daemon_ends_with_its_job(tmp_path: Path, is_isolated: bool) -> None:
    script = "exec 3>$TEST_DIRECTORY/lock; flock 3; setsid --fork sleep 600"
    result = run_session(tmp_path, f"[[Job('daemon', make_shell_command({script!r}), is_isolated={is_isolated})]]")
    assert result.stdout.endswith("\n1 passed, 0 failed, 0 skipped\n"), result.stdout + result.stderr
    subprocess.run(["flock", "--nonblock", tmp_path / "lock", "true"], check=True)


@pytest.mark.parametrize(
    ("has_passed", "detail", "is_deterministic", "expected"),
    [
        (True, "", True, Outcome.FAIL),
        (True, "", False, Outcome.XPASS),
        (False, "a known cause", True, Outcome.XFAIL),
        (False, "another cause", False, Outcome.FAIL),
    ],
)
def test_expected_failure(has_passed: bool, detail: str, is_deterministic: bool, expected: Outcome) -> None:
    assert classify_result("case", has_passed, detail, ExpectedFailure("known", is_deterministic)).outcome is expected


def test_known_issues_must_match_expected_failures() -> None:
    table = "| effect | tests |\n|---|---|\n| `code` \\| | `listed`, `fixed`, `deleted`, `test_a` (Python) |\n"
    case_names = {"listed", "fixed", "undocumented"}
    errors = compare_known_issues(list_documented_tests(table), {"listed", "undocumented", "x"}, case_names, {"test_a"})
    assert [error.partition(",")[0].split()[-1] for error in errors] == ["undocumented", "x", "deleted", "fixed"]
