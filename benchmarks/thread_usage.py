"""Shows where the nodes of a `firemesh run` spend their CPU time, and how long they wait for it.

Start it beside the run: python3 benchmarks/thread_usage.py OUTPUT_DIRECTORY DURATION_S.
Times are in milliseconds per second and honest node, from /proc/PID/task/TID/schedstat.
"""

import argparse
import contextlib
import json
import statistics
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

START_TIMEOUT_S = 60
SHOWN_THREAD_COUNT = 5


@dataclass
class Sample:
    time_s: float
    # By process id, thread id and thread name: CPU ns, run queue ns and time slices.
    threads: dict[tuple[int, str, str], list[int]]
    # The machine's clock ticks, in the order of /proc/stat.
    ticks: list[int]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("duration_s", type=int)
    parser.add_argument("--interval-s", type=int, default=10)
    arguments = parser.parse_args()
    nodes_path = arguments.output_directory / "nodes.json"
    deadline = time.monotonic() + START_TIMEOUT_S
    while not nodes_path.exists():
        if time.monotonic() > deadline:
            parser.error(f"{nodes_path} did not appear within {START_TIMEOUT_S} s")
        time.sleep(0.1)

    previous = take_sample(nodes_path)
    start_time_s = previous.time_s
    totals: defaultdict[str, Counter[int]] = defaultdict(Counter)
    node_seconds = 0.0
    print("time_s:machine_busy_percent,node_cpu_p50,node_cpu_p95", end="")
    for time_s in range(arguments.interval_s, arguments.duration_s, arguments.interval_s):
        time.sleep(max(0, start_time_s + time_s - time.monotonic()))
        sample = take_sample(nodes_path)
        elapsed_s = sample.time_s - previous.time_s
        cpu_by_process: Counter[int] = Counter()
        for key in sample.threads.keys() & previous.threads.keys():
            increments = subtract_lists(sample.threads[key], previous.threads[key])
            totals[key[2]].update(dict(enumerate(increments)))
            cpu_by_process[key[0]] += increments[0]
        node_seconds += len(cpu_by_process) * elapsed_s
        cpu = statistics.quantiles((ns / 1e6 / elapsed_s for ns in cpu_by_process.values()), n=20)
        busy_fraction = compute_busy_fraction(previous, sample)
        print(f" {time_s}:{100 * busy_fraction:.0f},{cpu[9]:.0f},{cpu[18]:.0f}", end="")
        previous = sample

    print("\nthread:cpu,wait,slices_per_s", end="")
    for name in sorted(totals, key=lambda name: -totals[name][0])[:SHOWN_THREAD_COUNT]:
        cpu_ns, wait_ns, slices = (totals[name][index] / node_seconds for index in range(3))
        print(f" {name}:{cpu_ns / 1e6:.1f},{wait_ns / 1e6:.0f},{slices:.0f}", end="")
    print()


def take_sample(nodes_path: Path) -> Sample:
    time_s, threads = time.monotonic(), {}
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    for node in json.loads(nodes_path.read_text()):
        if node["pid"] is None or node["rogue"]:
            continue
        # The scenario may kill the node at any moment.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for task in Path(f"/proc/{node['pid']}/task").iterdir():
                key = (node["pid"], task.name, (task / "comm").read_text().strip())
                threads[key] = [int(field) for field in (task / "schedstat").read_text().split()]
    return Sample(time_s, threads, ticks)


def compute_busy_fraction(earlier: Sample, later: Sample) -> float:
    ticks = subtract_lists(later.ticks, earlier.ticks)
    return 1 - (ticks[3] + ticks[4]) / sum(ticks)


def subtract_lists(later: list[int], earlier: list[int]) -> list[int]:
    return [new - old for new, old in zip(later, earlier, strict=True)]


if __name__ == "__main__":
    main()
