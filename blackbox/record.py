"""The record of a check: what was done to the nodes, and what their clients received.

Each process of the checker writes one part, which is a file of events and a file of samples.
"""

import gzip
import heapq
import json
import threading
from collections.abc import Callable, Container, Iterator, Sequence
from contextlib import suppress
from io import BufferedIOBase
from pathlib import Path
from typing import Any, NamedTuple

from .clock import read_clock_ms

FORMAT_VERSION = 3
# Stands for the null `sequence` of an entry from before a restart.
NO_SEQUENCE = -1
# A shorter delay of the checker is not recorded.
MIN_LAG_MS = 50

Event = dict[str, Any]
# Takes a file name, and returns that new file of the record.
FileOpener = Callable[[str], BufferedIOBase]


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


class Mark(NamedTuple):
    """One element of `units_without_position` that is untrusted or revoked."""

    id: int
    trust: str
    # None if the node has no update from the unit. `trust` is then that of its newest key.
    key_epoch: int | None


class Sample(NamedTuple):
    """One response. The node read its state between `sent_ms` and `received_ms`."""

    observer: str
    # Differs for each process of the observer, also if a restarted machine reuses a pid.
    boot_id: int
    sent_ms: int
    received_ms: int
    is_time_known: bool
    entries: list[Entry]
    marks: Sequence[Mark] = ()


class Recorder:
    """Writes one part. Any thread may call it, and writes after `close` are discarded."""

    def __init__(self, open_file: FileOpener, suffix: str = "", **start_fields: Any) -> None:
        self.lock = threading.Lock()
        self.event_file = open_file(f"events{suffix}.jsonl")
        self.compressed_file = open_file(f"samples{suffix}.jsonl.gz")
        self.sample_file = gzip.GzipFile("", "wb", 1, self.compressed_file)
        self.last_lag_ms = (0, 0)
        self.write_event("start", version=FORMAT_VERSION, **start_fields)

    def write_event(self, kind: str, **fields: Any) -> None:
        line = json.dumps({"kind": kind, "time_ms": read_clock_ms(), **fields})
        self.write_line(self.event_file, line)

    def write_sample(self, sample: Sample) -> None:
        self.write_line(self.sample_file, json.dumps(sample, separators=(",", ":")))

    def record_lag(self, due_ms: int) -> None:
        """Records that the checker is only now doing what was due at `due_ms`."""
        now_ms = read_clock_ms()
        last_due_ms, last_write_ms = self.last_lag_ms
        # One event for each datagram of a backlog would prolong it.
        is_repeat = due_ms >= last_due_ms and now_ms - last_write_ms < MIN_LAG_MS
        if now_ms - due_ms > MIN_LAG_MS and not is_repeat:
            self.last_lag_ms = (due_ms, now_ms)
            self.write_event("stall", start_ms=due_ms)

    def close(self) -> None:
        with self.lock:
            self.sample_file.close()
            self.compressed_file.close()
            self.event_file.close()

    def write_line(self, file: BufferedIOBase, line: str) -> None:
        with self.lock:
            if not file.closed:
                file.write(f"{line}\n".encode())
                file.flush()


def create_file(directory: Path, name: str) -> BufferedIOBase:
    return (directory / name).open("xb")


def read_events(directory: Path) -> list[Event]:
    """Returns the events of all parts in order of time."""
    events = read_event_file(directory / "events.jsonl")
    for path in sorted(directory.glob("events-*.jsonl")):
        events += read_event_file(path)
    return sorted(events, key=lambda event: event["time_ms"])


def read_event_file(path: Path) -> list[Event]:
    # A power loss can leave a last line without its end.
    events = [json.loads(line) for line in path.read_text().split("\n")[:-1]]
    if events and events[0].get("version") not in range(1, FORMAT_VERSION + 1):
        raise ValueError(f"{path}: line 1 does not declare a version from 1 to {FORMAT_VERSION}")
    return events


def read_samples(directory: Path, unit_ids: Container[int]) -> Iterator[Sample]:
    """Returns the samples of all parts, with only the entries and marks of `unit_ids`."""
    parts = [read_sample_file(path, unit_ids) for path in directory.glob("samples*.jsonl.gz")]
    return iter(heapq.merge(*parts, key=lambda sample: sample.received_ms))


def read_sample_file(path: Path, unit_ids: Container[int]) -> Iterator[Sample]:
    # The parts of a machine that lost power have no gzip trailer.
    with gzip.open(path) as file, suppress(EOFError):
        for line in file:
            # Some records of version 2 have one more field, which no check uses.
            sample = Sample(*json.loads(line)[: len(Sample._fields)])
            marks = map(parse_mark, sample.marks)
            yield sample._replace(
                entries=[Entry(*fields) for fields in sample.entries if fields[0] in unit_ids],
                marks=[mark for mark in marks if mark.id in unit_ids],
            )


def parse_mark(fields: Any) -> Mark:
    # Version 1 stored only the id, and accepted any mark as a revocation.
    return Mark(fields, "revoked", None) if isinstance(fields, int) else Mark(*fields)
