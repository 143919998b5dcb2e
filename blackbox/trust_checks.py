"""Checks marks, rotations and revocations in each response."""

from collections import defaultdict
from collections.abc import Set as AbstractSet

from .findings import Findings
from .record import NO_SEQUENCE, Entry, Mark, Sample
from .sample_checker import FIRST_KEY_EPOCH, PROPAGATION_MS, SampleChecker
from .world import HOP_KEY_DELAY_MS, STARTUP_MS, World

# The disks on which whatever a node has shown of keys and marks must survive.
DURABLE_DISKS = ["intact", "power_loss"]


class TrustChecker(SampleChecker):
    def __init__(
        self, world: World, findings: dict[str, Findings], unit_ids: AbstractSet[int]
    ) -> None:
        super().__init__(world, findings, unit_ids)
        # For each observer and unit: the key epoch of the last mark shown, and when.
        self.marks: dict[str, dict[int, tuple[int, int]]] = defaultdict(dict)
        # For each observer and unit: the last entry that showed a successor or a revoked key.
        self.key_changes: dict[tuple[str, int], tuple[Entry, int]] = {}

    def check_sample(self, sample: Sample) -> None:
        if not self.world.devices[sample.observer].is_honest:
            self.check_exclusion(sample)
            return
        units: dict[int, Entry | Mark] = {entry.id: entry for entry in sample.entries}
        units.update((mark.id, mark) for mark in sample.marks)
        self.check_marks_stay(sample, units)
        for mark in sample.marks:
            self.check_mark_without_position(sample, mark)
        for entry in sample.entries:
            self.check_trust(sample, entry)
            if entry.sequence != NO_SEQUENCE:
                self.check_known_key_change(sample, entry)
        self.check_conflicts(sample, units)
        self.check_withdrawn_keys(sample, units)

    def check_trust(self, sample: Sample, entry: Entry) -> None:
        if self.is_honest_key(entry.id, entry.key_epoch):
            self.require("false_marks", entry.trust == "trusted", sample, entry, "is honest")
        if entry.trust != "trusted":
            self.marks[sample.observer][entry.id] = (entry.key_epoch, sample.sent_ms)
            self.require("marks", entry.condition == entry.trust, sample, entry, "hides the mark")

    def check_mark_without_position(self, sample: Sample, mark: Mark) -> None:
        key_epoch = mark.key_epoch
        if key_epoch is None:
            known = self.get_known_key_change(sample, mark.id)
            key_epoch = known.key_epoch if known else FIRST_KEY_EPOCH
        is_met = not self.is_honest_key(mark.id, key_epoch)
        self.require("false_marks", is_met, sample, mark.id, "is honest")
        self.marks[sample.observer][mark.id] = (key_epoch, sample.sent_ms)

    def check_marks_stay(self, sample: Sample, units: dict[int, Entry | Mark]) -> None:
        for unit_id, (key_epoch, shown_ms) in self.marks[sample.observer].items():
            unit = units.get(unit_id)
            if unit is None:
                # It is listed as trusted, which may refer to a successor key.
                is_met = unit_id in self.rotated_ids
            else:
                is_met = unit.trust != "trusted" or unit.key_epoch != key_epoch
            loss_ms = self.find_disk_loss_ms(sample, shown_ms)
            if loss_ms is None:
                self.require("marks", is_met, sample, get_subject(unit, unit_id), "was marked")
            elif sample.sent_ms >= loss_ms + PROPAGATION_MS:
                subject, problem = get_subject(unit, unit_id), "was marked before the disk's loss"
                self.require("marks", is_met, sample, subject, problem, PROPAGATION_MS)

    def check_known_key_change(self, sample: Sample, entry: Entry) -> None:
        """Once a node has shown a key change, it shows no new update under the withdrawn key."""
        if known := self.get_known_key_change(sample, entry.id):
            is_met = entry.key_epoch >= known.key_epoch
            if known.trust == "revoked" and entry.key_epoch == known.key_epoch:
                is_met = entry.trust == "revoked" and entry.sequence <= known.sequence
            self.require("withdrawn_keys", is_met, sample, entry, "uses a key known as withdrawn")
        if entry.key_epoch > FIRST_KEY_EPOCH or entry.trust == "revoked":
            self.key_changes[sample.observer, entry.id] = (entry, sample.sent_ms)

    def check_conflicts(self, sample: Sample, units: dict[int, Entry | Mark]) -> None:
        for event in self.world.events_by_kind["conflict"]:
            unit_id, conflict_ms = event["unit_id"], event["time_ms"] + STARTUP_MS
            if self.has_propagated(unit_id, conflict_ms, event["witnesses"], sample):
                unit = units.get(unit_id)
                is_met = unit is not None and unit.trust != "trusted"
                subject = get_subject(unit, unit_id)
                self.require("marks", is_met, sample, subject, "is not marked", PROPAGATION_MS)

    def check_withdrawn_keys(self, sample: Sample, units: dict[int, Entry | Mark]) -> None:
        by_kind = self.world.events_by_kind
        for event in by_kind["rotation"] + by_kind["revocation"]:
            unit_id = event["unit_id"]
            if not self.has_propagated(unit_id, event["time_ms"], [event["submitted_to"]], sample):
                continue
            unit = units.get(unit_id)
            if event["kind"] == "rotation":
                is_met = isinstance(unit, Entry) and unit.key_epoch > FIRST_KEY_EPOCH
            else:
                is_met = unit is not None and unit.trust == "revoked"
                if isinstance(unit, Entry):
                    is_met &= unit.fix_time <= event["time_ms"] + PROPAGATION_MS
            subject, problem = get_subject(unit, unit_id), f"ignores the {event['kind']}"
            self.require("withdrawn_keys", is_met, sample, subject, problem, PROPAGATION_MS)

    def check_exclusion(self, sample: Sample) -> None:
        """A revoked device learns no honest position from after the change of the hop key."""
        unit_id = self.world.devices[sample.observer].unit_id
        for event in self.world.events_by_kind["revocation"]:
            change_ms = event["time_ms"] + HOP_KEY_DELAY_MS
            if unit_id != event["unit_id"] or sample.sent_ms <= change_ms:
                continue
            for entry in sample.entries:
                # A thief holds a key that gets no new hop key.
                if self.is_honest_key(entry.id, entry.key_epoch):
                    origin = self.world.devices[self.world.holders[entry.id][0]]
                    is_met = entry.fix_time <= change_ms or origin.lacking_hop_key.overlaps(
                        entry.fix_time, entry.fix_time
                    )
                    problem, elapsed_ms = (
                        "reached a revoked device",
                        sample.sent_ms - event["time_ms"],
                    )
                    self.require("exclusion", is_met, sample, entry, problem, elapsed_ms)

    def get_known_key_change(self, sample: Sample, unit_id: int) -> Entry | None:
        entry, shown_ms = self.key_changes.get((sample.observer, unit_id), (None, 0))
        return entry if entry and self.find_disk_loss_ms(sample, shown_ms) is None else None

    def find_disk_loss_ms(self, sample: Sample, since_ms: int) -> int | None:
        """Returns the observer's last restart after `since_ms` on a disk that was not its own."""
        losses_ms = (
            time_ms
            for time_ms, disk in self.world.devices[sample.observer].restarts
            if since_ms <= time_ms <= sample.received_ms and disk not in DURABLE_DISKS
        )
        return max(losses_ms, default=None)

    def has_propagated(
        self, unit_id: int, event_ms: int, sources: list[str], sample: Sample
    ) -> bool:
        start_ms = sample.sent_ms - PROPAGATION_MS
        if unit_id not in self.unit_ids or start_ms < event_ms:
            return False
        peers = self.world.get_component(sample.observer, start_ms, sample.received_ms)
        return peers.issuperset(sources)


def get_subject(unit: Entry | Mark | None, unit_id: int) -> Entry | int:
    return unit if isinstance(unit, Entry) else unit_id
