"""Applies every check to a record, and reports the result."""

import bisect
import functools
import itertools
import multiprocessing
import os
from collections import Counter, defaultdict
from collections.abc import Iterable
from collections.abc import Set as AbstractSet
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import mean
from typing import NamedTuple

from .findings import Findings
from .messages.checks import MESSAGE_CHECK_NAMES, MessageChecker, list_message_checks
from .picture_checks import PictureChecker
from .power_loss import find_power_losses
from .process_checks import check_processes, compute_minute_mean, group_readings
from .record import MIN_LAG_MS, Event, Sample, read_events, read_samples
from .trust_checks import TrustChecker
from .world import World

UNIT_ID_COUNT = 1 << 16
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
    "disk",
    "growth",
    *MESSAGE_CHECK_NAMES,
]
RESOURCE_REPORT_INTERVAL_MS = 5 * 60_000
UNITS_PER_PROCESS = 75
SATURATED_SHARE = 0.95
MIN_FLOOD_RATE_HZ = 15_000
TIMELINE_INTERVAL_S = 2


class Outcome(NamedTuple):
    findings: dict[str, Findings]
    # How often each age was shown for a connected unit.
    age_counts: Counter[int]
    # How often a request took each number of milliseconds.
    request_time_counts: Counter[int]


def print_verdict(directory: Path, informational_checks: list[str]) -> int:
    """Returns the exit status."""
    events = read_events(directory)
    world = World(events)
    findings, age_counts, request_time_counts = check_record(directory, world)
    for name, result in findings.items():
        suffix = f" {result.inconclusive:7} inconclusive" if result.inconclusive else ""
        print(f"{name:15} {result.checked:9} checked {result.violations:7} violations{suffix}")
        for example in result.examples.values():
            print(f"    {example}")
    print_percentiles("Ages of connected units", age_counts)
    print_percentiles(f"Times of {request_time_counts.total()} requests", request_time_counts)
    print_resources(world)
    print_conditions(world, events)
    print_timeline(world, findings["delivery"].failures_by_second)
    binding = [result for name, result in findings.items() if name not in informational_checks]
    if any(result.violations for result in binding):
        print("FAILED")
        return 1
    problems = list_validity_problems(world, events, findings)
    if any(result.inconclusive for result in binding):
        problems.append("a check failed after a stall of the checker")
    print(f"INVALID: {'; '.join(problems)}" if problems else "PASSED")
    return 2 if problems else 0


def check_record(directory: Path, world: World) -> Outcome:
    unit_count = len(world.holders)
    process_count = max(1, min(unit_count // UNITS_PER_PROCESS, len(os.sched_getaffinity(0))))
    # Ids that were never enrolled get a share too, so that a phantom unit is reported.
    shares = [range(index, UNIT_ID_COUNT, process_count) for index in range(process_count)]
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        total, *others = pool.map(functools.partial(check_units, directory, world), shares)
    for outcome in others:
        total.age_counts.update(outcome.age_counts)
        for name, findings in outcome.findings.items():
            total.findings[name].merge(findings)
    check_processes(world, total.findings)
    MessageChecker(world, total.findings).check_views()
    return total


def check_units(directory: Path, world: World, unit_ids: range) -> Outcome:
    return check_samples(world, read_samples(directory, unit_ids), set(unit_ids))


def check_samples(world: World, samples: Iterable[Sample], unit_ids: AbstractSet[int]) -> Outcome:
    findings = {name: Findings() for name in CHECK_NAMES}
    picture_checker = PictureChecker(world, findings, unit_ids)
    trust_checker = TrustChecker(world, findings, unit_ids)
    request_time_counts: Counter[int] = Counter()
    for sample in samples:
        picture_checker.check_sample(sample)
        trust_checker.check_sample(sample)
        request_time_counts[sample.received_ms - sample.sent_ms] += 1
    return Outcome(findings, picture_checker.age_counts, request_time_counts)


def list_validity_problems(
    world: World, events: list[Event], findings: dict[str, Findings]
) -> list[str]:
    by_kind = world.events_by_kind
    problems = []
    # Version 1 has no event for the end.
    if events[0]["version"] > 1 and not by_kind["end"]:
        problems.append("the run was interrupted")
    for incident in by_kind["incident"]:
        finished = {event["machine_index"] for event in by_kind["machine_finished"]}
        if unfinished := sorted(set(range(incident["machine_count"])) - finished):
            problems.append(f"machines {unfinished} did not finish")
    for description, (sent_hz, dropped_hz) in compute_flood_rates(world).items():
        if sent_hz < MIN_FLOOD_RATE_HZ or not dropped_hz:
            problems.append(f"{description} were too slow, or did not reach the protocol")
    required = ["delivery"]
    required += ["growth"] if any(each.get("is_soak") for each in by_kind["incident"]) else []
    required += sorted(list_message_checks(world))
    required += ["marks"] if by_kind["conflict"] else []
    required += ["withdrawn_keys", "exclusion"] if by_kind["revocation"] else []
    return problems + [f"{name} checked nothing" for name in required if not findings[name].checked]


def compute_flood_rates(world: World) -> dict[str, tuple[float, float]]:
    """Returns the mean rates at which junk was sent to a node, and dropped by its protocol."""
    rates = {}
    for description, is_insider in [("outsiders' floods", False), ("insiders' floods", True)]:
        if floods := [e for e in world.events_by_kind["flood"] if e["is_insider"] == is_insider]:
            duration_s, sent_count, dropped_count = (
                sum(flood[field] for flood in floods)
                for field in ["duration_s", "sent_count", "dropped_count"]
            )
            rates[description] = (sent_count / duration_s, dropped_count / duration_s)
    return rates


def print_conditions(world: World, events: list[Event]) -> None:
    """Prints what the machines and the checker itself added to the scripted faults."""
    # The channel's faults may be recorded ahead.
    end_ms = max(
        event["time_ms"] for event in events if event["kind"] not in ["partition", "surge"]
    )
    print(f"Recorded {(end_ms - world.start_ms) / 1000:.0f} s.")
    for machine_index, *times_ms in find_power_losses(events):
        lost, back = (
            f"{(each - world.start_ms) / 1000:.1f} s" if each else "never" for each in times_ms
        )
        print(f"Machine {machine_index} lost its processes at {lost}. Restart: {back}.")
    for description, kind in [
        ("Delays of the checker", "stall"),
        ("Slow fsync calls", "slow_fsync"),
    ]:
        delays = [
            event for event in world.events_by_kind[kind] if event["time_ms"] > world.start_ms
        ]
        if delays:
            worst = max(delays, key=lambda event: event["time_ms"] - event["start_ms"])
            print(
                f"{description}: {len(delays)} over {MIN_LAG_MS} ms, the longest "
                f"{worst['time_ms'] - worst['start_ms']} ms "
                f"from {(worst['start_ms'] - world.start_ms) / 1000:.1f} s"
            )
    if reports := [e for e in world.events_by_kind["airtime"] if e["time_ms"] > world.start_ms]:
        utilization = mean(report["utilization"] for report in reports)
        refused_count = sum(report["refused_count"] for report in reports)
        print(f"Airtime: {utilization:.0%}. Frames refused by full radio queues: {refused_count}")
    for description, (sent_hz, dropped_hz) in compute_flood_rates(world).items():
        print(
            f"Rate of {description}: {sent_hz:.0f} Hz sent, {dropped_hz:.0f} Hz dropped as frames"
        )
    loads = defaultdict(list)
    for event in world.events_by_kind["load"]:
        if event["time_ms"] > world.start_ms:
            loads[event["machine_index"]].append(event["busy_share"])
    for machine_index, shares in sorted(loads.items()):
        print(
            f"Processors of machine {machine_index}: {mean(shares):.0%} busy, and over "
            f"{SATURATED_SHARE:.0%} for {sum(share > SATURATED_SHARE for share in shares)} s"
        )
    if lost_count := sum(event["count"] for event in world.events_by_kind["transit_loss"]):
        print(f"Datagrams lost or reordered inside the checker: {lost_count}")


def print_timeline(world: World, late_counts: Counter[int]) -> None:
    """Prints the late entries of each interval of a full-size run, beside its load."""
    if not late_counts or not world.events_by_kind["airtime"]:
        return
    shares: dict[tuple[str, int], list[float]] = defaultdict(list)
    columns = [("airtime", "utilization"), ("load", "busy_share"), ("load", "stolen_share")]
    for kind, field in columns:
        for event in world.events_by_kind[kind]:
            index = (event["time_ms"] - world.start_ms) // (1000 * TIMELINE_INTERVAL_S)
            shares[field, index].append(event.get(field, 0))
    print("Second  Late entries  Airtime  Processors  Steal")
    for index in sorted({second // TIMELINE_INTERVAL_S for second in late_counts}):
        start_s = index * TIMELINE_INTERVAL_S
        count = sum(late_counts[start_s + offset] for offset in range(TIMELINE_INTERVAL_S))
        airtime, load, steal = (mean(shares[field, index] or [0]) for _, field in columns)
        print(f"{start_s:6} {count:13} {airtime:8.0%} {load:11.0%} {steal:6.0%}")


def print_percentiles(description: str, counts: Counter[int]) -> None:
    if counts:
        p50, p99, maximum = (find_percentile(counts, share) for share in [0.5, 0.99, 1])
        print(f"{description} in ms: p50 {p50}, p99 {p99}, max {maximum}")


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
    archive_kib = max(each.get("archive_kib", 0) for readings in processes for each in readings)
    print(f"Largest archive: {archive_kib} KiB")
    readings = max(processes, key=len)
    first_ms, last_ms = readings[0]["time_ms"], readings[-1]["time_ms"]
    for start_ms in range(first_ms, last_ms - 120_000, RESOURCE_REPORT_INTERVAL_MS):
        memory_mib, disk_mib = (
            compute_minute_mean(readings, field, start_ms) / 1024
            for field in ["memory_kib", "disk_kib"]
        )
        print(
            f"    {readings[0]['device']}, minute {(start_ms - first_ms) // 60_000:3}: "
            f"memory {memory_mib:.1f} MiB, other files {disk_mib:.1f} MiB"
        )
