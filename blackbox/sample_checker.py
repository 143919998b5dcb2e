"""What the checks of positions and the checks of trust have in common."""

from collections.abc import Set as AbstractSet

from .findings import Findings
from .record import Entry, Sample
from .world import World

PROPAGATION_MS = 10_000
FIRST_KEY_EPOCH = 0
EXAMPLE_WINDOW_MS = 5000


class SampleChecker:
    """Checks only the units of `unit_ids`, so that several processes can share a record."""

    def __init__(
        self, world: World, findings: dict[str, Findings], unit_ids: AbstractSet[int]
    ) -> None:
        self.world = world
        self.findings = findings
        self.unit_ids = unit_ids
        self.rotated_ids = {event["unit_id"] for event in world.events_by_kind["rotation"]}
        # The units whose keys only one honest device holds.
        self.honest_ids = {
            unit_id
            for unit_id, holders in world.holders.items()
            if len(holders) == 1 and world.devices[holders[0]].is_honest
        }

    def is_honest_key(self, unit_id: int, key_epoch: int) -> bool:
        is_successor = unit_id in self.rotated_ids and key_epoch > FIRST_KEY_EPOCH
        return is_successor or unit_id in self.honest_ids

    def require(
        self,
        check: str,
        is_met: bool,
        sample: Sample,
        entry: Entry | int,
        problem: str,
        deadline_ms: int | None = None,
    ) -> None:
        """`deadline_ms` is the time that the nodes had, if the rule depends on a timely checker."""
        findings = self.findings[check]
        findings.checked += 1
        if is_met:
            return
        findings.failures_by_second[(sample.sent_ms - self.world.start_ms) // 1000] += 1
        window = f"{(sample.sent_ms - self.world.start_ms) // EXAMPLE_WINDOW_MS:06}"
        stalls = self.world.stalls
        if deadline_ms and stalls.overlaps(sample.sent_ms - deadline_ms, sample.received_ms):
            findings.inconclusive += 1
            problem += ", after a stall of the checker"
            window = f"stall {window}"
        else:
            findings.violations += 1
        if window not in findings.examples:
            findings.add_example(window, f"{self.describe_entry(sample, entry)} {problem}")

    def describe_entry(self, sample: Sample, entry: Entry | int) -> str:
        shown = f"unit {entry}, without a position,"
        if isinstance(entry, Entry):
            shown = (
                f"unit {entry.id} (key epoch {entry.key_epoch}, sequence {entry.sequence}, "
                f"age_ms {entry.age_ms}, {entry.condition})"
            )
        elapsed_s = (sample.sent_ms - self.world.start_ms) / 1000
        return f"{elapsed_s:.2f} s, at {sample.observer}: {shown}"
