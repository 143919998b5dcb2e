"""The record of a check: what was done to the nodes, and what their clients received."""

import gzip
import json
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

FORMAT_VERSION = 1
EPOCH_MS = 500
# The interval of the fastest receivers.
FAST_EPOCH_MS = 100
EVENT_FILE_NAME = "events.jsonl"
SAMPLE_FILE_NAME = "samples.jsonl.gz"

Event = dict[str, Any]


class Entry(NamedTuple):
    """One element of `units` in a response to GET /v1/picture, with `fix_time` in Unix ms."""

    id: int
    callsign: str
    key_epoch: int
    sequence: int
    trust: str
    condition: str
    fix_time: int
    age_ms: int | None
    latitude_deg: float
    longitude_deg: float
    altitude_hae_m: float | None
    velocity_north_mps: float | None
    velocity_east_mps: float | None


class Sample(NamedTuple):
    """One response. The node read its state between `sent_ms` and `received_ms`."""

    observer: str
    pid: int
    sent_ms: int
    received_ms: int
    is_time_known: bool
    entries: list[Entry]
    # The units of `units_without_position` that are untrusted or revoked.
    marked_ids: Sequence[int] = ()


def read_clock_ms() -> int:
    return time.time_ns() // 1_000_000


def sleep_until(time_ms: float) -> None:
    time.sleep(max(0, time_ms / 1000 - time.time()))


def compute_next_tick_ms(interval_ms: int) -> int:
    return (read_clock_ms() // interval_ms + 1) * interval_ms


class Recorder:
    """Writes a record. Any thread may call it, and writes after `close` are discarded."""

    def __init__(self, directory: Path) -> None:
        self.lock = threading.Lock()
        self.event_file = (directory / EVENT_FILE_NAME).open("x", buffering=1)
        self.sample_file = gzip.GzipFile(directory / SAMPLE_FILE_NAME, "x", compresslevel=1)
        self.write_event("start", version=FORMAT_VERSION)

    def write_event(self, kind: str, **fields: Any) -> None:
        line = json.dumps({"kind": kind, "time_ms": read_clock_ms(), **fields})
        with self.lock:
            if not self.event_file.closed:
                print(line, file=self.event_file)

    def write_sample(self, sample: Sample) -> None:
        line = json.dumps(sample, separators=(",", ":")) + "\n"
        with self.lock:
            if not self.event_file.closed:
                self.sample_file.write(line.encode())

    def close(self) -> None:
        with self.lock:
            self.event_file.close()
            self.sample_file.close()


def read_events(directory: Path) -> list[Event]:
    path = directory / EVENT_FILE_NAME
    events = [json.loads(line) for line in path.read_text().splitlines()]
    if not events or events[0].get("version") != FORMAT_VERSION:
        raise ValueError(f"{path}: line 1 does not declare version {FORMAT_VERSION}")
    return events


def read_samples(directory: Path) -> Iterator[Sample]:
    with gzip.open(directory / SAMPLE_FILE_NAME) as file:
        for line in file:
            sample = Sample(*json.loads(line))
            yield sample._replace(entries=[Entry(*fields) for fields in sample.entries])
