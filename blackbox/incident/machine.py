"""One machine's part: its nodes, and the worker processes for their channel and their clients."""

import math
import multiprocessing
import os
import random
import resource
import time
from collections.abc import Callable
from contextlib import closing
from multiprocessing.process import BaseProcess
from pathlib import Path
from typing import NamedTuple

from ..client import NodeHandle, fetch_mesh_status, poll_picture_forever, record_resources_forever
from ..clock import EPOCH_MS, Stopwatch, read_clock_ms, set_clock_offset, sleep_until
from ..diagnostics import record_processor_load_forever
from ..forwarder import Forwarder
from ..host import Device, Host, Placement
from ..record import FileOpener, Recorder
from ..threads import install_error_handlers, start_thread
from ..transit import Address
from ..world import STARTUP_MS
from .air import Air
from .link import Setup
from .plan import RANGES_M, Plan
from .script import DRONE_START_S, REPLAY_START_S, START_END_S

NODES_PER_FORWARDER = 100
BATCH_INTERVAL_S = 0.005
NODES_PER_CLIENT_PROCESS = 150
# The interval of the requests to a node that is not one of the plan's observers.
SWEEP_INTERVAL_MS = 10_000
SOAK_SWEEP_INTERVAL_MS = 60_000
HEARTBEAT_INTERVAL_S = 0.1
BOOT_POLL_INTERVAL_S = 0.02
# The channel and the receivers stand for hardware, so they must not wait for the nodes.
NODE_NICE = 9
# A flooder overhears what its target does, on the target's port plus this.
FLOODER_PORT_OFFSET = 3000


class Context(NamedTuple):
    """What each process of a machine knows."""

    plan: Plan
    machine_index: int
    clock_offset_ms: float
    open_file: FileOpener

    def count_forwarders(self) -> int:
        """Returns the same number on every machine."""
        return math.ceil(self.plan.unit_count / len(self.plan.addresses) / NODES_PER_FORWARDER)

    def get_forwarder_port(self, placement: Placement) -> int:
        """Returns the port on this machine of the forwarder that serves `placement`."""
        forwarder_index = placement.unit_id // len(self.plan.addresses) % self.count_forwarders()
        return self.plan.addresses[self.machine_index][1] + 1 + forwarder_index

    def list_forwarders(self) -> list[Address]:
        """Returns those of all machines. The first machine's own port is that of the air."""
        offsets = range(1, self.count_forwarders() + 1)
        return [(host, port + offset) for host, port in self.plan.addresses for offset in offsets]

    def create_recorder(self, part_name: str, **start_fields: object) -> Recorder:
        suffix = f"-{self.machine_index}-{read_clock_ms()}-{part_name}"
        return Recorder(self.open_file, suffix, **start_fields)


class Machine:
    def __init__(self, context: Context, setup: Setup, binary: Path, directory: Path) -> None:
        """The nodes' directories go in a subdirectory of `directory` that is new for each run."""
        _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
        self.context, self.is_restart = context, setup.is_restart
        self.workers: list[BaseProcess] = []
        plan = context.plan
        directory /= f"run-{plan.start_ms}-machine-{context.machine_index}"
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.recorder = context.create_recorder("host", machine_index=context.machine_index)
        self.host = Host(binary, directory, self.recorder, plan.seed, NODE_NICE)
        radio_config = plan.channel.format_radio_config()
        for placement in plan.list_placements(context.machine_index):
            identity = setup.identities[placement.unit_id]
            port = context.get_forwarder_port(placement)
            self.host.install_device(placement, identity, setup.roster, port, radio_config)
        start_thread(record_processor_load_forever, self.recorder, context.machine_index)
        start_thread(self.send_heartbeats)

    def start(self) -> None:
        if self.context.machine_index == 0:
            self.start_worker("air", run_air)
        for index in range(self.context.count_forwarders()):
            self.start_worker(f"forwarder-{index}", run_forwarder, index)
        handles = [device.handle for device in self.host.devices]
        process_count = max(1, round(len(handles) / NODES_PER_CLIENT_PROCESS))
        for index in range(process_count):
            self.start_worker(f"clients-{index}", run_clients, handles[index::process_count])
        if self.is_restart:
            self.restart_nodes(self.list_units())
        else:
            self.start_nodes(self.list_units())

    def list_units(self) -> list[Device]:
        return [device for device in self.host.devices if not device.name.endswith("-clone")]

    def start_nodes(self, devices: list[Device]) -> None:
        """Starts each at a random time of the first minute, crews first."""
        plan = self.context.plan
        generator = random.Random(hash((plan.seed, self.context.machine_index)))
        ranges_s = [(0, DRONE_START_S), (DRONE_START_S, START_END_S)]
        times_s = {each: generator.uniform(*ranges_s[each.placement.is_drone]) for each in devices}
        stopwatch = Stopwatch(plan.start_ms)
        for device in sorted(devices, key=times_s.__getitem__):
            stopwatch.wait_until(times_s[device])
            self.host.start_node(device)

    def restart_nodes(self, devices: list[Device]) -> None:
        """Real units boot on their own processors, so only one boots for every two of ours."""
        batch_size = max(1, len(os.sched_getaffinity(0)) // 2)
        for index in range(0, len(devices), batch_size):
            for device in devices[index : index + batch_size]:
                # A receiver that had lost its fix is a new one too.
                self.recorder.write_event("unmute", device=device.name)
                self.host.restart_node(device, "power_loss")
            wait_for_boot(devices[index : index + batch_size], STARTUP_MS)

    def finish(self) -> None:
        sleep_until(self.context.plan.end_ms)
        self.host.kill_nodes(*self.host.list_started_devices())
        for worker in self.workers:
            worker.join()
        self.require_no_failed_worker()
        self.recorder.write_event("machine_finished", machine_index=self.context.machine_index)
        self.recorder.close()

    def start_worker(self, name: str, target: Callable[..., None], *arguments: object) -> None:
        """Calls `target(context, recorder, *arguments)` in a process that ends with the run."""
        worker = multiprocessing.get_context("spawn").Process(
            target=run_worker, name=name, args=(self.context, name, target, arguments)
        )
        worker.start()
        self.workers.append(worker)

    def send_heartbeats(self) -> None:
        """The last heartbeat before a power loss tells until when the nodes were running."""
        while read_clock_ms() < self.context.plan.end_ms:
            self.require_no_failed_worker()
            self.recorder.write_event("heartbeat", machine_index=self.context.machine_index)
            time.sleep(HEARTBEAT_INTERVAL_S)

    def require_no_failed_worker(self) -> None:
        for worker in self.workers:
            if worker.exitcode:
                raise ChildProcessError(f"{worker.name} ended with status {worker.exitcode}")


def wait_for_boot(devices: list[Device], timeout_ms: int) -> None:
    """A node that does not answer within `timeout_ms` is left for the checks to report."""
    deadline_ms = read_clock_ms() + timeout_ms
    for device in devices:
        while read_clock_ms() < deadline_ms and not fetch_mesh_status(device.port):
            time.sleep(BOOT_POLL_INTERVAL_S)


def run_worker(
    context: Context, name: str, target: Callable[..., None], arguments: tuple[object, ...]
) -> None:
    install_error_handlers()
    set_clock_offset(context.clock_offset_ms)
    parent = multiprocessing.parent_process()
    assert parent, f"{name} has no parent process"
    with closing(context.create_recorder(name)) as recorder:
        start_thread(target, context, recorder, *arguments)
        parent.join((context.plan.end_ms - read_clock_ms()) / 1000)
        if not parent.is_alive():
            os._exit(2)
    os._exit(0)


def run_air(context: Context, recorder: Recorder) -> None:
    plan, (_, port) = context.plan, context.plan.addresses[0]
    air = Air(recorder, plan.channel, plan.seed, port, context.list_forwarders())
    start_thread(air.transmit_forever)
    stopwatch = Stopwatch(plan.start_ms)
    for surge in plan.script.surges:
        stopwatch.wait_until(surge.start_s)
        air.jamming_loss = surge.loss
        stopwatch.wait_until(surge.end_s)
        air.jamming_loss = plan.channel.jamming_loss


def run_forwarder(context: Context, recorder: Recorder, index: int) -> None:
    plan = context.plan
    own_index = context.machine_index * context.count_forwarders() + index
    _, port = context.list_forwarders()[own_index]
    seed = hash((plan.seed, own_index))
    forwarder = Forwarder(recorder, plan.channel.fading_loss, seed, port, air=plan.addresses[0])
    local_placements = plan.list_placements(context.machine_index)
    receivers = [each for each in local_placements if context.get_forwarder_port(each) == port]
    forwarder.node_ports = [receiver.port for receiver in receivers]
    for source in plan.placements:
        ports = [each.port for each in receivers if each.is_in_range(source, RANGES_M)]
        ports += [each + FLOODER_PORT_OFFSET for each in plan.flooded_ports if each in ports]
        forwarder.receivers[source.port] = ports
    start_thread(forwarder.forward_forever, BATCH_INTERVAL_S)
    stopwatch = Stopwatch(plan.start_ms)
    stopwatch.wait_until(REPLAY_START_S)
    forwarder.is_replaying = True
    for partition in plan.script.partitions:
        stopwatch.wait_until(partition.start_s)
        forwarder.partition_ports = frozenset(each.port for each in plan.list_west_placements())
        stopwatch.wait_until(partition.end_s)
        forwarder.partition_ports = frozenset()


def run_clients(context: Context, recorder: Recorder, handles: list[NodeHandle]) -> None:
    sleep_until(context.plan.start_ms)
    sweep_ms = SOAK_SWEEP_INTERVAL_MS if context.plan.script.is_soak else SWEEP_INTERVAL_MS
    for index, handle in enumerate(handles):
        is_observer = handle.port in context.plan.observer_ports
        timing_ms = [EPOCH_MS] if is_observer else [sweep_ms, index * EPOCH_MS]
        start_thread(poll_picture_forever, recorder, handle.name, handle.get_endpoint, *timing_ms)
    record_resources_forever(recorder, handles)
