"""Gives a fleet one message of each kind, for the releases that have messages."""

from ..client import LOOPBACK
from ..fleet import Fleet
from ..host import Device

ZONE_SHAPE = "--point 41,-122 --radius-m 100"


def send_messages(fleet: Fleet, operator: Device, crew: Device) -> None:
    """`operator` has the command role."""

    def run_command(device: Device, *arguments: str) -> str:
        """Returns the last word of the output, which is a message's id."""
        url = f"http://{LOOPBACK}:{device.port}"
        result = fleet.authority.run_command(*arguments, "--api", url)
        result.check_returncode()
        return result.stdout.split()[-1]

    unit_options = ["--unit", crew.placement.callsign]
    order_id = run_command(operator, "order", "Advance", *unit_options)
    run_command(operator, "order", "Hold", *unit_options, "--supersedes", order_id)
    run_command(operator, "assign", *unit_options, "--division", "A", "--name", "Strike")
    run_command(operator, "duty", "off_shift")
    for line in [
        f"zone add safety_zone --name Meadow {ZONE_SHAPE}",
        f"zone add drop_zone --name Tanker {ZONE_SHAPE}",
        "zone withdraw Tanker",
    ]:
        run_command(operator, *line.split())
    for line in [
        "emergency raise First",
        "emergency cancel",
        "emergency raise Second",
        "text Water",
    ]:
        run_command(crew, *line.split())
