"""Applies every check to a record, and reports the result."""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from .findings import Findings
from .picture_checks import PictureChecker
from .process_checks import check_processes, compute_minute_mean, group_readings
from .record import Sample, read_events, read_samples
from .world import World

CHECK_NAMES = [
    "authenticity",
    "monotonicity",
    "age",
    "delivery",
    "silent_units",
    "marks",
    "false_marks",
    "withdrawn_keys",
    "exclusion",
    "operations",
    "memory",
    "growth",
]
# A run in which the checker itself was stalled for a larger share of the time is invalid.
MAX_STALLED_SHARE = 0.05
RESOURCE_REPORT_INTERVAL_MS = 5 * 60_000


def apply_checks(
    world: World, samples: Iterable[Sample]
) -> tuple[dict[str, Findings], Counter[int]]:
    """Returns each check's findings, and how often each age was shown for a connected unit."""
    findings = {name: Findings() for name in CHECK_NAMES}
    checker = PictureChecker(world, findings)
    for sample in samples:
        checker.check_sample(sample)
    check_processes(world, findings)
    return findings, checker.age_counts


def print_verdict(directory: Path, informational_checks: list[str]) -> int:
    """Returns the exit status."""
    events = read_events(directory)
    world = World(events)
    findings, age_counts = apply_checks(world, read_samples(directory))
    for name, result in findings.items():
        print(f"{name:15} {result.checked:9} checked {result.violations:7} violations")
        for example in result.examples.values():
            print(f"    {example}")
    if age_counts:
        p50, p99, maximum = (find_percentile(age_counts, share) for share in [0.5, 0.99, 1])
        print(f"Ages of connected units in ms: p50 {p50}, p99 {p99}, max {maximum}")
    print_resources(world)
    duration_ms = events[-1]["time_ms"] - events[0]["time_ms"]
    stalled_ms = sum(end_ms - start_ms for start_ms, end_ms in world.stalls.bounds_ms)
    print(f"Recorded {duration_ms / 1000:.0f} s. The checker was stalled for {stalled_ms} ms.")
    if any(findings[name].violations for name in CHECK_NAMES if name not in informational_checks):
        print("FAILED")
        return 1
    if stalled_ms > duration_ms * MAX_STALLED_SHARE or not findings["delivery"].checked:
        print("INVALID: too little of the run could be checked")
        return 2
    print("PASSED")
    return 0


def find_percentile(counts: Counter[int], share: float) -> int:
    values = sorted(counts)
    totals = list(itertools.accumulate(counts[value] for value in values))
    return values[bisect.bisect_left(totals, share * totals[-1])]


def print_resources(world: World) -> None:
    """Prints the peak memory of any honest node, and the course of the longest-lived one."""
    processes = group_readings(world).values()
    if not processes:
        return
    peak_kib = max(readings[-1]["peak_memory_kib"] for readings in processes)
    print(f"Peak memory of an honest node: {peak_kib / 1024:.1f} MiB")
    readings = max(processes, key=len)
    first_ms, last_ms = readings[0]["time_ms"], readings[-1]["time_ms"]
    for start_ms in range(first_ms, last_ms - 120_000, RESOURCE_REPORT_INTERVAL_MS):
        memory_mib, disk_mib = (
            compute_minute_mean(readings, field, start_ms) / 1024
            for field in ["memory_kib", "disk_kib"]
        )
        print(
            f"    {readings[0]['device']}, minute {(start_ms - first_ms) // 60_000:3}: "
            f"memory {memory_mib:.1f} MiB, disk {disk_mib:.1f} MiB"
        )
