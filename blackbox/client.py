"""What a client and an operator can see of a node: its HTTP API, its memory and its files."""

import json
import multiprocessing
import re
from collections.abc import Callable
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any, NamedTuple

from .clock import EPOCH_MS, compute_next_tick_ms, parse_time_ms, read_clock_ms, sleep_until
from .record import NO_SEQUENCE, Entry, Mark, Recorder, Sample

LOOPBACK = "127.0.0.1"
REQUEST_TIMEOUT_S = 3
RESOURCE_INTERVAL_MS = 5000
# The `max_disk_mib` of every node that the checker starts. A soak reaches it.
ARCHIVE_LIMIT_MIB = 1
# Parsing holds the interpreter's lock, so it waits until the other requests of the tick are done.
PARSE_DELAY_MS = 100


class Endpoint(NamedTuple):
    pid: int
    boot_id: int
    api_port: int


class NodeHandle:
    """Locates a device's current process. It is in shared memory, for clients in other processes."""

    def __init__(self, name: str, port: int, state_directory: Path) -> None:
        self.name = name
        self.port = port
        self.state_directory = state_directory
        self.pid = multiprocessing.RawValue("q")
        self.boot_id = multiprocessing.RawValue("q")

    def set_pid(self, pid: int) -> None:
        """A `pid` of 0 means that the device has no process."""
        if pid:
            self.boot_id.value = read_clock_ms()
        self.pid.value = pid

    def get_endpoint(self) -> Endpoint | None:
        pid = self.pid.value
        return Endpoint(pid, self.boot_id.value, self.port) if pid else None


def fetch_body(api_port: int, path: str) -> bytes:
    with closing(HTTPConnection(LOOPBACK, api_port, timeout=REQUEST_TIMEOUT_S)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        if response.status != 200:
            raise HTTPException(f"GET {path} returned status {response.status}")
        return response.read()


def fetch_object(api_port: int, path: str) -> dict[str, Any]:
    """Returns an empty object if the node does not answer."""
    with suppress(OSError, HTTPException):
        return dict(json.loads(fetch_body(api_port, path)))
    return {}


def fetch_mesh_status(api_port: int) -> dict[str, Any]:
    return dict(fetch_object(api_port, "/v1/status").get("mesh", {}))


def poll_picture_forever(
    recorder: Recorder,
    name: str,
    get_endpoint: Callable[[], Endpoint | None],
    interval_ms: int,
    phase_ms: int = 0,
) -> None:
    """Requests are aligned with GNSS epochs, and so with the deadlines of updates."""
    while True:
        tick_ms = compute_next_tick_ms(interval_ms, phase_ms)
        sleep_until(tick_ms + 1)
        if (endpoint := get_endpoint()) is None:
            continue
        sent_ms = read_clock_ms()
        try:
            body = fetch_body(endpoint.api_port, "/v1/picture")
        except (OSError, HTTPException) as error:
            recorder.write_event("request_failed", device=name, sent_ms=sent_ms, error=str(error))
            continue
        received_ms = read_clock_ms()
        if get_endpoint() == endpoint:
            sleep_until(tick_ms + PARSE_DELAY_MS)
            recorder.write_sample(
                Sample(name, endpoint.boot_id, sent_ms, received_ms, *parse_picture(body))
            )


def parse_picture(body: bytes) -> tuple[bool, list[Entry], list[Mark]]:
    picture = json.loads(body)
    marks = [
        Mark(unit["id"], unit["trust"], unit["key_epoch"])
        for unit in picture["units_without_position"]
        if unit["trust"] != "trusted"
    ]
    entries = [parse_entry(unit) for unit in picture["units"]]
    return picture["time"] is not None, entries, marks


def parse_entry(unit: dict[str, Any]) -> Entry:
    unit["sequence"] = NO_SEQUENCE if unit["sequence"] is None else unit["sequence"]
    unit["fix_time"] = parse_time_ms(unit["fix_time"])
    return Entry._make(map(unit.__getitem__, Entry._fields))


def record_resources_forever(recorder: Recorder, handles: list[NodeHandle]) -> None:
    while True:
        sleep_until(compute_next_tick_ms(RESOURCE_INTERVAL_MS, EPOCH_MS * 3 // 5))
        for handle in handles:
            if endpoint := handle.get_endpoint():
                record_resources(recorder, handle.name, endpoint.pid, handle.state_directory)


def record_resources(recorder: Recorder, name: str, pid: int, state_directory: Path) -> None:
    # The process may end, and a file may be removed, at any time.
    with suppress(FileNotFoundError, ProcessLookupError):
        status = Path(f"/proc/{pid}/status").read_text()
        if memory_kib := dict(re.findall(r"(VmHWM|VmRSS):\s+(\d+)", status)):
            sizes = {path.name: path.stat().st_size for path in state_directory.iterdir()}
            archive_bytes = sum(size for name, size in sizes.items() if name.startswith("archive-"))
            recorder.write_event(
                "resources",
                device=name,
                pid=pid,
                memory_kib=int(memory_kib["VmRSS"]),
                peak_memory_kib=int(memory_kib["VmHWM"]),
                disk_kib=(sum(sizes.values()) - archive_bytes) // 1024,
                archive_kib=archive_bytes // 1024,
            )
