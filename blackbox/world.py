"""The ground truth of a record: which nodes were running, honest and connected, and when."""

import bisect
import functools
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

from .power_loss import list_power_loss_events
from .record import Event
from .track import Track

STARTUP_MS = 3000
HOP_KEY_RECOVERY_MS = 10_000
WARMUP_MS = 10_000
# From a revocation until radios change the hop key. The manual asks for 12 s after the submission.
HOP_KEY_DELAY_MS = 13_000
# A longer delay of the checker is a stall.
MAX_LAG_MS = 250
NEVER_MS = 1 << 62
# Samples come in order of time, so a cache needs only its newest entries.
CACHE_CAPACITY = 500


class Intervals:
    """Half-open intervals of time, so that each change takes effect at its own millisecond."""

    def __init__(self) -> None:
        self.bounds_ms: list[list[int]] = []

    def begin_interval(self, time_ms: int) -> None:
        self.bounds_ms.append([time_ms, NEVER_MS])

    def end_interval(self, time_ms: int) -> None:
        if self.bounds_ms:
            self.bounds_ms[-1][1] = min(self.bounds_ms[-1][1], time_ms)

    def covers(self, start_ms: int, end_ms: int) -> bool:
        return any(first <= start_ms and end_ms < last for first, last in self.bounds_ms)

    def overlaps(self, start_ms: int, end_ms: int) -> bool:
        return bool(self.bounds_ms) and any(
            first <= end_ms and start_ms < last for first, last in self.bounds_ms
        )


@dataclass
class DeviceTruth:
    unit_id: int
    callsign: str
    # Unknown for the nodes of a `firemesh run`.
    track: Track | None
    neighbours: set[str]
    is_honest: bool = True
    # From STARTUP_MS after a start or a resumption, until a kill or a pause.
    running: Intervals = field(default_factory=Intervals)
    # Without a fix or a writable disk: no position of these times may be published.
    muted: Intervals = field(default_factory=Intervals)
    # The first STARTUP_MS after a disk has become writable again.
    recovering: Intervals = field(default_factory=Intervals)
    # From its last kill or pause before a missed hop key, until it must have caught up.
    lacking_hop_key: Intervals = field(default_factory=Intervals)
    restarts: list[tuple[int, str]] = field(default_factory=list)


class World:
    def __init__(self, events: list[Event]) -> None:
        self.events_by_kind: dict[str, list[Event]] = defaultdict(list)
        self.devices: dict[str, DeviceTruth] = {}
        self.holders: dict[int, list[str]] = defaultdict(list)
        self.partitions: list[tuple[Intervals, frozenset[str]]] = []
        self.stalls = Intervals()
        # While the jammer destroys over 40% of the frames, no link counts.
        self.surges = Intervals()
        self.warmup_end_ms = NEVER_MS
        derived_events = list_power_loss_events(events, HOP_KEY_DELAY_MS)
        for event in sorted(events + derived_events, key=lambda event: event["time_ms"]):
            self.events_by_kind[event["kind"]].append(event)
            self.apply_event(event)
        self.start_ms = (self.events_by_kind["schedule"] or events)[0]["time_ms"]
        self.has_topology = any(device.track for device in self.devices.values())
        all_intervals = [self.surges, *(intervals for intervals, _ in self.partitions)]
        all_intervals += [device.running for device in self.devices.values()]
        self.change_times_ms = sorted(
            {time_ms for each in all_intervals for bounds in each.bounds_ms for time_ms in bounds}
        )
        self.components: dict[tuple[int, int], dict[str, frozenset[str]]] = {}

    def get_component(self, name: str, start_ms: int, end_ms: int) -> frozenset[str]:
        """Returns the running honest devices that one path joins to `name` throughout."""
        find_index = functools.partial(bisect.bisect, self.change_times_ms)
        key = (find_index(start_ms), find_index(end_ms))
        if key not in self.components:
            trim_cache(self.components)
            self.components[key] = self.compute_components(start_ms, end_ms)
        return self.components[key].get(name, frozenset())

    def compute_components(self, start_ms: int, end_ms: int) -> dict[str, frozenset[str]]:
        remaining = {
            name
            for name, device in self.devices.items()
            if device.is_honest and device.running.covers(start_ms, end_ms)
        }
        if self.surges.overlaps(start_ms, end_ms):
            return {name: frozenset([name]) for name in remaining}
        if not self.has_topology:
            return dict.fromkeys(remaining, frozenset(remaining))
        sides = [side for times, side in self.partitions if times.overlaps(start_ms, end_ms)]
        components: dict[str, frozenset[str]] = {}
        while remaining:
            members = [remaining.pop()]
            for member in members:
                for neighbour in self.devices[member].neighbours & remaining:
                    if all((member in side) == (neighbour in side) for side in sides):
                        remaining.remove(neighbour)
                        members.append(neighbour)
            components.update(dict.fromkeys(members, frozenset(members)))
        return components

    def apply_event(self, event: Event) -> None:
        name, time_ms = event.get("device", ""), event["time_ms"]
        match event["kind"]:
            case "device":
                track = event["track"] and Track(*event["track"])
                neighbours = set(event["neighbours"])
                self.devices[name] = DeviceTruth(
                    event["unit_id"], event["callsign"], track, neighbours
                )
                self.holders[event["unit_id"]].append(name)
                for neighbour in neighbours:
                    self.devices[neighbour].neighbours.add(name)
            case "link":
                self.devices[name].neighbours.add(event["peer"])
                self.devices[event["peer"]].neighbours.add(name)
            case "dishonest":
                self.devices[name].is_honest = False
            case "up":
                self.devices[name].running.begin_interval(time_ms + STARTUP_MS)
            case "down":
                self.devices[name].running.end_interval(event.get("last_seen_ms") or time_ms)
            case "missed_hop_key":
                device = self.devices[name]
                *earlier_bounds_ms, last_bounds_ms = device.running.bounds_ms
                last_bounds_ms[0] = time_ms + HOP_KEY_RECOVERY_MS
                down_ms = earlier_bounds_ms[-1][1] if earlier_bounds_ms else 0
                device.lacking_hop_key.bounds_ms.append([down_ms, last_bounds_ms[0]])
            case "restart":
                self.devices[name].restarts.append((time_ms, event["disk"]))
            case "mute":
                self.devices[name].muted.begin_interval(time_ms)
            case "unmute":
                self.devices[name].muted.end_interval(time_ms)
            case "storage_restored":
                self.devices[name].recovering.bounds_ms.append([time_ms, time_ms + STARTUP_MS])
            case "partition":
                if self.partitions:
                    self.partitions[-1][0].end_interval(time_ms)
                if event["side"]:
                    self.partitions.append((Intervals(), frozenset(event["side"])))
                    self.partitions[-1][0].begin_interval(time_ms)
            case "surge":
                self.surges.bounds_ms.append([time_ms, time_ms + event["duration_ms"]])
            case "stall" if time_ms - event["start_ms"] > MAX_LAG_MS:
                if self.stalls.overlaps(event["start_ms"], time_ms):
                    last_bounds_ms = self.stalls.bounds_ms[-1]
                    last_bounds_ms[:] = [min(last_bounds_ms[0], event["start_ms"]), time_ms]
                else:
                    self.stalls.bounds_ms.append([event["start_ms"], time_ms])
            case "warmup":
                self.warmup_end_ms = time_ms + WARMUP_MS


def trim_cache(cache: dict[Any, Any]) -> None:
    if len(cache) >= CACHE_CAPACITY:
        del cache[next(iter(cache))]
