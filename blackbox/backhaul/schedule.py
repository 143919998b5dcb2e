"""Messages, zones, a clone and a revocation across a backhaul that fails."""

import csv

from ..actions import revoke_unit, start_clone
from ..clock import Stopwatch, parse_time_ms, read_clock_ms
from ..fleet import Fleet
from ..host import Device
from ..messages.schedule import apply_message_faults, start_polled_nodes
from ..messages.zones import apply_zone_faults
from .network import connect_to_hubs

HUB_COUNT = 2


def run_backhaul_faults(fleet: Fleet, unit_count: int) -> None:
    """A partition between the nets cuts the western one from the hubs."""
    nets = ["west" if index < unit_count // 2 else "east" for index in range(unit_count)]
    devices = fleet.enroll_units(unit_count, command_count=1, nets=nets, hub_count=HUB_COUNT)
    devices, hubs = devices[:unit_count], devices[unit_count:]
    west, east = devices[: unit_count // 2], devices[unit_count // 2 :]
    # The schedule of the messages empties the disk of one gateway, and kills another for good.
    for gateway in [west[3], west[5], east[0], east[4]]:
        connect_to_hubs(fleet, gateway, hubs)
    for index, hub in enumerate(hubs):
        connect_to_hubs(fleet, hub, hubs[:index])
        fleet.recorder.write_event("mute", device=hub.name)
    start_polled_nodes(fleet, devices + hubs)
    start_ms = read_clock_ms()
    apply_message_faults(fleet, devices)
    apply_zone_faults(fleet, devices)

    stopwatch = Stopwatch(read_clock_ms())
    fleet.kill_nodes(hubs[0])
    stopwatch.wait_until(8)
    fleet.restart_node(hubs[0], "empty")
    stopwatch.wait_until(14)
    fleet.pause_node(hubs[1])
    cloned, witness = west[-1], east[-1]
    clone = fleet.clone_device(cloned, beside=witness)
    start_clone(fleet, cloned, clone, [west[1], witness])
    stopwatch.wait_until(22)
    fleet.resume_node(hubs[1])
    stopwatch.wait_until(32)
    revoke_unit(fleet, fleet.authority, cloned, hubs[0])
    stopwatch.wait_until(60)
    for hub in hubs:
        check_filled_history(fleet, hub, west[1], start_ms + 10_000, stopwatch.start_ms + 20_000)
        check_incident_export(fleet, hub)


def check_filled_history(
    fleet: Fleet, hub: Device, origin: Device, start_ms: int, end_ms: int
) -> None:
    """`hub` holds each fix of `origin` that the origin's own node has stored."""

    def export_times_ms(device: Device) -> set[int]:
        config = device.directory / "node.toml"
        callsign = origin.placement.callsign
        result = fleet.authority.run_command("history", callsign, "--config", config)
        times_ms = (
            parse_time_ms(row["time"]) for row in csv.DictReader(result.stdout.splitlines())
        )
        return {time_ms for time_ms in times_ms if start_ms <= time_ms < end_ms}

    expected_ms = export_times_ms(origin)
    missing_count = len(expected_ms - export_times_ms(hub))
    description = f"fixes of {origin.name} that {hub.name} lacks, of {len(expected_ms)}"
    fleet.record_expectation(description, [bool(expected_ms), missing_count], [True, 0])


def check_incident_export(fleet: Fleet, exporter: Device) -> None:
    authority, path = fleet.authority, fleet.directory / f"{exporter.name}.fmx"
    config = exporter.directory / "node.toml"
    key = authority.run_command("authority", "public-key", authority.directory).stdout.strip()
    result = authority.run_command("incident", "export", "--config", config, "--output", path)
    fleet.record_expectation(f"export of {path.name}", result.returncode, 0)
    if result.returncode != 0:
        return
    altered = bytearray(path.read_bytes())
    altered[len(altered) // 2] ^= 1
    path.with_suffix(".altered").write_bytes(altered)
    statuses = [
        authority.run_command("incident", "verify", each, "--authority", key).returncode
        for each in [path, path.with_suffix(".altered")]
    ]
    fleet.record_expectation(f"{path.name} verifies, unless altered", statuses, [0, 1])
