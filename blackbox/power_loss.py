"""Derives the events that a machine could not record, because it lost power."""

from typing import NamedTuple

from .record import Event

# The processes of a machine do not all end in the same instant.
KILL_SPREAD_MS = 250


class PowerLoss(NamedTuple):
    machine_index: int
    last_seen_ms: int
    # None if the machine did not come back.
    restart_ms: int | None


def find_power_losses(events: list[Event]) -> list[PowerLoss]:
    losses = []
    last_seen_ms: dict[int, int] = {}
    for event in events:
        machine_index, time_ms = event.get("machine_index", -1), event["time_ms"]
        match event["kind"]:
            case "start" if machine_index in last_seen_ms:
                losses.append(PowerLoss(machine_index, last_seen_ms[machine_index], time_ms))
                last_seen_ms[machine_index] = time_ms
            case "start" | "heartbeat" if machine_index >= 0:
                last_seen_ms[machine_index] = time_ms
            case "machine_finished":
                del last_seen_ms[machine_index]
    return losses + [PowerLoss(*item, None) for item in last_seen_ms.items()]


def list_power_loss_events(events: list[Event], hop_key_delay_ms: int) -> list[Event]:
    """Returns the end of each lost node, and its restart if that followed a missed hop key."""
    derived = []
    revocations_ms = [event["time_ms"] for event in events if event["kind"] == "revocation"]
    for machine_index, last_seen_ms, restart_ms in find_power_losses(events):
        names = [
            event["device"]
            for event in events
            if event["kind"] == "device" and event["machine_index"] == machine_index
        ]
        # It sorts after every event of the lost machine, and before those of its next start.
        down = {"kind": "down", "time_ms": restart_ms or events[-1]["time_ms"]}
        down["last_seen_ms"] = last_seen_ms - KILL_SPREAD_MS
        derived += [{**down, "device": name} for name in names]
        if restart_ms and any(
            last_seen_ms < time_ms + hop_key_delay_ms and time_ms < restart_ms
            for time_ms in revocations_ms
        ):
            starts = [e for e in events if e["kind"] == "up" and e["time_ms"] > restart_ms]
            first_starts = {e["device"]: e for e in reversed(starts) if e["device"] in names}
            derived += [{**start, "kind": "missed_hop_key"} for start in first_starts.values()]
    return derived
