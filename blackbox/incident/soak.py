"""The random faults that each machine applies to its own nodes during a soak."""

import random

from ..clock import Stopwatch
from ..host import DISKS
from .machine import Machine
from .script import QUIET_END_S, START_END_S

# One fault takes at most this share of a machine's nodes.
MAX_VICTIM_SHARE = 0.07


def apply_random_faults(machine: Machine) -> None:
    """Every second node is never killed, so that its memory and disk can be followed."""
    host, plan = machine.host, machine.context.plan
    generator = random.Random(hash((plan.seed, machine.context.machine_index)))
    stopwatch, devices = Stopwatch(plan.start_ms), machine.list_units()
    stopwatch.wait_until(START_END_S + 5)
    for device in devices[1::2]:
        host.save_state(device)
    while True:
        # The fleet has as many faults on any number of machines.
        start_s = stopwatch.get_elapsed_s() + generator.uniform(2, 14) * len(plan.addresses)
        if start_s >= plan.script.duration_s - QUIET_END_S:
            return
        stopwatch.wait_until(start_s)
        end_s = start_s + generator.choice([0, 0.3, 2, 6, 15])
        victim_count = generator.randint(1, max(1, int(len(devices) * MAX_VICTIM_SHARE)))
        match generator.choice(["kill", "kill", "pause", "no_fix"]):
            case "kill":
                victims = generator.sample(devices[1::2], victim_count)
                host.kill_nodes(*victims)
                stopwatch.wait_until(end_s)
                for device in victims:
                    host.restart_node(device, generator.choice(DISKS))
            case "pause":
                victims = generator.sample(devices, victim_count)
                for device in victims:
                    host.pause_node(device)
                stopwatch.wait_until(end_s)
                for device in victims:
                    host.resume_node(device)
            case "no_fix":
                device = generator.choice(devices)
                host.set_fix(device, False)
                stopwatch.wait_until(end_s)
                host.set_fix(device, True)
