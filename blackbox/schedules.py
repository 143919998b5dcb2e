"""The small fleet's schedules: every fault once, and faults in combination."""

import errno
import stat
import subprocess
from contextlib import suppress
from pathlib import Path

from .actions import (
    check_alert,
    check_history,
    check_proof,
    revoke_unit,
    rotate_key,
    start_clone,
    submit_perimeter,
)
from .client import fetch_mesh_status
from .clock import (
    EPOCH_MS,
    FAST_EPOCH_MS,
    Stopwatch,
    compute_next_tick_ms,
    read_clock_ms,
    sleep_until,
)
from .fleet import FORWARDER_PORT, Fleet
from .host import DISKS, Device

MIN_UNIT_COUNT = 15
JUNK_RATE_HZ = 20_000
BACKGROUND_JUNK_RATE_HZ = 1000


def run_every_fault(fleet: Fleet, unit_count: int) -> None:
    devices = fleet.enroll_units(unit_count)
    west, east = devices[: unit_count // 2], devices[unit_count // 2 :]
    # Each role is a crew, so that the drones keep the line connected.
    west_crews, east_crews = (
        [d for d in side if not d.placement.is_drone] for side in [west, east]
    )
    operator, cloned, hidden_cloned, rotated, full = west_crews[:5]
    silent, read_only, without_fix, *_, witness = east_crews
    restartable = [device for device in devices if device is not full]
    full.state_directory.mkdir()
    run_mount("-t", "tmpfs", "-o", "size=4m", "tmpfs", full.state_directory)
    for device in devices:
        fleet.start_node(device)
    fleet.recorder.write_event("warmup")
    stopwatch = Stopwatch(read_clock_ms())

    stopwatch.wait_until(5)
    for device in restartable:
        fleet.save_state(device)
    fleet.start_flood([devices[1], witness], JUNK_RATE_HZ, duration_s=60)
    stopwatch.wait_until(12)
    for disk in DISKS:
        device = fleet.random.choice(restartable)
        fleet.kill_nodes(device)
        fleet.restart_node(device, disk)
    fill_disk(full)
    stopwatch.wait_until(16)
    for device in [device for device in restartable if device.receiver.interval_ms < EPOCH_MS][:3]:
        restart_within_slot(fleet, device)
    stopwatch.wait_until(18)
    relay = fleet.choose_relay(restartable)
    fleet.kill_nodes(relay)
    check_second_daemon(fleet, full)
    stopwatch.wait_until(24)
    fleet.restart_node(relay, "old")
    relay = fleet.choose_relay([device for device in devices if device not in [relay, read_only]])
    fleet.pause_node(relay)
    fleet.kill_nodes(read_only)
    fleet.recorder.write_event("mute", device=read_only.name)
    run_mount("--bind", "-o", "ro", read_only.state_directory, read_only.state_directory)
    fleet.restart_node(read_only, "intact")
    fleet.set_fix(without_fix, False)
    stopwatch.wait_until(31)
    fleet.resume_node(relay)
    fleet.set_fix(without_fix, True)
    signing_state = fetch_mesh_status(read_only.port).get("signing")
    fleet.record_expectation("status on a read-only disk", signing_state, "storage_failed")
    fleet.recorder.write_event("unmute", device=read_only.name)
    run_mount("-o", "remount,bind,rw", read_only.state_directory)
    fleet.recorder.write_event("storage_restored", device=read_only.name)

    # One clone is heard only by the east side, and is gone before the partition heals.
    stopwatch.wait_until(36)
    fleet.set_partition(west)
    hidden_clone = fleet.clone_device(hidden_cloned, beside=witness)
    start_clone(fleet, hidden_cloned, hidden_clone, [devices[1], witness])
    stopwatch.wait_until(40)
    fleet.kill_nodes(silent)
    stopwatch.wait_until(45)
    fleet.kill_nodes(hidden_clone)
    stopwatch.wait_until(50)
    fleet.set_partition([])

    stopwatch.wait_until(55)
    fleet.start_node(fleet.enroll_units(1)[0])
    thief = fleet.clone_device(rotated, beside=fleet.devices[-1])
    rotate_key(fleet, fleet.authority, rotated, thief, operator)
    stopwatch.wait_until(61)
    start_clone(fleet, cloned, fleet.clone_device(cloned, beside=witness), [devices[1], witness])
    stopwatch.wait_until(75)
    for device in [cloned, hidden_cloned]:
        check_proof(fleet, fleet.authority, device, operator)
    revoke_unit(fleet, fleet.authority, cloned, operator)
    for device, disk in [(without_fix, "intact"), (rotated, "empty")]:
        fleet.kill_nodes(device)
        fleet.restart_node(device, disk)
    stopwatch.wait_until(100)
    submit_perimeter(fleet.authority, operator, witness)
    stopwatch.wait_until(110)
    for observer in [witness, without_fix, read_only]:
        check_alert(fleet, operator, observer)
    check_file_modes(fleet, rotated)
    check_history(fleet, fleet.authority, witness, operator)
    stopwatch.wait_until(112)
    fleet.record_expectation("datagrams were replayed", fleet.forwarder.replayed_count > 0, True)


def run_combined_faults(fleet: Fleet, unit_count: int) -> None:
    """Faults that meet a change of keys, a partition, or a restart of the whole fleet."""
    devices = fleet.enroll_units(unit_count)
    west, east = devices[: unit_count // 2], devices[unit_count // 2 :]
    west_crews, east_crews = (
        [d for d in side if not d.placement.is_drone] for side in [west, east]
    )
    operator, cloned, rotated, revoked, wiped = west_crews[:5]
    silent, paused, absent, *_, witness = east_crews
    for device in devices:
        fleet.start_node(device)
    fleet.recorder.write_event("warmup")
    fleet.start_flood([devices[1], witness], BACKGROUND_JUNK_RATE_HZ, duration_s=150)
    stopwatch = Stopwatch(read_clock_ms())

    # Both holders of one key fall silent, and a whole side restarts, before the partition heals.
    stopwatch.wait_until(10)
    fleet.set_partition(west)
    clone = fleet.clone_device(cloned, beside=witness)
    start_clone(fleet, cloned, clone, [devices[1], witness])
    stopwatch.wait_until(18)
    fleet.kill_nodes(clone, cloned, silent)
    stopwatch.wait_until(32)
    restart_together(fleet, [device for device in east if device.process])
    stopwatch.wait_until(42)
    fleet.set_partition([])
    stopwatch.wait_until(56)
    fleet.start_node(cloned)
    thief = fleet.clone_device(rotated, beside=fleet.devices[-1])
    rotate_key(fleet, fleet.authority, rotated, thief, operator)

    # Three nodes miss the new hop key: one is paused, one is off, and one loses its disk.
    stopwatch.wait_until(68)
    fleet.pause_node(paused)
    fleet.kill_nodes(absent)
    revoke_unit(fleet, fleet.authority, revoked, operator)
    stopwatch.wait_until(93)
    fleet.resume_node(paused)
    fleet.restart_node(absent, "intact")
    fleet.kill_nodes(wiped)
    fleet.restart_node(wiped, "empty")
    for device in [paused, absent, wiped]:
        fleet.recorder.write_event("missed_hop_key", device=device.name)
    stopwatch.wait_until(108)
    fleet.start_node(fleet.enroll_units(1)[0])

    stopwatch.wait_until(122)
    restart_together(fleet, fleet.list_started_devices())
    stopwatch.wait_until(145)


def restart_together(fleet: Fleet, devices: list[Device]) -> None:
    fleet.kill_nodes(*devices)
    for device in devices:
        fleet.restart_node(device, "intact")


def restart_within_slot(fleet: Fleet, device: Device) -> None:
    """With a fast receiver, the new process knows the time in the killed one's last slot."""
    sleep_until(compute_next_tick_ms(EPOCH_MS) + FAST_EPOCH_MS * 2.5)
    fleet.kill_nodes(device)
    fleet.restart_node(device, "empty")


def check_second_daemon(fleet: Fleet, device: Device) -> None:
    # It has other ports, so that only the state directory's lock can stop it.
    config = device.write_config("second.toml", FORWARDER_PORT - 1)
    result = fleet.authority.run_command("node", "--config", config)
    actual = [result.returncode, "state directory" in result.stderr]
    fleet.record_expectation("a second daemon on one directory", actual, [2, True])


def check_file_modes(fleet: Fleet, device: Device) -> None:
    """The node of `device` has created its state directory by itself."""
    file_modes = set()
    for path in device.state_directory.iterdir():
        # The node may rename or remove a file at any time.
        with suppress(FileNotFoundError):
            file_modes.add(stat.filemode(path.stat().st_mode))
    actual = [stat.filemode(device.state_directory.stat().st_mode), *sorted(file_modes)]
    fleet.record_expectation("modes of the state", actual, ["drwx------", "-rw-------"])


def fill_disk(device: Device) -> None:
    with (device.state_directory / "filler").open("wb", buffering=0) as file:
        try:
            while True:
                file.write(bytes(4096))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


def run_mount(*arguments: str | Path) -> None:
    subprocess.run(["mount", *arguments], check=True)
