#!/usr/bin/env python3
"""Measures one node's CPU and memory with every output in use, in a run of 600 processes.

The scenario restarts one drone, which then reads the outputs from its extra.toml. The exit status
is 1 if that node's picture was incomplete, because a node that verifies less uses less CPU.
"""

import collections
import contextlib
import http.client
import json
import os
import socket
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
HOST = "127.0.6.1"
API_URL = f"http://{HOST}:17600"
# An open map requests its three paths twice a second.
POLLED_PATHS = ["/v1/picture", "/v1/alerts", "/v1/status"] * 2 + ["/v1/picture.geojson", "/metrics"]
UNIT_COUNT = 600
MIN_LIVE_UNIT_COUNT = UNIT_COUNT * 99 // 100
SETTLING_S = 8
MEASUREMENT_S = 30
SCENARIO = f"""
name = "outputs-600"
extends = "{REPOSITORY}/scenarios/incident-600.toml"
duration_s = 55
event = [{{ at_s = 8, action = "kill", group = "survey-drones", count = 1, duration_s = 1 }}]
"""
EXTRA_CONFIG = f"""
api.listen = "{HOST}:17600"
output.cot = {{ tcp_listen = "{HOST}:18087", udp_destination = "{HOST}:14242" }}
output.mavlink.link = "udpout:{HOST}:14550"
"""

received_bytes: collections.Counter[str] = collections.Counter()


def start_reader(name: str, read: Callable[[int], bytes]) -> None:
    def read_until_closed() -> None:
        with contextlib.suppress(OSError, http.client.IncompleteRead):
            while data := read(65536):
                received_bytes[name] += len(data)

    threading.Thread(target=read_until_closed, daemon=True).start()


def connect_clients(run: subprocess.Popen[bytes]) -> None:
    for name, port in [("CoT UDP", 14242), ("MAVLink", 14550)]:
        udp_socket = socket.socket(type=socket.SOCK_DGRAM)
        udp_socket.bind((HOST, port))
        start_reader(name, udp_socket.recv)
    while run.poll() is None:
        time.sleep(0.2)
        try:
            start_reader("events", urllib.request.urlopen(f"{API_URL}/v1/events").read1)
        except OSError:
            continue
        start_reader("CoT TCP", socket.create_connection((HOST, 18087)).recv)
        return
    raise SystemExit("the run ended before a node started its outputs")


def find_node_processes(nodes_directory: Path) -> dict[Path, bool]:
    """Returns each node's /proc directory, and whether that node has outputs."""
    processes = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            arguments = (process / "cmdline").read_text(errors="replace").split("\0")
        except OSError:
            continue
        if arguments[1:3] == ["node", "--config"] and nodes_directory in Path(arguments[3]).parents:
            processes[process] = "output" in Path(arguments[3]).read_text()
    return processes


def read_cpu_s(process: Path) -> float:
    fields = (process / "stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_peak_memory_mib(process: Path) -> float:
    return int((process / "status").read_text().split("VmHWM:")[1].split()[0]) / 1024


def measure_nodes(nodes_directory: Path) -> bool:
    """Prints the figures, and returns whether the picture stayed complete."""
    time.sleep(SETTLING_S)
    processes = find_node_processes(nodes_directory)
    start_cpu_s = {process: read_cpu_s(process) for process in processes}
    started_at = time.monotonic()
    received_bytes.clear()
    statuses = []
    while time.monotonic() - started_at < MEASUREMENT_S:
        for path in POLLED_PATHS:
            body = urllib.request.urlopen(API_URL + path).read()
            received_bytes[path] += len(body)
            if path == "/v1/status":
                statuses.append(json.loads(body))
        time.sleep(1 - (time.monotonic() - started_at) % 1)
    elapsed_s = time.monotonic() - started_at
    for label, has_outputs in [("with every output", True), ("median of the others", False)]:
        group = [process for process in processes if processes[process] == has_outputs]
        cpu_s = statistics.median(read_cpu_s(process) - start_cpu_s[process] for process in group)
        memory_mib = statistics.median(map(read_peak_memory_mib, group))
        print(f"{label}: {cpu_s / elapsed_s:.1%} of a core, peak {memory_mib:.1f} MiB")
    for name, byte_count in sorted(received_bytes.items()):
        print(f"  {name}: {byte_count / elapsed_s / 1000:.1f} kB/s")
    live_count: int = min(status["unit_counts"]["live"] for status in statuses)
    age_ms = max(status["age_ms"]["p99"] for status in statuses)
    print(f"its worst picture: {live_count} of {UNIT_COUNT} units live, p99 age {age_ms} ms")
    return live_count >= MIN_LIVE_UNIT_COUNT


def list_config_files(output_directory: Path) -> list[Path]:
    return list(output_directory.glob("nodes/*/node.toml"))


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        scenario_file, output_directory = Path(directory, "outputs.toml"), Path(directory, "run")
        scenario_file.write_text(SCENARIO)
        firemesh = REPOSITORY / "target/release/firemesh"
        with subprocess.Popen(
            [firemesh, "run", scenario_file, "--output", output_directory]
        ) as run:
            while run.poll() is None and len(list_config_files(output_directory)) < UNIT_COUNT:
                time.sleep(0.2)
            for config_file in list_config_files(output_directory):
                config_file.with_name("extra.toml").write_text(EXTRA_CONFIG)
            connect_clients(run)
            is_picture_complete = measure_nodes(output_directory / "nodes")
    if not is_picture_complete:
        raise SystemExit(f"invalid run: fewer than {MIN_LIVE_UNIT_COUNT} units were live")


if __name__ == "__main__":
    main()
