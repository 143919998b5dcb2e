"""An attacker without keys, who sends junk straight to nodes' radio ports on loopback."""

import random
import socket
import time
from collections import deque
from contextlib import suppress

from .client import LOOPBACK

BATCH_INTERVAL_S = 0.01
OVERHEARD_COUNT = 2000


def send_junk(ports: list[int], rate_hz: int, duration_s: float, listen_port: int = 0) -> int:
    """Sends random datagrams, most with a valid version byte, and returns the number of copies.

    Once datagrams arrive at `listen_port`, every second one sent is a copy of one of those. Copies
    pass the radio's cipher, so the protocol has to drop them.
    """
    radio = socket.socket(type=socket.SOCK_DGRAM)
    radio.bind((LOOPBACK, listen_port))
    generator = random.Random(0)
    datagrams = [b"", b"\2", generator.randbytes(9000)]
    datagrams += [b"\2" + generator.randbytes(generator.randrange(300)) for _ in range(997)]
    overheard: deque[bytes] = deque(maxlen=OVERHEARD_COUNT)
    start_s, sent_count, copy_count = time.monotonic(), 0, 0
    while (elapsed_s := time.monotonic() - start_s) < duration_s:
        with suppress(BlockingIOError):
            while True:
                overheard.append(radio.recv(2048, socket.MSG_DONTWAIT))
        for index in range(sent_count, sent_count := int(elapsed_s * rate_hz)):
            datagram = datagrams[index % len(datagrams)]
            if overheard and index % 2:
                datagram = generator.choice(overheard)
                copy_count += 1
            radio.sendto(datagram, (LOOPBACK, generator.choice(ports)))
        time.sleep(BATCH_INTERVAL_S)
    return copy_count
