"""Runs `firemesh node` processes, each with a 1 Hz NMEA receiver on a pseudo-terminal."""

import functools
import json
import operator
import os
import signal
import socket
import subprocess
import threading
import time
import tty
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
FIREMESH = REPOSITORY / "target/release/firemesh"
API_PORT = 17600
MARKUP_CALLSIGN = "<b>Crew & 'Co'</b>"
UNIT_LIST = f"callsign,kind\nAlpha,drone\nBravo,drone\n{MARKUP_CALLSIGN},crew\n"


def format_sentence(body):
    return f"${body}*{functools.reduce(operator.xor, body.encode()):02X}\r\n"


def format_epoch(time_s, north_minutes):
    clock, date = (time.strftime(pattern, time.gmtime(time_s)) for pattern in ("%H%M%S", "%d%m%y"))
    position = f"44{north_minutes:07.4f},N,12118.0000,W"
    bodies = [
        f"GPGGA,{clock}.00,{position},1,09,0.9,1127.4,M,-19.6,M,,",
        f"GPRMC,{clock}.00,A,{position},3.89,0.00,{date},,,A",
    ]
    return "".join(map(format_sentence, bodies))


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as reservation:
        return reservation.getsockname()[1]


def wait_until(probe, timeout_s=25):
    deadline = time.monotonic() + timeout_s
    while not (value := probe()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s"
        time.sleep(0.1)
    return value


class Node:
    def __init__(self, directory, host, command_prefix):
        self.directory = directory
        self.host = host
        self.command_prefix = command_prefix

    def fetch_json(self, path):
        """Returns an empty object until the node answers."""
        url = f"http://{self.host}:{API_PORT}/v1/{path}"
        command = [*self.command_prefix, "curl", "--silent", "--noproxy", "*", url]
        return json.loads(subprocess.run(command, capture_output=True, check=False).stdout or "{}")

    def find_live_unit(self, callsign):
        units = self.fetch_json("picture").get("units", [])
        live_units = {unit["callsign"]: unit for unit in units if unit["condition"] == "live"}
        return live_units.get(callsign)

    def wait_until_live(self, callsign):
        return wait_until(lambda: self.find_live_unit(callsign))


class Fleet:
    """By default the drones Alpha and Bravo and one crew, as units 0, 1 and 2."""

    def __init__(self, directory, unit_list=UNIT_LIST):
        self.directory = directory
        self.processes = []
        self.is_closed = threading.Event()
        subnet = ".".join(str(byte) for byte in (os.getpid() % 65536).to_bytes(2, "big"))
        self.hosts = [f"127.{subnet}.{number}" for number in (2, 3, 4)]
        (directory / "units.csv").write_text(unit_list)
        for arguments in ("init authority", "enroll authority units.csv --output units"):
            subprocess.run([FIREMESH, "authority", *arguments.split()], cwd=directory, check=True)

    def start_process(self, command):
        self.processes.append(subprocess.Popen(command, start_new_session=True))

    def start_node(self, index, config, radio_config=None, command_prefix=()):
        """Without `radio_config`, the node sends to its peers on loopback by unicast."""
        host = self.hosts[index]
        if radio_config is None:
            peers = [f"{peer}:17601" for peer in self.hosts if peer != host]
            radio_config = f"listen = '{host}:17601'\ndestinations = {peers}"
        (directory,) = self.directory.glob(f"units/{index:04}-*")
        config_file = directory / "node.toml"
        config_file.write_text(
            f"{config}\napi.listen = '{host}:{API_PORT}'\n[radio.udp]\n{radio_config}\n"
        )
        self.start_process([*command_prefix, FIREMESH, "node", "--config", config_file])
        return Node(directory, host, command_prefix)

    def start_serial_receiver(self, north_minutes):
        """Returns the configuration that reads it."""
        controller, device = os.openpty()
        tty.setraw(device)

        def write_epochs():
            while not self.is_closed.wait(1 - time.time() % 1):
                os.write(controller, format_epoch(round(time.time()), north_minutes).encode())

        threading.Thread(target=write_epochs, daemon=True).start()
        return f"position.nmea.link = 'serial:{os.ttyname(device)}:9600'\n"

    def close(self):
        self.is_closed.set()
        for process in self.processes:
            os.killpg(process.pid, signal.SIGTERM)
            process.wait()


@pytest.fixture
def fleet(tmp_path):
    fleet = Fleet(tmp_path)
    yield fleet
    fleet.close()
