"""The jobs of the fault cases, and their expected failures."""

import functools
import os
import re
import shutil
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from .costs import read_table
from .execution import can_create_namespaces, list_cores
from .job import ROOT_DIRECTORY, Execution, Job, Outcome, Result, report_missing_requirement

CASES_DIRECTORY = ROOT_DIRECTORY / "cases"
DEFAULT_TIMEOUT_SECONDS = 300
# A case with hundreds of servers or clients that measures time needs this many cores.
EXCLUSIVE_CORE_COUNT = 16


@dataclass(frozen=True)
class ExpectedFailure:
    pattern: str
    is_deterministic: bool


def load_expected_failures() -> dict[str, ExpectedFailure]:
    rows = read_table(CASES_DIRECTORY / "expected_failures.tsv")
    return {row["case"]: ExpectedFailure(row["pattern"], row["occurrence"] == "deterministic") for row in rows}


def classify_result(name: str, has_passed: bool, detail: str, expected_failure: ExpectedFailure | None) -> Result:
    if expected_failure is None:
        return Result(name, Outcome.PASS if has_passed else Outcome.FAIL, detail)
    if has_passed and expected_failure.is_deterministic:
        return Result(name, Outcome.FAIL, f"passed, but expected_failures.tsv lists it as deterministic: {detail}")
    if has_passed:
        return Result(name, Outcome.XPASS, detail)
    if re.search(expected_failure.pattern, detail):
        return Result(name, Outcome.XFAIL, detail)
    return Result(name, Outcome.FAIL, f"the failure does not match pattern={expected_failure.pattern!r}: {detail}")


def read_case_result(expected_failure: ExpectedFailure | None, execution: Execution) -> list[Result]:
    result_path = execution.log_directory / "case.result"
    if execution.error or not result_path.exists():
        return [Result(execution.name, Outcome.FAIL, execution.describe_exit())]
    detail = " ".join(result_path.read_text().split())
    return [classify_result(execution.name, execution.exit_status == 0, detail, expected_failure)]


def find_cases(path: Path) -> list[Path]:
    candidates = sorted(path.rglob("*.py")) if path.is_dir() else [path.with_suffix(".py")]
    return [
        candidate.resolve()
        for candidate in candidates
        if candidate.is_file() and re.search(r"^def check_behaviour\(", candidate.read_text(), re.MULTILINE)
    ]


def read_setting(case_path: Path, name: str) -> str | None:
    match = re.search(rf"^{name} = (\w+)", case_path.read_text(), re.MULTILINE)
    return match[1] if match else None


def list_case_jobs(case_paths: Sequence[Path], python_path: str, is_forced: bool = False) -> list[Job | Result]:
    """With `is_forced`, exclusive cases also run on too few cores."""
    if not (os.access("/dev/fuse", os.W_OK) and shutil.which("micromamba") and can_create_namespaces()):
        return [report_missing_requirement("cases", "root, /dev/fuse, namespaces and micromamba")]
    expected_failures, resource_rows = load_expected_failures(), read_table(CASES_DIRECTORY / "resources.tsv")
    environment = {
        "PYTHONPATH": os.pathsep.join(
            filter(None, [str(CASES_DIRECTORY), str(ROOT_DIRECTORY), os.getenv("PYTHONPATH")])
        ),
        "LD_LIBRARY_PATH": os.environ.get("CASE_LIBRARY_PATH", os.environ.get("LD_LIBRARY_PATH", "")),
        "PYTHONDONTWRITEBYTECODE": "1",
        "OMP_NUM_THREADS": "1",
        "OPENBLAS_NUM_THREADS": "1",
    }

    def create_job(path: Path, has_write_back: bool = False) -> Job | Result:
        name = f"{path.stem}_with_write_back" if has_write_back else path.stem
        is_exclusive = read_setting(path, "IS_EXCLUSIVE") == "True"
        if is_exclusive and len(list_cores()) < EXCLUSIVE_CORE_COUNT and not is_forced:
            return Result(name, Outcome.SKIP, f"an exclusive case needs {EXCLUSIVE_CORE_COUNT} cores")
        rows = [row for row in resource_rows if path.with_suffix("").match(row["cases"])]
        core_counts = [int(row["dedicated_cores"]) for row in rows if row["dedicated_cores"] != "-"]
        return Job(
            name,
            [python_path, str(path)],
            functools.partial(read_case_result, expected_failures.get(path.stem)),
            environment | {"CASE_WRITE_BACK": str(int(has_write_back))},
            timeout_seconds=int(read_setting(path, "TIMEOUT_SECONDS") or DEFAULT_TIMEOUT_SECONDS),
            dedicated_core_count=max(core_counts, default=EXCLUSIVE_CORE_COUNT if is_exclusive else 0),
            needs_disk=any(row["storage"] == "disk" for row in rows),
            prerequisites=["install-product", "build-python"],
        )

    write_back_names = {row["case"] for row in read_table(CASES_DIRECTORY / "write_back.tsv")}
    write_back_jobs = [create_job(path, has_write_back=True) for path in case_paths if path.stem in write_back_names]
    return [create_job(path) for path in case_paths] + write_back_jobs
