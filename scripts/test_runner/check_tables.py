"""Checks that docs/known-issues.md, the tables in cases/ and the tests agree."""

import re
import sys
from collections import Counter
from collections.abc import Collection, Iterator

from .cases import CASES_DIRECTORY, find_cases
from .costs import read_table
from .job import ROOT_DIRECTORY


def list_documented_tests(markdown: str) -> set[str]:
    """Return the code spans in the column `tests` of every table."""
    names = set()
    for table in re.findall(r"(?:^\|.*\n?)+", markdown, re.MULTILINE):
        header, *rows = ([cell.strip() for cell in re.split(r"(?<!\\)\|", line)] for line in table.splitlines())
        for row in rows:
            names.update(re.findall(r"`(\w+)`", dict(zip(header, row, strict=False)).get("tests", "")))
    return names


def compare_known_issues(
    documented_names: set[str], expected_names: set[str], case_names: Collection[str], function_names: Collection[str]
) -> Iterator[str]:
    for name in sorted(expected_names):
        if name not in case_names:
            yield f"expected_failures.tsv lists {name}, which is not a case"
        elif name not in documented_names:
            yield f"expected_failures.tsv lists {name}, which has no row in known-issues.md"
    for name in sorted(documented_names - expected_names):
        if name in case_names:
            yield f"known-issues.md names the case {name}, which has no line in expected_failures.tsv"
        elif name not in function_names:
            yield f"known-issues.md names the test {name}, which does not exist"


def list_errors() -> Iterator[str]:
    case_paths, rows = find_cases(CASES_DIRECTORY), read_table(CASES_DIRECTORY / "expected_failures.tsv")
    case_counts = Counter(path.stem for path in case_paths)
    source_paths = [*ROOT_DIRECTORY.glob("python/tests/**/*.py"), *ROOT_DIRECTORY.glob("crates/**/*.rs")]
    yield from compare_known_issues(
        list_documented_tests((ROOT_DIRECTORY / "docs/known-issues.md").read_text()),
        {row["case"] for row in rows},
        case_counts,
        {name for path in source_paths for name in re.findall(r"\b(?:def|fn) (\w+)", path.read_text())},
    )
    yield from (f"{count} cases have name={name}" for name, count in case_counts.items() if count > 1)
    for row in rows:
        if not row["pattern"] or row["occurrence"] not in ("deterministic", "intermittent"):
            yield f"expected_failures.tsv: {row['case']} needs a pattern, and `deterministic` or `intermittent`"
    for row in read_table(CASES_DIRECTORY / "write_back.tsv"):
        if row["case"] not in case_counts:
            yield f"write_back.tsv lists {row['case']}, which is not a case"
    for row in read_table(CASES_DIRECTORY / "resources.tsv"):
        if not any(path.with_suffix("").match(row["cases"]) for path in case_paths):
            yield f"resources.tsv: no case matches {row['cases']}"


if __name__ == "__main__":
    sys.exit("\n".join(list_errors()) or 0)
