"""A small fleet along a line, whose channel and clients are threads of this process."""

import multiprocessing
from collections.abc import Sequence
from pathlib import Path

from .authority import Authority
from .client import NodeHandle, poll_picture_forever, record_resources_forever
from .clock import EPOCH_MS, FAST_EPOCH_MS
from .diagnostics import record_processor_load_forever, record_status_changes_forever
from .flooder import OutsiderJunk, send_junk
from .forwarder import FIRST_NODE_PORT, Forwarder
from .host import Device, Host, Placement
from .record import Recorder
from .threads import start_thread
from .track import Track

FORWARDER_PORT = 7000
LINE_LENGTH_M = 9000
RANGES_M = [1500, 3000, 6000]
POLL_INTERVAL_MS = 250


class Fleet(Host):
    def __init__(self, binary: Path, directory: Path, recorder: Recorder, loss: float, seed: int):
        super().__init__(binary, directory, recorder, seed)
        self.authority = Authority(binary, directory)
        self.forwarder = Forwarder(recorder, loss, seed, FORWARDER_PORT)
        self.handles: list[NodeHandle] = []
        self.unit_count = 0
        start_thread(record_processor_load_forever, recorder, 0)
        start_thread(self.forwarder.forward_forever)
        start_thread(record_resources_forever, recorder, self.handles)

    def enroll_units(
        self, count: int, command_count: int = 0, nets: Sequence[str] = (), hub_count: int = 0
    ) -> list[Device]:
        """Spreads `count` units along a line, west to east. Every third is a drone. Hubs follow."""
        placements = [
            self.place_device(
                f"unit-{self.unit_count + index}",
                self.unit_count + index,
                LINE_LENGTH_M * (index + 0.5) / count,
                len(self.devices) + index,
            )
            for index in range(count + hub_count)
        ]
        for index, net in enumerate(nets):
            placements[index] = placements[index]._replace(net=net)
        placements[count:] = [each._replace(is_hub=True) for each in placements[count:]]
        self.unit_count += len(placements)
        identities, roster = self.authority.enroll_units(placements, command_count)
        return [
            self.add_device(placement, identity, roster)
            for placement, identity in zip(placements, identities, strict=True)
        ]

    def clone_device(self, device: Device, beside: Device) -> Device:
        name, east_m = f"{device.name}-clone", beside.placement.track.east_m
        placement = self.place_device(name, device.unit_id, east_m, len(self.devices))
        return self.add_device(
            placement._replace(net=beside.placement.net),
            (device.directory / "identity.key").read_bytes(),
            (device.directory / "roster.bin").read_bytes(),
        )

    def place_device(self, name: str, unit_id: int, east_m: float, index: int) -> Placement:
        is_drone = unit_id % 3 == 1
        speed_mps = self.random.uniform(8, 20) if is_drone else self.random.uniform(2.5, 4)
        track = Track(east_m, self.random.uniform(-400, 400), 900 + 120 * is_drone, speed_mps)
        interval_ms = FAST_EPOCH_MS if unit_id % 4 == 2 else EPOCH_MS
        return Placement(name, unit_id, is_drone, track, interval_ms, FIRST_NODE_PORT + index)

    def add_device(self, placement: Placement, identity: bytes, roster: bytes) -> Device:
        others = (device.placement for device in self.devices)
        neighbours = [other for other in others if placement.is_in_range(other, RANGES_M)]
        placement.write_event(self.recorder, neighbours)
        device = self.install_device(placement, identity, roster, FORWARDER_PORT)
        self.forwarder.node_ports.append(device.port)
        self.forwarder.receivers[device.port] = [other.port for other in neighbours]
        for other in neighbours:
            self.forwarder.receivers[other.port].append(device.port)
        self.handles.append(device.handle)
        get_endpoint = device.handle.get_endpoint
        start_thread(
            poll_picture_forever, self.recorder, device.name, get_endpoint, POLL_INTERVAL_MS
        )
        start_thread(record_status_changes_forever, self.recorder, device.handle)
        return device

    def set_partition(self, side: list[Device]) -> None:
        """Separates `side` from all other devices. An empty list heals the partition."""
        self.forwarder.partition_ports = frozenset(device.port for device in side)
        self.recorder.write_event("partition", side=[device.name for device in side])

    def start_flood(self, targets: list[Device], rate_hz: int, duration_s: float) -> None:
        """Sends junk to `targets`, and from now on replays one datagram for each new one."""
        arguments = (OutsiderJunk(), [device.port for device in targets], rate_hz, duration_s)
        context = multiprocessing.get_context("spawn")
        context.Process(target=send_junk, args=arguments, daemon=True).start()
        self.forwarder.is_replaying = True
