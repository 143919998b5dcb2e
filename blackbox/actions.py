"""The steps of a schedule that involve keys or the authority."""

import csv
import json
import shutil
import signal
from datetime import UTC, datetime

from .authority import Authority
from .client import LOOPBACK, fetch_object
from .clock import parse_time_ms, read_clock_ms
from .host import Device, Host
from .picture_checks import POSITION_TOLERANCE_M
from .world import HOP_KEY_DELAY_MS

# Half the side of the burned square, which holds a whole track.
PERIMETER_RADIUS_DEG = 0.004


def start_clone(host: Host, device: Device, clone: Device, witnesses: list[Device]) -> None:
    """`witnesses` are two honest nodes: one that hears of `device`, and one beside `clone`."""
    for holder in [device, clone]:
        host.recorder.write_event("dishonest", device=holder.name)
    host.start_node(clone)
    names = [witness.name for witness in witnesses]
    host.recorder.write_event("conflict", unit_id=device.unit_id, witnesses=names)


def rotate_key(
    host: Host, authority: Authority, device: Device, thief: Device, operator: Device
) -> None:
    """Moves `device` to new keys, while `thief` goes on with the replaced ones."""
    host.recorder.write_event("dishonest", device=thief.name)
    issue_directory = authority.issue_records("rotate", device.placement.callsign)
    authority.submit_records(issue_directory, operator.port)
    shutil.copy(next(issue_directory.glob("*/identity.key")), device.directory)
    device.send_signal(signal.SIGHUP)
    host.recorder.write_event("rotation", unit_id=device.unit_id, submitted_to=operator.name)
    host.start_node(thief)


def revoke_unit(host: Host, authority: Authority, device: Device, operator: Device) -> None:
    host.recorder.write_event("dishonest", device=device.name)
    hop_key_ms = read_clock_ms() + HOP_KEY_DELAY_MS
    hop_key_time = datetime.fromtimestamp(hop_key_ms / 1000, UTC).isoformat()
    callsign = device.placement.callsign
    issue_directory = authority.issue_records("revoke", callsign, "--at", hop_key_time)
    authority.submit_records(issue_directory, operator.port)
    host.recorder.write_event("revocation", unit_id=device.unit_id, submitted_to=operator.name)


def check_proof(host: Host, authority: Authority, device: Device, exporter: Device) -> None:
    path, url = host.directory / f"{device.name}.proof", f"http://{LOOPBACK}:{exporter.port}"
    callsign = device.placement.callsign
    result = authority.run_command("proof", "export", callsign, "--output", path, "--api", url)
    host.record_expectation(f"export of {path.name}", result.returncode, 0)
    if result.returncode != 0:
        return
    other_directory = host.directory / f"{device.name}-other-authority"
    authority.run_command("authority", "init", other_directory).check_returncode()
    altered = bytearray(path.read_bytes())
    altered[-1] ^= 1
    altered_path = path.with_suffix(".altered")
    altered_path.write_bytes(altered)
    for description, proof_path, directory, is_valid in [
        ("as exported", path, authority.directory, True),
        ("with one bit inverted", altered_path, authority.directory, False),
        ("under another authority", path, other_directory, False),
    ]:
        key = authority.run_command("authority", "public-key", directory).stdout.strip()
        status = authority.run_command("proof", "verify", proof_path, "--authority", key).returncode
        host.record_expectation(f"{path.name} verifies {description}", status == 0, is_valid)


def check_history(host: Host, authority: Authority, origin: Device, exporter: Device) -> None:
    """Requires that `exporter` exports fixes of `origin`, each on its track."""
    config = exporter.directory / "node.toml"
    result = authority.run_command("history", origin.placement.callsign, "--config", config)
    errors_m = []
    for row in csv.DictReader(result.stdout.splitlines()):
        point = origin.placement.track.compute_point(parse_time_ms(row["time"]))
        position_deg = (float(row["latitude_deg"]), float(row["longitude_deg"]))
        errors_m.append(point.compute_distance_m(*position_deg))
    actual = [result.returncode, bool(errors_m) and max(errors_m) <= POSITION_TOLERANCE_M]
    host.record_expectation(
        f"{exporter.name} exports the track of {origin.name}", actual, [0, True]
    )


def submit_perimeter(authority: Authority, crew: Device, operator: Device) -> None:
    """Submits a perimeter around the track of `crew`."""
    point = crew.placement.track.compute_point(0)
    ring = [
        [
            point.longitude_deg + east * PERIMETER_RADIUS_DEG,
            point.latitude_deg + north * PERIMETER_RADIUS_DEG,
        ]
        for east, north in [(-1.2, -1), (0.6, -1), (0.6, 1), (-1.2, 1), (-1.2, -1)]
    ]
    path = authority.output_directory / "perimeter.geojson"
    path.write_text(json.dumps({"type": "Polygon", "coordinates": [ring]}))
    mapped_time = datetime.now(UTC).isoformat()
    arguments = ["--name", "Test", "--mapped-at", mapped_time]
    authority.submit_records(authority.issue_records("perimeter", path, *arguments), operator.port)


def check_alert(host: Host, crew: Device, observer: Device) -> None:
    """Requires that `observer` reports `crew` as inside the perimeter, and not itself."""
    alerts = fetch_object(observer.port, "/v1/alerts").get("alerts") or []
    unit_ids = {
        unit_id
        for alert in alerts
        if alert["kind"] == "inside_burned_ground"
        for unit_id in alert["unit_ids"]
    }
    actual = [crew.unit_id in unit_ids, observer.unit_id in unit_ids]
    host.record_expectation(f"{observer.name} alerts on {crew.name} only", actual, [True, False])
