"""The faults of the channel, which its processes apply by themselves. Times are in seconds."""

import random
from typing import Any, NamedTuple

# Crews start until this time, and drones from then until START_END_S.
DRONE_START_S = 50
START_END_S = 60
REPLAY_START_S = 80
FLOOD_RATE_HZ = 20_000
INCIDENT_DURATION_S = 250
# The shortest soak in which a node lives long enough for the `growth` check.
GROWTH_DURATION_S = 2340
# No random fault starts this near the end.
QUIET_END_S = 45


class Partition(NamedTuple):
    """Separates the west from the east."""

    start_s: float
    end_s: float


class Surge(NamedTuple):
    start_s: float
    end_s: float
    # The share of frames that the jammer destroys meanwhile.
    loss: float


class Flood(NamedTuple):
    start_s: float
    end_s: float
    is_insider: bool


class Script(NamedTuple):
    duration_s: int
    # Whether each machine applies random faults to its nodes.
    is_soak: bool
    partitions: list[Partition]
    surges: list[Surge]
    floods: list[Flood]


def parse_script(fields: Any) -> Script:
    """Restores the types of a script that was sent as JSON."""
    script = Script(*fields)
    return script._replace(
        partitions=[Partition(*each) for each in script.partitions],
        surges=[Surge(*each) for each in script.surges],
        floods=[Flood(*each) for each in script.floods],
    )


def create_incident_script(duration_s: int) -> Script:
    return Script(
        duration_s,
        is_soak=False,
        partitions=[Partition(122, 142)],
        surges=[Surge(210, 220, 0.82), Surge(228, 234, 1)],
        floods=[Flood(80, 110, is_insider=False), Flood(152, 172, is_insider=True)],
    )


def draw_soak_script(duration_s: int, seed: int) -> Script:
    script = Script(duration_s, is_soak=True, partitions=[], surges=[], floods=[])
    generator = random.Random(seed)
    end_s = REPLAY_START_S
    while (start_s := end_s + generator.randint(15, 60)) < duration_s - QUIET_END_S:
        end_s = start_s + generator.choice([2, 6, 15, 25])
        match generator.choice(["partition", "surge", "flood"]):
            case "partition":
                script.partitions.append(Partition(start_s, end_s))
            case "surge":
                script.surges.append(Surge(start_s, end_s, generator.choice([0.5, 0.82, 1])))
            case "flood":
                script.floods.append(Flood(start_s, end_s, is_insider=generator.random() < 0.5))
    return script
