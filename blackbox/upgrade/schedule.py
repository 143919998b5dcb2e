"""Fills a fleet of the previous release with state, and upgrades it as the changelog says."""

from pathlib import Path

from ..actions import (
    check_alert,
    check_proof,
    revoke_unit,
    rotate_key,
    start_clone,
    submit_perimeter,
)
from ..client import LOOPBACK, fetch_object
from ..clock import Stopwatch, read_clock_ms
from ..fleet import Fleet
from ..host import Device
from .interfaces import fetch_metrics, is_option_accepted, list_api_violations, list_command_options
from .messages import send_messages
from .stored_state import Facts, export_facts, fetch_facts

ISOLATION_S = 20
MAX_EXAMPLE_COUNT = 3


def run_upgrade(fleet: Fleet, unit_count: int, binary: Path, delay_s: int) -> None:
    """`fleet` has the previous release's executable, and `binary` is the current one."""
    authority, previous_binary = fleet.authority, fleet.binary
    options = list_command_options(authority)
    has_messages = "history --messages" in options
    devices = fleet.enroll_units(unit_count, command_count=int(has_messages))
    crews = [device for device in devices if not device.placement.is_drone]
    operator, marked, revoked, rotated, silent, lost, late_rotated, late_revoked, *_, witness = (
        crews
    )
    for device in devices:
        fleet.start_node(device)
    fleet.recorder.write_event("warmup")
    stopwatch = Stopwatch(read_clock_ms())

    stopwatch.wait_until(12)
    clones = [fleet.clone_device(device, beside=witness) for device in [marked, revoked]]
    for device, clone in zip([marked, revoked], clones, strict=True):
        start_clone(fleet, device, clone, [devices[1], witness])
    submit_perimeter(authority, operator, witness)
    if has_messages:
        send_messages(fleet, operator, witness)
    stopwatch.wait_until(27)
    fleet.kill_nodes(*clones, silent, lost)
    thief = fleet.clone_device(rotated, beside=witness)
    rotate_key(fleet, authority, rotated, thief, operator)
    stopwatch.wait_until(45)
    fleet.kill_nodes(thief)
    for device in [revoked, lost]:
        revoke_unit(fleet, authority, device, operator)

    stopwatch.wait_until(75 + delay_s)
    running = fleet.list_started_devices()
    observers = [device for device in running if device not in [marked, revoked]]
    silent_ids = [device.unit_id for device in [silent, lost, revoked]]
    selections = [device.placement.callsign for device in devices] + ["--alerts"]
    selections += ["--messages"] if has_messages else []
    description = fetch_object(operator.port, "/v1/openapi.json")
    metrics = fetch_metrics(operator.port)
    served = {device: fetch_facts(device, silent_ids) for device in observers}
    fleet.kill_nodes(*running)
    exported = {device: export_facts(authority, device, selections) for device in observers}

    # No frame arrives at first, so whatever a node shows comes from its own disk.
    loss, fleet.forwarder.loss = fleet.forwarder.loss, 1
    fleet.recorder.write_event("surge", duration_ms=ISOLATION_S * 1000)
    stopwatch = Stopwatch(read_clock_ms())
    fleet.binary = binary
    for device in running:
        fleet.restart_node(device, "intact")
    stopwatch.wait_until(ISOLATION_S - 5)
    for device in observers:
        check_facts(fleet, device, served[device], fetch_facts(device, silent_ids))
    stopwatch.wait_until(ISOLATION_S)
    fleet.forwarder.loss = loss
    # Each row has its key's present trust, so the exports precede the next changes of keys.
    authority.binary = binary
    for device in observers:
        check_facts(fleet, device, exported[device], export_facts(authority, device, selections))

    # The authority is upgraded last, so its earlier release issues one more file.
    stopwatch.wait_until(35)
    authority.binary = previous_binary
    revoke_unit(fleet, authority, late_revoked, operator)
    authority.binary = binary
    stopwatch.wait_until(52)
    # This device was off through the upgrade and three changes of the hop key.
    fleet.restart_node(silent, "intact")
    fleet.recorder.write_event("missed_hop_key", device=silent.name)
    stopwatch.wait_until(66)
    fleet.start_node(fleet.enroll_units(1)[0])
    thief = fleet.clone_device(late_rotated, beside=witness)
    rotate_key(fleet, authority, late_rotated, thief, operator)
    stopwatch.wait_until(90)
    check_proof(fleet, authority, marked, operator)
    check_alert(fleet, operator, witness)
    check_commands(fleet, operator)
    check_facts(fleet, operator, metrics, fetch_metrics(operator.port))
    refused = [each for each in sorted(options) if not is_option_accepted(authority, each)]
    fleet.record_expectation(f"refused options, of {len(options)}", refused, [])
    violations = list_api_violations(description, operator.port, marked.unit_id)
    fleet.record_expectation("violations of the previous API description", violations, [])


def check_facts(fleet: Fleet, device: Device, before: Facts, after: Facts) -> None:
    for name, facts in before.items():
        missing = sorted(facts - after[name])[:MAX_EXAMPLE_COUNT]
        description = f"{device.name} keeps its {name} ({len(facts)} before the upgrade)"
        fleet.record_expectation(description, [bool(facts), missing], [True, []])


def check_commands(fleet: Fleet, device: Device) -> None:
    for command, expected_status in [("status", 0), ("picture", 0), ("alerts", 1)]:
        result = fleet.authority.run_command(command, "--api", f"http://{LOOPBACK}:{device.port}")
        fleet.record_expectation(f"exit status of {command}", result.returncode, expected_status)
