"""Zones on a slow radio."""

import json
import math
import subprocess

import pytest
from conftest import API_PORT, FIREMESH, Fleet, wait_until

ZONE_COUNT = 128


@pytest.fixture
def fleet(tmp_path):
    fleet = Fleet(tmp_path, "callsign,kind,role\nBase,crew,command\nCrew,crew,\n")
    yield fleet
    fleet.close()


def create_feature(index):
    angles = [math.tau * vertex_index / 120 for vertex_index in range(120)]
    ring = [
        [-121 + index / 100 + math.cos(angle) / 9, 45 + math.sin(angle) / 9] for angle in angles
    ]
    return {
        "type": "Feature",
        "properties": {"kind": ("drop_zone", "no_fly_zone")[index % 2]},
        "geometry": {"type": "Polygon", "coordinates": [ring]},
    }


def test_new_node_gives_no_all_clear_before_it_has_the_zones(fleet):
    def start_node(index):
        radio_config = (
            f"listen = '{fleet.hosts[index]}:17601'\nbitrate_bps = 30000\n"
            f"destinations = ['{fleet.hosts[1 - index]}:17601']"
        )
        return fleet.start_node(index, fleet.start_serial_receiver(4.0), radio_config)

    base = start_node(0)
    base.wait_until_live("Base")
    features = [create_feature(index) for index in range(ZONE_COUNT)]
    path = fleet.directory / "zones.geojson"
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    api = f"http://{base.host}:{API_PORT}"
    subprocess.run([FIREMESH, "zone", "import", path, "--api", api], check=True)
    crew = start_node(1)
    wait_until(lambda: crew.fetch_json("alerts").get("alerts") == [], timeout_s=120)
    zone_count = len(crew.fetch_json("zones")["features"])
    assert zone_count == ZONE_COUNT, f"the node has {zone_count} of {ZONE_COUNT} zones"
