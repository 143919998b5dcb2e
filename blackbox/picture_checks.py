"""Checks the positions in each response against the ground truth and the earlier responses."""

import math
from collections import Counter, defaultdict
from collections.abc import Set as AbstractSet

from .clock import EPOCH_MS, FAST_EPOCH_MS
from .findings import Findings
from .record import NO_SEQUENCE, Entry, Sample
from .sample_checker import PROPAGATION_MS, SampleChecker
from .world import STARTUP_MS, DeviceTruth, World, trim_cache

DELIVERY_MS = 3000
STALE_AFTER_MS = 5000
AGE_TOLERANCE_MS = 200
POSITION_TOLERANCE_M = 1
VELOCITY_TOLERANCE_MPS = 1
# Requests are aligned with multiples of this.
TICK_MS = 250


class PictureChecker(SampleChecker):
    def __init__(
        self, world: World, findings: dict[str, Findings], unit_ids: AbstractSet[int]
    ) -> None:
        super().__init__(world, findings, unit_ids)
        self.origins = {name for name, each in world.devices.items() if each.unit_id in unit_ids}
        # Of honest origins that were connected to the observer.
        self.age_counts: Counter[int] = Counter()
        # For each observer and unit: the boot that last listed the unit, and its entry.
        self.last_shown: dict[str, dict[int, tuple[int, Entry]]] = defaultdict(dict)
        # For each unit: the newest entry that an honest node has shown.
        self.newest_shown: dict[int, Entry] = {}
        # For each observer: its last response.
        self.last_samples: dict[str, Sample] = {}
        # For each observer and unit: since when it has shown its last entry.
        self.shown_since: dict[str, dict[int, int]] = defaultdict(dict)
        # For each observer: the honest entries of its last response that were past their deadline.
        self.silent_entries: dict[str, list[Entry]] = {}
        self.response_times_ms: dict[str, int] = {}
        # For each tick and set of connected nodes: the sequence that each silent unit must have.
        self.required_sequences: dict[tuple[int, frozenset[str]], dict[int, int]] = {}

    def check_sample(self, sample: Sample) -> None:
        if not self.world.devices[sample.observer].is_honest:
            return
        self.check_stored_entries(sample)
        sample = sample._replace(entries=[e for e in sample.entries if e.sequence != NO_SEQUENCE])
        entries = {entry.id: entry for entry in sample.entries}
        last_shown = self.last_shown[sample.observer]
        for entry in sample.entries:
            before = last_shown.get(entry.id)
            self.check_age(sample, entry)
            if before is None or get_content(before[1]) != get_content(entry):
                self.check_authenticity(sample, entry)
                self.shown_since[sample.observer][entry.id] = sample.received_ms
            if before is not None:
                self.check_monotonicity(sample, entry, *before)
            last_shown[entry.id] = (sample.boot_id, entry)
            newest = self.newest_shown.get(entry.id)
            if newest is None or newest.sequence < entry.sequence:
                self.newest_shown[entry.id] = entry
        if sample.sent_ms - DELIVERY_MS >= self.world.warmup_end_ms:
            self.check_delivery(sample, entries)
            self.check_silent_units(sample, entries)
        for unit_id in last_shown.keys() - entries.keys():
            boot_id, entry = last_shown[unit_id]
            if boot_id == sample.boot_id:
                self.require("monotonicity", False, sample, entry, "is no longer listed")
        self.response_times_ms[sample.observer] = sample.sent_ms
        self.silent_entries[sample.observer] = [
            entry
            for entry in sample.entries
            if entry.fix_time < sample.sent_ms - DELIVERY_MS
            and self.is_honest_key(entry.id, entry.key_epoch)
        ]

    def check_stored_entries(self, sample: Sample) -> None:
        """An entry from before a restart meets no deadline, but must be true and not lost."""
        for entry in sample.entries:
            if entry.sequence == NO_SEQUENCE:
                self.check_age(sample, entry)
                self.check_authenticity(sample, entry)
                self.require("age", entry.condition != "live", sample, entry, "is a stored entry")
        last = self.last_samples.get(sample.observer)
        self.last_samples[sample.observer] = sample
        if last is None or last.boot_id == sample.boot_id:
            return
        restarts = self.world.devices[sample.observer].restarts
        disks = {disk for time_ms, disk in restarts if last.sent_ms <= time_ms <= sample.sent_ms}
        if disks == {"intact"}:
            fix_times = {entry.id: entry.fix_time for entry in sample.entries}
            for entry in last.entries:
                is_met = fix_times.get(entry.id, 0) >= entry.fix_time
                is_met |= not self.is_honest_key(entry.id, entry.key_epoch)
                self.require("monotonicity", is_met, sample, entry, "was lost in a restart")

    def check_authenticity(self, sample: Sample, entry: Entry) -> None:
        holders = [self.world.devices[name] for name in self.world.holders.get(entry.id, [])]
        if entry.id in self.rotated_ids and self.is_honest_key(entry.id, entry.key_epoch):
            holders = [holder for holder in holders if holder.is_honest]
        is_fed = any(matches_device(entry, holder) for holder in holders)
        is_fed = is_fed and entry.fix_time <= sample.received_ms + AGE_TOLERANCE_MS
        self.require("authenticity", is_fed, sample, entry, "was never fed to its origin")
        if entry.id in self.honest_ids and entry.id in self.newest_shown:
            rival = self.newest_shown[entry.id]
            if rival.sequence == entry.sequence and rival.condition == entry.condition == "live":
                is_equal = get_content(rival) == get_content(entry)
                self.require("authenticity", is_equal, sample, entry, "differs at another node")

    def check_monotonicity(
        self, sample: Sample, entry: Entry, previous_boot_id: int, previous: Entry
    ) -> None:
        is_met, deadline_ms = entry.sequence >= previous.sequence, None
        if previous_boot_id == sample.boot_id:
            if entry.sequence == previous.sequence:
                is_met = get_content(entry) == get_content(previous)
        elif not is_met:
            # A restarted node may go back only to the newest update that a connected node holds.
            peers = self.world.get_component(sample.observer, sample.sent_ms, sample.sent_ms)
            deadline_ms = PROPAGATION_MS if peers else None
            is_met = bool(peers) and not any(
                self.last_shown[peer][entry.id][1].sequence > entry.sequence
                for peer in peers - {sample.observer}
                if entry.id in self.last_shown[peer]
            )
        problem = f"follows sequence {previous.sequence}"
        self.require("monotonicity", is_met, sample, entry, problem, deadline_ms)

    def check_age(self, sample: Sample, entry: Entry) -> None:
        if entry.age_ms is None:
            is_met = not sample.is_time_known and entry.condition != "live"
        else:
            age_time_ms = entry.fix_time + entry.age_ms
            is_met = (
                sample.sent_ms - AGE_TOLERANCE_MS <= age_time_ms
                and age_time_ms <= sample.received_ms + AGE_TOLERANCE_MS
                and (entry.condition != "live" or entry.age_ms <= STALE_AFTER_MS)
            )
        # A stalled receiver feed makes a node's time late by as much.
        self.require("age", is_met, sample, entry, "has a wrong age or condition", STARTUP_MS)

    def check_delivery(self, sample: Sample, entries: dict[int, Entry]) -> None:
        due_fix_ms = (sample.sent_ms - DELIVERY_MS) // EPOCH_MS * EPOCH_MS
        if not self.world.devices[sample.observer].running.covers(due_fix_ms, sample.received_ms):
            return
        peers = self.world.get_component(sample.observer, due_fix_ms, due_fix_ms + DELIVERY_MS)
        elapsed_ms = sample.sent_ms - due_fix_ms
        for name in peers & self.origins:
            origin = self.world.devices[name]
            if origin.recovering.overlaps(due_fix_ms, due_fix_ms):
                continue
            entry = entries.get(origin.unit_id)
            if origin.muted.overlaps(due_fix_ms, due_fix_ms):
                if entry and origin.muted.covers(due_fix_ms - EPOCH_MS * 2, sample.received_ms):
                    is_met, problem = entry.condition != "live", "hides that it has no fix"
                    self.require("delivery", is_met, sample, entry, problem, elapsed_ms)
                continue
            is_met = entry is not None and entry.fix_time >= due_fix_ms
            self.require("delivery", is_met, sample, entry or origin.unit_id, "is late", elapsed_ms)
            is_counted = name != sample.observer and not origin.muted.overlaps(
                due_fix_ms, sample.sent_ms
            )
            if is_counted and entry is not None and entry.age_ms is not None:
                self.age_counts[entry.age_ms] += 1

    def check_silent_units(self, sample: Sample, entries: dict[int, Entry]) -> None:
        start_ms = (sample.sent_ms - PROPAGATION_MS) // TICK_MS * TICK_MS
        peers = self.world.get_component(sample.observer, start_ms, sample.received_ms)
        if (start_ms, peers) not in self.required_sequences:
            trim_cache(self.required_sequences)
            self.required_sequences[start_ms, peers] = self.list_silent_heads(start_ms, peers)
        for unit_id, sequence in self.required_sequences[start_ms, peers].items():
            entry = entries.get(unit_id)
            is_met = entry is not None and entry.sequence >= sequence
            problem = f"lacks the last update, sequence {sequence}"
            self.require("silent_units", is_met, sample, entry or unit_id, problem, PROPAGATION_MS)

    def list_silent_heads(self, start_ms: int, peers: frozenset[str]) -> dict[int, int]:
        """Returns the highest sequence of each unit that one of `peers` shows since `start_ms`."""
        heads: dict[int, int] = {}
        for peer in peers.intersection(self.silent_entries):
            restarts, sent_ms = self.world.devices[peer].restarts, self.response_times_ms[peer]
            # The node may have lost the entry with its disk since that response.
            if any(sent_ms < at_ms <= start_ms and disk != "intact" for at_ms, disk in restarts):
                continue
            for entry in self.silent_entries[peer]:
                if self.shown_since[peer][entry.id] <= start_ms:
                    heads[entry.id] = max(entry.sequence, heads.get(entry.id, 0))
        return heads


def get_content(entry: Entry) -> tuple[object, ...]:
    position = (entry.latitude_deg, entry.longitude_deg, entry.altitude_hae_m)
    velocity = (entry.velocity_north_mps, entry.velocity_east_mps)
    return (entry.callsign, entry.key_epoch, entry.sequence, entry.fix_time, position, velocity)


def matches_device(entry: Entry, device: DeviceTruth) -> bool:
    if entry.callsign != device.callsign or entry.fix_time % FAST_EPOCH_MS != 0:
        return False
    if device.track is None:
        return True
    north_mps, east_mps = entry.velocity_north_mps, entry.velocity_east_mps
    if entry.altitude_hae_m is None or north_mps is None or east_mps is None:
        return False
    point = device.track.compute_point(entry.fix_time)
    distance_m = point.compute_distance_m(entry.latitude_deg, entry.longitude_deg)
    error_mps = math.hypot(north_mps - point.velocity_north_mps, east_mps - point.velocity_east_mps)
    return (
        max(distance_m, abs(entry.altitude_hae_m - point.altitude_hae_m)) <= POSITION_TOLERANCE_M
        and error_mps <= VELOCITY_TOLERANCE_MPS
        and not device.muted.overlaps(entry.fix_time, entry.fix_time)
    )
