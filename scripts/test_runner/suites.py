"""The jobs of the builds, the linters and the test suites."""

import shutil
import subprocess
from dataclasses import replace
from xml.etree import ElementTree

from .job import Execution, Job, Outcome, Result, make_shell_command, read_exit_status, report_missing_requirement

# These are the steps of scripts/prepare-tests.
BUILD_NAMES = ["build-rust-tests", "build-product", "build-python", "install-tools", "build-format-3", "clippy"]
LINTER_SCRIPTS = {
    "rustfmt": "cargo fmt --all --check",
    "ruff-format": "ruff format --check .",
    "ruff-check": "ruff check --output-format concise .",
    "mypy": "mypy",
    "tables": "scripts/check-tables",
}
PARTITION_PROBE = "ip link add type bridge && ip link add type veth && nft add table inet t && nsenter --version"


def read_test_case(job_name: str, element: ElementTree.Element) -> Result:
    name = f"{job_name} {element.get('classname')}::{element.get('name')}"
    for child in element:
        if child.tag in ("failure", "error"):
            # The message of pytest is the exception. That of cargo-nextest is only the first line of its text.
            message, text = child.get("message", ""), child.text or ""
            return Result(name, Outcome.FAIL, (text if text.startswith(message) else message) or child.get("type", ""))
        if child.tag == "skipped":
            outcome = Outcome.XFAIL if child.get("type") == "pytest.xfail" else Outcome.SKIP
            return Result(name, outcome, f"marked in the suite {job_name}")
    return Result(name, Outcome.PASS)


def read_junit_report(execution: Execution) -> list[Result]:
    try:
        elements = ElementTree.parse(execution.log_directory / "junit.xml").iter("testcase")
    except (OSError, ElementTree.ParseError):
        return [Result(execution.name, Outcome.FAIL, f"no JUnit report; {execution.describe_exit()}")]
    results = [read_test_case(execution.name, element) for element in elements]
    if execution.error or (execution.exit_status and all(result.outcome is not Outcome.FAIL for result in results)):
        results += read_exit_status(execution)
    return results


def create_build_job(name: str, *prerequisites: str) -> Job:
    return Job(name, ["scripts/prepare-tests", name], is_isolated=False, prerequisites=prerequisites)


def create_rust_job(name: str, core_count: int, *arguments: str, needs_disk: bool = False) -> Job:
    return Job(
        name,
        ["scripts/test-rust-binaries", *arguments],
        read_junit_report,
        dedicated_core_count=core_count,
        needs_disk=needs_disk,
        prerequisites=["build-rust-tests"],
    )


def list_rust_jobs() -> list[Job | Result]:
    if not shutil.which("cargo-nextest"):
        return [Job("rust", ["scripts/prepare-tests", "cargo-test"], dedicated_core_count=16, needs_disk=True)]
    probe = subprocess.run(["unshare", "--map-root-user", "--net", "sh", "-c", PARTITION_PROBE], capture_output=True)
    process_filters = {name: f"binary_id(epochstore::{name})" for name in ("client", "faults", "maintenance")}
    disk_filter = "package(epochstore-storage) | package(epochstore-server) | binary_id(epochstore::commands)"
    partition_filter = "binary_id(epochstore::faults) & test(partitions::)"
    return [
        *(create_rust_job(f"rust-{name}", 8, "-E", expression) for name, expression in process_filters.items()),
        replace(create_build_job("rust-doc", "build-rust-tests"), dedicated_core_count=4),
        create_rust_job("rust-disk", 8, "-E", disk_filter, needs_disk=True),
        create_rust_job("rust-other", 8, "-E", f"not ({' | '.join([disk_filter, *process_filters.values()])})"),
        create_rust_job("rust-partitions", 4, "--run-ignored", "only", "-E", partition_filter)
        if probe.returncode == 0
        else report_missing_requirement("rust-partitions", "network namespaces, ip, nft and nsenter"),
    ]


def list_suite_jobs() -> list[Job | Result]:
    native_builds = ["install-product"]
    python_jobs = [
        Job(
            name,
            make_shell_command(f'scripts/test-python --no-prepare {option} --junitxml "$JOB_LOG_DIRECTORY/junit.xml"'),
            read_junit_report,
            dedicated_core_count=8,
            prerequisites=[*native_builds, "build-python"],
        )
        for name, option in (("python", ""), ("python-lowest", "--lowest-versions"))
    ]
    return [
        *list_rust_jobs(),
        *python_jobs,
        Job("native", ["scripts/test-native"], prerequisites=native_builds),
        Job("mpiio", ["scripts/test-mpiio"], prerequisites=native_builds),
        *(Job(name, script.split(), is_isolated=False) for name, script in LINTER_SCRIPTS.items()),
        Job("links", ["scripts/check-links"])
        if shutil.which("micromamba")
        else report_missing_requirement("links", "micromamba"),
    ]
