"""Unchanged nodes over the 14 days of a fire. Hours pass in steps, through clock_shim.c."""

import os
import shutil
import time
from pathlib import Path

from fleet import DAY_S, HOST, Fleet, are_current, wait_until

BINARY = os.environ.get("FIREMESH_BINARY", Path(__file__).parents[2] / "target/release/firemesh")
HUB_ADDRESS = f"{HOST}:25999"
# Each step ends the backhaul's connections, and a chain of three nodes then renews its time.
RECOVERY_TIMEOUT_S = 90
MAX_AGE_MS = 5000


def list_alert_kinds(node):
    return {alert["kind"] for alert in node.get_alerts()}


def has_fresh_picture(observer, origins):
    ages_ms = [observer.get_entry(origin).get("age_max_ms") for origin in origins]
    return are_current([observer], origins) and all(
        age_ms is not None and age_ms < MAX_AGE_MS for age_ms in ages_ms
    )


def test_post_keeps_its_picture_and_alerts_for_14_days():
    """The gateway has no receiver, and that of the repeater stops. Only the repeater hears the crew."""
    with Fleet(
        BINARY, ["viewer", "viewer", "repeater", "repeater", "drone", "drone", "crew"]
    ) as fleet:
        hub, post, gateway, repeater, first_drone, second_drone, crew = fleet.nodes
        origins = fleet.nodes[2:]
        hub.has_radio = post.has_radio = gateway.has_receiver = False
        hub.extra_config = f'backhaul.listen = "{HUB_ADDRESS}"\n'
        post.extra_config = gateway.extra_config = f'backhaul.hubs = ["{HUB_ADDRESS}"]\n'
        crew.out_of_range = {gateway, first_drone, second_drone}
        for node, drift_ppm in zip(fleet.nodes, [30, -40, -25, 40, 10, -10, 20], strict=True):
            node.drift_ppm = drift_ppm
        fleet.start_nodes(fleet.nodes)
        repeater.is_receiver_silent = True
        for day in range(2, 15, 2):
            fleet.advance_time(2 * DAY_S)
            is_fresh = wait_until(lambda: has_fresh_picture(post, origins), RECOVERY_TIMEOUT_S)
            assert is_fresh, f"day {day}: {post.get_entries()}"
        second_drone.latitude_deg = first_drone.latitude_deg + 0.0001
        assert crew.run_client("emergency", "raise", "Cut off").returncode == 0
        assert wait_until(lambda: list_alert_kinds(post) == {"drone_conflict", "emergency"}, 30), (
            post.get_alerts()
        )
        assert {post.get_entry(origin)["trust"] for origin in origins} == {"trusted"}


def test_lone_node_that_has_lost_its_state_signs_only_beside_a_witness():
    with Fleet(BINARY, ["crew", "crew"]) as fleet:
        crew, witness = fleet.nodes
        fleet.start_nodes([crew])
        assert wait_until((crew.directory / "identity.key.used").exists, 10)
        time.sleep(1)
        crew.kill()
        shutil.rmtree(crew.state_directory)
        crew.start()
        assert not wait_until(lambda: crew.is_current(crew), 8)
        witness.start()
        assert wait_until(lambda: witness.is_current(crew), 25)
