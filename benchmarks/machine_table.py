#!/usr/bin/env python3
"""Prints in Markdown where the time went in a run on several machines.

The usage files come from benchmarks/machine_usage.py, one for each machine, the first machine's
first. The machines' wall clocks must agree within a second.
"""

import argparse
import json
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from machine_usage import HARNESS
from time_table import (
    DISK_STATE,
    SEND_STATE,
    STEAL_INDEX,
    Report,
    print_airtime,
    print_phases,
    print_table,
    read_header,
)

IDLE_INDEXES = [3, 4]
MIN_SHOWN_THREAD_SHARE = 0.0005
SHOWN_HARNESS_THREAD_COUNT = 4

Interval = dict[str, Any]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    window = parser.add_mutually_exclusive_group(required=True)
    window.add_argument("--run", type=Path, help="the --output of `firemesh run`")
    window.add_argument("--window-s", type=float, nargs=2, help="start and end, in Unix time")
    parser.add_argument("usage_files", type=Path, nargs="+")
    arguments = parser.parse_args()
    report = None
    if arguments.run:
        header = read_header(arguments.run)
        start_s = header["start_unix_ms"] / 1000
        arguments.window_s = [start_s + header["warmup_s"], start_s + header["duration_s"]]
        report = json.loads((arguments.run / "report.json").read_text())
        print_phases(report)
        print_airtime(report)
    machines = [read_intervals(path, *arguments.window_s) for path in arguments.usage_files]
    if not all(machines):
        parser.error(f"a usage file has no interval within {arguments.window_s}")
    print_machines(machines)
    print_nodes(machines, report)
    print_threads([interval for machine in machines for interval in machine])


def read_intervals(path: Path, start_s: float, end_s: float) -> list[Interval]:
    intervals = map(json.loads, path.read_text().splitlines())
    return [each for each in intervals if start_s <= each["start_s"] and each["end_s"] <= end_s]


def compute_duration_s(intervals: Iterable[Interval]) -> float:
    return sum(interval["end_s"] - interval["start_s"] for interval in intervals)


def compute_tick_share(intervals: list[Interval], indexes: list[int]) -> float:
    tick_count = sum(interval["ticks"][index] for interval in intervals for index in indexes)
    return tick_count / sum(sum(interval["ticks"]) for interval in intervals)


def compute_shares(intervals: list[Interval], table: str, column: int) -> dict[str, float]:
    """Returns the cores that each row of `table` used (`column` 0) or waited for (1)."""
    rows = defaultdict(list)
    for interval in intervals:
        for name in interval[table]:
            rows[name].append(interval)
    return {
        name: sum(each[table][name][column] for each in row) / 1e6 / compute_duration_s(row)
        for name, row in rows.items()
    }


def format_distribution(values: Iterable[float], number_format: str) -> list[str]:
    """Returns p50, p90 and the maximum."""
    ordered = sorted(values)
    ranked = [ordered[round(share * (len(ordered) - 1))] for share in (0.5, 0.9, 1)]
    return [format(value, number_format) for value in ranked]


def print_machines(machines: list[list[Interval]]) -> None:
    def compute_busy_share(intervals: list[Interval]) -> float:
        return 1 - compute_tick_share(intervals, IDLE_INDEXES)

    def compute_steal_share(intervals: list[Interval]) -> float:
        return compute_tick_share(intervals, [STEAL_INDEX])

    def compute_sent_mbps(intervals: list[Interval]) -> float:
        return sum(each["sent_bytes"] for each in intervals) * 8e-6 / compute_duration_s(intervals)

    rows = []
    for name, compute, number_format in [
        ("Processors busy", compute_busy_share, ".0%"),
        ("Of which steal", compute_steal_share, ".1%"),
        ("Sent, Mbit/s", compute_sent_mbps, ".1f"),
    ]:
        worst = max(compute([interval]) for machine in machines for interval in machine)
        cells = format_distribution(map(compute, machines), number_format)
        cells += [format(value, number_format) for value in (compute(machines[0]), worst)]
        rows.append([name, *cells])
    print_table([f"{len(machines)} machines", "p50", "p90", "max", "First", "Worst interval"], rows)
    if harness := Counter(compute_shares(machines[0], HARNESS, 0)):
        threads = harness.most_common(SHOWN_HARNESS_THREAD_COUNT)
        listing = ", ".join(f"`{name}` {cores:.2f}" for name, cores in threads)
        print(f"The first machine's launcher took {harness.total():.2f} cores: {listing}.\n")


def print_nodes(machines: list[list[Interval]], report: Report | None) -> None:
    """The last column shows whether the late observers had more work or less processor time."""
    intervals = [interval for machine in machines for interval in machine]
    late_ids = {node["id"] for node in report["late_pairs"]["top_observers"]} if report else set()
    rows = []
    for column, name in enumerate(["Computing", "Run queue"]):
        shares = compute_shares(intervals, "nodes", column)
        late = [share for node, share in shares.items() if node.isdigit() and int(node) in late_ids]
        late_cell = f"{statistics.fmean(late):.2%}" if late else ""
        rows.append([name, *format_distribution(shares.values(), ".2%"), late_cell])
    radio_shares = report["airtime"]["radio_time_fraction"] if report else {}
    for key, shares in radio_shares.items():
        cells = [f"{shares[rank]:.2%}" for rank in ("p50", "p90", "max")]
        rows.append([f"Radio `{key}`", *cells, ""])
    peaks_kib: Counter[str] = Counter()
    for interval in intervals:
        peaks_kib |= Counter(interval["peak_memory_kib"])
    peaks_mib = (peak_kib / 1024 for peak_kib in peaks_kib.values())
    rows.append(["Peak memory, MiB", *format_distribution(peaks_mib, ".1f"), ""])
    print_table(["A node's time and memory", "p50", "p90", "max", "Most often late"], rows)


def print_threads(intervals: list[Interval]) -> None:
    """Times are summed over a node's threads of one name. States are shares of their samples."""
    node_us = sum(len(each["nodes"]) * compute_duration_s([each]) * 1e6 for each in intervals)
    cpu_shares: Counter[str] = Counter()
    wait_shares: Counter[str] = Counter()
    states: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for interval in intervals:
        for name, (cpu_us, wait_us) in interval["threads"].items():
            cpu_shares[name] += cpu_us / node_us
            wait_shares[name] += wait_us / node_us
        for name, counts in interval["states"].items():
            states[name].update(counts)
    rows = []
    for name, cpu_share in cpu_shares.most_common():
        counts = states[name]
        blocked = [counts[state] / max(counts.total(), 1) for state in (DISK_STATE, SEND_STATE)]
        shares = [cpu_share, wait_shares[name], *blocked]
        if sum(shares) >= MIN_SHOWN_THREAD_SHARE:
            cause = "".join(state for state, _ in counts.most_common(1))
            rows.append([name, *(f"{share:.2%}" for share in shares), cause])
    print_table(["Thread", "Computing", "Run queue", "Disk", "Full socket", "Waits for"], rows)


if __name__ == "__main__":
    main()
