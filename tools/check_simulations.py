#!/usr/bin/env python3
"""Runs `firemesh matrix` or `sweep`, and compares its violations with the expected failures.

usage: check_simulations.py EXPECTED_FAILURES_FILE OUTPUT_DIRECTORY COMMAND...

The command gets `--output OUTPUT_DIRECTORY`, and that directory's name selects a table of the file.
An entry of that table limits the total of a scenario's runs. Any other run may have no violation.
"""

import json
import subprocess
import sys
import tomllib
from collections import Counter
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

EXIT_PROMISE_BROKEN = 1
PROTOCOL = "rotating"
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


def compare_runs(
    scenario: str, expected: Mapping[str, Any], counts_by_run: dict[str, dict[str, int]]
) -> Iterator[str]:
    """Removes the scenario's runs from `counts_by_run`, and compares their total with its limits."""
    totals: Counter[str] = Counter()
    for seed in expected["seeds"]:
        name = f"{scenario}-{PROTOCOL}-{seed}"
        if name not in counts_by_run:
            yield f"{name}: the run is missing"
        counts = counts_by_run.pop(name, {})
        totals.update(counts)
        if counts:
            print(f"expected failure: {name} ({expected['known_issue']}): {counts}")
        for clause, seeds in expected.get("only_seeds", {}).items():
            if clause in counts and seed not in seeds:
                yield f"{name}: {counts[clause]} violations of {clause}; expected none"
    errors = compare_violations(totals, expected["max_violations"])
    yield from (f"{scenario}: {error}" for error in errors)


def list_errors(
    output_directory: Path, expected_failures: Mapping[str, Any], exit_status: int
) -> Iterator[str]:
    if exit_status != 0 and not (expected_failures and exit_status == EXIT_PROMISE_BROKEN):
        yield f"the command ended with exit status {exit_status}"
    counts_by_run = {}
    # A sweep keeps no directory for a run that passed.
    for run_directory in sorted(output_directory.glob("*")):
        name, report_file = run_directory.name, run_directory / "report.json"
        if not report_file.exists():
            yield f"{name}: the simulation wrote no report"
            continue
        report = json.loads(report_file.read_text())
        counts_by_run[name] = count_violations(report)
        yield from (f"{name}: {failure}" for failure in report["harness"]["failures"])
        if report["promises"]["delivery"]["checked"] == 0:
            yield f"{name}: delivery had no checks"
    for scenario, expected in expected_failures.items():
        yield from compare_runs(scenario, expected, counts_by_run)
    for name, counts in counts_by_run.items():
        yield from (f"{name}: {error}" for error in compare_violations(counts, {}))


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
