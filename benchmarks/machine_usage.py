#!/usr/bin/env python3
"""Records what this machine's nodes do, as one JSON line for each interval on standard output.

Start it on each machine of a run, and give the files to benchmarks/machine_table.py.
It finds the processes by their command lines, so it also serves `python3 -m blackbox`.
"""

import argparse
import contextlib
import json
import random
import re
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from thread_usage import subtract_lists
from time_table import read_state

INTERVAL_S = 2
STATE_SAMPLE_INTERVAL_S = 0.005
# The owner of the threads of `firemesh run` and `firemesh join`.
HARNESS = "harness"

# By owner, thread directory and thread name: CPU ns and run queue ns.
ThreadTimes = dict[tuple[str, Path, str], list[int]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("duration_s", type=int)
    end_s = time.monotonic() + parser.parse_args().duration_s
    start_s, threads, counters = time.time(), read_thread_times(), read_machine_counters()
    while time.monotonic() < end_s:
        states = sample_states(threads)
        previous_start_s, previous_threads, previous_counters = start_s, threads, counters
        start_s, threads, counters = time.time(), read_thread_times(), read_machine_counters()
        *ticks, sent_bytes = subtract_lists(counters, previous_counters)
        interval = {"start_s": previous_start_s, "end_s": start_s, "states": states}
        interval |= {"ticks": ticks, "sent_bytes": sent_bytes}
        interval["peak_memory_kib"] = read_peak_memory_kib(threads)
        print(json.dumps(interval | sum_increments(threads, previous_threads)), flush=True)


def read_machine_counters() -> list[int]:
    """Returns the first eight tick counts of /proc/stat, then the bytes sent by the busiest link."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    interfaces = (path for path in Path("/sys/class/net").iterdir() if path.name != "lo")
    byte_counts = [int((path / "statistics/tx_bytes").read_text()) for path in interfaces]
    return [*ticks, max(byte_counts, default=0)]


def read_thread_times() -> ThreadTimes:
    threads = {}
    for process in Path("/proc").glob("[0-9]*"):
        # A process may end at any moment.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if owner := find_owner(process):
                for task in (process / "task").iterdir():
                    times_ns = (task / "schedstat").read_text().split()[:2]
                    name = (task / "comm").read_text().strip()
                    threads[owner, task, name] = [int(time_ns) for time_ns in times_ns]
    return threads


def read_peak_memory_kib(threads: ThreadTimes) -> dict[str, int]:
    processes = {owner: task.parent.parent for owner, task, _ in threads if owner != HARNESS}
    peaks_kib = {}
    for node, process in processes.items():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if match := re.search(r"VmHWM:\s+(\d+)", (process / "status").read_text()):
                peaks_kib[node] = int(match[1])
    return peaks_kib


def find_owner(process: Path) -> str | None:
    """Returns the name of a node's directory, HARNESS, or `None` for any other process."""
    match (process / "cmdline").read_text(errors="replace").split("\0"):
        case [_, "node", "--config", config_path, *_]:
            return Path(config_path).parent.name
        case [program, "run" | "join", *_] if Path(program).name.startswith("firemesh"):
            return HARNESS
    return None


def sample_states(threads: ThreadTimes) -> dict[str, Counter[str]]:
    """Counts the states of random threads of nodes for INTERVAL_S, by thread name."""
    node_threads = [(task, name) for owner, task, name in threads if owner != HARNESS]
    states: defaultdict[str, Counter[str]] = defaultdict(Counter)
    end_s = time.monotonic() + INTERVAL_S
    while time.monotonic() < end_s:
        if node_threads:
            task, name = random.choice(node_threads)
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                states[name][read_state(task)] += 1
        time.sleep(STATE_SAMPLE_INTERVAL_S)
    return states


def sum_increments(threads: ThreadTimes, previous_threads: ThreadTimes) -> dict[str, Any]:
    """Returns CPU and run queue microseconds by node, and by thread name of nodes and harness."""
    totals: dict[str, defaultdict[str, list[int]]] = {
        table: defaultdict(lambda: [0, 0]) for table in ["nodes", "threads", HARNESS]
    }
    for key in threads.keys() & previous_threads.keys():
        owner, _, name = key
        rows = [(HARNESS, name)] if owner == HARNESS else [("nodes", owner), ("threads", name)]
        for index, time_ns in enumerate(subtract_lists(threads[key], previous_threads[key])):
            for table, row in rows:
                totals[table][row][index] += time_ns // 1000
    return totals


if __name__ == "__main__":
    main()
