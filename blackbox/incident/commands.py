"""What the first machine and each joined machine run."""

import functools
import sys
import time
from pathlib import Path

from ..authority import Authority
from ..clock import EPOCH_MS, compute_next_tick_ms, read_clock_ms, set_clock_offset
from ..record import Recorder, create_file, read_event_file
from ..transit import Address
from ..world import WARMUP_MS
from .floods import run_flooder
from .link import Server, Setup, fetch_setup, open_upload
from .machine import Context, Machine
from .plan import RANGES_M, Plan, Roles
from .schedule import run_schedule
from .script import START_END_S
from .soak import apply_random_faults

# The time for every machine to start its worker processes.
START_DELAY_MS = 5000
FINISH_TIMEOUT_S = 30


def record_incident(
    recorder: Recorder,
    plan: Plan,
    roles: Roles,
    binary: Path,
    record_directory: Path,
    state_directory: Path,
) -> None:
    """Runs the first machine's part, and collects the other machines' parts."""
    machine_count = len(plan.addresses)
    recorder.write_event("incident", machine_count=machine_count, is_soak=plan.script.is_soak)
    for index, placement in enumerate(plan.placements):
        earlier = plan.placements[:index]
        neighbours = [other for other in earlier if placement.is_in_range(other, RANGES_M)]
        placement.write_event(recorder, neighbours)
    authority = Authority(binary, record_directory)
    identities, roster = authority.enroll_units(plan.placements[: plan.unit_count])
    server = Server(record_directory, plan.addresses)
    server.wait_for_machines()
    plan = plan._replace(start_ms=compute_next_tick_ms(EPOCH_MS) + START_DELAY_MS)
    write_script_events(recorder, plan)
    setups = []
    for machine_index in range(machine_count):
        unit_ids = (placement.unit_id for placement in plan.list_placements(machine_index))
        keys = {unit_id: identities[unit_id] for unit_id in unit_ids}
        setups.append(Setup(plan, roster, keys, is_restart=False))
    server.publish_setups(setups)
    print(f"The run starts in {START_DELAY_MS // 1000} s.", file=sys.stderr)
    context = Context(plan, 0, 0, functools.partial(create_file, record_directory))
    machine = Machine(context, setups[0], binary, state_directory)
    for port in plan.flooded_ports:
        machine.start_worker(f"flooder-{port}", run_flooder, port, identities[roles.cloned])
    machine.start()
    if plan.script.is_soak:
        apply_random_faults(machine)
    else:
        run_schedule(machine, authority, roles)
    machine.finish()
    wait_for_parts(record_directory, machine_count)


def join_incident(address: Address, machine_index: int, binary: Path, directory: Path) -> None:
    setup, clock_offset_ms = fetch_setup(address, machine_index)
    set_clock_offset(clock_offset_ms)
    if read_clock_ms() >= setup.plan.end_ms:
        raise TimeoutError("the run has ended")
    open_file = functools.partial(open_upload, address)
    context = Context(setup.plan, machine_index, clock_offset_ms, open_file)
    machine = Machine(context, setup, binary, directory)
    machine.start()
    if setup.plan.script.is_soak:
        apply_random_faults(machine)
    machine.finish()


def write_script_events(recorder: Recorder, plan: Plan) -> None:
    """Writes the channel's faults ahead, with their planned times."""

    def write_event(kind: str, time_s: float, **fields: object) -> None:
        recorder.write_event(kind, time_ms=plan.start_ms + round(time_s * 1000), **fields)

    write_event("schedule", 0)
    write_event("warmup", START_END_S - WARMUP_MS / 1000)
    west_names = [placement.name for placement in plan.list_west_placements()]
    for partition in plan.script.partitions:
        write_event("partition", partition.start_s, side=west_names)
        write_event("partition", partition.end_s, side=[])
    for surge in plan.script.surges:
        write_event("surge", surge.start_s, duration_ms=round((surge.end_s - surge.start_s) * 1000))


def wait_for_parts(record_directory: Path, machine_count: int) -> None:
    """After FINISH_TIMEOUT_S, it leaves an unfinished machine for the verdict to report."""
    deadline_s = time.monotonic() + FINISH_TIMEOUT_S
    while time.monotonic() < deadline_s:
        paths = record_directory.glob("events-*-host.jsonl")
        events = (event for path in paths for event in read_event_file(path))
        if sum(event["kind"] == "machine_finished" for event in events) == machine_count:
            return
        time.sleep(1)
