"""Real daemons, and the faults and operator actions that can be applied to them."""

import itertools
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from http.client import HTTPException
from pathlib import Path
from typing import Any

from .client import Endpoint, fetch_json, poll_picture_forever, record_resources
from .forwarder import FORWARDER_PORT, LOOPBACK, Forwarder, record_lag, send_junk
from .receiver import Receiver
from .record import EPOCH_MS, FAST_EPOCH_MS, Recorder, compute_next_tick_ms, sleep_until
from .track import Track

FIRST_PORT = 7001
LINE_LENGTH_M = 9000
# Indexed by the number of drones at the ends of a link.
RANGES_M = [1500, 3000, 6000]
POLL_INTERVAL_MS = 250
RESOURCE_INTERVAL_MS = 5000
COMMAND_TIMEOUT_S = 10


@dataclass(eq=False)
class Device:
    """One computer with a radio and a receiver. Two devices may hold one unit's keys."""

    name: str
    unit_id: int
    callsign: str
    is_drone: bool
    directory: Path
    # Both the radio's UDP port and the API's TCP port.
    port: int
    receiver: Receiver
    process: subprocess.Popen[bytes] | None = None

    @property
    def state_directory(self) -> Path:
        return self.directory / "state"

    def get_endpoint(self) -> Endpoint | None:
        process = self.process
        return Endpoint(process.pid, self.port) if process else None


class Fleet:
    def __init__(self, binary: Path, directory: Path, recorder: Recorder, loss: float, seed: int):
        self.binary = binary
        self.directory = directory
        self.recorder = recorder
        self.random = random.Random(seed)
        self.forwarder = Forwarder(recorder, loss, seed)
        self.devices: list[Device] = []
        self.unit_count = 0
        self.issue_count = 0
        self.authority_directory = directory / "authority"
        self.run_command("authority", "init", self.authority_directory).check_returncode()
        start_thread(self.forwarder.forward_forever)
        start_thread(self.send_epochs_forever)
        start_thread(self.record_resources_forever)

    def run_command(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        command = [self.binary, *arguments]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S, check=False
        )

    def issue_records(self, command: str, *arguments: str | Path) -> Path:
        self.issue_count += 1
        output_directory = self.directory / f"issue-{self.issue_count}"
        self.run_command(
            "authority", command, self.authority_directory, *arguments, "--output", output_directory
        ).check_returncode()
        return output_directory

    def submit_records(self, issue_directory: Path, device: Device) -> None:
        url = f"http://{LOOPBACK}:{device.port}"
        self.run_command("submit", issue_directory / "records.bin", "--api", url).check_returncode()

    def enroll_units(self, count: int) -> list[Device]:
        """Spreads `count` units along a line, west to east. Every third is a drone."""
        unit_ids = range(self.unit_count, self.unit_count + count)
        self.unit_count += count
        rows = [f"Unit {id},{'drone' if id % 3 == 1 else 'crew'}\n" for id in unit_ids]
        unit_list = self.directory / "units.csv"
        unit_list.write_text("callsign,kind\n" + "".join(rows))
        unit_directories = sorted(self.issue_records("enroll", unit_list).glob("*/"))
        return [
            self.add_device(f"unit-{id}", id, directory, LINE_LENGTH_M * (index + 0.5) / count)
            for index, (id, directory) in enumerate(zip(unit_ids, unit_directories, strict=True))
        ]

    def clone_device(self, device: Device, beside: Device) -> Device:
        name = f"{device.name}-clone"
        return self.add_device(name, device.unit_id, device.directory, beside.receiver.track.east_m)

    def add_device(self, name: str, unit_id: int, key_directory: Path, east_m: float) -> Device:
        is_drone = unit_id % 3 == 1
        speed_mps = self.random.uniform(8, 20) if is_drone else self.random.uniform(2.5, 4)
        track = Track(east_m, self.random.uniform(-400, 400), 900 + 120 * is_drone, speed_mps)
        interval_ms = FAST_EPOCH_MS if unit_id % 4 == 2 else EPOCH_MS
        receiver = Receiver(track, "gpsd" if unit_id % 2 else "nmea", interval_ms)
        directory, port = self.directory / "devices" / name, FIRST_PORT + len(self.devices)
        device = Device(name, unit_id, f"Unit {unit_id}", is_drone, directory, port, receiver)
        device.state_directory.mkdir(parents=True)
        for file_name in ["identity.key", "roster.bin"]:
            shutil.copy(key_directory / file_name, directory)
        write_config(device, "node.toml", port)
        neighbours = [other for other in self.devices if is_in_range(device, other)]
        neighbour_ports = dict(self.forwarder.neighbour_ports)
        neighbour_ports[port] = [other.port for other in neighbours]
        for other in neighbours:
            neighbour_ports[other.port] = [*neighbour_ports[other.port], port]
        self.forwarder.neighbour_ports = neighbour_ports
        self.devices.append(device)
        self.recorder.write_event(
            "device",
            device=name,
            unit_id=unit_id,
            callsign=device.callsign,
            track=track,
            neighbours=[other.name for other in neighbours],
        )
        start_thread(
            poll_picture_forever, self.recorder, name, POLL_INTERVAL_MS, device.get_endpoint
        )
        return device

    def start_node(self, device: Device) -> None:
        command = [self.binary, "node", "--config", device.directory / "node.toml"]
        with (device.directory / "node.log").open("a") as log:
            device.process = subprocess.Popen([*map(str, command)], stdout=log, stderr=log)
        self.recorder.write_event("up", device=device.name)

    def kill_node(self, device: Device) -> None:
        process, device.process = device.process, None
        assert process, f"{device.name} is not running"
        self.recorder.write_event("down", device=device.name)
        process.kill()
        self.record_expectation(f"{device.name} runs until killed", process.wait(), -signal.SIGKILL)

    def restart_node(self, device: Device, disk: str) -> None:
        """`disk` is "intact", "empty", "old" (as of `save_state`) or "damaged"."""
        if disk in ["empty", "old"]:
            shutil.rmtree(device.state_directory)
        if disk == "old":
            shutil.copytree(device.directory / "state.old", device.state_directory)
        if disk == "damaged":
            for path in sorted(device.state_directory.iterdir()):
                if path.name != "version":
                    content = path.read_bytes()
                    length = self.random.randint(0, len(content))
                    path.write_bytes(content[:length] + self.random.randbytes(200))
        self.recorder.write_event("restart", device=device.name, disk=disk)
        self.start_node(device)

    def save_state(self, device: Device) -> None:
        # The node may rename or remove a file during the copy.
        with suppress(shutil.Error):
            old_directory = device.directory / "state.old"
            shutil.copytree(device.state_directory, old_directory, dirs_exist_ok=True)

    def pause_node(self, device: Device) -> None:
        self.recorder.write_event("down", device=device.name)
        send_signal(device, signal.SIGSTOP)

    def resume_node(self, device: Device) -> None:
        send_signal(device, signal.SIGCONT)
        self.recorder.write_event("up", device=device.name)

    def set_fix(self, device: Device, has_fix: bool) -> None:
        # Between two epochs, so that the record leaves no doubt about which had a fix.
        sleep_until(compute_next_tick_ms(EPOCH_MS) + EPOCH_MS // 2)
        device.receiver.has_fix = has_fix
        self.recorder.write_event("unmute" if has_fix else "mute", device=device.name)

    def set_partition(self, side: list[Device]) -> None:
        """Separates `side` from all other devices. An empty list heals the partition."""
        self.forwarder.partition_ports = frozenset(device.port for device in side)
        self.recorder.write_event("partition", side=[device.name for device in side])

    def start_flood(self, targets: list[Device], rate_hz: int, duration_s: float) -> None:
        """Sends junk to `targets`, and from now on replays one datagram for each new one."""
        arguments = ([device.port for device in targets], rate_hz, duration_s)
        context = multiprocessing.get_context("spawn")
        context.Process(target=send_junk, args=arguments, daemon=True).start()
        self.forwarder.is_replaying = True

    def fetch_mesh_status(self, device: Device) -> dict[str, Any]:
        """Returns the `mesh` object of /v1/status, which is empty if the node does not answer."""
        with suppress(OSError, HTTPException):
            return dict(fetch_json(device.port, "/v1/status")["mesh"])
        return {}

    def choose_relay(self, candidates: list[Device]) -> Device:
        """Returns a candidate that reports itself as a relay, or any if none does."""
        relays = [device for device in candidates if self.fetch_mesh_status(device).get("is_relay")]
        return self.random.choice(relays or candidates)

    def record_expectation(self, description: str, actual: object, expected: object) -> None:
        self.recorder.write_event(
            "expectation", description=description, actual=actual, expected=expected
        )

    def kill_all_nodes(self) -> None:
        for device in self.devices:
            if device.process:
                self.kill_node(device)

    def send_epochs_forever(self) -> None:
        for time_ms in itertools.count(compute_next_tick_ms(EPOCH_MS), FAST_EPOCH_MS):
            sleep_until(time_ms)
            for device in self.devices:
                device.receiver.send_epoch(time_ms)
            record_lag(self.recorder, time_ms)

    def record_resources_forever(self) -> None:
        while True:
            sleep_until(compute_next_tick_ms(RESOURCE_INTERVAL_MS) + EPOCH_MS // 4)
            for device in self.devices:
                if process := device.process:
                    record_resources(
                        self.recorder, device.name, process.pid, device.state_directory
                    )


def write_config(device: Device, file_name: str, port: int) -> Path:
    path = device.directory / file_name
    path.write_text(
        f'[radio.udp]\ndestinations = ["{LOOPBACK}:{FORWARDER_PORT}"]\n'
        f'listen = "{LOOPBACK}:{port}"\n'
        f'[position.{device.receiver.protocol}]\nlink = "tcp:{LOOPBACK}:{device.receiver.port}"\n'
        f'[api]\nlisten = "{LOOPBACK}:{port}"\n'
    )
    return path


def send_signal(device: Device, signal_number: int) -> None:
    assert device.process, f"{device.name} is not running"
    os.kill(device.process.pid, signal_number)


def is_in_range(first: Device, second: Device) -> bool:
    distance_m = first.receiver.track.compute_center_distance_m(second.receiver.track)
    return distance_m <= RANGES_M[first.is_drone + second.is_drone]


def start_thread(target: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=target, args=arguments, daemon=True).start()
