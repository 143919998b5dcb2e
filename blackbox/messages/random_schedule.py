"""Random messages and zones, between random kills, lost disks, pauses and partitions."""

import time
from collections.abc import Callable

from ..client import fetch_object
from ..clock import Stopwatch, read_clock_ms
from ..fleet import Fleet
from ..host import DISKS, Device
from .schedule import (
    acknowledge_message,
    cancel_emergency,
    raise_emergency,
    send_order,
    set_duty,
    start_polled_nodes,
)
from .zones import add_zone, withdraw_zone

# Under the checker's OVERDUE_MS, which holds only for drones.
OUTAGES_S = [0, 1, 4, 8]
COMMAND_COUNT = 3
BOOT_S = 4
QUIET_END_S = 20
# The quota of one key, beyond which a node may drop the oldest.
MAX_EMERGENCY_COUNT = 4
MAX_ORDER_COUNT = 12


def run_random_messages(fleet: Fleet, unit_count: int, duration_s: int) -> None:
    devices = fleet.enroll_units(unit_count, command_count=COMMAND_COUNT)
    start_polled_nodes(fleet, devices)
    RandomSchedule(fleet, devices, devices[:COMMAND_COUNT]).run(duration_s)


class RandomSchedule:
    def __init__(self, fleet: Fleet, devices: list[Device], commands: list[Device]) -> None:
        self.fleet, self.recorder, self.random = fleet, fleet.recorder, fleet.random
        self.devices, self.commands = devices, commands
        self.crews = [device for device in devices if not device.placement.is_drone]
        self.emergency_counts = dict.fromkeys(devices, 0)
        self.open_emergencies: dict[Device, str] = {}
        self.unanswered_orders: list[tuple[Device, str]] = []
        self.order_count = 0
        self.zone_ids: list[str] = []
        self.unzoned_crews = list(self.crews)

    def run(self, duration_s: int) -> None:
        stopwatch = Stopwatch(read_clock_ms())
        stopwatch.wait_until(10)
        for device in self.devices:
            self.fleet.save_state(device)
        while stopwatch.get_elapsed_s() < duration_s - QUIET_END_S:
            senders = [self.send_message() for _ in range(self.random.randint(1, 3))]
            self.apply_fault(senders[-1])
            time.sleep(self.random.choice([BOOT_S, BOOT_S, 14]))
        self.fleet.set_partition([])
        time.sleep(QUIET_END_S)

    def apply_fault(self, sender: Device) -> None:
        fleet = self.fleet
        victims = list({sender, *self.random.sample(self.devices, self.random.randint(0, 3))})
        match self.random.choice(["kill", "kill", "kill", "pause", "partition", "heal", "save"]):
            case "kill":
                fleet.kill_nodes(*victims)
                time.sleep(self.random.choice(OUTAGES_S))
                for device in victims:
                    fleet.restart_node(device, self.random.choice(DISKS))
            case "pause":
                for device in victims:
                    fleet.pause_node(device)
                time.sleep(self.random.choice(OUTAGES_S))
                for device in victims:
                    fleet.resume_node(device)
            case "partition":
                fleet.set_partition(self.devices[: self.random.randint(1, len(self.devices) - 1)])
            case "heal":
                fleet.set_partition([])
            case "save":
                for device in victims:
                    fleet.save_state(device)

    def send_message(self) -> Device:
        """Returns the device that has confirmed it."""
        actions: list[Callable[[], Device | None]] = [
            self.toggle_emergency,
            self.send_or_acknowledge_order,
            self.change_duty,
            self.add_or_withdraw_zone,
        ]
        while not (sender := self.random.choice(actions)()):
            pass
        return sender

    def toggle_emergency(self) -> Device | None:
        device = self.random.choice(self.crews[:5])
        if message_id := self.open_emergencies.get(device):
            signer = self.random.choice([device, *self.commands])
            if not holds_message(signer, "emergencies", message_id):
                return None
            cancel_emergency(self.recorder, signer, self.open_emergencies.pop(device))
            return signer
        if self.emergency_counts[device] == MAX_EMERGENCY_COUNT:
            return None
        self.emergency_counts[device] += 1
        self.open_emergencies[device] = raise_emergency(self.recorder, device)
        return device

    def send_or_acknowledge_order(self) -> Device | None:
        if self.unanswered_orders and self.random.random() < 0.7:
            device, order_id = self.random.choice(self.unanswered_orders)
            if not holds_message(device, "orders", order_id):
                return None
            self.unanswered_orders.remove((device, order_id))
            acknowledge_message(self.recorder, device, "order", order_id)
            return device
        if self.order_count == MAX_ORDER_COUNT:
            return None
        self.order_count += 1
        command = self.random.choice(self.commands)
        others = [device for device in self.devices if device is not command]
        addressees = self.random.sample(others, self.random.choice([2, 12]))
        order_id = send_order(self.recorder, command, addressees)
        self.unanswered_orders += [(device, order_id) for device in addressees]
        return command

    def change_duty(self) -> Device:
        device = self.random.choice(self.crews[5:])
        signer = self.random.choice([device, *self.commands])
        set_duty(self.recorder, signer, device, self.random.choice(["on_duty", "off_shift"]))
        return signer

    def add_or_withdraw_zone(self) -> Device | None:
        command = self.random.choice(self.commands)
        if self.zone_ids and self.random.random() < 0.4:
            zone_id = self.random.choice(self.zone_ids)
            if all(
                zone["id"] != zone_id
                for zone in fetch_object(command.port, "/v1/zones")["features"]
            ):
                return None
            self.zone_ids.remove(zone_id)
            withdraw_zone(self.recorder, command, zone_id)
        elif self.unzoned_crews:
            kind = self.random.choice(["safety_zone", "drop_zone"])
            self.zone_ids.append(add_zone(self.recorder, command, kind, self.unzoned_crews.pop(0)))
        else:
            return None
        return command


def holds_message(device: Device, topic: str, message_id: str) -> bool:
    return any(
        each["id"] == message_id for each in fetch_object(device.port, "/v1/messages")[topic]
    )
