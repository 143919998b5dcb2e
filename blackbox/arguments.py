"""Parses and validates the command line."""

import argparse
import os
from pathlib import Path

from .client import LOOPBACK
from .forwarder import FIRST_NODE_PORT
from .incident.air import DEFAULT_CAPACITY_BPS, DEFAULT_OVERHEAD_BYTES, MIN_OVERHEAD_BYTES
from .incident.plan import FULL_UNIT_COUNT, MAX_UNIT_COUNT, MIN_UNITS_PER_MACHINE
from .incident.script import GROWTH_DURATION_S, INCIDENT_DURATION_S
from .schedules import MIN_UNIT_COUNT
from .transit import Address
from .verdict import CHECK_NAMES

DEFAULT_PORT = 7000
MIN_CAPACITY_BPS = 10_000
# A machine's forwarders use the ports from its own upwards, and its nodes those from 10,000.
MAX_PORT = FIRST_NODE_PORT - 100


def parse_arguments() -> argparse.Namespace:
    parser = create_parser()
    arguments = parser.parse_args()
    if "unit_count" in arguments:
        minimum = max(
            MIN_UNIT_COUNT, MIN_UNITS_PER_MACHINE * len(getattr(arguments, "machines", []))
        )
        if not minimum <= arguments.unit_count <= MAX_UNIT_COUNT:
            parser.error(
                f"--unit-count is {arguments.unit_count}; expected {minimum} to {MAX_UNIT_COUNT}"
            )
        if not 0 <= arguments.loss <= 1:
            parser.error(f"--loss is {arguments.loss}; expected 0 to 1")
    if arguments.command in ["incident", "soak"]:
        for option, value, minimum in [
            ("--duration-s", arguments.duration_s, INCIDENT_DURATION_S),
            ("--capacity-bps", arguments.capacity_bps, MIN_CAPACITY_BPS),
            ("--frame-overhead-bytes", arguments.frame_overhead_bytes, MIN_OVERHEAD_BYTES),
        ]:
            if value < minimum:
                parser.error(f"{option} is {value}; expected {minimum} or more")
    for start_s, end_s in getattr(arguments, "outage_s", []):
        if start_s >= end_s:
            parser.error(f"--outage-s is {start_s} {end_s}; expected START before END")
    for option in ["--binary", "--previous-binary"]:
        path = getattr(arguments, option[2:].replace("-", "_"), None)
        if path and not os.access(path, os.X_OK):
            parser.error(f"{option} is {path}, which is not an executable file")
    if arguments.command not in ["join", "check", "mutate"] and arguments.directory.exists():
        parser.error(f"directory {arguments.directory} exists; expected a new one")
    return arguments


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="python3 -m blackbox",
        description="Exit status: 0 if every check held, 1 if one did not, 2 for an invalid run.",
    )
    commands = parser.add_subparsers(dest="command", required=True)
    faults = commands.add_parser("faults", help="apply every fault once to a small fleet")
    combined = commands.add_parser("combined", help="apply faults together to a small fleet")
    messages = commands.add_parser("messages", help="send messages under faults to a small fleet")
    messages.add_argument(
        "--random-s", type=int, help="send random messages and zones under random faults this long"
    )
    backhaul = commands.add_parser("backhaul", help="send messages and zones between two nets")
    upgrade = commands.add_parser("upgrade", help="upgrade a small fleet of the previous release")
    upgrade.add_argument("--previous-binary", type=parse_path, required=True)
    upgrade.add_argument(
        "--delay-s", type=int, default=0, help="before the upgrade; 2000 fills the archive"
    )
    soak = commands.add_parser("soak", help="apply random faults to a full-size fleet")
    incident = commands.add_parser("incident", help="apply faults to a full-size fleet")
    join = commands.add_parser("join", help="run one further machine's part of a full-size fleet")
    attach = commands.add_parser("attach", help="poll the nodes of a `firemesh run`")
    check = commands.add_parser("check", help="check an existing record")
    mutate = commands.add_parser("mutate", help="show that each check fails on an altered record")
    small_fleet_commands = [faults, combined, messages, backhaul, upgrade]
    attach.add_argument("run_directory", type=Path, help="the --output of `firemesh run`")
    attach.add_argument("--observer-count", type=int, default=12)
    attach.add_argument(
        "--outage-s",
        nargs=2,
        type=int,
        action="append",
        default=[],
        metavar=("START", "END"),
        help="when the scenario breaks links, by a partition or over 40%% loss",
    )
    soak.add_argument(
        "--duration-s", type=int, default=3600, help=f"`growth` needs {GROWTH_DURATION_S} or more"
    )
    incident.add_argument("--duration-s", type=int, default=INCIDENT_DURATION_S)
    for command in [incident, soak]:
        command.add_argument(
            "--machines",
            type=lambda text: [parse_address(each) for each in text.split(",")],
            default=[(LOOPBACK, DEFAULT_PORT)],
            metavar="HOST[:PORT],...",
            help="every machine in order of --machine-index, this one first",
        )
        command.add_argument(
            "--capacity-bps", type=int, default=DEFAULT_CAPACITY_BPS, help="for the whole mesh"
        )
        command.add_argument("--frame-overhead-bytes", type=int, default=DEFAULT_OVERHEAD_BYTES)
        command.add_argument(
            "--fading", action="store_true", help="draw --loss for each receiver, not each frame"
        )
    join.add_argument("address", type=parse_address, help="the first machine's HOST[:PORT]")
    join.add_argument("--machine-index", type=int, required=True)
    for command in [incident, soak, join]:
        command.add_argument(
            "--state-directory",
            type=parse_path,
            required=command is join,
            help="holds the nodes' disks; give the same one after a power loss",
        )
    for command in [*small_fleet_commands, soak, incident]:
        unit_count = FULL_UNIT_COUNT if command in [incident, soak] else MIN_UNIT_COUNT
        command.add_argument("--unit-count", type=int, default=unit_count)
        command.add_argument("--loss", type=float, default=0.4, help="on each link")
        command.add_argument("--seed", type=int, default=1)
    for command in [*small_fleet_commands, soak, incident, join]:
        command.add_argument("--binary", type=parse_path, default="target/release/firemesh")
    for command in [*small_fleet_commands, soak, incident, attach, check]:
        command.add_argument(
            "--informational",
            action="append",
            default=[],
            choices=CHECK_NAMES,
            help="report this check, but leave the exit status alone",
        )
    for command in [*small_fleet_commands, soak, incident, attach, check, mutate]:
        command.add_argument("directory", type=parse_path, help="the record's directory")
    return parser


def parse_path(text: str) -> Path:
    return Path(text).resolve()


def parse_address(text: str) -> Address:
    host, _, port = text.partition(":")
    port = port or str(DEFAULT_PORT)
    if not host or not port.isdecimal() or not 0 < int(port) <= MAX_PORT:
        raise argparse.ArgumentTypeError(f"{text!r} is not HOST or HOST:PORT up to {MAX_PORT}")
    return host, int(port)
