"""What a client and an operator can see of a node: its HTTP API, its memory and its files."""

import json
import re
from collections.abc import Callable
from contextlib import closing, suppress
from datetime import datetime
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any, NamedTuple

from .record import Entry, Recorder, Sample, compute_next_tick_ms, read_clock_ms, sleep_until

REQUEST_TIMEOUT_S = 3


class Endpoint(NamedTuple):
    pid: int
    api_port: int


def fetch_json(api_port: int, path: str) -> Any:
    with closing(HTTPConnection("127.0.0.1", api_port, timeout=REQUEST_TIMEOUT_S)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        if response.status != 200:
            raise HTTPException(f"GET {path} returned status {response.status}")
        return json.load(response)


def poll_picture_forever(
    recorder: Recorder, name: str, interval_ms: int, get_endpoint: Callable[[], Endpoint | None]
) -> None:
    """Requests are aligned with GNSS epochs, and so with the deadlines of updates."""
    while True:
        sleep_until(compute_next_tick_ms(interval_ms) + 1)
        if (endpoint := get_endpoint()) is None:
            continue
        sent_ms = read_clock_ms()
        try:
            picture = fetch_json(endpoint.api_port, "/v1/picture")
        except (OSError, HTTPException) as error:
            recorder.write_event("request_failed", device=name, sent_ms=sent_ms, error=str(error))
            continue
        received_ms = read_clock_ms()
        if get_endpoint() == endpoint:
            entries = [parse_entry(unit) for unit in picture["units"]]
            is_time_known = picture["time"] is not None
            others = picture["units_without_position"]
            marked_ids = [unit["id"] for unit in others if unit["trust"] != "trusted"]
            recorder.write_sample(
                Sample(name, endpoint.pid, sent_ms, received_ms, is_time_known, entries, marked_ids)
            )


def parse_entry(unit: dict[str, Any]) -> Entry:
    unit["fix_time"] = round(datetime.fromisoformat(unit["fix_time"]).timestamp() * 1000)
    return Entry(*(unit[field] for field in Entry._fields))


def record_resources(recorder: Recorder, name: str, pid: int, state_directory: Path) -> None:
    # The process may end, and a file may be removed, at any time.
    with suppress(FileNotFoundError, ProcessLookupError):
        status = Path(f"/proc/{pid}/status").read_text()
        if memory_kib := dict(re.findall(r"(VmHWM|VmRSS):\s+(\d+)", status)):
            recorder.write_event(
                "resources",
                device=name,
                pid=pid,
                memory_kib=int(memory_kib["VmRSS"]),
                peak_memory_kib=int(memory_kib["VmHWM"]),
                disk_kib=sum(path.stat().st_size for path in state_directory.iterdir()) // 1024,
            )
