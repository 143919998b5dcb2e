"""Records the nodes of a running `firemesh run`, which it finds through nodes.json."""

import functools
import json
import random
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from .client import Endpoint, poll_picture_forever, record_resources
from .clock import EPOCH_MS, read_clock_ms
from .record import Recorder
from .threads import start_thread

START_TIMEOUT_S = 120
WATCH_INTERVAL_S = 0.5
RESOURCE_INTERVAL_MS = 20_000


def record_run(
    recorder: Recorder, run_directory: Path, observer_count: int, outages_s: list[list[int]]
) -> None:
    """Returns when no node is left. No link counts from the start of an outage to its end."""
    node_file = run_directory / "nodes.json"
    nodes = wait_for_nodes(node_file)
    for node in nodes:
        fields = {"unit_id": node["id"], "callsign": node["callsign"]}
        recorder.write_event("device", device=get_name(node), track=None, neighbours=[], **fields)
    endpoints: dict[str, Endpoint] = {}
    # The API of a node on another machine listens on that machine's loopback only.
    candidates = [get_name(node) for node in nodes if not node["rogue"] and node["machine"] == 0]
    for name in random.Random(0).sample(candidates, min(observer_count, len(candidates))):
        get_endpoint = functools.partial(endpoints.get, name)
        start_thread(poll_picture_forever, recorder, name, get_endpoint, EPOCH_MS)
    start_ms = read_clock_ms()
    recorder.write_event("schedule", time_ms=start_ms)
    recorder.write_event("warmup")
    for start_s, end_s in outages_s:
        duration_ms = (end_s - start_s) * 1000
        recorder.write_event("surge", time_ms=start_ms + start_s * 1000, duration_ms=duration_ms)
    rogues: set[str] = set()
    last_pids: dict[str, int] = {}
    last_seen_ms = resources_due_ms = read_clock_ms()
    while True:
        now_ms = read_clock_ms()
        for node in json.loads(node_file.read_text()):
            name, endpoint = get_name(node), find_endpoint(node)
            if node["rogue"] and name not in rogues:
                rogues.add(name)
                recorder.write_event("dishonest", device=name)
            if endpoint != endpoints.get(name):
                if endpoints.pop(name, None):
                    recorder.write_event("down", device=name, last_seen_ms=last_seen_ms)
                if endpoint:
                    endpoints[name] = endpoint
                    recorder.write_event("up", device=name)
                    if last_pids.get(name, endpoint.pid) != endpoint.pid:
                        recorder.write_event("restart", device=name, disk="unknown")
                    last_pids[name] = endpoint.pid
            if endpoint and now_ms >= resources_due_ms:
                state_directory = run_directory / "nodes" / str(node["id"]) / "state"
                record_resources(recorder, name, endpoint.pid, state_directory)
        if not endpoints:
            return
        if now_ms >= resources_due_ms:
            resources_due_ms += RESOURCE_INTERVAL_MS
        last_seen_ms = now_ms
        time.sleep(WATCH_INTERVAL_S)


def wait_for_nodes(node_file: Path) -> Any:
    deadline_s = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline_s:
        if node_file.exists():
            nodes = json.loads(node_file.read_text())
            if any(map(find_endpoint, nodes)):
                return nodes
        time.sleep(WATCH_INTERVAL_S)
    raise TimeoutError(f"{node_file} listed no running node within {START_TIMEOUT_S} s")


def get_name(node: dict[str, Any]) -> str:
    return f"unit-{node['id']}"


def find_endpoint(node: dict[str, Any]) -> Endpoint | None:
    """Returns None for a node that is stopped, has ended or runs on another machine."""
    if node["pid"] is None or node["api_url"] is None or node["machine"] != 0:
        return None
    try:
        state = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(") ")[2][0]
    except (FileNotFoundError, ProcessLookupError):
        return None
    api_port = urlsplit(node["api_url"]).port
    if not api_port or state in "TZ":
        return None
    return Endpoint(pid=node["pid"], boot_id=node["pid"], api_port=api_port)
