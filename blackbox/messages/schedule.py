"""Each kind of message, sent just before a kill, across a partition, and to nodes without a disk."""

from ..clock import Stopwatch, read_clock_ms
from ..fleet import Fleet
from ..host import Device
from ..record import Recorder
from ..threads import start_thread
from .client import poll_messages_forever, post_message

TEXT = '<b>"Ü" & 🔥</b>'


def run_message_faults(fleet: Fleet, unit_count: int) -> None:
    devices = fleet.enroll_units(unit_count, command_count=1)
    start_polled_nodes(fleet, devices)
    apply_message_faults(fleet, devices)


def start_polled_nodes(fleet: Fleet, devices: list[Device]) -> None:
    for device in devices:
        fleet.start_node(device)
        start_thread(poll_messages_forever, fleet.recorder, device.handle)
    fleet.recorder.write_event("warmup")


def apply_message_faults(fleet: Fleet, devices: list[Device]) -> None:
    """The first of `devices` has the command role."""
    west, east = devices[: len(devices) // 2], devices[len(devices) // 2 :]
    command, caller, wiped, *_ = (d for d in west if not d.placement.is_drone)
    restarted, far_caller, *_ = (d for d in east if not d.placement.is_drone)
    # The line stays connected without them.
    *_, lost, _, landed = (d for d in devices if d.placement.is_drone)
    recorder = fleet.recorder
    stopwatch = Stopwatch(read_clock_ms())

    # A confirmed emergency outlasts the kill that follows it.
    stopwatch.wait_until(11)
    fleet.save_state(restarted)
    first = raise_emergency(recorder, caller)
    fleet.kill_nodes(caller)
    fleet.restart_node(caller, "intact")
    # Its track never stops, and a position in flight would void the state.
    fleet.set_fix(landed, False)
    set_duty(recorder, landed, landed, "landed")
    order = send_order(recorder, command, [wiped, restarted, far_caller])
    stopwatch.wait_until(17)
    fleet.kill_nodes(landed, lost)
    acknowledge_message(recorder, restarted, "order", order)
    set_duty(recorder, wiped, wiped, "off_shift")
    stopwatch.wait_until(26)
    acknowledge_message(recorder, command, "emergency", first)
    fleet.kill_nodes(wiped, restarted)
    fleet.restart_node(wiped, "empty")
    fleet.restart_node(restarted, "old")
    # The catch-up is due 13 s after a restart, so a slow restart must delay the cancellation.
    stopwatch.set_elapsed_s(26)

    # Each side signs what the other learns only after the heal, by when one signer is gone.
    stopwatch.wait_until(40)
    fleet.set_partition(west)
    set_duty(recorder, wiped, wiped, "on_duty")
    set_duty(recorder, command, lost, "released")
    cancel_emergency(recorder, command, first)
    send_order(recorder, command, east)
    second = raise_emergency(recorder, far_caller)
    acknowledge_message(recorder, far_caller, "order", order)
    stopwatch.wait_until(45)
    fleet.kill_nodes(far_caller)
    stopwatch.wait_until(47)
    fleet.set_partition([])

    # The caller has lost its disk, and still cancels its own emergency.
    stopwatch.wait_until(50)
    fleet.restart_node(far_caller, "empty")
    fleet.kill_nodes(command)
    fleet.restart_node(command, "intact")
    stopwatch.set_elapsed_s(50)
    stopwatch.wait_until(65)
    cancel_emergency(recorder, far_caller, second)
    stopwatch.wait_until(71)


def raise_emergency(recorder: Recorder, device: Device) -> str:
    body = {"text": TEXT}
    return post_message(recorder, device, "/v1/emergencies", body, topic="emergency", value=TEXT)


def cancel_emergency(recorder: Recorder, device: Device, message_id: str) -> None:
    path = f"/v1/emergencies/{message_id}/cancellation"
    post_message(recorder, device, path, {}, topic="cancellation", subject=message_id)


def acknowledge_message(recorder: Recorder, device: Device, topic: str, message_id: str) -> None:
    path = f"/v1/messages/{message_id}/acknowledgement"
    post_message(recorder, device, path, {}, topic=f"{topic}_receipt", subject=message_id)


def set_duty(recorder: Recorder, signer: Device, device: Device, state: str) -> None:
    body = {"state": state, "units": [device.unit_id]}
    post_message(
        recorder, signer, "/v1/duty", body, topic="duty", subject=device.unit_id, value=state
    )


def send_order(recorder: Recorder, command: Device, addressees: list[Device]) -> str:
    unit_ids = sorted(device.unit_id for device in addressees)
    body = {"text": TEXT, "units": unit_ids}
    return post_message(
        recorder, command, "/v1/orders", body, topic="order", value=[TEXT, unit_ids]
    )
