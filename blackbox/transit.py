"""Carries nodes' datagrams between the checker's processes, and notices losses on the way."""

import socket
import struct
from contextlib import suppress

from .clock import read_clock_ms
from .record import Recorder

# The source node's port, the sender's start time, the datagram's time, and a sequence number.
HEADER = struct.Struct("!HQQQ")
MAX_DATAGRAM_BYTES = 2048
RECEIVE_BUFFER_BYTES = 4 << 20

Address = tuple[str, int]


class Transit:
    def __init__(self, recorder: Recorder, destinations: list[Address]) -> None:
        self.recorder = recorder
        # One socket each, so that an unreachable destination cannot fill the others' send buffer.
        self.destinations = [
            (socket.socket(type=socket.SOCK_DGRAM), (socket.gethostbyname(host), port))
            for host, port in destinations
        ]
        self.start_ms = read_clock_ms()
        self.sequence = 0
        # For each sender's address and start time: the last sequence received, and its time.
        self.last_received: dict[tuple[Address, int], tuple[int, int]] = {}

    def send_datagram(self, source_port: int, datagram: bytes, time_ms: int) -> None:
        self.sequence += 1
        message = HEADER.pack(source_port, self.start_ms, time_ms, self.sequence) + datagram
        for sender, address in self.destinations:
            # A destination that is alive notices the gap in the sequence.
            with suppress(OSError):
                sender.sendto(message, socket.MSG_DONTWAIT, address)

    def parse_message(self, sender: Address, message: bytes) -> tuple[int, bytes, int]:
        """Returns the arguments of the sender's `send_datagram`."""
        source_port, start_ms, time_ms, sequence = HEADER.unpack_from(message)
        last_sequence, last_time_ms = self.last_received.get((sender, start_ms), (sequence, 0))
        if sequence > last_sequence + 1:
            self.recorder.write_event("transit_loss", count=sequence - last_sequence - 1)
            self.recorder.record_lag(last_time_ms)
        if sequence >= last_sequence:
            self.last_received[sender, start_ms] = (sequence, time_ms)
        return source_port, message[HEADER.size :], time_ms


def bind_socket(address: Address) -> socket.socket:
    receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
    receiver.bind(address)
    return receiver
