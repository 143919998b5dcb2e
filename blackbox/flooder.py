"""Sends junk straight to nodes' radio ports on loopback, with or without the hop key."""

import random
import socket
import time
from collections import deque
from contextlib import suppress
from typing import Protocol

from .cipher import DatagramKey, derive_candidate_keys
from .client import LOOPBACK
from .transit import MAX_DATAGRAM_BYTES

BATCH_INTERVAL_S = 0.01
OVERHEARD_COUNT = 2000
# An insider alters only frames that are still fresh, and cuts most to an update's length.
TEMPLATE_COUNT = 50
UPDATE_BYTES = 120
FULL_LENGTH_SHARE = 0.05


class JunkSource(Protocol):
    def observe_datagrams(self, datagrams: list[bytes]) -> None: ...

    def create_datagram(self) -> bytes | None: ...


class OutsiderJunk:
    """Random datagrams, and as many copies of overheard ones."""

    def __init__(self) -> None:
        self.random = random.Random(0)
        self.junk = [b"", b"\2", self.random.randbytes(9000)]
        self.junk += [self.random.randbytes(1 + self.random.randrange(300)) for _ in range(997)]
        self.overheard: deque[bytes] = deque(maxlen=OVERHEARD_COUNT)

    def observe_datagrams(self, datagrams: list[bytes]) -> None:
        self.overheard.extend(datagrams)

    def create_datagram(self) -> bytes:
        is_copy = self.overheard and self.random.getrandbits(1)
        return self.random.choice(self.overheard if is_copy else self.junk)


class InsiderJunk:
    """Overheard frames with two random bytes, which pass the radio's cipher.

    Each keeps the honest sender's name, time and token, unless the altered bytes hit them.
    """

    def __init__(self, identity: bytes) -> None:
        self.random = random.Random(0)
        self.candidate_keys = derive_candidate_keys(identity)
        self.key: DatagramKey | None = None
        self.templates: deque[bytes] = deque(maxlen=TEMPLATE_COUNT)

    def observe_datagrams(self, datagrams: list[bytes]) -> None:
        for datagram in datagrams[-3:]:
            for key in [self.key] if self.key else self.candidate_keys:
                if frame := key.decrypt_datagram(datagram):
                    self.key = key
                    self.templates.append(frame)

    def create_datagram(self) -> bytes | None:
        if self.key is None:
            return None
        frame = self.random.choice(self.templates)
        if self.random.random() >= FULL_LENGTH_SHARE:
            frame = frame[:UPDATE_BYTES]
        offset = self.random.randrange(len(frame))
        altered = frame[:offset] + self.random.randbytes(2) + frame[offset + 2 :]
        return self.key.encrypt_frame(self.random.getrandbits(8), altered)


def send_junk(
    source: JunkSource, ports: list[int], rate_hz: int, duration_s: float, listen_port: int = 0
) -> int:
    """Shows `source` what arrives at `listen_port`, and returns the number of datagrams sent."""
    start_s, due_count, sent_count = time.monotonic(), 0, 0
    with socket.socket(type=socket.SOCK_DGRAM) as radio:
        radio.bind((LOOPBACK, listen_port))
        while (elapsed_s := time.monotonic() - start_s) < duration_s:
            overheard = []
            with suppress(BlockingIOError):
                while True:
                    overheard.append(radio.recv(MAX_DATAGRAM_BYTES, socket.MSG_DONTWAIT))
            source.observe_datagrams(overheard)
            # A backlog is sent in parts, so that its templates stay fresh.
            end_count = min(
                int(elapsed_s * rate_hz), due_count + int(rate_hz * BATCH_INTERVAL_S * 3)
            )
            for index in range(due_count, due_count := end_count):
                if (datagram := source.create_datagram()) is not None:
                    radio.sendto(datagram, (LOOPBACK, ports[index % len(ports)]))
                    sent_count += 1
            time.sleep(max(0, start_s + due_count / rate_hz + BATCH_INTERVAL_S - time.monotonic()))
    return sent_count
