#!/usr/bin/env python3
"""Run fault cases, each in its own process and network namespace, with its own pool. The default is every case."""

import argparse
import contextlib
import csv
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

CASES_DIRECTORY = Path(__file__).resolve().parent
DEFAULT_TIMEOUT_SECONDS = 300
# Concurrent cases cannot take each other's ports.
NAMESPACE_COMMAND = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
stop_event = threading.Event()


def load_expected_failures() -> dict[str, str]:
    """Return the pattern that the detail of each expected failure must match, by the name of its case."""
    with open(CASES_DIRECTORY / "expected_failures.tsv", newline="") as file:
        return {row["case"]: row["pattern"] for row in csv.DictReader(file, delimiter="\t", quoting=csv.QUOTE_NONE)}


def classify_result(has_passed: bool, detail: str, pattern: str | None) -> str:
    """An expected failure may pass, because many are races. It must not fail for another reason."""
    if pattern is None:
        return "PASS" if has_passed else "FAIL"
    if has_passed:
        return "XPASS"
    return "XFAIL" if re.search(pattern, detail) else "FAIL"


def find_cases(path: Path) -> list[Path]:
    candidates = sorted(path.rglob("*.py")) if path.is_dir() else [path.with_suffix(".py")]
    return [
        candidate.resolve()
        for candidate in candidates
        if candidate.is_file() and re.search(r"^def check_behaviour\(", candidate.read_text(), re.MULTILINE)
    ]


def read_setting(case_path: Path, name: str, default: str) -> str:
    match = re.search(rf"^{name} = (\w+)", case_path.read_text(), re.MULTILINE)
    return match[1] if match else default


def get_timeout_seconds(case_path: Path) -> int:
    return int(read_setting(case_path, "TIMEOUT_SECONDS", str(DEFAULT_TIMEOUT_SECONDS)))


def stop_processes(process: subprocess.Popen[bytes], directory: Path) -> None:
    """Kill the case's process group, then stop its cluster, whose servers are outside that group."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()
    if (directory / "pool" / "cluster.toml").exists():
        subprocess.run(["epochstore", "cluster", "stop", "--dir", directory / "pool"], capture_output=True)


def execute_case(case_path: Path) -> tuple[bool, str]:
    """Return (has_passed, detail)."""
    if stop_event.is_set():
        return False, "not started because of an interrupt"
    timeout_seconds = get_timeout_seconds(case_path)
    with tempfile.TemporaryDirectory(prefix="epochstore-case-", ignore_cleanup_errors=True) as directory_name:
        directory, start_time = Path(directory_name), time.monotonic()
        environment = os.environ | {
            "CASE_DIRECTORY": directory_name,
            "PYTHONPATH": os.pathsep.join(filter(None, [str(CASES_DIRECTORY), os.environ.get("PYTHONPATH")])),
            "PYTHONDONTWRITEBYTECODE": "1",
            "OMP_NUM_THREADS": "1",
            "OPENBLAS_NUM_THREADS": "1",
        }
        with open(directory / "case.log", "w") as log_file:
            process = subprocess.Popen(
                [*NAMESPACE_COMMAND, sys.executable, case_path],
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )
        try:
            while process.poll() is None:
                if stop_event.wait(0.05):
                    return False, "interrupted"
                if time.monotonic() - start_time > timeout_seconds:
                    return False, f"no result within timeout={timeout_seconds} s"
        finally:
            stop_processes(process, directory)
        result_path = directory / "case.result"
        if not result_path.exists():
            output = (directory / "case.log").read_text(errors="replace")
            return False, f"unexpected exit status {process.returncode}: {output[-400:]}"
        return process.returncode == 0, f"{result_path.read_text()[:600]} [{time.monotonic() - start_time:.0f} s]"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", type=Path, default=[CASES_DIRECTORY], metavar="DIRECTORY_OR_CASE")
    parser.add_argument("--jobs", type=int, default=3, help="count of concurrent cases (default: 3)")
    parser.add_argument("--skip-exclusive", action="store_true", help="omit the cases that measure time and run alone")
    arguments = parser.parse_args()
    case_paths: list[Path] = []
    for path in arguments.paths:
        matches = find_cases(path) or find_cases(CASES_DIRECTORY / path)
        matches = matches or [case_path for case_path in find_cases(CASES_DIRECTORY) if case_path.stem == str(path)]
        if not matches:
            parser.error(f"no case matches {path}")
        case_paths += [case_path for case_path in matches if case_path not in case_paths]
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop_event.set())

    exclusive_paths = [path for path in case_paths if read_setting(path, "IS_EXCLUSIVE", "False") == "True"]
    concurrent_paths = [path for path in case_paths if path not in exclusive_paths]
    patterns, counts = load_expected_failures(), Counter[str]()
    if arguments.skip_exclusive:
        counts["SKIP"], exclusive_paths = len(exclusive_paths), []
    # The longest cases start first, so that none of them runs alone at the end.
    concurrent_paths.sort(key=lambda path: (-get_timeout_seconds(path), path.stem not in patterns))
    # An expected failure also fails beside other cases.
    concurrent_paths[:0] = [path for path in exclusive_paths if path.stem in patterns]
    exclusive_paths = [path for path in exclusive_paths if path.stem not in patterns]
    for paths, job_count in ((concurrent_paths, arguments.jobs), (exclusive_paths, 1)):
        with ThreadPoolExecutor(job_count) as executor:
            names = {executor.submit(execute_case, path): path.stem for path in paths}
            for future in as_completed(names):
                has_passed, detail = future.result()
                name, detail = names[future], " ".join(detail.split())
                result = classify_result(has_passed, detail, patterns.get(name))
                counts[result] += 1
                print(f"{result} {name}: {detail}", flush=True)
    print(f"{counts['XFAIL']} known issues failed as expected, and {counts['XPASS']} did not show")
    print(f"{counts['PASS']} passed, {counts['FAIL']} failed, {counts['SKIP']} skipped")
    return 1 if counts["FAIL"] else 0


if __name__ == "__main__":
    sys.exit(main())
