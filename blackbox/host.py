"""The daemons of one machine, their receivers, and the faults that can be applied to them."""

import itertools
import os
import random
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from .client import ARCHIVE_LIMIT_MIB, LOOPBACK, NodeHandle, fetch_mesh_status
from .clock import EPOCH_MS, FAST_EPOCH_MS, compute_next_tick_ms, sleep_until
from .diagnostics import probe_fsync_forever
from .receiver import Receiver
from .record import Recorder
from .threads import request_real_time_scheduling, start_thread
from .track import Track

DISKS = ["intact", "old", "empty", "damaged"]


class Placement(NamedTuple):
    """One computer with a radio and a receiver. Two of them may hold one unit's keys."""

    name: str
    unit_id: int
    is_drone: bool
    track: Track
    epoch_interval_ms: int
    # Both the radio's UDP port and the API's TCP port.
    port: int
    machine_index: int = 0
    net: str = ""
    # A viewer without a radio or a position source.
    is_hub: bool = False

    @property
    def callsign(self) -> str:
        return f"Unit {self.unit_id}"

    @property
    def kind(self) -> str:
        return "viewer" if self.is_hub else "drone" if self.is_drone else "crew"

    def is_in_range(self, other: "Placement", ranges_m: list[int]) -> bool:
        """`ranges_m` is indexed by the number of drones at the ends of the link."""
        if self.is_hub or other.is_hub or self.net != other.net:
            return False
        distance_m = self.track.compute_center_distance_m(other.track)
        return other.port != self.port and distance_m <= ranges_m[self.is_drone + other.is_drone]

    def write_event(self, recorder: Recorder, neighbours: list["Placement"]) -> None:
        """`neighbours` are the devices in range whose events were written before."""
        recorder.write_event(
            "device",
            device=self.name,
            unit_id=self.unit_id,
            callsign=self.callsign,
            track=self.track,
            machine_index=self.machine_index,
            neighbours=[other.name for other in neighbours],
        )


class Device:
    """A placement on this machine."""

    def __init__(self, placement: Placement, directory: Path, radio_config: str) -> None:
        self.placement = placement
        self.name, self.unit_id, self.port = placement.name, placement.unit_id, placement.port
        self.directory = directory
        self.state_directory = directory / "state"
        self.radio_config = radio_config
        protocol = "gpsd" if self.unit_id % 2 else "nmea"
        self.receiver = Receiver(placement.track, protocol, placement.epoch_interval_ms)
        self.handle = NodeHandle(self.name, self.port, self.state_directory)
        self.process: subprocess.Popen[bytes] | None = None

    def write_config(self, file_name: str, port: int) -> Path:
        path = self.directory / file_name
        radio_and_position = (
            f"[radio.udp]\n{self.radio_config}"
            f'listen = "{LOOPBACK}:{port}"\n'
            f'[position.{self.receiver.protocol}]\nlink = "tcp:{LOOPBACK}:{self.receiver.port}"\n'
        )
        path.write_text(
            ("" if self.placement.is_hub else radio_and_position)
            + f'[api]\nlisten = "{LOOPBACK}:{port}"\n'
            f"[history]\nmax_disk_mib = {ARCHIVE_LIMIT_MIB}\n"
        )
        return path

    def send_signal(self, signal_number: int) -> None:
        assert self.process, f"{self.name} is not running"
        os.kill(self.process.pid, signal_number)


class Host:
    def __init__(
        self, binary: Path, directory: Path, recorder: Recorder, seed: int, node_nice: int = 0
    ) -> None:
        # No node outlives the thread that started it, even if the checker is killed.
        self.command_prefix = ["setpriv", "--pdeathsig", "KILL", "nice", f"-n{node_nice}"]
        self.binary = binary
        self.directory = directory
        self.recorder = recorder
        self.random = random.Random(seed)
        self.devices: list[Device] = []
        start_thread(self.send_epochs_forever)
        start_thread(probe_fsync_forever, recorder, directory)

    def install_device(
        self,
        placement: Placement,
        identity: bytes,
        roster: bytes,
        forwarder_port: int,
        radio_config: str = "",
    ) -> Device:
        """Writes the device's keys and configuration, and leaves its state directory alone."""
        radio_config += f'destinations = ["{LOOPBACK}:{forwarder_port}"]\n'
        device = Device(placement, self.directory / "devices" / placement.name, radio_config)
        device.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        (device.directory / "identity.key").touch(0o600)
        (device.directory / "identity.key").write_bytes(identity)
        (device.directory / "roster.bin").write_bytes(roster)
        device.write_config("node.toml", device.port)
        self.devices.append(device)
        return device

    def start_node(self, device: Device) -> None:
        config = device.directory / "node.toml"
        command = [*self.command_prefix, str(self.binary), "node", "--config", str(config)]
        with (device.directory / "node.log").open("a") as log:
            device.process = subprocess.Popen(command, stdout=log, stderr=log)
        device.handle.set_pid(device.process.pid)
        self.recorder.write_event("up", device=device.name)

    def kill_nodes(self, *devices: Device) -> None:
        """Kills `devices` at once, and then waits for them."""
        for device in devices:
            device.handle.set_pid(0)
            self.recorder.write_event("down", device=device.name)
            device.send_signal(signal.SIGKILL)
        for device in devices:
            status = device.process and device.process.wait()
            device.process = None
            self.record_expectation(f"{device.name} runs until killed", status, -signal.SIGKILL)

    def list_started_devices(self) -> list[Device]:
        return [device for device in self.devices if device.process]

    def restart_node(self, device: Device, disk: str) -> None:
        """`disk` is one of DISKS, where "old" is as of `save_state`, or "power_loss"."""
        if disk in ["empty", "old"]:
            shutil.rmtree(device.state_directory)
        if disk == "old":
            shutil.copytree(device.directory / "state.old", device.state_directory)
        if disk == "damaged":
            # A node that has just restarted on an empty disk may not have made the directory yet.
            for path in sorted(device.state_directory.glob("*")):
                if path.name != "version" and path.is_file():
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
        device.send_signal(signal.SIGSTOP)

    def resume_node(self, device: Device) -> None:
        device.send_signal(signal.SIGCONT)
        self.recorder.write_event("up", device=device.name)

    def set_fix(self, device: Device, has_fix: bool) -> None:
        # Between two epochs, so that the record leaves no doubt about which had a fix.
        sleep_until(compute_next_tick_ms(EPOCH_MS) + EPOCH_MS // 2)
        device.receiver.has_fix = has_fix
        self.recorder.write_event("unmute" if has_fix else "mute", device=device.name)

    def choose_relay(self, candidates: list[Device]) -> Device:
        """Returns a candidate that reports itself as a relay, or any if none does."""
        relays = [device for device in candidates if fetch_mesh_status(device.port).get("is_relay")]
        return self.random.choice(relays or candidates)

    def record_expectation(self, description: str, actual: object, expected: object) -> None:
        self.recorder.write_event(
            "expectation", description=description, actual=actual, expected=expected
        )

    def send_epochs_forever(self) -> None:
        request_real_time_scheduling()
        for time_ms in itertools.count(compute_next_tick_ms(EPOCH_MS), FAST_EPOCH_MS):
            sleep_until(time_ms)
            for device in self.devices:
                device.receiver.send_epoch(time_ms)
            self.recorder.record_lag(time_ms)
