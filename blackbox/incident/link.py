"""The TCP link to the first machine, which hands out the plan and stores every part of the record.

It carries only data, and is neither authenticated nor encrypted.
"""

import base64
import io
import json
import re
import socket
import socketserver
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from ..record import FORMAT_VERSION, create_file
from ..threads import start_thread
from ..transit import Address
from .plan import Plan, parse_plan

CONNECT_TIMEOUT_S = 300
# A machine that cannot send its record for this long gives up.
SEND_TIMEOUT_S = 30
ROUND_TRIP_COUNT = 20
MAX_REQUEST_BYTES = 1000
PART_FILE_NAME = re.compile(r"(events|samples)-[a-z0-9-]+\.jsonl(\.gz)?")


class Setup(NamedTuple):
    """What one machine needs to run its part."""

    plan: Plan
    roster: bytes
    # The identity file of each of its units, by id.
    identities: dict[int, bytes]
    # Whether the machine has run its part before, and so has lost its processes since.
    is_restart: bool


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    # The connections of a machine that lost power are never closed.
    daemon_threads = True
    request_queue_size = 256

    def __init__(self, directory: Path, addresses: list[Address]) -> None:
        super().__init__(("", addresses[0][1]), RequestHandler)
        self.directory = directory
        self.machine_count = len(addresses)
        self.condition = threading.Condition()
        self.joined_indexes: set[int] = set()
        self.setups: dict[int, Setup] = {}
        start_thread(self.serve_forever)

    def wait_for_machines(self) -> None:
        expected = set(range(1, self.machine_count))
        with self.condition:
            if not self.condition.wait_for(
                lambda: self.joined_indexes == expected, CONNECT_TIMEOUT_S
            ):
                absent = sorted(expected - self.joined_indexes)
                raise TimeoutError(f"machines {absent} did not join within {CONNECT_TIMEOUT_S} s")

    def publish_setups(self, setups: list[Setup]) -> None:
        with self.condition:
            self.setups = dict(enumerate(setups))
            self.condition.notify_all()

    def take_setup(self, machine_index: int) -> Setup:
        """Waits until every machine has joined."""
        with self.condition:
            is_restart = bool(self.setups)
            self.joined_indexes.add(machine_index)
            self.condition.notify_all()
            self.condition.wait_for(lambda: self.setups)
            return self.setups[machine_index]._replace(is_restart=is_restart)


class RequestHandler(socketserver.StreamRequestHandler):
    server: Server
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with suppress(ConnectionError):
            while line := self.rfile.readline(MAX_REQUEST_BYTES):
                send_message(self.connection, self.answer_request(json.loads(line)))

    def answer_request(self, request: Any) -> Any:
        match request:
            case ["time"]:
                return time.time()
            case ["setup", int(index), version]:
                if version != FORMAT_VERSION:
                    return {"error": f"its version is {FORMAT_VERSION}, and this one's {version}"}
                if not 0 < index < self.server.machine_count:
                    last_index = self.server.machine_count - 1
                    return {"error": f"--machine-index is {index}; expected 1 to {last_index}"}
                plan, roster, identities, is_restart = self.server.take_setup(index)
                keys = [[unit_id, encode_bytes(key)] for unit_id, key in identities.items()]
                return [plan, encode_bytes(roster), keys, is_restart]
            case ["upload", str(name)] if PART_FILE_NAME.fullmatch(name):
                with create_file(self.server.directory, name) as file:
                    while chunk := self.rfile.read1():
                        file.write(chunk)
                        file.flush()
                return "stored"
        return {"error": f"unknown request {request}"}


class UploadStream(io.RawIOBase):
    """A new file of the record on the first machine. `close` returns once all of it is stored."""

    def __init__(self, address: Address, name: str) -> None:
        self.connection = connect_to_server(address, SEND_TIMEOUT_S)
        send_message(self.connection, ["upload", name])

    def writable(self) -> bool:
        return True

    def write(self, content: Any) -> int:
        return self.connection.send(content)

    def close(self) -> None:
        if not self.closed:
            super().close()
            with self.connection:
                self.connection.shutdown(socket.SHUT_WR)
                receive_message(self.connection)


def open_upload(address: Address, name: str) -> io.BufferedIOBase:
    return io.BufferedWriter(UploadStream(address, name))


def fetch_setup(address: Address, machine_index: int) -> tuple[Setup, float]:
    """Returns the setup, and the milliseconds by which the first machine's clock is ahead."""
    with connect_to_server(address, CONNECT_TIMEOUT_S) as connection:
        measurements = [measure_clock_offset(connection) for _ in range(ROUND_TRIP_COUNT)]
        send_message(connection, ["setup", machine_index, FORMAT_VERSION])
        plan, roster, keys, is_restart = receive_message(connection)
    identities = {unit_id: base64.b64decode(key) for unit_id, key in keys}
    _, offset_ms = min(measurements)
    return Setup(parse_plan(plan), base64.b64decode(roster), identities, is_restart), offset_ms


def measure_clock_offset(connection: socket.socket) -> tuple[float, float]:
    """Returns the round trip in seconds, and the offset in milliseconds."""
    sent_s = time.time()
    send_message(connection, ["time"])
    server_s = receive_message(connection)
    round_trip_s = time.time() - sent_s
    return round_trip_s, (server_s - sent_s - round_trip_s / 2) * 1000


def connect_to_server(address: Address, timeout_s: float) -> socket.socket:
    deadline_s = time.monotonic() + timeout_s
    while True:
        try:
            connection = socket.create_connection(address, timeout_s)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            return connection
        except ConnectionRefusedError:
            if time.monotonic() > deadline_s:
                raise
            time.sleep(0.2)


def send_message(connection: socket.socket, message: Any) -> None:
    connection.sendall(f"{json.dumps(message)}\n".encode())


def receive_message(connection: socket.socket) -> Any:
    """The server sends one line for each request, so no buffered byte is lost."""
    with connection.makefile("rb") as file:
        line = file.readline()
    if not line:
        raise ConnectionError("the first machine closed the connection")
    if isinstance(message := json.loads(line), dict):
        raise ConnectionError(f"the first machine refused: {message['error']}")
    return message


def encode_bytes(content: bytes) -> str:
    return base64.b64encode(content).decode()
