#!/usr/bin/env python3
"""Runs `firemesh matrix` or `sweep`, and compares its violations with the expected failures.

usage: check_simulations.py EXPECTED_FAILURES_FILE OUTPUT_DIRECTORY COMMAND...

The command gets `--output OUTPUT_DIRECTORY`, and that directory's name selects a table of the file.
"""

import json
import subprocess
import sys
import tomllib
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

EXIT_PROMISE_BROKEN = 1
KNOWN_ISSUES_FILE = Path(__file__).resolve().parents[1] / "docs/known-issues.md"


def count_violations(report: Mapping[str, Any]) -> dict[str, int]:
    """Returns the count for each clause, also of promises that the scenario calls informational."""
    return {
        clause: count
        for promise in report["promises"].values()
        for clause, count in promise["violations_by_clause"].items()
    }


def compare_violations(counts: Mapping[str, int], limits: Mapping[str, int]) -> Iterator[str]:
    for clause in sorted(counts.keys() | limits.keys()):
        count, limit = counts.get(clause, 0), limits.get(clause, 0)
        if count > limit:
            yield f"{count} violations of {clause}; expected at most {limit}"
        elif count == 0:
            yield f"{clause} now holds; remove its expected failure"


def list_errors(
    output_directory: Path, expected_failures: Mapping[str, Any], exit_status: int
) -> Iterator[str]:
    if exit_status != 0 and not (expected_failures and exit_status == EXIT_PROMISE_BROKEN):
        yield f"the command ended with exit status {exit_status}"
    # A sweep keeps no directory for a run that passed.
    run_names = {path.name for path in output_directory.glob("*")}
    for name in sorted(run_names | expected_failures.keys()):
        report_file = output_directory / name / "report.json"
        counts: dict[str, int] = {}
        if report_file.exists():
            report = json.loads(report_file.read_text())
            counts = count_violations(report)
            yield from (f"{name}: {failure}" for failure in report["harness"]["failures"])
            if report["promises"]["delivery"]["checked"] == 0:
                yield f"{name}: delivery had no checks"
        elif name in run_names:
            yield f"{name}: the simulation wrote no report"
        expected = expected_failures.get(name, {"max_violations": {}})
        errors = list(compare_violations(counts, expected["max_violations"]))
        yield from (f"{name}: {error}" for error in errors)
        if counts and not errors:
            print(f"expected failure: {name} ({expected['known_issue']}): {counts}")


def main() -> int:
    expected_failures_file, output_name, *command = sys.argv[1:]
    output_directory = Path(output_name)
    tables = tomllib.loads(Path(expected_failures_file).read_text())
    exit_status = subprocess.run([*command, "--output", output_name], check=False).returncode
    errors = list(list_errors(output_directory, tables.get(output_directory.name, {}), exit_status))
    known_issues = KNOWN_ISSUES_FILE.read_text()
    for name, expected in tables.get(output_directory.name, {}).items():
        if f"**{expected['known_issue']}" not in known_issues:
            errors.append(f"{name}: docs/known-issues.md has no entry {expected['known_issue']!r}")
    for error in errors:
        print(f"UNEXPECTED: {error}")
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
