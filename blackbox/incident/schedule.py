"""The faults that the first machine applies to its own nodes."""

import itertools

from ..actions import check_history, check_proof, revoke_unit, rotate_key, start_clone
from ..authority import Authority
from ..clock import Stopwatch
from ..host import DISKS
from .machine import Machine
from .plan import Roles


def run_schedule(machine: Machine, authority: Authority, roles: Roles) -> None:
    host, plan = machine.host, machine.context.plan
    *units, clone, hidden_clone, thief = host.devices
    devices = {device.unit_id: device for device in units}
    operator, east_witness = devices[roles.west_witness], devices[roles.east_witness]
    cloned, hidden_cloned = devices[roles.cloned], devices[roles.hidden_cloned]
    restarted, paused, spare = (
        [devices[unit_id] for unit_id in unit_ids]
        for unit_ids in [roles.restarted, roles.paused, roles.spare]
    )
    (partition,) = plan.script.partitions
    stopwatch = Stopwatch(plan.start_ms)

    stopwatch.wait_until(75)
    for device in restarted:
        host.save_state(device)
    stopwatch.wait_until(85)
    host.kill_nodes(*restarted, devices[roles.silent])
    host.set_fix(devices[roles.without_fix], False)
    stopwatch.wait_until(95)
    for device, disk in zip(restarted, itertools.cycle(DISKS)):
        host.restart_node(device, disk)
    host.set_fix(devices[roles.without_fix], True)
    stopwatch.wait_until(102)
    relay = host.choose_relay(spare)
    host.kill_nodes(relay)
    stopwatch.wait_until(108)
    paused.append(host.choose_relay([device for device in spare if device is not relay]))
    for device in paused:
        host.pause_node(device)
    stopwatch.wait_until(112)
    host.restart_node(relay, "empty")
    stopwatch.wait_until(116)
    for device in paused:
        host.resume_node(device)

    # One clone is heard only by the east side, and is gone before the partition heals.
    stopwatch.wait_until(partition.start_s + 1)
    start_clone(host, hidden_cloned, hidden_clone, [operator, east_witness])
    stopwatch.wait_until(partition.end_s - 6)
    host.kill_nodes(hidden_clone)

    # The next clone and the thief start during the insider's flood.
    stopwatch.wait_until(156)
    start_clone(host, cloned, clone, [operator, east_witness])
    stopwatch.wait_until(162)
    rotate_key(host, authority, devices[roles.rotated], thief, operator)
    stopwatch.wait_until(174)
    for device in [cloned, hidden_cloned]:
        check_proof(host, authority, device, operator)
    # The old copies are from before every mark and the rotation.
    host.kill_nodes(*restarted[: len(DISKS)])
    for device, disk in zip(restarted, DISKS, strict=False):
        host.restart_node(device, disk)
    check_history(host, authority, east_witness, operator)
    stopwatch.wait_until(186)
    revoke_unit(host, authority, devices[roles.revoked], operator)
