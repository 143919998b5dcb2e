"""Delivers each node's datagrams to its neighbours on loopback, with loss, partitions and replays.

A node is identified by its port.
"""

import random
import socket
import struct
import time
from collections import defaultdict, deque
from contextlib import suppress

from .client import LOOPBACK
from .clock import convert_system_time, read_clock_ms
from .record import Recorder
from .threads import request_real_time_scheduling
from .transit import MAX_DATAGRAM_BYTES, Address, Transit, bind_socket

FIRST_NODE_PORT = 10_000
SO_TIMESTAMP = 29
TIMEVAL = struct.Struct("ll")
REPLAY_HISTORY_LENGTH = 30_000


class Forwarder:
    def __init__(
        self, recorder: Recorder, loss: float, seed: int, port: int, air: Address | None = None
    ) -> None:
        """With `air`, its nodes' datagrams go there, and it delivers what comes from there."""
        self.recorder = recorder
        self.loss = loss
        self.random = random.Random(seed)
        # This forwarder's nodes, and those of them in range of each source.
        self.node_ports: list[int] = []
        self.receivers: dict[int, list[int]] = defaultdict(list)
        # The datagrams that wait for each receiver, and the time of the oldest.
        self.batch: dict[int, list[bytes]] = defaultdict(list)
        self.oldest_sent_ms: int | None = None
        self.partition_ports: frozenset[int] = frozenset()
        self.is_replaying = False
        self.replayed_count = 0
        self.history: deque[tuple[int, bytes]] = deque(maxlen=REPLAY_HISTORY_LENGTH)
        self.socket = bind_socket(("" if air else LOOPBACK, port))
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        self.transit = Transit(recorder, [air]) if air else None

    def forward_forever(self, batch_interval_s: float = 0) -> None:
        """A node gets its datagrams of one `batch_interval_s` together, so it wakes less often."""
        request_real_time_scheduling()
        while True:
            self.receive_datagram(flags=0)
            if batch_interval_s:
                time.sleep(batch_interval_s)
                with suppress(BlockingIOError):
                    while True:
                        self.receive_datagram(socket.MSG_DONTWAIT)
            self.send_batch()

    def receive_datagram(self, flags: int) -> None:
        datagram, ancillary, _, sender = self.socket.recvmsg(MAX_DATAGRAM_BYTES, 64, flags)
        if sender[0] == LOOPBACK and sender[1] in self.node_ports:
            seconds, microseconds = TIMEVAL.unpack(ancillary[0][2])
            sent_ms = convert_system_time(seconds + microseconds / 1e6)
            transmit = self.transit.send_datagram if self.transit else self.queue_datagram
            transmit(sender[1], datagram, sent_ms)
        elif self.transit:
            self.queue_datagram(*self.transit.parse_message(sender, datagram))

    def send_batch(self) -> None:
        for port, datagrams in self.batch.items():
            address = (LOOPBACK, port)
            for datagram in datagrams:
                self.socket.sendto(datagram, address)
        self.recorder.record_lag(self.oldest_sent_ms or read_clock_ms())
        self.batch.clear()
        self.oldest_sent_ms = None

    def queue_datagram(self, source_port: int, datagram: bytes, sent_ms: int) -> None:
        receivers = self.receivers.get(source_port, [])
        if side := self.partition_ports:
            receivers = [port for port in receivers if (port in side) == (source_port in side)]
        if self.loss:
            receivers = [port for port in receivers if self.random.random() >= self.loss]
        for port in receivers:
            self.batch[port].append(datagram)
        self.oldest_sent_ms = min(sent_ms, self.oldest_sent_ms or sent_ms)
        self.history.append((source_port, datagram))
        if self.is_replaying:
            # The exponent spreads the ages evenly over orders of magnitude.
            distance = int(len(self.history) ** self.random.random())
            self.replay_datagram(*self.history[-distance])

    def replay_datagram(self, source_port: int, datagram: bytes) -> None:
        """Sends `datagram` to any node, in range or not, on the same side of the partition."""
        port = self.random.choice(self.node_ports)
        if (port in self.partition_ports) == (source_port in self.partition_ports):
            self.batch[port].append(datagram)
            self.replayed_count += 1
