"""What all machines know before the start: the devices, their roles and the script."""

import math
import random
from typing import Any, NamedTuple

from ..clock import EPOCH_MS, FAST_EPOCH_MS
from ..forwarder import FIRST_NODE_PORT
from ..host import Placement
from ..track import Track
from ..transit import Address
from .air import Channel
from .script import Script, parse_script

FULL_UNIT_COUNT = 600
MAX_UNIT_COUNT = 2000
# The first machine's units play every role.
MIN_UNITS_PER_MACHINE = 20
RANGES_M = [1500, 6000, 15_000]


class Group(NamedTuple):
    """Units between two ellipses around `center_east_m`, at full size."""

    share: float
    is_drone: bool
    center_east_m: float
    radii_m: tuple[float, float]
    # The inner ellipse, relative to the outer one.
    inner_ratio: float
    speed_mps: float


GROUPS = [
    Group(0.15, False, -15_000, (600, 600), 0, 1),
    Group(0.45, False, 0, (14_750, 9750), 0.88, 1.5),
    Group(0.10, False, 0, (15_000, 10_000), 0.92, 12),
    Group(0.20, True, 0, (14_500, 9500), 0.75, 18),
    Group(0.10, True, 0, (11_000, 7000), 0, 25),
]


class Roles(NamedTuple):
    """Indexes into the placements. All are on the first machine, which keeps its power."""

    west_witness: int
    east_witness: int
    flooded_drone: int
    cloned: int
    hidden_cloned: int
    rotated: int
    revoked: int
    silent: int
    without_fix: int
    restarted: list[int]
    paused: list[int]
    # Units without a role, among which relays are killed and paused.
    spare: list[int]


class Plan(NamedTuple):
    # The units by id, then the clones of `cloned`, `hidden_cloned` and `rotated`.
    placements: list[Placement]
    unit_count: int
    # The devices whose picture is requested in every epoch.
    observer_ports: list[int]
    flooded_ports: list[int]
    addresses: list[Address]
    channel: Channel
    seed: int
    script: Script
    start_ms: int = 0

    @property
    def end_ms(self) -> int:
        return self.start_ms + self.script.duration_s * 1000

    def list_placements(self, machine_index: int) -> list[Placement]:
        return [each for each in self.placements if each.machine_index == machine_index]

    def list_west_placements(self) -> list[Placement]:
        return [each for each in self.placements if each.track.east_m < 0]


def parse_plan(fields: Any) -> Plan:
    """Restores the types of a plan that was sent as JSON."""
    plan = Plan(*fields)
    placements = (Placement(*each) for each in plan.placements)
    return plan._replace(
        placements=[each._replace(track=Track(*each.track)) for each in placements],
        addresses=[(host, port) for host, port in plan.addresses],
        channel=Channel(*plan.channel),
        script=parse_script(plan.script),
    )


def create_plan(
    unit_count: int, addresses: list[Address], channel: Channel, seed: int, script: Script
) -> tuple[Plan, Roles]:
    generator = random.Random(seed)
    placements = place_units(unit_count, len(addresses), generator)
    roles = assign_roles([unit for unit in placements if unit.machine_index == 0], generator)
    flooded = [roles.east_witness, roles.flooded_drone]
    observers = set(flooded)
    # A soak's record must stay small enough to check.
    sample_count = max(1, 4 // len(addresses))
    if not script.is_soak:
        observers.update([roles.west_witness, roles.revoked], roles.restarted[:8], roles.paused[:2])
        sample_count = max(2, 10 // len(addresses))
    for machine_index in range(len(addresses)):
        unit_ids = [unit.unit_id for unit in placements if unit.machine_index == machine_index]
        observers.update(generator.sample(unit_ids, sample_count))
    beside = placements[roles.east_witness].track
    for unit_id in [] if script.is_soak else [roles.cloned, roles.hidden_cloned, roles.rotated]:
        unit, port = placements[unit_id], FIRST_NODE_PORT + len(placements)
        track = unit.track._replace(east_m=beside.east_m, north_m=beside.north_m)
        placements.append(unit._replace(name=f"{unit.name}-clone", track=track, port=port))
    observer_ports, flooded_ports = (
        [placements[unit_id].port for unit_id in sorted(each)] for each in [observers, flooded]
    )
    plan = Plan(
        placements, unit_count, observer_ports, flooded_ports, addresses, channel, seed, script
    )
    return plan, roles


def place_units(unit_count: int, machine_count: int, generator: random.Random) -> list[Placement]:
    """A smaller fleet gets a smaller fire. Units are dealt to the machines in turn."""
    scale = math.sqrt(unit_count / FULL_UNIT_COUNT)
    slots = [group for group in GROUPS for _ in range(round(group.share * 100))]
    placements = []
    for unit_id in range(unit_count):
        group = slots[unit_id * len(slots) // unit_count]
        angle = generator.uniform(0, math.tau)
        ratio = scale * math.sqrt(generator.uniform(group.inner_ratio**2, 1))
        track = Track(
            scale * group.center_east_m + ratio * group.radii_m[0] * math.cos(angle),
            ratio * group.radii_m[1] * math.sin(angle),
            900 + 120 * group.is_drone,
            group.speed_mps * generator.uniform(0.7, 1),
        )
        interval_ms = FAST_EPOCH_MS if unit_id % 19 == 2 else EPOCH_MS
        port, machine_index = FIRST_NODE_PORT + unit_id, unit_id % machine_count
        name = f"unit-{unit_id}"
        placements.append(
            Placement(name, unit_id, group.is_drone, track, interval_ms, port, machine_index)
        )
    return placements


def assign_roles(units: list[Placement], generator: random.Random) -> Roles:
    crews = sorted(
        (unit for unit in units if not unit.is_drone), key=lambda unit: unit.track.east_m
    )
    west_witness, hidden_cloned, east_witness = crews.pop(0), crews.pop(0), crews.pop()
    if hidden_cloned.track.east_m >= 0 or east_witness.track.east_m < 0:
        raise ValueError("the first machine lacks crews on one side; raise --unit-count")
    drones = [unit.unit_id for unit in units if unit.is_drone]
    crew_ids = [unit.unit_id for unit in crews]
    generator.shuffle(drones)
    generator.shuffle(crew_ids)
    flooded_drone = drones.pop()
    cloned, rotated, revoked, silent, without_fix, *others = crew_ids
    # Half of the drones stay spare, because most relays are drones.
    others += drones[::2]
    generator.shuffle(others)
    restarted_count = min(20, max(4, len(others) // 3))
    paused_end = restarted_count + restarted_count // 3
    return Roles(
        west_witness.unit_id,
        east_witness.unit_id,
        flooded_drone,
        cloned,
        hidden_cloned.unit_id,
        rotated,
        revoked,
        silent,
        without_fix,
        restarted=others[:restarted_count],
        paused=others[restarted_count:paused_end],
        spare=others[paused_end:] + drones[1::2],
    )
