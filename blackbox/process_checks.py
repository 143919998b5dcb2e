"""Checks of what an operator sees: commands' results, failed requests, memory and disk."""

import itertools
from collections import defaultdict
from statistics import mean

from .client import ARCHIVE_LIMIT_MIB
from .findings import Findings
from .record import Event
from .world import World

MAX_MEMORY_KIB = 64 * 1024
# A node keeps 31 minutes of history, so it may grow until then.
FILL_MS = 32 * 60_000
MIN_LEVEL_MS = 5 * 60_000
# After FILL_MS, the growth per minute must be under this share of that before it.
MAX_GROWTH_RATIO = 0.2
# One allocation or one history file may add this much without being a trend.
GROWTH_NOISE_KIB = {"memory_kib": 256, "disk_kib": 16}


def check_processes(world: World, findings: dict[str, Findings]) -> None:
    for event in world.events_by_kind["expectation"]:
        is_met = event["actual"] == event["expected"]
        require(findings["operations"], is_met, event["description"], event)
    for event in world.events_by_kind["request_failed"]:
        times_ms = (event["sent_ms"], event["time_ms"])
        # A kill's event is written just before the signal, so the failure comes after it.
        if world.get_component(event["device"], *times_ms):
            require(findings["operations"], False, f"request to {event['device']}", event)
    for (name, _), readings in group_readings(world).items():
        peak = max(readings, key=lambda reading: reading["peak_memory_kib"])
        require(findings["memory"], peak["peak_memory_kib"] <= MAX_MEMORY_KIB, name, peak)
        if world.has_topology:
            check_archive(findings["disk"], readings)
        if readings[-1]["time_ms"] - readings[0]["time_ms"] >= FILL_MS + MIN_LEVEL_MS:
            for field in GROWTH_NOISE_KIB:
                check_growth(findings["growth"], readings, field)


def group_readings(world: World) -> dict[tuple[str, int], list[Event]]:
    """Returns the resource readings of each honest process."""
    readings = defaultdict(list)
    for event in world.events_by_kind["resources"]:
        if world.devices[event["device"]].is_honest:
            readings[event["device"], event["pid"]].append(event)
    return readings


def check_archive(findings: Findings, readings: list[Event]) -> None:
    """A node adds a file before it removes the oldest, so one reading may be over the limit."""
    for pair in itertools.pairwise(readings):
        archive_kib = min(reading.get("archive_kib", 0) for reading in pair)
        require(findings, archive_kib <= ARCHIVE_LIMIT_MIB * 1024, pair[1]["device"], pair[1])


def compute_minute_mean(readings: list[Event], field: str, start_ms: int) -> float:
    return float(mean(each[field] for each in readings if 0 <= each["time_ms"] - start_ms < 60_000))


def check_growth(findings: Findings, readings: list[Event], field: str) -> None:
    first_ms, last_ms = readings[0]["time_ms"], readings[-1]["time_ms"] - 60_000
    first_kib, filled_kib, last_kib = (
        compute_minute_mean(readings, field, start_ms)
        for start_ms in [first_ms, first_ms + FILL_MS, last_ms]
    )
    continued_kib = max(0, filled_kib - first_kib) * (last_ms - first_ms - FILL_MS) / FILL_MS
    is_met = last_kib - filled_kib <= continued_kib * MAX_GROWTH_RATIO + GROWTH_NOISE_KIB[field]
    details = {"first": first_kib, "filled": filled_kib, "last": last_kib}
    require(findings, is_met, f"{field} of {readings[0]['device']}", details)


def require(findings: Findings, is_met: bool, subject: str, details: Event) -> None:
    findings.checked += 1
    if not is_met:
        findings.violations += 1
        findings.add_example(subject, f"{subject}: {details}")
