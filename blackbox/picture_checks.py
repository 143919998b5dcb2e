"""Checks each response of an honest node against the ground truth and the earlier responses."""

import math
from collections import Counter, defaultdict

from .findings import Findings
from .record import EPOCH_MS, FAST_EPOCH_MS, Entry, Event, Sample
from .track import METRES_PER_LATITUDE_DEG, METRES_PER_LONGITUDE_DEG
from .world import HOP_KEY_RECOVERY_MS, STARTUP_MS, DeviceTruth, World

DELIVERY_MS = 3000
PROPAGATION_MS = 10_000
STALE_AFTER_MS = 5000
AGE_TOLERANCE_MS = 200
FIRST_KEY_EPOCH = 0
POSITION_TOLERANCE_M = 1
VELOCITY_TOLERANCE_MPS = 1
# The schedule's delay until the hop key changes, and the time for which the old one is heard.
HOP_KEY_CHANGE_MS = 13_000 + 10_000


class PictureChecker:
    def __init__(self, world: World, findings: dict[str, Findings]) -> None:
        self.world = world
        self.findings = findings
        self.start_ms = world.events_by_kind["start"][0]["time_ms"]
        # Of honest origins that were connected to the observer.
        self.age_counts: Counter[int] = Counter()
        # For each observer and unit: the last response that listed the unit, and its entry.
        self.last_shown: dict[str, dict[int, tuple[Sample, Entry]]] = defaultdict(dict)
        # For each unit: the newest entry that an honest node has shown.
        self.newest_shown: dict[int, Entry] = {}
        # For each observer: since when it has shown each unit and sequence of its last response.
        self.shown_since: dict[str, dict[tuple[int, int], int]] = {}
        # For each observer and marked key: the last response that showed the mark.
        self.marks: dict[tuple[str, int, int], Sample] = {}

    def check_sample(self, sample: Sample) -> None:
        if not self.world.devices[sample.observer].is_honest:
            self.check_exclusion(sample)
            return
        entries = {entry.id: entry for entry in sample.entries}
        last_shown = self.last_shown[sample.observer]
        for entry in sample.entries:
            before = last_shown.get(entry.id)
            self.check_age(sample, entry)
            self.check_trust(sample, entry)
            if before is None or get_content(before[1]) != get_content(entry):
                self.check_authenticity(sample, entry)
            if before is not None:
                self.check_monotonicity(sample, entry, *before)
        if sample.sent_ms - DELIVERY_MS >= self.world.warmup_end_ms:
            self.check_delivery(sample, entries)
            self.check_silent_units(sample, entries)
        for unit_id in sample.marked_ids:
            is_met = not self.has_one_honest_holder(unit_id)
            self.require("false_marks", is_met, sample, unit_id, "is honest")
        self.check_conflicts(sample, entries)
        self.check_withdrawn_keys(sample, entries)
        for unit_id, (previous_sample, entry) in last_shown.items():
            if unit_id not in entries and previous_sample.pid == sample.pid:
                self.require("silent_units", False, sample, entry, "is no longer listed")
        for entry in sample.entries:
            last_shown[entry.id] = (sample, entry)
            newest = self.newest_shown.get(entry.id)
            if newest is None or newest.sequence < entry.sequence:
                self.newest_shown[entry.id] = entry
        since_ms = self.shown_since.get(sample.observer, {})
        updates = ((entry.id, entry.sequence) for entry in sample.entries)
        self.shown_since[sample.observer] = {
            update: since_ms.get(update, sample.received_ms) for update in updates
        }

    def check_authenticity(self, sample: Sample, entry: Entry) -> None:
        holders = [self.world.devices[name] for name in self.world.holders.get(entry.id, [])]
        is_fed = any(matches_device(entry, holder) for holder in holders)
        is_fed = is_fed and entry.fix_time <= sample.received_ms + AGE_TOLERANCE_MS
        self.require("authenticity", is_fed, sample, entry, "was never fed to its origin")
        if self.has_one_honest_holder(entry.id) and entry.id in self.newest_shown:
            rival = self.newest_shown[entry.id]
            if rival.sequence == entry.sequence and rival.condition == entry.condition == "live":
                is_equal = get_content(rival) == get_content(entry)
                self.require("authenticity", is_equal, sample, entry, "differs at another node")

    def check_monotonicity(
        self, sample: Sample, entry: Entry, previous_sample: Sample, previous: Entry
    ) -> None:
        is_met = entry.sequence >= previous.sequence
        if previous_sample.pid == sample.pid:
            if entry.sequence == previous.sequence:
                is_met = get_content(entry) == get_content(previous)
        elif not is_met:
            # A restarted node may go back only if no connected node holds what it last showed.
            peers = self.world.get_component(sample.observer, sample.sent_ms, sample.sent_ms)
            is_met = bool(peers) and not any(
                self.last_shown[peer][entry.id][1].sequence >= previous.sequence
                for peer in peers - {sample.observer}
                if entry.id in self.last_shown[peer]
            )
        self.require("monotonicity", is_met, sample, entry, f"follows sequence {previous.sequence}")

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
        if not self.world.stalls.overlaps(sample.sent_ms - STARTUP_MS, sample.received_ms):
            self.require("age", is_met, sample, entry, "has a wrong age or condition")

    def check_delivery(self, sample: Sample, entries: dict[int, Entry]) -> None:
        due_fix_ms = (sample.sent_ms - DELIVERY_MS) // EPOCH_MS * EPOCH_MS
        for name in self.world.get_component(sample.observer, due_fix_ms, sample.received_ms):
            origin = self.world.devices[name]
            if origin.muted.overlaps(due_fix_ms, sample.sent_ms):
                continue
            if origin.recovering.overlaps(due_fix_ms, due_fix_ms):
                continue
            entry = entries.get(origin.unit_id)
            is_met = entry is not None and entry.fix_time >= due_fix_ms
            self.require("delivery", is_met, sample, entry or origin.unit_id, "is late")
            if entry is not None and entry.age_ms is not None and name != sample.observer:
                self.age_counts[entry.age_ms] += 1

    def check_silent_units(self, sample: Sample, entries: dict[int, Entry]) -> None:
        start_ms = sample.sent_ms - PROPAGATION_MS
        peers = self.world.get_component(sample.observer, start_ms, sample.received_ms)
        required: dict[int, int] = {}
        for peer in peers.intersection(self.shown_since):
            for (unit_id, sequence), since_ms in self.shown_since[peer].items():
                if since_ms <= start_ms and self.has_one_honest_holder(unit_id):
                    required[unit_id] = max(sequence, required.get(unit_id, 0))
        for unit_id, sequence in required.items():
            entry = entries.get(unit_id)
            is_met = entry is not None and entry.sequence >= sequence
            problem = f"lacks the last update, sequence {sequence}"
            self.require("silent_units", is_met, sample, entry or unit_id, problem)

    def check_trust(self, sample: Sample, entry: Entry) -> None:
        if self.is_honest_key(entry):
            self.require("false_marks", entry.trust == "trusted", sample, entry, "is honest")
        key = (sample.observer, entry.id, entry.key_epoch)
        if entry.trust != "trusted":
            self.marks[key] = sample
            self.require("marks", entry.condition == entry.trust, sample, entry, "hides the mark")
        elif key in self.marks:
            is_met = self.marks[key].pid != sample.pid and self.may_have_lost_marks(sample)
            self.require("marks", is_met, sample, entry, "was marked before")

    def may_have_lost_marks(self, sample: Sample) -> bool:
        restarts = self.world.devices[sample.observer].restarts
        earliest_ms = sample.sent_ms - STARTUP_MS - PROPAGATION_MS
        return any(earliest_ms <= time_ms and disk != "intact" for time_ms, disk in restarts)

    def check_conflicts(self, sample: Sample, entries: dict[int, Entry]) -> None:
        for event in self.world.events_by_kind["conflict"]:
            if self.has_propagated(event["time_ms"] + STARTUP_MS, event["witnesses"], sample):
                entry = entries.get(event["unit_id"])
                is_met = (
                    entry.trust != "trusted" if entry else event["unit_id"] in sample.marked_ids
                )
                self.require("marks", is_met, sample, entry or event["unit_id"], "is not marked")

    def check_withdrawn_keys(self, sample: Sample, entries: dict[int, Entry]) -> None:
        for event in self.get_key_events():
            if not self.has_propagated(event["time_ms"], [event["submitted_to"]], sample):
                continue
            entry = entries.get(event["unit_id"])
            if event["kind"] == "rotation":
                is_met = entry is not None and entry.key_epoch > FIRST_KEY_EPOCH
            elif entry is None:
                is_met = event["unit_id"] in sample.marked_ids
            else:
                latest_fix_ms = event["time_ms"] + PROPAGATION_MS
                is_met = entry.trust == "revoked" and entry.fix_time <= latest_fix_ms
            subject = entry or event["unit_id"]
            self.require("withdrawn_keys", is_met, sample, subject, f"ignores the {event['kind']}")

    def check_exclusion(self, sample: Sample) -> None:
        """A revoked device learns no honest position from after the change of the hop key."""
        for event in self.world.events_by_kind["revocation"]:
            limit_ms = event["time_ms"] + HOP_KEY_CHANGE_MS
            unit_id = self.world.devices[sample.observer].unit_id
            if unit_id == event["unit_id"] and sample.sent_ms > limit_ms:
                for entry in sample.entries:
                    is_met = entry.id == unit_id or entry.fix_time <= limit_ms
                    # An origin that missed the change is readable until it has caught up.
                    is_met = is_met or any(
                        self.world.devices[missed["device"]].unit_id == entry.id
                        and entry.fix_time <= missed["time_ms"] + HOP_KEY_RECOVERY_MS
                        for missed in self.world.events_by_kind["missed_hop_key"]
                    )
                    self.require("exclusion", is_met, sample, entry, "reached a revoked device")

    def has_propagated(self, event_ms: int, sources: list[str], sample: Sample) -> bool:
        start_ms = sample.sent_ms - PROPAGATION_MS
        peers = self.world.get_component(sample.observer, start_ms, sample.received_ms)
        return start_ms >= event_ms and peers.issuperset(sources)

    def get_key_events(self) -> list[Event]:
        return self.world.events_by_kind["rotation"] + self.world.events_by_kind["revocation"]

    def has_one_honest_holder(self, unit_id: int) -> bool:
        holders = self.world.holders.get(unit_id, [])
        return len(holders) == 1 and self.world.devices[holders[0]].is_honest

    def is_honest_key(self, entry: Entry) -> bool:
        if any(event["unit_id"] == entry.id for event in self.world.events_by_kind["rotation"]):
            return entry.key_epoch > FIRST_KEY_EPOCH
        return self.has_one_honest_holder(entry.id)

    def require(
        self, check: str, is_met: bool, sample: Sample, entry: Entry | int, problem: str
    ) -> None:
        def describe() -> str:
            elapsed_s = (sample.sent_ms - self.start_ms) / 1000
            shown = f"unit {entry}, not listed,"
            if isinstance(entry, Entry):
                shown = (
                    f"unit {entry.id} (key epoch {entry.key_epoch}, sequence {entry.sequence}, "
                    f"age_ms {entry.age_ms}, {entry.condition})"
                )
            return f"{elapsed_s:.2f} s, at {sample.observer}: {shown} {problem}"

        window = f"{(sample.sent_ms - self.start_ms) // 5000}"
        self.findings[check].require(is_met, window, describe)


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
    distance_m = math.hypot(
        (entry.latitude_deg - point.latitude_deg) * METRES_PER_LATITUDE_DEG,
        (entry.longitude_deg - point.longitude_deg) * METRES_PER_LONGITUDE_DEG,
    )
    error_mps = math.hypot(north_mps - point.velocity_north_mps, east_mps - point.velocity_east_mps)
    return (
        max(distance_m, abs(entry.altitude_hae_m - point.altitude_hae_m)) <= POSITION_TOLERANCE_M
        and error_mps <= VELOCITY_TOLERANCE_MPS
        and not device.muted.overlaps(entry.fix_time, entry.fix_time)
    )
