"""The one airtime budget of the whole mesh, and the jammer. It runs on the first machine."""

import heapq
import random
import socket
from collections import Counter
from contextlib import suppress
from typing import NamedTuple

from ..clock import compute_next_tick_ms, read_clock_ms, sleep_until
from ..record import Recorder
from ..threads import request_real_time_scheduling
from ..transit import MAX_DATAGRAM_BYTES, Address, Transit, bind_socket

TICK_MS = 5
# A UDP radio cannot see its queue, so it gets the default length of a Linux interface's.
QUEUE_CAPACITY = 1000
IP_AND_UDP_HEADER_BYTES = 28
# As in a scenario, the frame overhead includes this much for IP, UDP and encryption. The rest is the
# link's. The channel charges the link's part and each packet's real length.
MIN_OVERHEAD_BYTES = 57
# With these, the UDP radio keeps its defaults.
DEFAULT_OVERHEAD_BYTES = 135
DEFAULT_CAPACITY_BPS = 2_500_000
REPORT_INTERVAL_MS = 1000


class Channel(NamedTuple):
    # Of the whole mesh.
    capacity_bps: int
    frame_overhead_bytes: int
    # The share of frames that is lost at all receivers.
    jamming_loss: float
    # The share that is lost at each receiver independently.
    fading_loss: float

    @property
    def link_overhead_bytes(self) -> int:
        return self.frame_overhead_bytes - MIN_OVERHEAD_BYTES

    def format_radio_config(self) -> str:
        """Returns the `[radio.udp]` keys that differ from the radio's defaults."""
        config = ""
        if self.capacity_bps != DEFAULT_CAPACITY_BPS:
            config += f"bitrate_bps = {self.capacity_bps}\n"
        if self.frame_overhead_bytes != DEFAULT_OVERHEAD_BYTES:
            config += f"link_overhead_bytes = {self.link_overhead_bytes}\n"
        return config


class Frame(NamedTuple):
    # Frames go on air in this order, which gives each backlogged radio the same airtime.
    virtual_start_ms: float
    sent_ms: int
    source_port: int
    airtime_ms: float
    datagram: bytes


class Air:
    def __init__(
        self, recorder: Recorder, channel: Channel, seed: int, port: int, forwarders: list[Address]
    ) -> None:
        self.recorder = recorder
        self.channel = channel
        self.jamming_loss = channel.jamming_loss
        self.random = random.Random(seed)
        self.socket = bind_socket(("", port))
        self.transit = Transit(recorder, forwarders)
        self.frames: list[Frame] = []
        self.queue_lengths: Counter[int] = Counter()
        self.virtual_time_ms = 0.0
        self.virtual_ends_ms: dict[int, float] = {}
        self.idle_at_ms = 0.0
        # Since the last report.
        self.busy_ms = 0.0
        self.refused_count = 0

    def transmit_forever(self) -> None:
        request_real_time_scheduling()
        report_ms = compute_next_tick_ms(REPORT_INTERVAL_MS)
        while True:
            sleep_until(compute_next_tick_ms(TICK_MS))
            with suppress(BlockingIOError):
                while True:
                    message, sender = self.socket.recvfrom(MAX_DATAGRAM_BYTES, socket.MSG_DONTWAIT)
                    self.queue_frame(*self.transit.parse_message(sender, message))
            self.transmit_frames(read_clock_ms())
            if read_clock_ms() >= report_ms:
                report_ms += REPORT_INTERVAL_MS
                utilization = self.busy_ms / REPORT_INTERVAL_MS
                self.recorder.write_event(
                    "airtime", utilization=utilization, refused_count=self.refused_count
                )
                self.busy_ms, self.refused_count = 0, 0

    def queue_frame(self, source_port: int, datagram: bytes, sent_ms: int) -> None:
        self.recorder.record_lag(sent_ms)
        if self.queue_lengths[source_port] >= QUEUE_CAPACITY:
            self.refused_count += 1
            return
        self.queue_lengths[source_port] += 1
        byte_count = len(datagram) + IP_AND_UDP_HEADER_BYTES + self.channel.link_overhead_bytes
        airtime_ms = byte_count * 8000 / self.channel.capacity_bps
        start_ms = max(self.virtual_time_ms, self.virtual_ends_ms.get(source_port, 0))
        self.virtual_ends_ms[source_port] = start_ms + airtime_ms
        if not self.frames:
            self.idle_at_ms = max(self.idle_at_ms, sent_ms)
        heapq.heappush(self.frames, Frame(start_ms, sent_ms, source_port, airtime_ms, datagram))

    def transmit_frames(self, now_ms: int) -> None:
        """Hands on each frame whose airtime has ended by `now_ms`."""
        while self.frames:
            frame = self.frames[0]
            end_ms = self.idle_at_ms + frame.airtime_ms
            if end_ms > now_ms:
                return
            heapq.heappop(self.frames)
            self.queue_lengths[frame.source_port] -= 1
            self.virtual_time_ms, self.idle_at_ms = frame.virtual_start_ms, end_ms
            self.busy_ms += frame.airtime_ms
            if self.random.random() >= self.jamming_loss:
                self.transit.send_datagram(frame.source_port, frame.datagram, now_ms)
