"""Shows that no check is vacuous: each must report a fault that is put into a real record."""

from collections.abc import Callable, Iterable
from pathlib import Path

from .findings import Findings
from .messages.checks import MESSAGE_CHECK_NAMES, MessageChecker, list_message_checks
from .messages.mutations import list_view_mutations
from .process_checks import check_processes
from .record import NO_SEQUENCE, Entry, Event, Mark, Sample, read_events, read_samples
from .verdict import CHECK_NAMES, UNIT_ID_COUNT, check_samples
from .world import HOP_KEY_DELAY_MS, World

# Returns what a faulty node would have shown, or None for a trusted unit without a position.
EntryMutation = Callable[[Sample, Entry], Entry | Mark | None]
SOAK_MINUTE_COUNT = 40


def check_mutations(directory: Path) -> bool:
    """`directory` holds the record of `faults`, `messages` or `backhaul`. False if one is missed."""
    events, samples = read_events(directory), list(read_samples(directory, range(UNIT_ID_COUNT)))
    world = World(events)
    baseline = apply_checks(world, samples)
    results = []
    if world.events_by_kind["message"]:
        expected_checks = list_message_checks(world)
        for check, description, mutate_view in list_view_mutations(world):
            views = [mutate_view(e) if e["kind"] == "message_view" else e for e in events]
            results.append((check, description, apply_checks(World(views), [])))
    else:
        expected_checks = set(CHECK_NAMES) - set(MESSAGE_CHECK_NAMES)
        for check, description, mutate in list_entry_mutations(world, samples):
            mutated = (mutate_sample(sample, mutate) for sample in samples)
            results.append((check, description, apply_checks(world, mutated)))
        for check, description, added_events in list_event_mutations(world):
            results.append((check, description, apply_checks(World(events + added_events), [])))
    is_passed = {check for check, _, _ in results} == expected_checks
    for check, description, findings in results:
        count = findings[check].count_failures() - baseline[check].count_failures()
        is_passed &= count > 0
        print(f"{'reported' if count > 0 else 'MISSED':8} {count:6} by {check}: {description}")
    return is_passed


def apply_checks(world: World, samples: Iterable[Sample]) -> dict[str, Findings]:
    findings = check_samples(world, samples, world.holders.keys()).findings
    check_processes(world, findings)
    MessageChecker(world, findings).check_views()
    return findings


def mutate_sample(sample: Sample, mutate: EntryMutation) -> Sample:
    units = [mutate(sample, entry) for entry in sample.entries]
    return sample._replace(
        entries=[unit for unit in units if isinstance(unit, Entry)],
        marks=[*sample.marks, *(unit for unit in units if isinstance(unit, Mark))],
    )


def list_entry_mutations(
    world: World, samples: list[Sample]
) -> list[tuple[str, str, EntryMutation]]:
    by_kind = world.events_by_kind
    observer = by_kind["revocation"][0]["submitted_to"]
    origin_id = world.devices[by_kind["conflict"][0]["witnesses"][1]].unit_id
    observed = [sample for sample in samples if sample.observer == observer]
    # The last half minute has no fault at the observer or the origin.
    target, last = observed[-40], observed[-1]
    entries_by_time = {
        entry.fix_time: entry for sample in observed for entry in sample.entries
        if entry.id == origin_id
    }  # fmt: skip
    late_entry = entries_by_time[max(t for t in entries_by_time if t <= target.sent_ms - 3500)]
    silent_id = min(
        (entry for entry in last.entries if entry.trust == "trusted"), key=lambda e: e.fix_time
    ).id
    hidden_id, rotated_id = by_kind["conflict"][0]["unit_id"], by_kind["rotation"][0]["unit_id"]
    revoked_id = by_kind["revocation"][0]["unit_id"]
    restart = next(event for event in reversed(by_kind["restart"]) if event["disk"] == "intact")
    first_after_restart = next(
        sample
        for sample in samples
        if sample.observer == restart["device"]
        and sample.sent_ms > restart["time_ms"]
        and {origin_id, hidden_id} <= {entry.id for entry in sample.entries}
    )
    first_shown_after_restart = next(
        sample
        for sample in samples[samples.index(first_after_restart) :]
        if sample.observer == restart["device"]
        and any(entry.id == origin_id and entry.sequence != NO_SEQUENCE for entry in sample.entries)
    )

    def alter_one(
        unit_id: int, alter: Callable[[Entry], Entry | Mark | None], at: Sample = target
    ) -> EntryMutation:
        return lambda sample, entry: alter(entry) if sample is at and entry.id == unit_id else entry

    def unmark_hidden_clone(_: Sample, entry: Entry) -> Entry:
        return entry._replace(trust="trusted") if entry.id == hidden_id else entry

    def withhold_last_update(sample: Sample, entry: Entry) -> Entry:
        is_altered = sample.observer == observer and entry.id == silent_id
        return entry._replace(sequence=entry.sequence - is_altered)

    def refresh_revoked_device(sample: Sample, entry: Entry) -> Entry:
        is_revoked = world.devices[sample.observer].unit_id == revoked_id
        leak_ms = by_kind["revocation"][0]["time_ms"] + HOP_KEY_DELAY_MS + 500
        return (
            entry._replace(fix_time=leak_ms) if is_revoked and sample.sent_ms > leak_ms else entry
        )

    def forget_mark(sample: Sample, entry: Entry) -> Entry | None:
        return None if sample is first_after_restart and entry.id == hidden_id else entry

    def hide_lost_fix(_: Sample, entry: Entry) -> Entry:
        return entry._replace(condition="live") if entry.condition == "no_fix" else entry

    def withhold_last_fixes(_: Sample, entry: Entry) -> Entry:
        is_altered = entry.condition == "no_fix"
        return entry._replace(fix_time=entry.fix_time - 1000 * is_altered)

    def move_north(entry: Entry) -> Entry:
        return entry._replace(latitude_deg=entry.latitude_deg + 0.00002)

    def use_sea_level(entry: Entry) -> Entry:
        return entry._replace(altitude_hae_m=(entry.altitude_hae_m or 0) + 25.5)

    def make_younger(entry: Entry) -> Entry:
        return entry._replace(age_ms=(entry.age_ms or 0) - 300)

    def rewind_sequence(entry: Entry) -> Entry:
        return entry._replace(sequence=entry.sequence - 20)

    def set_trust(trust: str) -> Callable[[Entry], Entry]:
        return lambda entry: entry._replace(trust=trust, condition=trust)

    return [
        ("authenticity", "one position 2.2 m off", alter_one(origin_id, move_north)),
        ("authenticity", "one height above sea level", alter_one(origin_id, use_sea_level)),
        ("monotonicity", "one earlier sequence", alter_one(origin_id, rewind_sequence)),
        (
            "monotonicity",
            "one earlier sequence after a restart",
            alter_one(origin_id, rewind_sequence, first_shown_after_restart),
        ),
        (
            "monotonicity",
            "one entry lost in a restart on an intact disk",
            alter_one(origin_id, lambda _: None, first_after_restart),
        ),
        (
            "authenticity",
            "one stored position 2.2 m off",
            alter_one(origin_id, move_north, first_after_restart),
        ),
        ("age", "one age 300 ms too small", alter_one(origin_id, make_younger)),
        (
            "age",
            "a silent unit once shown as live",
            alter_one(silent_id, lambda entry: entry._replace(condition="live")),
        ),
        ("delivery", "one update 0.5 s late", alter_one(origin_id, lambda _: late_entry)),
        ("monotonicity", "a silent unit once left out", alter_one(silent_id, lambda _: None)),
        ("silent_units", "one node lacks a last update", withhold_last_update),
        ("marks", "a clone never marked", unmark_hidden_clone),
        ("marks", "a mark once missing", alter_one(hidden_id, set_trust("trusted"))),
        ("false_marks", "an honest key once marked", alter_one(origin_id, set_trust("untrusted"))),
        ("false_marks", "a successor key marked", alter_one(rotated_id, set_trust("untrusted"))),
        (
            "withdrawn_keys",
            "a replaced key once shown",
            alter_one(rotated_id, lambda entry: entry._replace(key_epoch=0)),
        ),
        ("withdrawn_keys", "a revocation ignored", alter_one(revoked_id, set_trust("untrusted"))),
        (
            "withdrawn_keys",
            "a revoked unit without a position only untrusted",
            alter_one(revoked_id, lambda entry: Mark(entry.id, "untrusted", None)),
        ),
        (
            "withdrawn_keys",
            "a new update under a key shown as revoked",
            alter_one(revoked_id, lambda entry: entry._replace(sequence=entry.sequence + 1)),
        ),
        (
            "false_marks",
            "a successor key without a position marked",
            alter_one(rotated_id, lambda entry: Mark(entry.id, "untrusted", None)),
        ),
        ("marks", "a mark missing in the first response after a restart", forget_mark),
        ("delivery", "a unit without a fix shown as live", hide_lost_fix),
        ("delivery", "the last updates before a lost fix withheld", withhold_last_fixes),
        ("exclusion", "a revoked device receives for 0.5 s too long", refresh_revoked_device),
    ]


def list_event_mutations(world: World) -> list[tuple[str, str, list[Event]]]:
    observer = world.events_by_kind["revocation"][0]["submitted_to"]
    reading = next(
        e for e in reversed(world.events_by_kind["resources"]) if e["device"] == observer
    )
    time_ms = reading["time_ms"] - 5000

    def grow_steadily(field: str, rate_kib: int) -> list[Event]:
        return [
            {**reading, "pid": 0, "time_ms": time_ms + minute * 60_000, field: rate_kib * minute}
            for minute in range(SOAK_MINUTE_COUNT)
        ]

    failed_request = {"kind": "request_failed", "device": observer, "sent_ms": time_ms}
    expectation = world.events_by_kind["expectation"][0]
    return [
        ("operations", "a node that ended by itself", [{**expectation, "actual": 101}]),
        ("operations", "one failed request", [{**failed_request, "time_ms": time_ms}]),
        ("memory", "a peak of 65 MiB", [{**reading, "peak_memory_kib": 65 * 1024}]),
        ("disk", "an archive of 1,025 KiB", [{**reading, "archive_kib": 1025}] * 2),
        ("growth", "memory grows by 100 KiB a minute", grow_steadily("memory_kib", 100)),
        ("growth", "disk use grows by 20 KiB a minute", grow_steadily("disk_kib", 20)),
    ]
