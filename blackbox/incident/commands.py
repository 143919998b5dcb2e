"""What the first machine and each joined machine run."""

import functools
import sys
import time
from pathlib import Path

from ..authority import Authority
from ..clock import EPOCH_MS, compute_next_tick_ms, read_clock_ms, set_clock_offset
from ..record import Recorder, create_file, read_events
from ..transit import Address
from .link import Server, Setup, fetch_setup, open_upload
from .machine import Context, Machine
from .plan import RANGES_M, Plan, Roles
from .schedule import run_schedule

# The time for every machine to boot its nodes.
START_DELAY_MS = 15_000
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
    recorder.write_event("incident", machine_count=machine_count)
    for index, placement in enumerate(plan.placements):
        earlier = plan.placements[:index]
        neighbours = [other for other in earlier if placement.is_in_range(other, RANGES_M)]
        placement.write_event(recorder, neighbours)
    authority = Authority(binary, record_directory)
    identities, roster = authority.enroll_units(plan.placements[: plan.unit_count])
    server = Server(record_directory, plan.addresses)
    server.wait_for_machines()
    plan = plan._replace(start_ms=compute_next_tick_ms(EPOCH_MS) + START_DELAY_MS)
    recorder.write_event("schedule", time_ms=plan.start_ms)
    setups = []
    for machine_index in range(machine_count):
        unit_ids = (placement.unit_id for placement in plan.list_placements(machine_index))
        keys = {unit_id: identities[unit_id] for unit_id in unit_ids}
        setups.append(Setup(plan, roster, keys, is_restart=False))
    server.publish_setups(setups)
    print(f"The run starts in {START_DELAY_MS // 1000} s.", file=sys.stderr)
    context = Context(plan, 0, 0, functools.partial(create_file, record_directory))
    machine = Machine(context, setups[0], binary, state_directory)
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
    machine.start(flooded_ports=[])
    machine.finish()


def wait_for_parts(record_directory: Path, machine_count: int) -> None:
    """After FINISH_TIMEOUT_S, it leaves an unfinished machine for the verdict to report."""
    deadline_s = time.monotonic() + FINISH_TIMEOUT_S
    while time.monotonic() < deadline_s:
        events = read_events(record_directory)
        if sum(event["kind"] == "machine_finished" for event in events) == machine_count:
            return
        time.sleep(1)
