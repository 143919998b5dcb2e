"""What a node holds, as sets of facts that must outlast an upgrade."""

import hashlib
import json
from contextlib import suppress
from http.client import HTTPException

from ..authority import Authority
from ..client import fetch_body, fetch_object
from ..host import Device

# The alerts that follow from the stored state alone.
LASTING_ALERT_KINDS = ["inside_burned_ground", "untrusted"]
POSITION_FIELDS = ["fix_time", "latitude_deg", "longitude_deg", "altitude_hae_m"]
ASSIGNMENT_FIELDS = ["id", "duty", "duty_set_by", "division", "name"]
ZONE_FIELDS = ["kind", "name", "radius_m", "expiry_time", "signed_by", "withdrawn_by"]

Facts = dict[str, set[str]]


def fetch_facts(device: Device, silent_ids: list[int]) -> Facts:
    """Reads the API. The positions of units other than `silent_ids` change, and are left out."""
    picture, status, report, perimeter = (
        fetch_object(device.port, f"/v1/{name}")
        for name in ["picture", "status", "alerts", "perimeter"]
    )
    units = picture["units"]
    facts = {
        "keys": [[unit[key] for key in ["callsign", "trust", "key_epoch"]] for unit in units],
        "last positions": [
            [unit[key] for key in POSITION_FIELDS] for unit in units if unit["id"] in silent_ids
        ],
        "marked keys": status["marked_keys"],
        "proofs": [
            fetch_proof_hash(device, unit["id"]) for unit in units if unit["trust"] == "untrusted"
        ],
        "hop key": [status["mesh"]["hop_key_epoch"]],
        "perimeter": [perimeter.get("geometry"), (status["perimeter"] or {}).get("version")],
        "alerts": [
            [alert["kind"], alert["unit_ids"]]
            for alert in report["alerts"] or []
            if alert["kind"] in LASTING_ALERT_KINDS
        ],
    }
    if "duty" in units[0]:
        messages = fetch_object(device.port, "/v1/messages")
        for kind in ["emergencies", "orders", "texts"]:
            # A later release may add fields.
            facts[kind] = [
                [each["id"], *field] for each in messages[kind] for field in each.items()
            ]
        facts["zones"] = [
            [zone["id"], zone["geometry"], *(zone["properties"][key] for key in ZONE_FIELDS)]
            for zone in fetch_object(device.port, "/v1/zones")["features"]
        ]
        facts["assignments"] = [[unit[key] for key in ASSIGNMENT_FIELDS] for unit in units]
    return {name: {json.dumps(item) for item in items} for name, items in facts.items()}


def fetch_proof_hash(device: Device, unit_id: int) -> str | None:
    with suppress(HTTPException):
        return hashlib.sha256(fetch_body(device.port, f"/v1/units/{unit_id}/proof")).hexdigest()
    return None


def export_facts(authority: Authority, device: Device, selections: list[str]) -> Facts:
    """Reads the disk with the `history` command of `authority.binary`. Each row is a fact."""
    config = device.directory / "node.toml"
    facts = {}
    for selection in selections:
        result = authority.run_command("history", selection, "--config", config)
        rows = result.stdout.splitlines()
        facts[f"history {selection}"] = {*rows, f"exit status {result.returncode}"}
    return facts
