"""The faults that the first machine applies to its own nodes."""

import itertools

from ..actions import check_proof, revoke_unit, rotate_key, start_clone
from ..authority import Authority
from ..clock import Stopwatch
from ..flooder import send_junk
from ..host import DISKS
from ..record import Recorder
from .machine import FLOODER_PORT_OFFSET, Context, Machine
from .plan import PARTITION_END_S, PARTITION_START_S, REPLAY_START_S, Roles

FLOOD_RATE_HZ = 20_000
FLOOD_DURATION_S = 30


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
    flooded_ports = [east_witness.port, devices[roles.flooded_drone].port]
    for port in flooded_ports:
        machine.start_worker(f"flooder-{port}", run_flooder, port)
    # Written ahead with their planned times, at which the forwarders act.
    for time_s, side in [(PARTITION_START_S, plan.list_west_placements()), (PARTITION_END_S, [])]:
        names = [placement.name for placement in side]
        host.recorder.write_event("partition", time_ms=plan.start_ms + time_s * 1000, side=names)
    machine.start(flooded_ports)
    stopwatch = Stopwatch(plan.start_ms)

    stopwatch.wait_until(15)
    for device in restarted:
        host.save_state(device)
    stopwatch.wait_until(25)
    host.kill_nodes(*restarted, devices[roles.silent])
    host.set_fix(devices[roles.without_fix], False)
    stopwatch.wait_until(35)
    for device, disk in zip(restarted, itertools.cycle(DISKS)):
        host.restart_node(device, disk)
    host.set_fix(devices[roles.without_fix], True)
    stopwatch.wait_until(42)
    relay = host.choose_relay(spare)
    host.kill_nodes(relay)
    stopwatch.wait_until(48)
    paused.append(host.choose_relay([device for device in spare if device is not relay]))
    for device in paused:
        host.pause_node(device)
    stopwatch.wait_until(52)
    host.restart_node(relay, "empty")
    stopwatch.wait_until(56)
    for device in paused:
        host.resume_node(device)

    # One clone is heard only by the east side, and is gone before the partition heals.
    stopwatch.wait_until(PARTITION_START_S + 1)
    start_clone(host, hidden_cloned, hidden_clone, [operator, east_witness])
    stopwatch.wait_until(PARTITION_END_S - 6)
    host.kill_nodes(hidden_clone)

    stopwatch.wait_until(96)
    start_clone(host, cloned, clone, [operator, east_witness])
    stopwatch.wait_until(102)
    rotate_key(host, authority, devices[roles.rotated], thief, operator)
    stopwatch.wait_until(114)
    for device in [cloned, hidden_cloned]:
        check_proof(host, authority, device, operator)
    # The old copies are from before every mark and the rotation.
    host.kill_nodes(*restarted[: len(DISKS)])
    for device, disk in zip(restarted, DISKS, strict=False):
        host.restart_node(device, disk)
    stopwatch.wait_until(126)
    revoke_unit(host, authority, devices[roles.revoked], operator)


def run_flooder(context: Context, recorder: Recorder, port: int) -> None:
    Stopwatch(context.plan.start_ms).wait_until(REPLAY_START_S)
    copy_count = send_junk([port], FLOOD_RATE_HZ, FLOOD_DURATION_S, port + FLOODER_PORT_OFFSET)
    description = f"the flood of port {port} holds overheard datagrams"
    recorder.write_event(
        "expectation", description=description, actual=copy_count > 0, expected=True
    )
