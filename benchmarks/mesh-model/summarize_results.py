#!/usr/bin/env python3
"""Prints a Markdown row for each scenario, radio and variant in the output of `run-matrix`.

Usage: summarize_results.py RESULT_FILE... [--seeds N...]
"""

import argparse
import re
from collections import defaultdict
from pathlib import Path
from statistics import mean

LINE_PATTERN = re.compile(
    r"(?P<variant>\S+) (?P<radio>\S+) (?P<scenario>\S+) +seed (?P<seed>\d+)"
    r" late +(?P<late_count>\d+) \((?P<late_percent>\S+)%\)"
    r".*?\[\d+, (?P<p99_ms>\d+),.*airtime (?P<airtime_percent>\d+)%"
)


def format_late_percent(run: re.Match[str]) -> str:
    percent = float(run["late_percent"])
    if run["late_count"] == "0":
        return "0"
    return "<.001" if percent < 0.001 else f"{float(f'{percent:.2g}'):g}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result_files", nargs="+", type=Path)
    parser.add_argument("--seeds", nargs="+", help="default: all")
    arguments = parser.parse_args()
    groups: dict[tuple[str, ...], dict[str, re.Match[str]]] = defaultdict(dict)
    for path in arguments.result_files:
        for run in filter(None, map(LINE_PATTERN.match, path.read_text().splitlines())):
            if arguments.seeds is None or run["seed"] in arguments.seeds:
                groups[run.group("scenario", "radio", "variant")][run["seed"]] = run
    print("|Scenario|Radio|Variant|Median/worst late % @ mean airtime %|Worst p99 (ms)|Runs|")
    print("|-" * 6 + "|")
    for names, runs_by_seed in sorted(groups.items()):
        runs = sorted(runs_by_seed.values(), key=lambda run: int(run["late_count"]))
        late = f"{format_late_percent(runs[len(runs) // 2])}/{format_late_percent(runs[-1])}"
        airtime_percent = mean(int(run["airtime_percent"]) for run in runs)
        p99_ms = max(int(run["p99_ms"]) for run in runs)
        print(f"|{'|'.join(names)}|{late}@{airtime_percent:.0f}|{p99_ms}|{len(runs)}|")


if __name__ == "__main__":
    main()
