"""The radio channel: forwards each node's datagrams to its neighbours on loopback, with loss."""

import random
import socket
import struct
import time
from collections import deque

from .record import Recorder, read_clock_ms

LOOPBACK = "127.0.0.1"
FORWARDER_PORT = 7000
# A longer delay in the checker itself is recorded as an outage of every link.
MAX_LAG_MS = 250
SO_TIMESTAMP = 29
TIMEVAL = struct.Struct("ll")
REPLAY_HISTORY_LENGTH = 30_000
JUNK_BATCH_INTERVAL_S = 0.01


class Forwarder:
    def __init__(self, recorder: Recorder, loss: float, seed: int) -> None:
        self.recorder = recorder
        self.loss = loss
        self.random = random.Random(seed)
        self.neighbour_ports: dict[int, list[int]] = {}
        self.partition_ports: frozenset[int] = frozenset()
        self.is_replaying = False
        self.replayed_count = 0
        self.history: deque[tuple[int, bytes]] = deque(maxlen=REPLAY_HISTORY_LENGTH)
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.socket.bind((LOOPBACK, FORWARDER_PORT))

    def forward_forever(self) -> None:
        while True:
            datagram, ancillary, _, (_, port) = self.socket.recvmsg(2048, 64)
            self.broadcast_datagram(port, datagram)
            seconds, microseconds = TIMEVAL.unpack(ancillary[0][2])
            record_lag(self.recorder, seconds * 1000 + microseconds // 1000)
            self.history.append((port, datagram))
            if self.is_replaying:
                # The exponent spreads the ages evenly over orders of magnitude.
                distance = int(len(self.history) ** self.random.random())
                self.replay_datagram(*self.history[-distance])

    def broadcast_datagram(self, source_port: int, datagram: bytes) -> None:
        side = self.partition_ports
        for port in self.neighbour_ports.get(source_port, []):
            if (port in side) == (source_port in side) and self.random.random() >= self.loss:
                self.socket.sendto(datagram, (LOOPBACK, port))

    def replay_datagram(self, source_port: int, datagram: bytes) -> None:
        """Sends `datagram` to any node, in range or not, on the same side of the partition."""
        port = self.random.choice(list(self.neighbour_ports))
        if (port in self.partition_ports) == (source_port in self.partition_ports):
            self.socket.sendto(datagram, (LOOPBACK, port))
            self.replayed_count += 1


def record_lag(recorder: Recorder, due_ms: int) -> None:
    if read_clock_ms() - due_ms > MAX_LAG_MS:
        recorder.write_event("stall", start_ms=due_ms)


def send_junk(ports: list[int], rate_hz: int, duration_s: float) -> None:
    """Sends random datagrams, most with a valid version byte. It runs in a process of its own."""
    sender = socket.socket(type=socket.SOCK_DGRAM)
    generator = random.Random(0)
    datagrams = [b"", b"\1", generator.randbytes(9000)]
    datagrams += [b"\1" + generator.randbytes(generator.randrange(300)) for _ in range(997)]
    start_s, sent_count = time.monotonic(), 0
    while (elapsed_s := time.monotonic() - start_s) < duration_s:
        for index in range(sent_count, sent_count := int(elapsed_s * rate_hz)):
            sender.sendto(datagrams[index % len(datagrams)], (LOOPBACK, generator.choice(ports)))
        time.sleep(JUNK_BATCH_INTERVAL_S)
