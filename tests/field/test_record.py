"""The command post's record after a cut of the backhaul, as in docs/after-an-accident.md."""

import csv
import io
import subprocess
import time

from conftest import API_PORT, FIREMESH, wait_until
from test_backhaul import check_viewer, fleet, link, start_incident, wait_until_joined  # noqa: F401

CUT_DURATION_S = 22


def run_firemesh(directory, arguments, command_prefix=()):
    command = [*command_prefix, FIREMESH, *arguments.split()]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, check=True).stdout


def read_rows(directory, arguments):
    return list(csv.DictReader(io.StringIO(run_firemesh(directory, f"history {arguments}"))))


def list_slots(directory, arguments):
    return {row["sequence"] for row in read_rows(directory, arguments)}


def test_post_gets_the_positions_and_messages_of_a_cut_and_exports_them(fleet, link):  # noqa: F811
    post, west, east = start_incident(fleet)
    link.is_cut = True
    # The second replaces the first, so no live exchange brings that one.
    for state in ("off_shift", "on_duty"):
        arguments = f"duty {state} --api http://{west.host}:{API_PORT}"
        run_firemesh(west.directory, arguments, west.command_prefix)
        time.sleep(CUT_DURATION_S / 2)
    expected_slots = {
        callsign: list_slots(node.directory, f"{callsign} --from {CUT_DURATION_S - 2}s")
        for callsign, node in (("West", west), ("East", east))
    }
    assert len(expected_slots["West"]) >= 15
    assert not expected_slots["West"] & list_slots(post.directory, "West")
    link.is_cut = False
    wait_until_joined(post, west, east)

    def is_filled():
        check_viewer(post, 0.5)
        return post.fetch_json("status")["history_fill"]["is_complete"] and all(
            slots <= list_slots(post.directory, name) for name, slots in expected_slots.items()
        )

    wait_until(is_filled, timeout_s=120)
    assert post.fetch_json("status")["history_fill"]["invalid_count"] == 0

    run_firemesh(post.directory, "incident export --output ../../incident.fmx")
    key = run_firemesh(fleet.directory, "authority public-key authority").strip()
    arguments = f"incident verify incident.fmx --authority {key} --gaps gaps.csv --extract files"
    assert run_firemesh(fleet.directory, arguments).startswith("valid")
    gaps = csv.DictReader((fleet.directory / "gaps.csv").read_text().splitlines())
    # A unit may start late on a busy machine.
    assert all(int(gap["duration_s"]) < CUT_DURATION_S - 4 for gap in gaps)
    assert expected_slots["West"] <= list_slots(fleet.directory, "West --extracted files")
    messages = read_rows(fleet.directory, "--messages --extracted files")
    assert [(row["state"], bool(row["time"])) for row in messages] == [
        ("off_shift", False),
        ("on_duty", True),
    ]
