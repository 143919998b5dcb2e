"""Zones that are added, withdrawn and left to expire, under kills, lost disks and a partition."""

from ..clock import Stopwatch, read_clock_ms
from ..fleet import Fleet
from ..host import Device
from ..record import Recorder
from ..track import METRES_PER_LONGITUDE_DEG, RADIUS_M, Track
from .client import describe_zone, post_message

# A zone holds one unit's whole track, and no part of another's.
ZONE_RADIUS_M = RADIUS_M + 50
DAY_S = 86_400


def apply_zone_faults(fleet: Fleet, devices: list[Device]) -> None:
    """The first of `devices` has the command role."""
    running = [device for device in devices if device.process]
    command, *_, reporter = crews = [d for d in running if not d.placement.is_drone]
    wiped, restarted, drone = crews[2], crews[-2], devices[1]
    recorder, stopwatch = fleet.recorder, Stopwatch(read_clock_ms())
    fleet.save_state(restarted)
    safety_zone = add_zone(recorder, command, "safety_zone", wiped)
    drop_zone = add_zone(recorder, command, "drop_zone", reporter)
    add_zone(recorder, command, "no_fly_zone", drone, lifetime_s=25)
    fleet.kill_nodes(command)
    fleet.restart_node(command, "intact")

    stopwatch.wait_until(18)
    fleet.set_partition(devices[: len(devices) // 2])
    withdraw_zone(recorder, command, safety_zone)
    add_zone(recorder, reporter, "spot_fire", restarted)
    stopwatch.wait_until(22)
    fleet.kill_nodes(wiped, restarted)
    fleet.restart_node(wiped, "empty")
    fleet.restart_node(restarted, "old")
    stopwatch.wait_until(34)
    fleet.set_partition([])
    stopwatch.wait_until(46)
    withdraw_zone(recorder, command, drop_zone)


def add_zone(
    recorder: Recorder, signer: Device, kind: str, around: Device, lifetime_s: int = DAY_S
) -> str:
    center_deg = compute_center_deg(around.placement.track)
    geometry = {"type": "Point", "coordinates": center_deg}
    properties = {"kind": kind, "name": f"<{kind}> Ü", "radius_m": ZONE_RADIUS_M}
    return post_message(
        recorder,
        signer,
        "/v1/zones",
        {"zones": [{**properties, "geometry": geometry, "lifetime_s": lifetime_s}]},
        topic="zone",
        value=describe_zone(properties, geometry),
        lifetime_ms=lifetime_s * 1000,
        inside_unit_id=around.unit_id,
    )


def withdraw_zone(recorder: Recorder, signer: Device, zone_id: str) -> None:
    path = f"/v1/zones/{zone_id}/withdrawal"
    post_message(recorder, signer, path, {}, topic="withdrawal", subject=zone_id)


def compute_center_deg(track: Track) -> list[float]:
    """Returns the longitude and the latitude, in the mesh's steps of 0.00001 degrees."""
    point = track.compute_point(0)
    return [
        round(point.longitude_deg - RADIUS_M / METRES_PER_LONGITUDE_DEG, 5),
        round(point.latitude_deg, 5),
    ]
